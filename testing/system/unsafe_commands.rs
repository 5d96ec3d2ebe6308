//! A command that can lose a sale, or sell a unit twice, says so and waits for its flag.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::json;
use tokio::process::Command;

use crate::harness::*;
use crate::restoring::{back_up, restore};
use crate::revocation::until_quarantined;
use crate::stolen_tills::until_alarms;

fn order(cluster: &Cluster, arguments: &str) -> Command {
    cluster.command("cluster", &format!("{arguments} --cluster ."))
}

fn vouch(cluster: &Cluster, servers: &str) -> Command {
    order(cluster, &format!("vouch {servers} --accept-selling-twice"))
}

async fn until_all_are_repaired(cluster: &Cluster) {
    for server in 1..=3 {
        eventually("a repair", async || cluster.report(server).await.is_some_and(|it| it.status.repaired))
            .await;
    }
}

async fn until_vouch_is_advised(cluster: &Cluster, servers: &str) {
    eventually("the advice to vouch", async || {
        cluster.order("show").await.contains(&format!("vouch {servers}`"))
    })
    .await;
}

#[tokio::test]
async fn a_discard_lists_the_sales_that_it_would_lose_and_needs_its_flag() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    till.sell("1", &[line("1A", 4500)]).await;
    cluster.order("revoke till").await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    eventually("the sale", async || cluster.order("quarantine till").await.contains("takes 4500")).await;

    assert_fails(&mut order(&cluster, "discard till"), "--accept-losing-edits").await;
    assert!(!cluster.order("devices").await.contains("discarded"));
    let said = cluster.order("discard till --accept-losing-edits").await;
    assert!(said.contains("1 Sale") && said.contains("come to 4500"), "{said}");
    assert!(cluster.order("devices").await.contains("discarded"));
}

#[tokio::test]
async fn a_discard_needs_its_flag_for_a_gates_scans_and_takes_it_for_groups_that_cannot_be_read() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sell("1", &[line("1A", 4500)]).await;
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    office.sync().await;
    gate.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
    gate.ask(json!({ "op": "set_offline", "offline": true })).await;
    gate.ask(json!({ "op": "scan", "sale": sale("1") })).await;
    cluster.order("revoke gate").await;
    gate.ask(json!({ "op": "set_offline", "offline": false })).await;
    until_quarantined(&cluster, "gate", 1).await;
    gate.stop().await;
    assert_fails(&mut order(&cluster, "discard gate"), "--accept-losing-edits").await;
    cluster.order("discard gate --accept-losing-edits").await;

    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.go_offline(&cluster).await;
    let beer = json!({ "item": "beer", "count": 1, "price": 500, "unlimited": true });
    till.ask(json!({ "op": "sell", "sale": sale("2"), "lines": [beer], "customer": { "email": "ada@example.com" } })).await;
    cluster.order("revoke till").await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    until_quarantined(&cluster, "till", 1).await;
    till.stop().await;
    cluster.order("discard till --accept-losing-edits").await;
    output_of(&mut cluster.command("erase", "--matching email=ada@example.com --cluster .")).await;
    let said = cluster.order("reinstate till --accept-selling-twice").await;
    assert!(said.contains("has 1 groups in quarantine"), "{said}");
    cluster.order("revoke till").await;
    let said = cluster.order("discard till --accept-losing-edits").await;
    assert!(said.contains("1 more, which were not read"), "{said}");
}

#[tokio::test]
async fn a_payment_is_removed_only_with_the_flag_and_the_audit_then_misses_it() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let sold = office.sell("1", &[line("1A", 4500)]).await;
    office.ask(json!({ "op": "commit", "edits": [{ "set": "menu", "value": "tea" }] })).await;
    office.sync().await;
    let payment = format!("ledger/{}/", sold["sale"].as_str().unwrap().strip_prefix("north/").unwrap());

    for key in [&payment, "menu"] {
        assert_fails(&mut order(&cluster, &format!("remove-row north {key}")), "--accept-losing-edits").await;
    }
    cluster.order("remove-row north no-such-row").await;
    assert!(cluster.alarms().await.starts_with("Alarms: 0"));
    let said = cluster.order(&format!("remove-row north {payment} --accept-losing-edits")).await;
    assert!(said.contains("a payment of 4500"), "{said}");
    until_alarms(&cluster, 1, "Order Without Payment: office").await;
}

