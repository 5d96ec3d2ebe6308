//! A force or a restore loses the cluster's last orders. The operator's directory remembers those about devices.

use std::cell::Cell;
use std::fs;

use seamline_core::{DeviceId, Permissions, Role};
use seamline_server::{Overview, Ruling};

use crate::harness::*;
use crate::lost_disks::copy_all_disks;
use crate::placement::{FORCE, change, keep_orders_from_3_and_5, lose_the_orders, until_leaderless};
use crate::restoring::{back_up, found, restore_with};

const WIDE: &str = "[role.clerk]\nread = [\"@home:\"]\n";
const NARROW: &str = "[role.clerk]\nread = [\"@home:desk/\"]\n";

async fn overview(cluster: &Cluster) -> Overview {
    serde_json::from_str(&change(cluster, "show --json").await).unwrap()
}

/// The rulings on some devices, and what a clerk may do.
async fn access(cluster: &Cluster, devices: &[DeviceId]) -> (Vec<Option<Ruling>>, Permissions) {
    let (placement, clerk) = (overview(cluster).await.placement, "clerk".parse::<Role>().unwrap());
    let rulings = devices.iter().map(|&device| placement.rulings.on(device)).collect();
    (rulings, placement.topology.roles.current(clerk).clone())
}

async fn enrol_two(cluster: &Cluster) -> [DeviceId; 2] {
    let devices = [cluster.device("lost", north()).await, cluster.device("stolen", north()).await];
    devices.map(|device| device.identity().device)
}

async fn narrow_the_role(cluster: &Cluster) {
    fs::write(cluster.path("roles.toml"), NARROW).unwrap();
    change(cluster, "set-roles roles.toml").await;
}

