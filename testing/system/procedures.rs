//! One procedure of the runbook in the middle of another, or after it.

use std::fs;
use std::process::Stdio;

use reqwest::StatusCode;
use seamline_core::{Role, ServerId};
use seamline_server::{Overview, Ruling};

use crate::harness::*;
use crate::last_copies::{SHORT_LOGS, back_up_regardless, write_past_floor};
use crate::lost_disks::copy_all_disks;
use crate::recovery::accept_losing;
use crate::restoring::{back_up, found, restore_with};
use crate::revocation::until_quarantined;

async fn overview(cluster: &Cluster) -> Overview {
    serde_json::from_str(&cluster.order("show --json").await).unwrap()
}

pub async fn until_silent(cluster: &Cluster, servers: &[u16], listeners: &[u16]) {
    for &listener in listeners {
        cluster.let_name_reach("operator", &[listener]);
        eventually("servers to be missed", async || {
            let shown = crate::placement::change(cluster, "show --json").await;
            let overview: Overview = serde_json::from_str(&shown).unwrap();
            servers.iter().all(|&server| overview.absent.contains_key(&ServerId(server)))
        })
        .await;
    }
}

async fn until_readiness(cluster: &Cluster, server: u16, status: StatusCode, reason: &str) {
    eventually(&format!("server {server} to say {reason:?}"), async || {
        let Ok(response) = cluster.get(server, "/readyz").send().await else { return false };
        response.status() == status && response.text().await.is_ok_and(|it| it.contains(reason))
    })
    .await;
}

#[tokio::test]
async fn a_cluster_whose_disks_were_all_rolled_back_takes_orders_and_gets_its_revocations_again() {
    let mut cluster = Cluster::start(3).await;
    let thief = cluster.device("thief", north()).await;
    let device = thief.identity().device;
    thief.close().await;
    copy_all_disks(&mut cluster, "data", "old").await;
    for order in ["replace-after 1000", "replace-after 2000", "replace-after 3000", "revoke thief"] {
        cluster.order(order).await;
    }
    copy_all_disks(&mut cluster, "old", "data").await;

    cluster.order("replace-after 4000").await;
    let placement = overview(&cluster).await.placement;
    assert_eq!(placement.rulings.on(device), Some(Ruling::Revoked));
    // Or every new token would name a topology that no server has.
    assert!(cluster.secret("cluster.toml").contains(&format!("version = {}\n", placement.topology.version)));
}

#[tokio::test]
async fn a_removed_server_is_not_ready() {
    let cluster = Cluster::start(4).await;
    until_readiness(&cluster, 4, StatusCode::OK, "ok").await;
    cluster.order("drain 4").await;
    cluster.order("remove-server 4 --no-wait").await;
    until_readiness(&cluster, 4, StatusCode::SERVICE_UNAVAILABLE, "not a member").await;
}

#[tokio::test]
async fn a_server_that_has_yet_to_copy_its_site_is_not_ready() {
    let mut cluster = Cluster::start_tuned(6, SHORT_LOGS).await;
    let till = cluster.device("till", south()).await;
    write_past_floor(&cluster, &till, &[1, 2, 3, 4, 5, 6]).await;
    for server in [4, 5, 6] {
        cluster.kill(server).await;
    }
    fs::remove_dir_all(cluster.path("data-4")).unwrap();
    cluster.restart(4);
    cluster.until_all_serve().await;
    assert_eq!(cluster.get(4, "/readyz").send().await.unwrap().status(), StatusCode::SERVICE_UNAVAILABLE);
    [5, 6].into_iter().for_each(|server| cluster.restart(server));
    until_readiness(&cluster, 4, StatusCode::OK, "ok").await;
}

#[tokio::test]
async fn a_backup_warns_while_removed_servers_may_hold_receipts() {
    let mut cluster = Cluster::start(5).await;
    let till = cluster.device_at("till", south(), 5).await;
    cluster.set_linked(&[4, 5], &[1, 2, 3], false);
    receipt(&bump(&till, south(), "sold").await).await;
    cluster.kill(4).await;
    cluster.kill(5).await;
    until_silent(&cluster, &[4, 5], &[1, 2, 3]).await;
    cluster.order("force-seam south --accept-selling-twice").await;
    for server in [5, 4] {
        cluster.order(&format!("replace {server}")).await;
        let warnings = back_up_regardless(&cluster).await;
        assert!(warnings.contains("may lack edits that had receipts: servers 4, 5"), "{warnings}");
    }
    cluster.order("shut-out 4").await;
    eventually("a whole backup", async || back_up_regardless(&cluster).await.is_empty()).await;
}

