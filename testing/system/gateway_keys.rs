//! A gateway's key has one answer also on a restored disk, and also if it is for a change to stock.

use std::fs;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use nix::sys::signal::Signal;
use seamline_core::ServerId;
use seamline_device::{Device, Options};
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::*;
use crate::restoring::{back_up, restore};
use crate::selling::copy_directory;

#[tokio::test]
async fn a_restored_gateway_answers_nobody_until_every_host_has_told_it_of_its_keys() {
    let cluster = Cluster::start(4).await;
    cluster.let_name_reach("web", &[3]);
    let (gateway, shop) = Gateway::start(&cluster).await;
    let back_up_and_move = async {
        copy_directory(&cluster, "web", "backup");
        cluster.let_name_reach("web", &[1]);
        // Server 1 takes the gateway only once it has all that server 3 has shown it.
        cluster.let_name_reach("helper", &[1]);
        let helper = cluster.device("helper", north()).await;
        eventually("server 1 to catch up", async || helper.catch_up_with(ServerId(3)).await.is_ok()).await;
        helper.close().await;
    };
    let gateway = gateway.restart(&cluster, Signal::SIGTERM, back_up_and_move).await;
    cluster.set_linked(&[1, 2], &[3, 4], false);
    let body = json!({ "sale": sale("s"), "lines": [{ "item": "beer", "price": 5, "unlimited": true }] });
    let sold = shop.post("/v1/sales", "key", &body).await;
    assert_eq!(sold.status, 200);

    let sessions = async || cluster.report(3).await.map(|report| report.status.sessions);
    eventually("server 3 to have no devices", async || sessions().await == Some(0)).await;
    let retrying = async {
        let put_back = async {
            copy_directory(&cluster, "backup", "web");
            cluster.let_name_reach("web", &[3]);
        };
        let gateway = gateway.restore(&cluster, put_back).await;
        (gateway, shop.post("/v1/sales", "key", &body).await)
    };
    let mending = async {
        eventually("the gateway to reach server 3", async || sessions().await > Some(0)).await;
        cluster.set_linked(&[1, 2], &[3, 4], true);
    };
    let ((_gateway, again), ()) = tokio::join!(retrying, mending);
    assert!(again.is_replay && again.body == sold.body, "{again:?} after {sold:?}");
}

/// The gateway's files and its witness, as a snapshot of its whole machine has them.
struct Snapshot(Vec<(PathBuf, Vec<u8>)>, Taken);

#[derive(Clone, Copy)]
enum Taken {
    /// The gateway is stopped for it, and started again.
    AtRest,
    /// The same, and the cluster is then restored from a backup that lacks that start.
    AtRestBeforeRestore,
    Running,
    /// The same, but as a backup of its files and not of its whole disk. It then sells a seat, which moves its witness.
    RunningAsFiles,
    /// The same, but it sells only what is unlimited, which uses no right.
    RunningAsFilesWithNoSeat,
    /// It has no files.
    Never,
}

impl Snapshot {
    async fn take(mut gateway: Gateway, cluster: &Cluster, taken: Taken) -> (Gateway, Self) {
        let copy = || {
            let paths = fs::read_dir(cluster.path("web")).unwrap().map(|file| file.unwrap().path());
            let paths = paths.chain([cluster.path("web.witness")]);
            paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
        };
        let mut files = Vec::new();
        match taken {
            Taken::AtRest | Taken::AtRestBeforeRestore => {
                gateway = gateway.restart(cluster, Signal::SIGTERM, async { files = copy() }).await
            }
            Taken::Running | Taken::RunningAsFiles | Taken::RunningAsFilesWithNoSeat => {
                files = gateway.while_frozen(copy)
            }
            Taken::Never => {}
        }
        (gateway, Self(files, taken))
    }

