//! The cluster is changed while tills sell. Nothing that was sold is lost, and no unit is sold twice.

use std::fs;

use nix::sys::signal::Signal;
use seamline_core::{Scope, ServerId};
use seamline_server::{Epoch, Overview, SeamCondition, Unsound};
use tokio::process::Command;

use crate::harness::*;

pub const FORCE: &str = "--accept-selling-twice";

fn order(cluster: &Cluster, arguments: &str) -> Command {
    cluster.command("cluster", &format!("{arguments} --cluster . --proxy {}", cluster.proxy_for("operator")))
}

pub async fn change(cluster: &Cluster, arguments: &str) -> String {
    output_of(&mut order(cluster, arguments)).await
}

/// Has the operator's orders reach only servers 1, 2 and 4 of five, which is just a majority.
pub fn keep_orders_from_3_and_5(cluster: &Cluster) {
    cluster.set_linked(&[1, 2, 4], &[3, 5], false);
    cluster.signal(4, Signal::SIGSTOP);
    std::thread::sleep(std::time::Duration::from_millis(200)); // Every thread stops.
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").args(["data-4", "old-4"].map(|it| cluster.path(it))).status().unwrap().success());
    cluster.signal(4, Signal::SIGCONT);
    cluster.let_name_reach("operator", &[1, 2, 4]);
}

/// Servers 1 and 2 die, and 4 goes back to its disk from before the orders, which no server can tell, and is falsely vouched for.
/// So those orders are lost, and the rest have a majority but no leader.
pub async fn lose_the_orders(cluster: &mut Cluster) {
    for server in [1, 2, 4] {
        cluster.kill(server).await;
    }
    fs::remove_dir_all(cluster.path("data-4")).unwrap();
    fs::rename(cluster.path("old-4"), cluster.path("data-4")).unwrap();
    cluster.set_linked(&[4], &[3, 5], true);
    cluster.restart(4);
    cluster.let_name_reach("operator", &[3, 4, 5]);
    eventually("the rest to serve with no leader", async || {
        let overview = overview(cluster).await;
        overview.leader(tour()).is_none() && [3, 4, 5].iter().all(|&it| overview.serves(ServerId(it), tour()))
    })
    .await;
    change(cluster, &format!("vouch 4 {FORCE}")).await;
}

async fn overview(cluster: &Cluster) -> Overview {
    serde_json::from_str(&change(cluster, "show --json").await).unwrap()
}

async fn voters(cluster: &Cluster, scope: Scope) -> Vec<u16> {
    let mut voters: Vec<_> = overview(cluster).await.voters(scope).iter().map(|voter| voter.0).collect();
    voters.sort_unstable();
    voters
}

async fn add_server(cluster: &mut Cluster, server: u16) {
    let arguments = format!("add-server {server} --address {}", cluster.address(server));
    change(cluster, &format!("{arguments} --no-wait")).await;
    cluster.restart(server);
    change(cluster, &arguments).await;
}

async fn until_waiting(cluster: &Cluster, server: u16, unsound: Unsound) {
    eventually("a server to wait with an unsound disk", async || {
        let standing = overview(cluster).await.present.remove(&ServerId(server));
        standing.is_some_and(|it| it.waiting.contains(&(tour(), Some(unsound))))
    })
    .await;
}