#[tokio::test]
async fn a_vouch_needs_its_flag_whether_or_not_the_directory_was_put_back() {
    let ways = [
        "rm -r data-2 && cp -a copy data-2",
        "cp -a copy/. data-2",
        "cp -r copy/. data-2",
        "cp -a copy/seams/. data-2/seams",
        "mv data-2 aside && mv aside data-2",
        "true",
    ];
    for way in ways {
        let mut cluster = Cluster::start(3).await;
        cluster.order("replace-after 1000").await;
        until_all_are_repaired(&cluster).await;
        cluster.kill(1).await;
        cluster.kill(2).await;
        let script = format!("cp -a data-2 copy && sleep 0.1 && {way}");
        output_of(Command::new("sh").args(["-c", &script]).current_dir(cluster.path("."))).await;
        for is_last in [false, true] {
            cluster.restart(2);
            // The others' reports are of the earlier start until they hear from this one.
            cluster.until_all_serve().await;
            until_vouch_is_advised(&cluster, "2").await;
            assert_fails(&mut order(&cluster, "vouch 2"), "SOLD TWICE").await;
            if !is_last {
                cluster.kill(2).await;
            }
        }
        cluster.order("vouch 2 --accept-selling-twice").await;
        cluster.order("replace-after 1001").await;
    }
}

#[tokio::test]
async fn a_server_that_says_it_is_repaired_has_no_damage_left_to_bar_a_vouch() {
    let mut cluster = Cluster::start_tuned(3, "checkpoint_interval_ms = 600000").await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    cluster.signal(1, Signal::SIGSTOP);
    for seat in ["1A", "1B", "1C"] {
        office.hold(seat).await;
        office.sell(seat, &[line(seat, 100)]).await;
    }
    cluster.signal(1, Signal::SIGCONT);
    office.sync().await;
    cluster.kill(3).await;
    let log = fs::read_dir(cluster.path("data-3/seams")).unwrap().map(|it| it.unwrap().path()).max().unwrap();
    let mut bytes = fs::read(&log).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 0x10;
    fs::write(log, bytes).unwrap();
    cluster.restart(3);
    until_all_are_repaired(&cluster).await;
    assert_eq!(cluster.report(3).await.unwrap().disk.failures, 1);

    cluster.kill(1).await;
    cluster.kill(3).await;
    cluster.restart(3);
    cluster.until_all_serve().await;
    assert_eq!(cluster.report(3).await.unwrap().disk.failures, 0);
    until_vouch_is_advised(&cluster, "3").await;
    cluster.order("vouch 3 --accept-selling-twice").await;
    office.hold("1D").await;
}

#[test]
fn every_alert_on_a_rising_counter_also_fires_for_an_event_before_the_first_scrape() {
    let rules = include_str!("../../deploy/alerts.yml");
    let rises = Vec::from_iter(rules.split("increase(").skip(1).map(|rest| rest.split_once("])").unwrap().0));
    assert!(rises.len() >= 10);
    for (counter, window) in rises.iter().map(|rise| rise.split_once('[').unwrap()) {
        assert!(
            rules.contains(&format!(
                "or ({counter} > 0 unless last_over_time({counter}[2m] offset {window}))"
            )),
            "{counter}"
        );
    }
}

/// No server knows of the sale, so the discard needs no flag.
#[tokio::test]
async fn a_sale_in_the_outbox_of_a_discarded_till_is_not_lost() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    till.sell("1", &[line("1A", 4500)]).await;
    cluster.order("revoke till").await;
    cluster.order("discard till").await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    till.until(json!({ "op": "status" }), json!({ "barred": "revoked" })).await;

    assert_fails(&mut order(&cluster, "reinstate till"), "--accept-selling-twice").await;
    cluster.order("reinstate till --accept-selling-twice").await;
    till.until(json!({ "op": "status" }), json!({ "barred": null, "synced": true })).await;
    office.until(json!({ "op": "takings", "day": "fri", "site": "north" }), json!({ "total": 4500 })).await;
    // The directory does not take the discard for a lost order.
    assert!(cluster.order("devices").await.contains("reinstated"));
    till.hold("1B").await;
}