    /// Overwrites the files in place. Nothing tells the device of a snapshot of its whole disk.
    fn roll_back(&self, cluster: &Cluster) {
        for path in fs::read_dir(cluster.path("web")).unwrap().map(|file| file.unwrap().path()) {
            if !self.0.iter().any(|(kept, _)| *kept == path) {
                fs::remove_file(path).unwrap();
            }
        }
        self.0.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        if !matches!(self.1, Taken::RunningAsFiles | Taken::RunningAsFilesWithNoSeat) {
            seamline_device_store::pass_for_original(&cluster.path("web.witness")).unwrap();
        }
    }
}

fn beer() -> Value {
    json!({ "sale": sale("s"), "lines": [{ "item": "beer", "price": 5, "unlimited": true }] })
}

async fn sell_beer_for_a_receipt(shop: &Shop) -> Answer {
    eventually("a receipt", async || shop.post("/v1/sales", "key", &beer()).await.status == 200).await;
    shop.post("/v1/sales", "key", &beer()).await
}

/// Rolls the gateway back, repeats the sale, and mends the cluster only once the gateway has had time to answer wrongly.
async fn assert_one_answer(
    (gateway, shop): (Gateway, &Shop),
    (cluster, snapshot): (&Cluster, &Snapshot),
    sold: &Answer,
    mend: impl AsyncFnOnce(),
) {
    let mut retrying = pin!(async {
        let gateway = gateway.restore(cluster, async { snapshot.roll_back(cluster) }).await;
        (gateway, shop.post("/v1/sales", "key", &beer()).await)
    });
    let (_gateway, again) = match timeout(Duration::from_secs(10), &mut retrying).await {
        Ok(answered) => answered,
        Err(_) => {
            mend().await;
            retrying.await
        }
    };
    assert!(again.is_replay && again.body == sold.body, "it sold again: {again:?} after {sold:?}");
}

/// Leaves a sale on server 1 and on server 4, which is no host. Both stay cut off from the rest, and server 1 is dead.
async fn sell_behind_a_partition(cluster: &mut Cluster, taken: Taken) -> (Gateway, Shop, Snapshot, Answer) {
    let (gateway, shop, snapshot) = cut_off_1_and_4(cluster, taken).await;
    let sold = sell_beer_for_a_receipt(&shop).await;
    cluster.kill(1).await;
    (gateway, shop, snapshot, sold)
}

async fn cut_off_1_and_4(cluster: &mut Cluster, taken: Taken) -> (Gateway, Shop, Snapshot) {
    cluster.let_name_reach("web", &[1]);
    let (gateway, shop) = Gateway::start(cluster).await;
    let is_restored = matches!(taken, Taken::AtRestBeforeRestore);
    if is_restored {
        back_up(cluster).await;
    }
    let (gateway, snapshot) = Snapshot::take(gateway, cluster, taken).await;
    if is_restored {
        restore(cluster, 5, "old").await;
    }
    if matches!(taken, Taken::RunningAsFiles) {
        Staff::open_shop(cluster, "office", north()).await.stop().await;
        let seat = json!({ "sale": sale("seat"), "lines": [line("1A", 100)] });
        assert_eq!(shop.post("/v1/sales", "seat", &seat).await.body["outcome"], "confirmed");
    }
    // Its bookmark must be of a cut that the others have.
    let helper = cluster.device_at("helper", north(), 1).await;
    helper.sync_with_every_host().await.unwrap();
    helper.close().await;
    cluster.set_linked(&[1, 4], &[2, 3, 5], false);
    (gateway, shop, snapshot)
}

/// A gateway that knows of its rollback waits for every member, so the dead one must go.
async fn give_up_1_and_bring_back_4(cluster: &Cluster) {
    cluster.set_linked(&[4], &[2, 3, 5], true);
    cluster.order("replace 1").await;
}

#[tokio::test]
async fn a_gateway_that_is_rolled_back_with_its_witness_waits_for_one_of_the_servers_with_its_answer() {
    let mut cluster = Cluster::start(5).await;
    let (gateway, shop, snapshot, sold) = sell_behind_a_partition(&mut cluster, Taken::Running).await;
    cluster.let_name_reach("web", &[2, 3]);
    let mend = async || cluster.set_linked(&[4], &[2, 3, 5], true);
    assert_one_answer((gateway, &shop), (&cluster, &snapshot), &sold, mend).await;
}