#[tokio::test]
async fn a_restore_of_an_earlier_backup_keeps_what_the_last_restore_had() {
    let mut cluster = Cluster::start_with(3, "[role.clerk]\nread = [\"@home:\"]").await;
    let device = cluster.device("thief", north()).await.identity().device;
    back_up(&cluster).await;
    fs::rename(cluster.path("backup.bin"), cluster.path("earlier.bin")).unwrap();
    for prefix in ["order/", "desk/"] {
        fs::write(cluster.path("roles.toml"), format!("[role.clerk]\nread = [\"@home:{prefix}\"]")).unwrap();
        cluster.order("set-roles roles.toml").await;
    }
    cluster.order("revoke thief").await;
    cluster.order("discard thief").await;
    let clerk: Role = "clerk".parse().unwrap();
    let editions = overview(&cluster).await.placement.topology.roles.editions(clerk).to_vec();
    back_up(&cluster).await;
    restore_with(&mut cluster, 3, "first", "").await;
    found(&mut cluster, &[1, 2, 3]).await;

    fs::rename(cluster.path("earlier.bin"), cluster.path("backup.bin")).unwrap();
    restore_with(&mut cluster, 3, "second", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    let placement = overview(&cluster).await.placement;
    assert_eq!(placement.rulings.on(device), Some(Ruling::Discarded));
    assert_eq!(placement.topology.roles.editions(clerk), editions);
}

#[tokio::test]
async fn what_was_accepted_before_a_discard_can_be_accepted_again_after_a_restore() {
    let mut cluster = Cluster::start(3).await;
    let stolen = cluster.device("stolen", north()).await;
    cluster.order("revoke stolen").await;
    bump(&stolen, north(), "sold").await;
    bump(&stolen, north(), "sold").await;
    let groups = until_quarantined(&cluster, "stolen", 2).await;
    let device = stolen.identity().device;
    stolen.close().await;
    back_up(&cluster).await;
    let acceptance = format!("accept stolen --through {}", groups[0]);
    cluster.order(&acceptance).await;
    cluster.order("discard stolen --accept-losing-edits").await;

    let said = output_of(&mut cluster.command("restore", "backup.bin --cluster . --into trial")).await;
    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    cluster.order(&acceptance).await;
    accept_losing(&cluster, &["stolen: absent"]).await;
    until_count(&cluster.device("watcher", north()).await, north(), "sold", 1).await;
    assert!(said.contains(&format!("Device {device} was discarded after the backup")), "{said}");
    assert_eq!(overview(&cluster).await.placement.rulings.on(device), Some(Ruling::Revoked));
}

#[tokio::test]
async fn what_was_accepted_before_a_discard_can_be_accepted_again_after_a_rollback() {
    let mut cluster = Cluster::start(3).await;
    let stolen = cluster.device("stolen", north()).await;
    cluster.order("revoke stolen").await;
    bump(&stolen, north(), "sold").await;
    until_quarantined(&cluster, "stolen", 1).await;
    stolen.close().await;
    copy_all_disks(&mut cluster, "data", "old").await;
    cluster.order("accept stolen").await;
    cluster.order("discard stolen").await;
    copy_all_disks(&mut cluster, "old", "data").await;
    cluster.order("accept stolen").await;
    until_count(&cluster.device("watcher", north()).await, north(), "sold", 1).await;
}

#[tokio::test]
async fn a_discard_is_not_repeated_after_a_rollback_while_its_quarantine_is_out_of_reach() {
    let mut cluster = Cluster::start(7).await;
    let stolen = cluster.device("stolen", south()).await;
    cluster.order("revoke stolen").await;
    bump(&stolen, south(), "sold").await;
    until_quarantined(&cluster, "stolen", 1).await;
    stolen.close().await;
    let copy_and_start = async |cluster: &mut Cluster, names: [&str; 2], last| {
        for server in 1..=7 {
            cluster.stop(server).await;
        }
        for server in 1..=7 {
            let [from, to] = names.map(|name| cluster.path(&format!("{name}-{server}")));
            fs::remove_dir_all(&to).ok();
            output_of(tokio::process::Command::new("cp").arg("-r").args([from, to])).await;
        }
        (1..=last).for_each(|server| cluster.restart(server));
        cluster.until_all_serve().await;
    };
    copy_and_start(&mut cluster, ["data", "old"], 7).await;
    cluster.order("accept stolen").await;
    cluster.order("discard stolen").await;
    copy_and_start(&mut cluster, ["old", "data"], 4).await;
    cluster.order("devices").await;
    (5..=7).for_each(|server| cluster.restart(server));
    eventually("the south to serve", async || cluster.order("devices").await.contains("stolen")).await;
    cluster.order("accept stolen").await;
    until_count(&cluster.device("watcher", south()).await, south(), "sold", 1).await;
}

#[tokio::test]
async fn no_command_succeeds_by_leaving_out_a_devices_home() {
    let mut cluster = Cluster::start(6).await;
    let stolen = cluster.device("till", south()).await;
    let namesake = cluster.bare_device("namesake", cluster.token("till", north()).await).await;
    let [id, other] = [&stolen, &namesake].map(|device| device.identity().device.to_string());
    stock_up(&cluster.operator("office", north()).await, tour()).await;
    hold_shirts(&stolen, tour(), 5).await;
    cluster.order(&format!("revoke {id}")).await;
    bump(&stolen, south(), "sold").await;
    until_quarantined(&cluster, &id, 1).await;
    for server in [4, 5, 6] {
        cluster.kill(server).await;
    }
    // They are still present in the others' reports.
    cluster.order(&format!("revoke {id}")).await;
    until_silent(&cluster, &[4, 5, 6], &[1, 2, 3]).await;

    let order = |arguments: &str| cluster.command("cluster", &format!("{arguments} --cluster ."));
    for verb in ["accept", "quarantine", "release --accept-selling-twice"] {
        assert_fails(&mut order(&format!("{verb} {id}")), "may be of south").await;
    }
    assert_fails(&mut order("revoke till"), &format!("give its id, {other}")).await;
    assert_fails(&mut order("quarantine"), "there may be more in quarantine").await;
    cluster.order(&format!("revoke {other}")).await;
    assert!(cluster.order(&format!("release {other}")).await.contains("Released 0 units"));
}

#[tokio::test]
async fn a_name_is_refused_while_a_home_is_out_of_reach_whatever_directory_has_made_the_tokens() {
    let mut cluster = Cluster::start(6).await;
    fs::create_dir(cluster.path("copy")).unwrap();
    for name in ["cluster.toml", "authority.pem"] {
        fs::copy(cluster.path(name), cluster.path("copy").join(name)).unwrap();
    }
    let _stolen = cluster.device("till", south()).await;
    let namesake = cluster.bare_device("namesake", cluster.token("till", north()).await).await;
    let is_listed = async || cluster.order("devices").await.matches("till").count() == 2;
    eventually("both to be listed", is_listed).await;
    for server in [4, 5, 6] {
        cluster.kill(server).await;
    }
    let output = cluster.command("cluster", "revoke till --cluster copy").output().await.unwrap();
    assert!(!output.status.success(), "the namesake was revoked");
    let advice = format!("give its id, {}", namesake.identity().device);
    assert!(String::from_utf8_lossy(&output.stderr).contains(&advice));
    assert!(!cluster.order("devices").await.contains("revoked"));
    output_of(&mut cluster.command("cluster", "revoke north/till --cluster copy")).await;
    assert!(cluster.order("devices").await.contains("revoked"));
}

#[tokio::test]
async fn a_replacement_ends_when_its_drain_is_called_off() {
    let mut cluster = Cluster::start(6).await;
    // With no quorum, the south's seam cannot be handed over.
    cluster.kill(4).await;
    cluster.kill(5).await;
    let mut command = cluster.command("cluster", "replace 6 --cluster .");
    let mut replacing = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = replacing.stdout.take().unwrap();
    in_time("the drain to be agreed", tokio::io::AsyncReadExt::read_u8(&mut progress)).await.unwrap();
    cluster.order("drain 6 --cancel").await;
    let output = in_time("the command to end", replacing.wait_with_output()).await.unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("called off"), "{output:?}");
}

/// The only device that the other directory has made is at the site that is out of reach.
#[tokio::test]
async fn a_name_is_refused_in_an_outage_although_nothing_in_reach_shows_another_directory() {
    let mut cluster = Cluster::start(6).await;
    fs::create_dir(cluster.path("copy")).unwrap();
    for name in ["cluster.toml", "authority.pem"] {
        fs::copy(cluster.path(name), cluster.path("copy").join(name)).unwrap();
    }
    let token =
        output_of(&mut cluster.command("token", "--cluster copy --home south --name till --role member"))
            .await;
    let _stolen = cluster.bare_device("stolen", token.parse().unwrap()).await;
    let _namesake = cluster.device("till", north()).await;
    for server in [4, 5, 6] {
        cluster.kill(server).await;
    }
    assert_fails(&mut cluster.command("cluster", "revoke till --cluster ."), "north/till").await;
    assert!(!cluster.order("devices").await.contains("revoked"));
}
