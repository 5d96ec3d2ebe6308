//! A till that is opened on a full disk shows and uploads its sales, and sells again once there is room.

use std::fs;
use std::time::Duration;

use seamline_device_store::pass_for_original;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::harness::*;
use crate::restoring::{back_up, restore};

/// Enough to overwrite the witness, and for nothing else.
const SECTOR_BYTES: u64 = 512;

/// A till that holds the seats 1A to 1C, and has sold 1A offline.
async fn sell_offline(cluster: &Cluster) -> Staff {
    let mut till = Staff::open_shop(cluster, "till", north()).await;
    for seat in ["1A", "1B", "1C"] {
        till.hold(seat).await;
    }
    till.sync().await;
    till.go_offline(cluster).await;
    till.sell("1A", &[line("1A", 10)]).await;
    till
}

fn sell(seat: &str) -> Value {
    json!({ "op": "sell", "sale": sale(seat), "lines": [line(seat, 10)] })
}

fn order(seat: &str) -> Value {
    json!({ "op": "order", "sale": sale(seat) })
}

/// Leaves the till as a kill does that comes just before the witness hears of the sale of 1B. Backs it up before that sale.
async fn kill_in_a_sale(cluster: &Cluster) {
    let mut till = sell_offline(cluster).await;
    copy_files(cluster, "till", "backup");
    let witness = fs::read(cluster.path("till.witness")).unwrap();
    till.sell("1B", &[line("1B", 10)]).await;
    till.stop().await;
    fs::write(cluster.path("till.witness"), witness).unwrap();
    pass_for_original(&cluster.path("till.witness")).unwrap();
}

fn copy_files(cluster: &Cluster, from: &str, to: &str) {
    fs::remove_dir_all(cluster.path(to)).ok();
    fs::create_dir(cluster.path(to)).unwrap();
    for file in fs::read_dir(cluster.path(from)).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), cluster.path(to).join(file.file_name())).unwrap();
    }
}

#[tokio::test]
async fn a_till_on_a_full_disk_shows_and_uploads_its_sales_and_keeps_its_rights() {
    let cluster = Cluster::start(3).await;
    sell_offline(&cluster).await.stop().await;
    // The till's topology is now out of date, and it cannot store the new one.
    let mut office = Staff::join(&cluster, "office", north()).await;
    Staff::join(&cluster, "thief", north()).await.stop().await;
    cluster.order("revoke thief").await;

    Staff::reopen_on_full_disk(&cluster, "till", 0).await.stop().await;
    let mut till = Staff::reopen_on_full_disk(&cluster, "till", 0).await;
    assert_has(&till.ask(order("1A")).await["order"], json!({ "state": "confirmed" }));
    assert_eq!(till.error(sell("1B")).await, "failed");
    cluster.let_name_reach("till", &[1, 2, 3]);
    till.until(
        json!({ "op": "status" }),
        json!({ "unreceived_groups": 0, "waiting_for": "this device's disk" }),
    )
    .await;
    office.until(order("1A"), json!({ "order": { "state": "confirmed" } })).await;

    limit_file_size(till.process_id(), None).await;
    till.sync().await;
    till.go_offline(&cluster).await;
    till.sell("1B", &[line("1B", 10)]).await;
    let mut till = till.restart(&cluster, || {}).await;
    till.sell("1C", &[line("1C", 10)]).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    office.until_stock("north", "arena", json!({ "sold": 3 })).await;
}

#[tokio::test]
async fn a_till_on_a_full_disk_sells_offline_as_soon_as_there_is_room() {
    let cluster = Cluster::start(3).await;
    sell_offline(&cluster).await.stop().await;
    let mut till = Staff::reopen_on_full_disk(&cluster, "till", 0).await;
    limit_file_size(till.process_id(), None).await;
    assert_eq!(till.ask(sell("1B")).await["outcome"], "confirmed");
    let mut till = till.restart(&cluster, || {}).await;
    assert_eq!(till.ask(sell("1C")).await["outcome"], "confirmed");
    for seat in ["1A", "1B"] {
        assert_has(&till.ask(order(seat)).await["order"], json!({ "state": "confirmed" }));
    }
}