#[tokio::test]
async fn a_gateway_starts_again_while_any_one_server_is_dead_or_its_site_has_no_uplink() {
    let mut cluster = Cluster::start(5).await;
    let (mut gateway, shop) = Gateway::start(&cluster).await;
    let sold = sell_beer_for_a_receipt(&shop).await;
    for server in 1..=4 {
        cluster.kill(server).await;
        gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
        cluster.restart(server);
        cluster.until_all_serve().await;
    }
    cluster.set_linked(&[1, 2, 3], &[4, 5], false);
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
    assert_eq!(shop.post("/v1/sales", "key", &beer()).await.body, sold.body);
}

#[tokio::test]
async fn a_rolled_back_gateway_keeps_a_key_although_the_servers_with_its_answer_are_replaced_while_silent() {
    let mut cluster = Cluster::start(5).await;
    let (gateway, shop, snapshot, sold) = sell_behind_a_partition(&mut cluster, Taken::AtRest).await;
    cluster.order("move north --to 2,3,5").await;
    cluster.let_name_reach("web", &[2, 3]);
    let mend = async || give_up_1_and_bring_back_4(&cluster).await;
    assert_one_answer((gateway, &shop), (&cluster, &snapshot), &sold, mend).await;
}

#[tokio::test]
async fn a_gateway_that_has_missed_no_start_waits_for_its_former_hosts() {
    let mut cluster = Cluster::start(5).await;
    let (gateway, shop, snapshot, sold) = sell_behind_a_partition(&mut cluster, Taken::Running).await;
    cluster.order("move north --to 2,3,5").await;
    cluster.let_name_reach("web", &[2, 3]);
    let mend = async || cluster.set_linked(&[4], &[2, 3, 5], true);
    assert_one_answer((gateway, &shop), (&cluster, &snapshot), &sold, mend).await;
}

#[tokio::test]
async fn a_gateway_that_has_sold_since_a_move_starts_again_without_its_former_host() {
    let cluster = Cluster::start(5).await;
    cluster.let_name_reach("web", &[2]);
    let (gateway, shop) = Gateway::start(&cluster).await;
    cluster.order("move north --to 2,3,5").await;
    cluster.let_name_reach("web", &[5]);
    // Only a gateway that has heard of the move gets a receipt there.
    sell_beer_for_a_receipt(&shop).await;
    let mut other = beer();
    other["sale"] = json!(sale("other"));
    let sold = shop.post("/v1/sales", "other", &other).await;
    cluster.set_linked(&[1, 4], &[2, 3, 5], false);
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
    assert_eq!(shop.post("/v1/sales", "other", &other).await.body, sold.body);
}

#[tokio::test]
async fn a_gateway_with_old_files_or_none_keeps_a_key_while_one_server_with_it_is_dead_and_one_is_silent() {
    for taken in [Taken::RunningAsFilesWithNoSeat, Taken::Never] {
        let mut cluster = Cluster::start(5).await;
        let (gateway, shop, snapshot, sold) = sell_behind_a_partition(&mut cluster, taken).await;
        cluster.let_name_reach("web", &[2, 3]);
        let mend = async || give_up_1_and_bring_back_4(&cluster).await;
        assert_one_answer((gateway, &shop), (&cluster, &snapshot), &sold, mend).await;
    }
}

/// Leaves the sale only on server 4, which stays cut off.
async fn start_server_1_without_the_sale(cluster: &mut Cluster) {
    cluster.set_linked(&[1], &[4], false);
    cluster.set_linked(&[1], &[2, 3, 5], true);
    cluster.let_name_reach("web", &[]);
    cluster.restart(1);
    let is_ready = async || cluster.get(1, "/readyz").send().await.is_ok_and(|it| it.status().is_success());
    eventually("server 1 to have its scopes", is_ready).await;
    cluster.let_name_reach("web", &[2, 3]);
}

