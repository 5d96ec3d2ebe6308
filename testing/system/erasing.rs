//! Erasing a customer, judged by searching the bytes of every process's files.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::harness::*;
use crate::recovery::accept_losing;
use crate::restoring::{back_up, found, restore_with, wait_for_nobody};

/// Neither has four bytes twice, so LZ4 stores them as they are.
const ADA: &str = "Qzwxvjk-Lovelace.Hgfdypm";
const BOB: &str = "Wbnmcrt_Babbage+Ykqjzxvu";
/// The logs keep nothing that is below the floor.
const SHORT_LOGS: &str = "checkpoint_interval_ms = 200\nlog_bytes_min = 1\nsegment_bytes = 4096";

fn pass() -> Value {
    json!({ "item": "pass", "count": 2, "price": 100, "admits": true, "unlimited": true })
}

fn sell_to(id: &str, name: &str) -> Value {
    json!({ "op": "sell", "sale": sale(id), "lines": [pass()], "customer": { "name": name }, "gate_day": "sat" })
}

fn order(id: &str) -> Value {
    json!({ "op": "order", "sale": sale(id) })
}

/// The files that have either half of a name, since the end of a sector or a page may split it.
fn files_with(path: &Path, name: &str) -> Vec<PathBuf> {
    if let Ok(children) = fs::read_dir(path) {
        return children.flatten().flat_map(|child| files_with(&child.path(), name)).collect();
    }
    let bytes = fs::read(path).unwrap_or_default();
    let has_it =
        name.as_bytes().chunks(name.len() / 2).any(|half| memchr::memmem::find(&bytes, half).is_some());
    Vec::from_iter(has_it.then(|| path.to_owned()))
}

async fn until_in_files(cluster: &Cluster, name: &str, places: &[&str]) {
    for place in places {
        eventually(&format!("{name} in {place}"), async || {
            !files_with(&cluster.path(place), name).is_empty()
        })
        .await;
    }
}