async fn clamp_down(cluster: &Cluster) {
    for order in ["revoke north/lost", "revoke north/stolen", "discard north/stolen --accept-losing-edits"] {
        change(cluster, order).await;
    }
    narrow_the_role(cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_root_whose_last_orders_died_with_it_can_be_forced_and_gets_them_again() {
    let mut cluster = Cluster::start_with(5, WIDE).await;
    let devices = enrol_two(&cluster).await;
    keep_orders_from_3_and_5(&cluster);
    eventually("the rest to be missed", async || overview(&cluster).await.absent.len() == 2).await;
    change(&cluster, "replace-after 1000").await;
    eventually("both devices to be known", async || {
        let devices = change(&cluster, "devices").await;
        devices.contains("lost") && devices.contains("stolen")
    })
    .await;
    clamp_down(&cluster).await;
    let due = access(&cluster, &devices).await;
    assert_eq!(due.0, [Some(Ruling::Revoked), Some(Ruling::Discarded)]);

    lose_the_orders(&mut cluster).await;
    change(&cluster, &format!("force-seam tour {FORCE}")).await;
    assert_eq!(access(&cluster, &devices).await, due);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_orders_that_a_force_loses_are_repeated_although_its_command_was_killed() {
    let mut cluster = Cluster::start_with(5, WIDE).await;
    let devices = enrol_two(&cluster).await;
    fs::create_dir(cluster.path("copy")).unwrap();
    for name in ["cluster.toml", "authority.pem"] {
        fs::copy(cluster.path(name), cluster.path("copy").join(name)).unwrap();
    }
    cluster.set_linked(&[1, 2], &[3, 4, 5], false);
    cluster.let_name_reach("operator", &[1, 2]);
    change(&cluster, &format!("revoke {}", devices[0])).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.let_name_reach("operator", &[3, 4, 5]);
    until_leaderless(&cluster, tour()).await;

    // With no majority the command gets no further than to say what is lost. Another then forces, as its server would have.
    cluster.kill(5).await;
    eventually("server 5 to be missed", async || overview(&cluster).await.absent.len() == 3).await;
    assert_fails(
        &mut cluster.command("cluster", &format!("force-seam tour {FORCE} --cluster .")),
        "more than half",
    )
    .await;
    cluster.restart(5);
    eventually("a majority", async || {
        overview(&cluster).await.present.values().filter(|it| it.is_serving).count() == 3
    })
    .await;
    change(&cluster, &format!("vouch 5 {FORCE}")).await;
    output_of(&mut cluster.command("cluster", &format!("force-seam tour {FORCE} --cluster copy"))).await;
    overview(&cluster).await;
    change(&cluster, "devices").await;
    assert_eq!(access(&cluster, &devices).await.0, [Some(Ruling::Revoked), None]);

    change(&cluster, &format!("reinstate {}", devices[0])).await;
    assert!(change(&cluster, "devices").await.contains("reinstated"), "it is repeated only once");
}

/// An order must be recorded while a `show` is under way, so there are many rounds.
#[tokio::test]
async fn show_does_not_take_another_commands_new_order_for_a_lost_one() {
    let cluster = Cluster::start(3).await;
    let has_ended = Cell::new(false);
    let ordering = async {
        for round in 0..40 {
            let role = format!("[role.role-{}]\nread = [\"@home:{round}/\"]\n", round % 8);
            fs::write(cluster.path("roles.toml"), role).unwrap();
            cluster.order("set-roles roles.toml").await;
        }
        has_ended.set(true);
    };
    let showing = async || {
        while !has_ended.get() {
            let output = cluster.command("cluster", "--cluster . show").output().await.unwrap();
            let warnings = String::from_utf8_lossy(&output.stderr);
            assert!(!warnings.contains("lost orders"), "{warnings}");
        }
    };
    tokio::join!(ordering, showing(), showing(), showing());
}

fn copy_the_directory(cluster: &Cluster) {
    fs::create_dir(cluster.path("copy")).unwrap();
    for name in ["cluster.toml", "authority.pem"] {
        fs::copy(cluster.path(name), cluster.path("copy").join(name)).unwrap();
    }
}

/// Rolls every disk back to before some orders. Another operator then makes more changes than were lost.
async fn lose_orders_and_outrun_them(
    cluster: &mut Cluster,
    devices: &[DeviceId],
) -> (Vec<Option<Ruling>>, Permissions) {
    copy_the_directory(cluster);
    copy_all_disks(cluster, "data", "old").await;
    clamp_down(cluster).await;
    let due = access(cluster, devices).await;
    copy_all_disks(cluster, "old", "data").await;
    for seconds in 1000..1005 {
        output_of(&mut cluster.command("cluster", &format!("replace-after {seconds} --cluster copy"))).await;
    }
    due
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn orders_that_a_rollback_loses_are_repeated_although_the_cluster_has_changed_more_since() {
    let mut cluster = Cluster::start_with(3, WIDE).await;
    let devices = enrol_two(&cluster).await;
    let due = lose_orders_and_outrun_them(&mut cluster, &devices).await;
    overview(&cluster).await;
    change(&cluster, "devices").await;
    assert_eq!(access(&cluster, &devices).await, due);

    output_of(&mut cluster.command("cluster", "reinstate lost --cluster copy")).await;
    assert!(change(&cluster, "devices").await.contains("reinstated"), "a reinstatement is no loss");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_revocation_is_repeated_although_its_device_had_been_reinstated_before() {
    let mut cluster = Cluster::start_with(3, WIDE).await;
    let devices = enrol_two(&cluster).await;
    change(&cluster, "revoke lost").await;
    change(&cluster, "reinstate lost").await;
    let due = lose_orders_and_outrun_them(&mut cluster, &devices).await;
    change(&cluster, "devices").await;
    assert_eq!(access(&cluster, &devices).await, due);

    output_of(&mut cluster.command("cluster", "reinstate lost --cluster copy")).await;
    assert!(change(&cluster, "devices").await.contains("reinstated"), "a later reinstatement is no loss");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_keeps_orders_that_a_rollback_had_lost_before_the_backup() {
    let mut cluster = Cluster::start_with(3, WIDE).await;
    let devices = enrol_two(&cluster).await;
    let due = lose_orders_and_outrun_them(&mut cluster, &devices).await;
    back_up(&cluster).await;
    restore_with(&mut cluster, 3, "before", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    assert_eq!(access(&cluster, &devices).await, due);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_keeps_the_orders_that_an_interrupted_force_had_yet_to_repeat() {
    let mut cluster = Cluster::start_with(5, WIDE).await;
    let devices = enrol_two(&cluster).await;
    back_up(&cluster).await;
    copy_the_directory(&cluster);
    keep_orders_from_3_and_5(&cluster);
    change(&cluster, &format!("revoke {}", devices[0])).await;
    narrow_the_role(&cluster).await;
    let due = access(&cluster, &devices).await;
    lose_the_orders(&mut cluster).await;
    cluster.kill(5).await;
    eventually("server 5 to be missed", async || overview(&cluster).await.absent.len() == 3).await;
    let force = |directory| format!("force-seam tour {FORCE} --cluster {directory}");
    assert_fails(&mut cluster.command("cluster", &force(".")), "more than half").await;
    cluster.restart(5);
    eventually("a majority", async || {
        overview(&cluster).await.present.values().filter(|it| it.is_serving).count() == 3
    })
    .await;
    change(&cluster, &format!("vouch 5 {FORCE}")).await;
    output_of(&mut cluster.command("cluster", &force("copy"))).await;
    overview(&cluster).await;

    [1, 2].into_iter().for_each(|server| cluster.restart(server));
    cluster.set_linked(&[1, 2], &[3, 4, 5], true);
    restore_with(&mut cluster, 5, "old", "").await;
    found(&mut cluster, &[1, 2, 3, 4, 5]).await;
    assert_eq!(access(&cluster, &devices).await, due);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_keeps_what_was_ruled_after_the_backup() {
    let mut cluster = Cluster::start_with(3, WIDE).await;
    let devices = enrol_two(&cluster).await;
    back_up(&cluster).await;
    clamp_down(&cluster).await;
    let due = access(&cluster, &devices).await;
    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    assert_eq!(access(&cluster, &devices).await, due);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_directory_from_before_the_backup_neither_widens_a_role_nor_revokes_a_device_again() {
    let mut cluster = Cluster::start_with(3, WIDE).await;
    let devices = enrol_two(&cluster).await;
    change(&cluster, "revoke lost").await;
    let copy = fs::read(cluster.path("cluster.toml")).unwrap();
    change(&cluster, "reinstate lost").await;
    narrow_the_role(&cluster).await;
    let due = access(&cluster, &devices).await;
    back_up(&cluster).await;
    fs::write(cluster.path("cluster.toml"), copy).unwrap();
    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    assert_eq!(access(&cluster, &devices).await, due);
}