async fn retry_after_server_1_has_lost_its_disk(taken: Taken) {
    let mut cluster = Cluster::start(5).await;
    let (gateway, shop, snapshot, sold) = sell_behind_a_partition(&mut cluster, taken).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    start_server_1_without_the_sale(&mut cluster).await;
    let mend = async || cluster.set_linked(&[4], &[1, 2, 3, 5], true);
    assert_one_answer((gateway, &shop), (&cluster, &snapshot), &sold, mend).await;
}

#[tokio::test]
async fn a_key_keeps_its_answer_through_a_snapshot_of_the_running_gateway_an_emptied_disk_and_a_silent_server()
 {
    retry_after_server_1_has_lost_its_disk(Taken::Running).await;
}

#[tokio::test]
async fn it_does_so_also_if_the_emptied_server_has_restarted_and_the_gateway_syncs_through_it() {
    let mut cluster = Cluster::start(5).await;
    let (gateway, shop, snapshot, sold) = sell_behind_a_partition(&mut cluster, Taken::Running).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    start_server_1_without_the_sale(&mut cluster).await;
    cluster.kill(1).await;
    start_server_1_without_the_sale(&mut cluster).await;
    cluster.let_name_reach("web", &[1]);
    let mend = async || cluster.set_linked(&[4], &[1, 2, 3, 5], true);
    assert_one_answer((gateway, &shop), (&cluster, &snapshot), &sold, mend).await;
}

#[tokio::test]
async fn a_gateway_starts_with_no_uplink_after_all_restart_although_a_host_once_lost_its_disk() {
    let mut cluster = Cluster::start(5).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let sold = sell_beer_for_a_receipt(&shop).await;
    cluster.kill(1).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    cluster.restart(1);
    cluster.until_all_serve().await;
    eventually("it to catch up", async || !cluster.path("data-1/emptied").exists()).await;
    cluster.set_linked(&[1, 2, 3], &[4, 5], false);
    for server in 1..=3 {
        cluster.kill(server).await;
    }
    (1..=3).for_each(|server| cluster.restart(server));
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
    assert_eq!(shop.post("/v1/sales", "key", &beer()).await.body, sold.body);
}

/// A limit. Nothing that the gateway can reach differs from a restart with one server dead.
#[tokio::test]
async fn a_second_answer_after_a_snapshot_of_the_running_gateway_an_old_disk_and_a_silent_server_is_an_alarm()
{
    let mut cluster = Cluster::start(5).await;
    let (gateway, shop, snapshot) = cut_off_1_and_4(&mut cluster, Taken::Running).await;
    cluster.signal(1, Signal::SIGSTOP);
    output_of(Command::new("cp").arg("-r").args(["data-1", "old-1"].map(|it| cluster.path(it)))).await;
    cluster.signal(1, Signal::SIGCONT);
    let sold = sell_beer_for_a_receipt(&shop).await;
    cluster.kill(1).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    fs::rename(cluster.path("old-1"), cluster.path("data-1")).unwrap();
    start_server_1_without_the_sale(&mut cluster).await;
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, async { snapshot.roll_back(&cluster) }).await;
    let again = shop.post("/v1/sales", "key", &beer()).await;
    assert!(!again.is_replay && again.body != sold.body, "the first answer was in reach: {again:?}");
    cluster.set_linked(&[4], &[1, 2, 3, 5], true);
    let alarm = "two answers under 1 idempotency key, such as gateway/web/key,";
    eventually("the alarm", async || cluster.alarms().await.contains(alarm)).await;
}

#[tokio::test]
async fn a_rolled_back_gateway_keeps_a_key_although_one_server_with_its_answer_is_silent_and_the_other_forgot()
 {
    retry_after_server_1_has_lost_its_disk(Taken::AtRest).await;
}

#[tokio::test]
async fn so_does_a_gateway_that_has_lost_its_disk() {
    retry_after_server_1_has_lost_its_disk(Taken::Never).await;
}

#[tokio::test]
async fn so_does_a_gateway_whose_files_are_put_back_to_before_a_seat_of_its_last_run() {
    retry_after_server_1_has_lost_its_disk(Taken::RunningAsFiles).await;
}