/// Waits until no file of any process has a name. Somebody goes on writing meanwhile, so that the logs are pruned.
async fn until_in_no_file(cluster: &Cluster, name: &str) {
    let (writer, began_at) =
        (cluster.device(&format!("writer-{}", rand::random::<u32>()), south()).await, Instant::now());
    while let files @ [_, ..] = &files_with(&cluster.path(""), name)[..] {
        assert!(began_at.elapsed() < PATIENCE, "{name} is still in {files:?}");
        let noise = Vec::from_iter((0..1024).map(|_| rand::random::<u8>()));
        receipt(&writer.transact(|it| it.put(south(), "noise", noise)).await.unwrap()).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

pub async fn assert_no_alarm(cluster: &Cluster) {
    let alarms = output_of(&mut cluster.command("status", "alarms --json --cluster .")).await;
    assert_has(&serde_json::from_str(&alarms).unwrap(), json!({ "alarms": [] }));
    (1..=3).for_each(|server| assert!(!cluster.log(server).contains("alarm"), "{}", cluster.log(server)));
}

/// Restores the cluster, and destroys the old disks and the backup.
async fn restore_and_clear_up(cluster: &mut Cluster) {
    restore_with(cluster, 3, "old", "").await;
    fs::remove_dir_all(cluster.path("old")).unwrap();
    fs::remove_file(cluster.path("backup.bin")).unwrap();
    found(cluster, &[1, 2, 3]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_leaves_every_file_and_the_sale_stays_whole() {
    let cluster = Cluster::start_tuned(3, SHORT_LOGS).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let mut desk = Staff::open_shop(&cluster, "desk", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    let mut away = Staff::join_as(&cluster, "away", south(), "supervisor").await;
    till.ask(sell_to("bob", BOB)).await;
    till.go_offline(&cluster).await;
    let mut pending = sell_to("waited", ADA);
    (pending["lines"], pending["pending"]) = (json!([line("1A", 50)]), json!(true));
    assert_eq!(till.ask(pending).await["outcome"], "pending");
    till.go_online(&cluster, &[1, 2, 3]).await;
    desk.until(order("waited"), json!({ "order": { "state": "confirmed" } })).await;
    let mut large = sell_to("ada", ADA);
    large["customer"]["address"] = "x".repeat(4000).into();
    till.ask(large).await;
    till.ask(json!({ "op": "note", "sale": sale("ada"), "note": "n", "text": format!("ring {ADA}") })).await;
    till.sync().await;
    away.until(
        json!({ "op": "transfer", "sale": sale("bob"), "places": [2], "to": { "name": ADA } }),
        json!({}),
    )
    .await;
    away.sync().await;
    desk.ask(json!({ "op": "sync", "every_host": true })).await;
    let before = desk.ask(order("ada")).await["order"].take();
    until_in_files(&cluster, ADA, &["till", "desk", "away", "web", "data-1/state", "data-3/state"]).await;
    // The till hears of the erasure only in its next run.
    till.stop().await;

    let arguments = format!("--cluster . --matching name={}", ADA.to_lowercase());
    assert_eq!(
        output_of(&mut cluster.command("erase", &arguments)).await.matches("erased 1 person").count(),
        3
    );
    let _till = Staff::reopen(&cluster, "till").await;
    until_in_no_file(&cluster, ADA).await;

    let mut expected = before;
    (expected["customer"], expected["notes"]) = (json!({}), json!({}));
    assert_eq!(desk.ask(order("ada")).await["order"], expected);
    assert_eq!(desk.ask(order("bob")).await["order"]["customer"]["name"], BOB);
    assert_eq!(away.ask(json!({ "op": "refund", "sale": sale("ada") })).await["total"], 200);
    desk.ask(json!({ "op": "refund", "sale": sale("waited") })).await;
    desk.until_stock("north", "arena", json!({ "sold": 0 })).await;

    let erased = shop.post_once("/v1/erasures", "unused", &json!({ "sale": sale("bob") })).await;
    assert_has(&erased.body, json!({ "people": 1, "notes": 0 }));
    until_in_no_file(&cluster, BOB).await;
    assert_no_alarm(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_that_offers_blanked_groups_again_is_no_forger_and_brings_their_erasures_back() {
    let mut cluster = Cluster::start_tuned(3, SHORT_LOGS).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    till.ask(sell_to("backed-up", ADA)).await;
    till.sync().await;
    back_up(&cluster).await;
    till.ask(sell_to("later", ADA)).await;
    for id in ["backed-up", "later"] {
        desk.until(json!({ "op": "erase", "sale": sale(id) }), json!({ "people": 1 })).await;
    }
    eventually("the till to blank its groups", async || files_with(&cluster.path("till"), ADA).is_empty())
        .await;
    eventually("the desk to purge", async || files_with(&cluster.path("desk"), ADA).is_empty()).await;
    desk.stop().await;

    restore_and_clear_up(&mut cluster).await;
    accept_losing(&cluster, &["desk: absent"]).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    for id in ["later", "backed-up"] {
        assert_eq!(office.until(order(id), json!({})).await["order"]["customer"], json!({}));
    }
    until_in_no_file(&cluster, ADA).await;
    Staff::reopen(&cluster, "desk").await.ask(json!({ "op": "sync", "every_host": true })).await;
    assert_no_alarm(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_repeats_the_operators_erasures_also_for_a_sale_that_a_till_brings_back() {
    let mut cluster = Cluster::start_tuned(3, SHORT_LOGS).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.ask(sell_to("backed-up", ADA)).await;
    till.sync().await;
    back_up(&cluster).await;
    till.ask(sell_to("later", ADA)).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    till.stop().await;
    until_in_files(&cluster, ADA, &["data-1/state"]).await;
    let arguments = format!("--cluster . {} {}", sale("backed-up"), sale("later"));
    eventually("both sales to be found", async || {
        cluster.command("erase", &arguments).status().await.unwrap().success()
    })
    .await;

    restore_and_clear_up(&mut cluster).await;
    accept_losing(&cluster, &["till: absent"]).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    assert_eq!(office.ask(order("backed-up")).await["order"]["customer"], json!({}));
    assert_eq!(office.error(order("later")).await, "not_found");
    let _till = Staff::reopen(&cluster, "till").await;
    assert_eq!(office.until(order("later"), json!({})).await["order"]["customer"], json!({}));
    assert_eq!(files_with(&cluster.path("office"), ADA), [""; 0].map(PathBuf::from));
    until_in_no_file(&cluster, ADA).await;
    assert_no_alarm(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ending_a_recovery_without_the_sales_till_gives_up_no_erasure() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    till.ask(sell_to("ada", ADA)).await;
    till.sync().await;
    till.stop().await;
    back_up(&cluster).await;
    desk.until(json!({ "op": "erase", "sale": sale("ada") }), json!({ "people": 1 })).await;
    desk.sync().await;

    restore_and_clear_up(&mut cluster).await;
    wait_for_nobody(&cluster).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    eventually("the erasure", async || office.ask(order("ada")).await["order"]["customer"] == json!({}))
        .await;
}

#[tokio::test]
async fn erasing_needs_a_role_and_a_settled_sale_and_no_network() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut desk = Staff::open_shop(&cluster, "desk", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    let erase =
        |id: &str, name: &str| json!({ "op": "erase", "sale": sale(id), "matching": { "name": name } });
    till.ask(sell_to("ada", ADA)).await;
    till.sync().await;
    assert_eq!(till.error(erase("ada", ADA)).await, "rejected");
    desk.until(order("ada"), json!({})).await;

    desk.go_offline(&cluster).await;
    let pending = json!({ "op": "sell", "sale": sale("p"), "lines": [line("1A", 5)], "pending": true, "customer": { "name": ADA } });
    assert_eq!(desk.ask(pending).await["outcome"], "pending");
    assert_has(&desk.whole_error(erase("p", ADA)).await, json!({ "code": "conflict", "state": "pending" }));
    for (name, people) in [(BOB, 0), (ADA, 1), (ADA, 0)] {
        assert_eq!(desk.ask(erase("ada", name)).await["people"], people);
    }
    assert_eq!(desk.ask(order("ada")).await["order"]["customer"], json!({}));
}

#[tokio::test]
async fn an_erasure_of_every_byte_takes_only_the_customer() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut desk = Staff::open_shop(&cluster, "desk", north()).await;
    let mut request = sell_to("ada", ADA);
    request["lines"] = json!([line("1A", 50)]);
    desk.until(request, json!({ "outcome": "confirmed" })).await;
    desk.sync().await;
    let mut expected = desk.ask(order("ada")).await["order"].take();

    let vandal = cluster.device("vandal", north()).await;
    vandal.sync_with_every_host().await.unwrap();
    let rows =
        async || vandal.fetch(north(), &[], &["gate/", "ledger/", "order/", "stock/"]).await.unwrap().entries;
    let before = rows().await;
    for entry in &before {
        vandal.transact(|it| it.erase(entry, entry.row.versions[0].dot, (0..u64::MAX).into())).await.unwrap();
    }
    vandal.sync().await.unwrap();
    let changed = Vec::from_iter(rows().await.into_iter().filter(|entry| !before.contains(entry)));
    assert!(before.len() == 4 && changed.len() == 1, "{changed:?}");
    expected["customer"] = json!({});
    eventually("the erasure", async || desk.ask(order("ada")).await["order"] == expected).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn any_command_keeps_a_devices_erasure_for_a_restore() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.ask(sell_to("ada", ADA)).await;
    till.sync().await;
    back_up(&cluster).await;
    till.ask(json!({ "op": "erase", "sale": sale("ada") })).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    till.stop().await;
    eventually("the list", async || {
        !cluster.order("show").await.is_empty() && cluster.path("erasures").exists()
    })
    .await;

    restore_and_clear_up(&mut cluster).await;
    accept_losing(&cluster, &["till: absent"]).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    assert_eq!(office.ask(order("ada")).await["order"]["customer"], json!({}));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archived_customer_is_erased_from_the_archive_and_from_the_till() {
    let cluster = Cluster::start_tuned(3, SHORT_LOGS).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.ask(sell_to("ada", ADA)).await;
    till.ask(sell_to("bob", BOB)).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    let run =
        async |command: &str, arguments: &str| output_of(&mut cluster.command(command, arguments)).await;
    assert_eq!(
        run("erase", &format!("--cluster . {} --dry-run --matching name={BOB}", sale("ada"))).await,
        ""
    );
    run("archive", "fri.archive --cluster . --site north --day fri --past fri,sat").await;
    until_in_files(&cluster, ADA, &["till"]).await;

    run("erase", &format!("--cluster . --archive fri.archive --matching name={ADA}")).await;
    until_in_no_file(&cluster, ADA).await;
    let orders = run("export", "north --archive fri.archive --orders -").await;
    assert!(orders.lines().count() == 2 && orders.contains(BOB) && !orders.contains(ADA), "{orders}");
    assert_no_alarm(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_only_logged_the_sale_loses_the_name_too() {
    let cluster = Cluster::start_tuned(4, SHORT_LOGS).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.ask(sell_to("ada", ADA)).await;
    until_in_files(&cluster, ADA, &["data-4/state"]).await;
    till.ask(json!({ "op": "erase", "sale": sale("ada") })).await;
    until_in_no_file(&cluster, ADA).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_command_erases_archived_sales_live_ones_and_late_notes_also_from_a_gateway() {
    let cluster = Cluster::start_tuned(3, SHORT_LOGS).await;
    let (_gateway, _shop) = Gateway::start(&cluster).await;
    // A gateway empties SQLite's log into the main file a second after it starts. The names must come later, to stay in the log.
    eventually("the gateway's first purge", async || {
        memchr::memmem::find(&fs::read(cluster.path("web/changes.db")).unwrap(), b"north").is_some()
    })
    .await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.ask(sell_to("ada", ADA)).await;
    till.ask(sell_to("bob", BOB)).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    // Its view may be reset, as on a change of server, and it then purges again.
    eventually("the gateway to record the name", async || {
        ["web/changes.db-wal", "web/changes.db"]
            .iter()
            .any(|it| !files_with(&cluster.path(it), ADA).is_empty())
    })
    .await;
    till.go_offline(&cluster).await;
    till.ask(json!({ "op": "note", "sale": sale("bob"), "text": format!("ring {BOB}") })).await;
    till.ask(sell_to("live", BOB)).await;
    let archive = "fri.archive --cluster . --site north --day fri --past fri,sat";
    output_of(&mut cluster.command("archive", archive)).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;

    for (whom, name) in [(sale("ada"), ADA), (format!("--matching name={BOB}"), BOB)] {
        output_of(&mut cluster.command("erase", &format!("--cluster . --archive fri.archive {whom}"))).await;
        until_in_no_file(&cluster, name).await;
    }
}

/// Has a till sell to Ada and then to Bob in the dark, and upload both sales into quarantine.
async fn quarantine_two_sales(cluster: &Cluster) {
    let mut till = Staff::join(cluster, "till", north()).await;
    till.go_offline(cluster).await;
    till.ask(sell_to("ada", ADA)).await;
    till.ask(sell_to("bob", BOB)).await;
    cluster.order("revoke till").await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    eventually("both sales", async || cluster.order("quarantine").await.contains("2 groups")).await;
    until_in_files(cluster, BOB, &["data-1/state", "data-2/state", "data-3/state"]).await;
    till.stop().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_devices_erasure_reaches_the_copy_of_an_accepted_sale() {
    let cluster = Cluster::start_tuned(3, SHORT_LOGS).await;
    quarantine_two_sales(&cluster).await;
    fs::remove_dir_all(cluster.path("till")).unwrap();
    cluster.order("accept till").await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    desk.until(json!({ "op": "erase", "sale": sale("ada") }), json!({ "people": 1 })).await;
    until_in_no_file(&cluster, ADA).await;
    assert_eq!(desk.ask(order("bob")).await["order"]["customer"]["name"], BOB);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn discarded_sales_are_erased_and_only_their_till_can_bring_them_back() {
    let cluster = Cluster::start_tuned(3, SHORT_LOGS).await;
    quarantine_two_sales(&cluster).await;
    let drawer = tempfile::tempdir_in(cluster.path("..")).unwrap();
    fs::rename(cluster.path("till"), drawer.path().join("till")).unwrap();
    let erase = || cluster.command("erase", &format!("--cluster . --matching name={ADA}"));
    assert_fails(&mut erase(), "were not searched").await;
    assert!(cluster.order("quarantine till").await.contains(&sale("ada")));
    cluster.order("discard till --accept-losing-edits").await;
    output_of(&mut erase()).await;
    until_in_no_file(&cluster, ADA).await;

    cluster.order("reinstate till --accept-selling-twice").await;
    assert_fails(&mut cluster.command("cluster", "--cluster . accept till"), "discarded").await;
    fs::rename(drawer.path().join("till"), cluster.path("till")).unwrap();
    let _till = Staff::reopen(&cluster, "till").await;
    let mut desk = Staff::join(&cluster, "desk", north()).await;
    desk.until(order("bob"), json!({ "order": { "customer": { "name": BOB } } })).await;
}