pub async fn until_leaderless(cluster: &Cluster, scope: Scope) {
    eventually("a seam to lose its leader", async || overview(cluster).await.leader(scope).is_none()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_open_with_a_new_token_brings_back_a_till_that_knows_no_member() {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device("till", north()).await;
    cluster.let_reach(&till, &[]);
    bump(&till, north(), "away").await;
    till.close().await;
    for (old, new) in [(1, 4), (2, 5), (3, 6)] {
        add_server(&mut cluster, new).await;
        change(&cluster, &format!("replace {old} --with {new}")).await;
        cluster.kill(old).await;
    }
    cluster.bare_device("till", cluster.token("spare", north()).await).await.close().await;
    cluster.let_name_reach("till", &[4, 5, 6]);
    let options = seamline_device::Options::new(cluster.path("till"));
    let till = seamline_device::Device::open(options).await.unwrap();
    in_time("the outbox", till.sync()).await.unwrap();
    until_count(&cluster.device("reader", north()).await, north(), "away", 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_server_is_replaced_while_one_device_sells_and_another_is_away() {
    let mut cluster = Cluster::start(4).await;
    let (tills, absent) = tokio::join!(Tills::open(&cluster, north()), cluster.device("absent", north()));
    cluster.let_reach(&absent, &[]);
    let edit = bump(&absent, north(), "away").await;

    for (old, new) in [(1, 5), (2, 6), (3, 7)] {
        add_server(&mut cluster, new).await;
        change(&cluster, &format!("replace {old} --with {new}")).await;
        cluster.kill(old).await;
        tills.until_selling().await;
    }
    assert_eq!([voters(&cluster, north()).await, voters(&cluster, tour()).await], [[5, 6, 7]; 2]);

    // All its hosts are gone. Server 4 never had its home, but knows the way.
    cluster.let_reach(&absent, &[1, 2, 3, 4, 5, 6, 7]);
    receipt(&edit).await;
    change(&cluster, "replace 4 --with 5").await;
    cluster.kill(4).await;
    tills.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_is_added_and_moved_and_its_old_host_drained_and_removed() {
    let mut cluster = Cluster::start(5).await;
    let east: Scope = "east".parse().unwrap();
    change(&cluster, "add-scope east --hosts 1,2,3").await;
    let tills = Tills::open(&cluster, east).await;

    change(&cluster, "move east --to 3,4,5").await;
    assert_eq!(voters(&cluster, east).await, [3, 4, 5]);
    let has_east =
        async |server| cluster.report(server).await.unwrap().status.scopes.iter().any(|it| it.scope == east);
    eventually("an old host to drop the scope", async || !has_east(1).await).await;
    tills.until_selling().await;

    assert_fails(&mut order(&cluster, "remove-server 3"), "drain it first").await;
    change(&cluster, "drain 3").await;
    assert_fails(&mut order(&cluster, "move east --to 3,4,5"), "being drained").await;
    change(&cluster, "remove-server 3").await;
    cluster.kill(3).await;
    assert!(!change(&cluster, "show").await.contains(&cluster.address(3).to_string()));
    tills.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_server_is_replaced_and_a_wiped_one_finds_its_way_back_with_the_first_configuration() {
    let mut cluster = Cluster::start(3).await;
    fs::copy(cluster.path("cluster.toml"), cluster.path("first.toml")).unwrap();
    let tills = Tills::open(&cluster, north()).await;
    cluster.kill(1).await;
    assert_fails(&mut order(&cluster, "replace 1"), "add one first").await;
    add_server(&mut cluster, 4).await;
    change(&cluster, "replace 1 --with 4").await;
    tills.until_selling().await;

    cluster.kill(2).await;
    fs::remove_dir_all(cluster.path("data-2")).unwrap();
    let admin = cluster.admin_address(2);
    let arguments = format!("--config first.toml --identity server-2.pem --data data-2 --admin {admin}");
    cluster.spawn(2, &mut cluster.command("server", &arguments));
    let mut seams = Vec::new();
    eventually("server 2 to be repaired", async || {
        let status = cluster.report(2).await.map(|report| report.status).filter(|status| status.repaired);
        status.map(|status| seams = status.seams).is_some()
    })
    .await;
    assert!(seams.iter().any(|seam| seam.scope == north()));
    assert!(seams.iter().all(|seam| seam.condition != SeamCondition::Starting), "{seams:?}");
    eventually("server 2 to rejoin", async || overview(&cluster).await.serves(ServerId(2), north())).await;

    // The removed server was not dead after all. It is told so, and disturbs nothing.
    let admin = cluster.admin_address(1);
    let arguments = format!("--config first.toml --identity server-1.pem --data data-1 --admin {admin}");
    cluster.spawn(1, &mut cluster.command("server", &arguments));
    let knows = async || {
        cluster.report(1).await.is_some_and(|it| it.status.placement > 1 && it.status.seams.is_empty())
    };
    eventually("server 1 to learn of its removal", knows).await;
    tills.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_host_is_replaced_without_a_person() {
    let mut cluster = Cluster::start(4).await;
    let tills = Tills::open(&cluster, north()).await;
    change(&cluster, "replace-after 2").await;
    cluster.kill(1).await;
    eventually("server 1 to be relieved", async || overview(&cluster).await.duties(ServerId(1)).is_empty())
        .await;
    tills.until_selling().await;

    // With three voters again, the seams can lose another.
    cluster.kill(2).await;
    tills.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seams_that_one_death_and_one_restart_have_paused_are_forced_with_no_harm() {
    let mut cluster = Cluster::start(4).await;
    let tills = Tills::open(&cluster, north()).await;
    assert_fails(&mut order(&cluster, &format!("force-seam north {FORCE}")), "nothing to force").await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.restart(2);
    cluster.until_all_serve().await;
    let seams = cluster.report(2).await.unwrap().status.seams;
    assert!(seams.iter().any(|seam| seam.scope == north() && seam.condition == SeamCondition::Starting));

    assert_fails(&mut order(&cluster, "force-seam north"), "SOLD TWICE").await;
    for scope in [tour(), north()] {
        until_leaderless(&cluster, scope).await;
        change(&cluster, &format!("force-seam {scope} {FORCE}")).await;
    }
    tills.until_selling().await;
    change(&cluster, "replace 1").await;
    assert_eq!([voters(&cluster, north()).await, voters(&cluster, tour()).await], [[2, 3, 4]; 2]);
    tills.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_power_cut_that_kills_one_voter_a_vouch_resumes_every_seam_for_one_start() {
    let mut cluster = Cluster::start(4).await;
    let tills = Tills::open(&cluster, north()).await;
    for server in 1..=3 {
        cluster.kill(server).await;
    }
    for (restarted, advice) in [(&[2, 3][..], "2,3"), (&[3], "3")] {
        restarted.iter().for_each(|&server| cluster.restart(server));
        let status = async || output_of(&mut cluster.command("status", "--cluster .")).await;
        let advice = format!("vouch {advice}");
        eventually("the way out to be named", async || status().await.contains(&format!("{advice}`"))).await;
        change(&cluster, &format!("{advice} {FORCE}")).await;
        change(&cluster, &format!("replace-after {}", 1000 + restarted.len())).await;
        tills.until_selling().await;
        cluster.kill(3).await;
    }
    cluster.restart(3);
    cluster.until_all_serve().await;
    let is_waiting = async || overview(&cluster).await.to_vouch_for(tour()) == [ServerId(3)];
    eventually("server 3 to wait again", is_waiting).await;
    change(&cluster, &format!("vouch 3 {FORCE}")).await;
    assert!(overview(&cluster).await.charters.values().all(|charter| charter.epoch == Epoch::default()));
    change(&cluster, "replace 1").await;
    tills.audit(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_vouch_for_an_emptied_disk() {
    let mut cluster = Cluster::start(4).await;
    change(&cluster, "replace-after 1000").await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    fs::remove_dir_all(cluster.path("data-2")).unwrap();
    cluster.restart(2);
    until_waiting(&cluster, 2, Unsound::Empty).await;
    assert_fails(&mut order(&cluster, &format!("vouch 2 {FORCE}")), "emptied").await;
    let seams = cluster.report(2).await.unwrap().status.seams;
    assert!(seams.iter().any(|seam| seam.scope == tour() && seam.condition == SeamCondition::Starting));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_can_vouch_for_a_damaged_disk_even_after_another_restart() {
    let mut cluster = Cluster::start(4).await;
    // With server 3 away, server 2 must have voted or acknowledged.
    cluster.signal(3, Signal::SIGSTOP);
    change(&cluster, "replace-after 1000").await;
    cluster.signal(3, Signal::SIGCONT);
    cluster.kill(1).await;
    cluster.kill(2).await;
    let log = fs::read_dir(cluster.path("data-2/seams")).unwrap().map(|it| it.unwrap().path()).max().unwrap();
    let mut bytes = fs::read(&log).unwrap();
    *bytes.last_mut().unwrap() ^= 0x10;
    fs::write(log, bytes).unwrap();
    for _ in 0..2 {
        cluster.restart(2);
        cluster.until_all_serve().await;
        until_waiting(&cluster, 2, Unsound::Damaged).await;
        assert_fails(&mut order(&cluster, &format!("vouch 2 {FORCE}")), "damaged").await;
        cluster.kill(2).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_a_majority_the_root_is_not_forced_and_the_error_names_the_way_out() {
    let mut cluster = Cluster::start(4).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    eventually("two servers to be missed", async || overview(&cluster).await.absent.len() == 2).await;
    assert_fails(&mut order(&cluster, &format!("force-seam tour {FORCE}")), "seamline restore").await;

    // Even an empty disk makes a member.
    fs::remove_dir_all(cluster.path("data-2")).unwrap();
    cluster.restart(2);
    eventually("server 2 to serve", async || overview(&cluster).await.serves(ServerId(2), tour())).await;
    change(&cluster, &format!("force-seam tour {FORCE}")).await;
    change(&cluster, "replace-after 1000").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_were_only_cut_off_come_back_to_an_alarm_and_the_same_rows() {
    let cluster = Cluster::start(5).await;
    let (here, there) = tokio::join!(cluster.operator("here", north()), cluster.operator("there", north()));
    stock_up(&here, north()).await;
    tokio::join!(cluster.move_to(&here, 3), cluster.move_to(&there, 1));
    let sell = async |till| {
        let mut sale = None;
        eventually("a sale", async || {
            sale = sell_shirt(till, north()).await;
            sale.is_some()
        })
        .await;
        sale.unwrap().value
    };
    cluster.set_linked(&[1, 2], &[3, 4, 5], false);
    cluster.let_name_reach("operator", &[1, 2]);
    assert_fails(&mut order(&cluster, "replace-after 1000"), "more than half").await;
    fs::write(cluster.path("cluster.toml"), fs::read(cluster.path("draft.toml")).unwrap()).unwrap();
    cluster.let_name_reach("operator", &[3, 4, 5]);
    for scope in [tour(), north()] {
        until_leaderless(&cluster, scope).await;
        change(&cluster, &format!("force-seam {scope} {FORCE}")).await;
    }
    let twice = sell(&here).await;
    assert_eq!(sell(&there).await, twice, "this is what forcing risks");
    let sold = [twice, sell(&there).await, sell(&there).await];

    cluster.set_linked(&[1, 2], &[3, 4, 5], true);
    for server in 1..=3 {
        let alarm = async || cluster.report(server).await.unwrap().status.counters.overruled_decisions > 0;
        eventually("an alarm", alarm).await;
    }
    until_count(&here, north(), "sold", 4).await;
    eventually("the old voters to be taken back", async || voters(&cluster, north()).await == [1, 2, 3])
        .await;
    // What the overruled voters granted is not granted again, and the forced root's placement stands.
    for till in [&here, &there] {
        let unit = sell(till).await;
        assert!(!sold.contains(&unit), "{unit:?} was sold again");
    }
    change(&cluster, "move north --to 3,4,5").await;
    assert_eq!(overview(&cluster).await.placement.replace_after.unwrap().as_secs(), 600);
    for server in 1..=5 {
        let counters = async || cluster.report(server).await.unwrap().status.counters;
        let compared = counters().await.digests_compared;
        eventually("hosts to compare their rows", async || counters().await.digests_compared > compared + 8)
            .await;
        assert_eq!(counters().await.digests_differed, 0);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_clusters_own_authority_gives_orders() {
    let (cluster, other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    let device = RawDevice::join(&cluster, north()).await;
    device.rejection_of(&cluster, &seamline_server::Order::Drain(ServerId(1), None)).await;
    fs::copy(other.path("authority.pem"), cluster.path("authority.pem")).unwrap();
    assert_fails(&mut order(&cluster, "drain 1"), "not this cluster's").await;
}