#[tokio::test]
async fn so_does_one_that_has_sold_only_what_is_unlimited_since() {
    retry_after_server_1_has_lost_its_disk(Taken::RunningAsFilesWithNoSeat).await;
}

#[tokio::test]
async fn so_does_a_gateway_that_is_rolled_back_to_before_a_restore_of_the_cluster() {
    retry_after_server_1_has_lost_its_disk(Taken::AtRestBeforeRestore).await;
}

#[tokio::test]
async fn a_gateway_that_has_recovered_from_a_rollback_or_a_lost_disk_starts_again_with_a_server_dead() {
    let mut cluster = Cluster::start(4).await;
    let (mut gateway, _) = Gateway::start(&cluster).await;
    for (taken, dead) in [(Taken::AtRest, 1), (Taken::Never, 4)] {
        let snapshot;
        (gateway, snapshot) = Snapshot::take(gateway, &cluster, taken).await;
        gateway = gateway.restart(&cluster, Signal::SIGKILL, async { snapshot.roll_back(&cluster) }).await;
        cluster.kill(dead).await;
        gateway = gateway.restart(&cluster, Signal::SIGKILL, async {}).await;
        cluster.restart(dead);
        cluster.until_all_serve().await;
    }
}

#[tokio::test]
async fn a_gateway_with_a_new_name_starts_while_one_server_of_three_is_dead() {
    let mut cluster = Cluster::start(3).await;
    // A server that has not heard from the dead one since it started may have lost data, which is a second fault.
    for server in [1, 2] {
        eventually("a repair", async || cluster.report(server).await.is_some_and(|it| it.status.repaired))
            .await;
    }
    cluster.kill(3).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    assert_eq!(sell_beer_for_a_receipt(&shop).await.status, 200);
}

#[tokio::test]
async fn a_key_is_the_same_with_quotes_and_without_also_if_it_was_stored_with_them() {
    let cluster = Cluster::start(3).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let sold = shop.post("/v1/sales", "\"key\"", &beer()).await;
    let again = shop.post("/v1/sales", "key", &beer()).await;
    assert!(again.is_replay && again.body == sold.body, "{again:?} after {sold:?}");

    let store_with_quotes = async {
        let options = Options::new(cluster.path("web")).witness(cluster.path("web.witness"));
        let device = Device::open(options).await.unwrap();
        let copy = device.transact(|tx| {
            let record = tx.get(north(), "gateway/web/key")?.unwrap();
            tx.put_greatest(north(), "gateway/web/\"old\"", record)
        });
        copy.await.unwrap();
        device.close().await;
    };
    let _gateway = gateway.restart(&cluster, Signal::SIGTERM, store_with_quotes).await;
    for key in ["\"old\"", "old"] {
        let again = shop.post("/v1/sales", key, &beer()).await;
        assert!(again.is_replay && again.body == sold.body, "{key}: {again:?} after {sold:?}");
    }
}

#[tokio::test]
async fn a_gateway_whose_terminal_hangs_up_hands_back_its_rights() {
    // If the tests run under `nohup`, the gateway would inherit that. It does not inherit a handler.
    let _caught = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::hangup()).unwrap();
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office
        .until(json!({ "op": "create_items", "items": [{ "item": "pass", "count": 1000 }] }), json!({}))
        .await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    for id in ["a", "b", "c", "d", "e", "f", "g", "h"] {
        let body = json!({ "sale": sale(id), "lines": [{ "item": "pass", "price": 5 }] });
        assert_eq!(shop.post("/v1/sales", id, &body).await.body["outcome"], "confirmed");
    }
    let stock = json!({ "op": "stock", "item": "pass" });
    eventually("it to stock up", async || office.ask(stock.clone()).await["items"][0]["held"] != 0).await;
    let handed_back = office.until_stock("north", "pass", json!({ "held": 0, "sold": 8 }));
    gateway.restart(&cluster, Signal::SIGHUP, handed_back).await;
}