#[tokio::test]
async fn a_backup_cannot_sell_again_what_was_first_shown_on_a_full_disk() {
    let cluster = Cluster::start(3).await;
    kill_in_a_sale(&cluster).await;
    let mut till = Staff::reopen_on_full_disk(&cluster, "till", SECTOR_BYTES).await;
    assert_has(&till.ask(order("1B")).await["order"], json!({ "state": "confirmed" }));
    let mut till = till.restart(&cluster, || copy_files(&cluster, "backup", "till")).await;
    assert_eq!(till.ask(sell("1B")).await["outcome"], "refused");
}

#[tokio::test]
async fn a_till_that_was_killed_in_a_sale_opens_where_nothing_can_be_overwritten() {
    let cluster = Cluster::start(3).await;
    kill_in_a_sale(&cluster).await;
    assert_shows_the_sale_and_keeps_its_rights(&cluster).await;
}

/// The till is killed when only the witness has the sale of 1B.
#[tokio::test]
async fn a_sale_that_the_journal_lacks_is_shown_where_nothing_can_be_overwritten() {
    let cluster = Cluster::start(3).await;
    let mut till = sell_offline(&cluster).await;
    copy_files(&cluster, "till", "backup");
    till.sell("1B", &[line("1B", 10)]).await;
    till.stop().await;
    copy_files(&cluster, "backup", "till");
    let mut names = fs::read_dir(cluster.path("")).unwrap().map(|file| file.unwrap().file_name());
    let number: u64 =
        names.find_map(|name| name.to_str()?.strip_prefix("till.witness.at-")?.parse().ok()).unwrap();
    let marker = |number| cluster.path(&format!("till.witness.at-{number}"));
    fs::rename(marker(number), marker(number - 1)).unwrap();
    assert_shows_the_sale_and_keeps_its_rights(&cluster).await;
}

async fn assert_shows_the_sale_and_keeps_its_rights(cluster: &Cluster) {
    Staff::reopen_on_full_disk(cluster, "till", 0).await.stop().await;
    let mut till = Staff::reopen_on_full_disk(cluster, "till", 0).await;
    assert_has(&till.ask(order("1B")).await["order"], json!({ "state": "confirmed" }));
    let mut till = till.restart(cluster, || {}).await;
    assert_has(&till.ask(order("1B")).await["order"], json!({ "state": "confirmed" }));
    assert_eq!(till.ask(sell("1C")).await["outcome"], "confirmed");
}

#[tokio::test]
async fn a_backup_cannot_sell_again_what_was_first_shown_where_nothing_can_be_overwritten() {
    for is_postscript_lost in [false, true] {
        let cluster = Cluster::start(3).await;
        kill_in_a_sale(&cluster).await;
        let mut till = Staff::reopen_on_full_disk(&cluster, "till", 0).await;
        assert_has(&till.ask(order("1B")).await["order"], json!({ "state": "confirmed" }));
        let put_back = || {
            copy_files(&cluster, "backup", "till");
            for path in fs::read_dir(cluster.path("")).unwrap().map(|file| file.unwrap().path()) {
                if is_postscript_lost && path.to_string_lossy().contains("witness.says-") {
                    fs::remove_file(path).unwrap();
                }
            }
        };
        let mut till = till.restart(&cluster, put_back).await;
        assert_eq!(till.ask(sell("1B")).await["outcome"], "refused");
    }
}

#[tokio::test]
async fn a_till_whose_sync_has_failed_sells_as_soon_as_there_is_room() {
    let cluster = Cluster::start(3).await;
    let mut till = sell_offline(&cluster).await;
    let edit = json!({ "op": "commit", "edits": [{ "add": "visits", "amount": 1 }] });
    for seat in ["1B", "1C"] {
        limit_file_size(till.process_id(), Some(0)).await;
        till.send(edit.clone()).await;
        // A read waits for the edit's sync, until that fails.
        till.ask(order("1A")).await;
        assert_eq!(till.error(edit.clone()).await, "failed");
        limit_file_size(till.process_id(), None).await;
        assert_eq!(till.ask(sell(seat)).await["outcome"], "confirmed");
    }
}