/// The server was given another disk, and is then started on its first directory, which nothing has touched.
#[tokio::test]
async fn a_vouch_for_a_directory_that_the_server_had_left_is_refused() {
    let mut cluster = Cluster::start(3).await;
    cluster.order("replace-after 1000").await;
    until_all_are_repaired(&cluster).await;
    cluster.stop(2).await;
    let (admin, proxy) = (cluster.admin_address(2), cluster.proxy_for("2"));
    let moved = format!(
        "--config cluster.toml --identity server-2.pem --data bigger --admin {admin} --proxy {proxy}"
    );
    cluster.spawn(2, &mut cluster.command("server", &moved));
    until_all_are_repaired(&cluster).await;
    cluster.order("replace-after 1001").await;
    cluster.kill(1).await;
    for _ in 0..2 {
        cluster.kill(2).await;
        cluster.restart(2);
        cluster.until_all_serve().await;
        until_vouch_is_advised(&cluster, "2").await;
        assert_fails(&mut vouch(&cluster, "2"), "on another data directory").await;
    }
    // The witness remembers that too.
    cluster.kill(3).await;
    cluster.restart(3);
    cluster.until_all_serve().await;
    until_vouch_is_advised(&cluster, "2,3").await;
    assert_fails(&mut vouch(&cluster, "2,3"), "on another data directory").await;
}

#[tokio::test]
async fn a_vouch_is_taken_for_a_copy_that_has_been_repaired_since() {
    let mut cluster = Cluster::start(3).await;
    cluster.order("replace-after 1000").await;
    until_all_are_repaired(&cluster).await;
    cluster.kill(2).await;
    let script = "cp -a data-2 copy && rm -r data-2 && mv copy data-2";
    output_of(Command::new("sh").args(["-c", script]).current_dir(cluster.path("."))).await;
    cluster.restart(2);
    until_all_are_repaired(&cluster).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.restart(2);
    cluster.until_all_serve().await;
    until_vouch_is_advised(&cluster, "2").await;
    output_of(&mut vouch(&cluster, "2")).await;
    cluster.order("replace-after 1001").await;
}

async fn shell(cluster: &Cluster, script: &str) {
    output_of(Command::new("sh").args(["-c", script]).current_dir(cluster.path("."))).await;
}

/// Copies server 2's directory while it runs, as a snapshot would.
async fn shop_with_a_snapshot() -> (Cluster, Staff) {
    let cluster = Cluster::start_tuned(3, "checkpoint_interval_ms = 600000").await;
    cluster.order("replace-after 1000").await;
    let office = Staff::open_shop(&cluster, "office", north()).await;
    until_all_are_repaired(&cluster).await;
    take_snapshot(&cluster).await;
    (cluster, office)
}

async fn take_snapshot(cluster: &Cluster) {
    cluster.signal(2, Signal::SIGSTOP);
    shell(cluster, "rm -rf copy && cp -r data-2 copy").await;
    cluster.signal(2, Signal::SIGCONT);
}

/// As when a machine or its file system goes back to a snapshot.
const ROLL_BACK: &str = "rm -r data-2/state data-2/lanes && rm data-2/seams/* && cp -r copy/. data-2";

async fn assert_vouch_is_refused(cluster: &mut Cluster, reason: &str) {
    // The second start finds a disk that has caught up.
    for _ in 0..2 {
        cluster.restart(2);
        cluster.until_all_serve().await;
        assert_fails(&mut vouch(cluster, "2"), reason).await;
        cluster.kill(2).await;
    }
}

#[tokio::test]
async fn a_vouch_for_seams_that_were_put_back_by_a_plain_copy_is_refused_until_the_repair() {
    let (mut cluster, mut office) = shop_with_a_snapshot().await;
    cluster.set_linked(&[3], &[1, 2], false);
    office.hold("1A").await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.set_linked(&[3], &[1, 2], true);
    shell(&cluster, "rm data-2/seams/* && cp copy/seams/* data-2/seams").await;
    assert_vouch_is_refused(&mut cluster, "found damaged").await;
    assert_vouch_is_taken_after_a_repair(&mut cluster).await;
}