#[tokio::test]
async fn half_an_emoji_is_an_error_that_names_its_field_and_leaves_the_key_unused() {
    let cluster = Cluster::start(3).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let cut = beer().to_string().replacen('{', r#"{"customer":{"name":"Ada \ud83c"},"#, 1);
    let answer = shop.post_once("/v1/sales", "key", &cut).await;
    assert!(answer.status == 400 && answer.body.to_string().contains("`customer`"), "{answer:?}");
    assert_eq!(shop.post("/v1/sales", "key", &beer()).await.body["outcome"], "confirmed");
}

/// The first answer is only a 202, on a disk that turns up later.
#[tokio::test]
async fn a_key_with_two_answers_raises_an_alarm() {
    let cluster = Cluster::start(3).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let mut other = beer();
    other["sale"] = json!(sale("other"));
    assert_eq!(shop.post("/v1/sales", "other", &other).await.status, 200);
    let old_id = gateway.id(&cluster).await;
    cluster.let_name_reach("web", &[]);
    assert_eq!(shop.post_once("/v1/sales", "key", &beer()).await.status, 202);
    let mislay = async {
        fs::rename(cluster.path("web"), cluster.path("mislaid")).unwrap();
        cluster.order(&format!("revoke {old_id}")).await;
        cluster.let_name_reach("web", &[1, 2, 3]);
    };
    let gateway = gateway.restart(&cluster, Signal::SIGKILL, mislay).await;
    shop.post("/v1/sales", "key", &beer()).await;
    let find = async {
        fs::remove_dir_all(cluster.path("web")).unwrap();
        fs::rename(cluster.path("mislaid"), cluster.path("web")).unwrap();
        cluster.order(&format!("reinstate {old_id}")).await;
    };
    let _gateway = gateway.restore(&cluster, find).await;
    let alarm = "two answers under 1 idempotency key, such as gateway/web/key,";
    eventually("the alarm", async || cluster.alarms().await.contains(alarm)).await;
}

#[tokio::test]
async fn a_change_to_stock_keeps_the_rules_of_keys() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    fs::write(
        cluster.path("roles.toml"),
        roles.replace("[role.gateway]", "[role.gateway]\nchange_stock = true"),
    )
    .unwrap();
    cluster.order("set-roles roles.toml").await;
    let create = |item| json!({ "op": "create_items", "items": [{ "item": item, "count": 1 }] });
    office.until(create("shirt"), json!({})).await;
    let (path, add) = (
        "/v1/stock/additions",
        |scope, item| json!({ "scope": scope, "items": [{ "item": item, "count": 100 }] }),
    );
    eventually("the new role", async || {
        shop.post(path, "shirts", &add("north", "shirt")).await.status == 200
    })
    .await;

    assert!(shop.post(path, "shirts", &add("north", "shirt")).await.is_replay);
    assert_eq!(shop.post(path, "shirts", &add("tour", "shirt")).await.error(), (422, "key_reused"));

    assert_eq!(shop.post(path, "mugs", &add("north", "mug")).await.error(), (422, "rejected"));
    office.until(create("mug"), json!({})).await;
    assert_eq!(shop.post(path, "mugs", &add("north", "mug")).await.status, 200);

    // After a 503 nobody knows whether the change was made, so its key can be for no other.
    cluster.let_name_reach("web", &[]);
    assert_eq!(shop.post_once(path, "cut", &add("north", "nothing")).await.error(), (503, "unavailable"));
    cluster.let_name_reach("web", &[1, 2, 3]);
    assert_eq!(shop.post(path, "cut", &add("tour", "shirt")).await.error(), (422, "key_reused"));

    let lose_disk = async { fs::remove_dir_all(cluster.path("web")).unwrap() };
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, lose_disk).await;
    assert!(shop.post(path, "mugs", &add("north", "mug")).await.is_replay);
    for (scope, item, stock) in [("north", "shirt", 101), ("north", "mug", 101), ("tour", "shirt", 10)] {
        office.until_stock(scope, item, json!({ "stock": stock })).await;
    }
}