#[tokio::test]
async fn a_restored_copy_opens_on_a_full_disk() {
    for has_witness in [false, true] {
        let cluster = Cluster::start(3).await;
        let mut till = sell_offline(&cluster).await;
        copy_files(&cluster, "till", "backup");
        till.sell("1B", &[line("1B", 10)]).await;
        till.stop().await;
        copy_files(&cluster, "backup", "till");
        if !has_witness {
            fs::remove_file(cluster.path("till.witness")).unwrap();
        }
        Staff::reopen_on_full_disk(&cluster, "till", SECTOR_BYTES).await.stop().await;
        let mut till = Staff::reopen_on_full_disk(&cluster, "till", 0).await;
        assert_has(&till.ask(order("1A")).await["order"], json!({ "state": "confirmed" }));
        cluster.let_name_reach("till", &[1, 2, 3]);
        till.until(json!({ "op": "status" }), json!({ "unreceived_groups": 0 })).await;
        till.event(json!({ "event": "ready", "restored": true })).await;

        limit_file_size(till.process_id(), None).await;
        till.sync().await;
        till.go_offline(&cluster).await;
        assert_eq!(till.ask(sell("1B")).await["outcome"], "refused");
        let mut till = till.restart(&cluster, || {}).await;
        assert_eq!(till.ask(sell("1B")).await["outcome"], "refused");
    }
}

#[tokio::test]
async fn a_till_on_a_full_disk_uploads_to_a_restored_cluster() {
    let mut cluster = Cluster::start(3).await;
    sell_offline(&cluster).await.stop().await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    let uploaded = async || {
        let mut till = Staff::reopen_on_full_disk(&cluster, "till", 0).await;
        let receipt = till.until(json!({ "op": "status" }), json!({ "unreceived_groups": 0 }));
        timeout(Duration::from_secs(10), receipt).await.expect("its sale waits for room");
        till
    };
    uploaded().await.stop().await;
    let mut till = uploaded().await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until(order("1A"), json!({ "order": { "state": "confirmed" } })).await;

    // With room, it has given up its rights for good.
    limit_file_size(till.process_id(), None).await;
    till.sync().await;
    till.go_offline(&cluster).await;
    let mut till = till.restart(&cluster, || {}).await;
    assert_eq!(till.ask(sell("1B")).await["outcome"], "refused");
    assert_has(&till.ask(order("1A")).await["order"], json!({ "state": "confirmed" }));
}

/// A till on a full disk gives up its rights and uploads to a restored cluster. It is then opened offline, with room.
/// If its disk `is_frozen`, it has kept no change of any kind.
async fn assert_rights_stay_given_up(limit_bytes: u64, is_frozen: bool) {
    let mut cluster = Cluster::start(3).await;
    sell_offline(&cluster).await.stop().await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    let witness = cluster.path("till.witness");
    let before = fs::read(&witness).unwrap();
    let mut till = Staff::reopen_on_full_disk(&cluster, "till", limit_bytes).await;
    till.until(json!({ "op": "status" }), json!({ "unreceived_groups": 0 })).await;
    till.go_offline(&cluster).await;
    let undo = || {
        if is_frozen {
            fs::write(&witness, &before).unwrap();
            pass_for_original(&witness).unwrap();
        }
    };
    let mut till = till.restart(&cluster, undo).await;
    if is_frozen {
        // It is like a till that never heard, so its seat must be nobody else's.
        let mut office = Staff::join(&cluster, "office", north()).await;
        office.sync().await;
        assert_eq!(office.ask(sell("1B")).await["outcome"], "refused", "a frozen seat is on sale");
    }
    let outcome = if is_frozen { "confirmed" } else { "refused" };
    assert_eq!(till.ask(sell("1B")).await["outcome"], outcome);
    till.event(json!({ "event": "ready", "restored": false })).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    till.sync().await;
    for seat in ["1A"].into_iter().chain(is_frozen.then_some("1B")) {
        assert_has(&till.ask(order(seat)).await["order"], json!({ "state": "confirmed" }));
    }
}

#[tokio::test]
async fn rights_that_were_given_up_on_a_full_disk_stay_so_after_a_restart() {
    assert_rights_stay_given_up(SECTOR_BYTES, false).await;
}

#[tokio::test]
async fn rights_stay_given_up_where_nothing_can_be_overwritten() {
    assert_rights_stay_given_up(0, false).await;
}

/// A limit: its disk is as if it had never heard of the restore.
#[tokio::test]
async fn rights_that_a_disk_could_not_give_up_stay_frozen_and_their_sale_is_kept() {
    assert_rights_stay_given_up(0, true).await;
}