#[tokio::test]
async fn a_vouch_for_a_rollback_that_another_server_can_tell_is_refused_until_the_repair() {
    let (mut cluster, mut office) = shop_with_a_snapshot().await;
    cluster.kill(1).await;
    // Server 2 says in gossip how far its lane has come, ten times a second.
    let mut edits = 0..;
    let began = std::time::Instant::now();
    while edits.next() < Some(20) || began.elapsed().as_secs() < 3 {
        office.ask(json!({ "op": "commit", "edits": [{ "set": "menu", "value": "tea" }] })).await;
        office.sync().await;
    }
    cluster.kill(2).await;
    shell(&cluster, ROLL_BACK).await;
    assert_vouch_is_refused(&mut cluster, "had told server 3").await;
    assert_vouch_is_taken_after_a_repair(&mut cluster).await;
}

async fn assert_vouch_is_taken_after_a_repair(cluster: &mut Cluster) {
    cluster.restart(1);
    cluster.restart(2);
    until_all_are_repaired(cluster).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.restart(2);
    cluster.until_all_serve().await;
    until_vouch_is_advised(cluster, "2").await;
    output_of(&mut vouch(cluster, "2")).await;
}

#[tokio::test]
async fn a_vouch_for_a_rollback_that_only_a_device_can_tell_is_refused() {
    let (mut cluster, mut office) = shop_with_a_snapshot().await;
    cluster.set_linked(&[3], &[1, 2], false);
    take_snapshot(&cluster).await;
    office.hold("1A").await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.set_linked(&[3], &[1, 2], true);
    shell(&cluster, ROLL_BACK).await;
    cluster.restart(2);
    cluster.until_all_serve().await;
    until_vouch_is_advised(&cluster, "2").await;
    // Server 3 waits for nobody, so a vouch for it changes nothing, and shows when the device has called.
    eventually("the device's word", async || !vouch(&cluster, "3").output().await.unwrap().status.success())
        .await;
    assert_fails(&mut vouch(&cluster, "2"), "device \"office\" was shown").await;
}

#[tokio::test]
async fn a_vouch_for_a_machine_that_went_back_with_its_memory_needs_its_flag() {
    let mut cluster = with_a_grant_that_nobody_in_reach_knows().await;
    shell(&cluster, ROLL_BACK).await;
    cluster.restart(2);
    cluster.until_all_serve().await;
    until_vouch_is_advised(&cluster, "2").await;
    assert_fails(&mut order(&cluster, "vouch 2"), "SOLD TWICE").await;
}

/// Servers 1 and 2 grant a seat after the snapshot, and stop. So does the device.
async fn with_a_grant_that_nobody_in_reach_knows() -> Cluster {
    let (mut cluster, mut office) = shop_with_a_snapshot().await;
    cluster.set_linked(&[3], &[1, 2], false);
    cluster.let_name_reach("office", &[1, 2]);
    take_snapshot(&cluster).await;
    office.hold("1A").await;
    office.stop().await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.set_linked(&[3], &[1, 2], true);
    cluster
}

#[tokio::test]
async fn frozen_units_are_not_released_while_a_sale_of_their_item_waits_in_quarantine() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    till.sell("1", &[line("1A", 4500)]).await;
    cluster.order("revoke till").await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    eventually("the sale", async || cluster.order("quarantine till").await.contains("takes 4500")).await;
    till.stop().await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;

    let release =
        |flags| cluster.command("release-frozen", &format!("--cluster . --accept-selling-twice{flags}"));
    assert_fails(&mut release(""), "has a sale of \"arena\"").await;
    office.until_stock("tour", "shirt", json!({ "frozen": 10 })).await;
    assert!(output_of(&mut release(" --except arena")).await.contains("Released 10 units"));
    cluster.order("accept till").await;
    office.until_stock("north", "arena", json!({ "sold": 1, "frozen": 7 })).await;
    assert!(output_of(&mut release("")).await.contains("Released 7 units"));
}
