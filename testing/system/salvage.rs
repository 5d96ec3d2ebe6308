//! A till whose files are damaged says so, sells nothing twice, and gives up what can still be read.

use std::fs;
use std::path::Path;
use std::time::Duration;

use seamline_device::{Basket, Device, Error, Need, Options, Outcome, StorageError};
use serde_json::json;

use crate::harness::*;
use crate::recovery::accept_losing;
use crate::restoring::{back_up, found, restore_with};

const SALES: i64 = 400;

/// A till that holds all 500 caps, has made 10 other groups that servers have, and has sold caps offline since.
async fn sell_offline(cluster: &Cluster) -> Device {
    let mut office = Staff::join(cluster, "office", north()).await;
    office
        .until(json!({ "op": "create_items", "items": [{ "item": "cap", "count": 500 }] }), json!({}))
        .await;
    let till = cluster.device("till", north()).await;
    let hold =
        async || till.hold(Need::count(north(), "cap", 500), Duration::from_secs(5)).await.unwrap().is_ok();
    eventually("the caps", hold).await;
    for _ in 0..10 {
        bump(&till, north(), "visits").await;
    }
    in_time("a sync", till.sync()).await.unwrap();
    cluster.let_reach(&till, &[]);
    eventually("the till to be offline", async || till.status().unwrap().server.is_none()).await;
    for _ in 0..SALES {
        assert!(matches!(sell(&till).await, Outcome::Confirmed(_)));
    }
    till
}

async fn sell(till: &Device) -> Outcome {
    let basket = Basket::new([Need::count(north(), "cap", 1)]);
    till.spend(basket, |transaction, _| transaction.add(north(), "sold", 1)).await.unwrap()
}

fn flip(path: &Path, at: impl FnOnce(&[u8]) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at(&bytes);
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// A closed till's journal still has its last sales, which a salvage would take from there.
fn empty_the_journal(cluster: &Cluster) {
    for turn in 0..2 {
        fs::write(cluster.path(&format!("till/device.journal-{turn}")), []).unwrap();
    }
}

/// Or a salvage would take the damaged sales from there.
fn lose_the_second_copy(cluster: &Cluster, directory: &str) {
    for turn in 0..2 {
        fs::write(cluster.path(&format!("{directory}/device.unsent-{turn}")), []).unwrap();
    }
}

/// Returns how many of the sales the servers have afterwards.
async fn salvage(cluster: &Cluster, directory: &str) -> i64 {
    let open = || Device::open(Options::new(cluster.path(directory)));
    for _ in 0..2 {
        assert!(matches!(open().await, Err(Error::Storage(StorageError::Damaged(_)))));
    }
    assert_fails(&mut cluster.command("device", &format!("--data {directory}")), "seamline salvage").await;

    let said = output_of(&mut cluster.command("salvage", &format!("--data {directory}"))).await;
    assert!(cluster.path(directory).join("damaged-1/device.db").exists());
    let till = open().await.unwrap();
    in_time("a sync", till.sync()).await.unwrap();
    assert!(matches!(sell(&till).await, Outcome::Refused(_)), "a lost sale may have had any cap");
    assert_eq!(count(&till, north(), "visits"), 10);

    let sold = count(&till, north(), "sold");
    assert!(said.contains(&format!("read: {sold}. Missing between them: {}.", SALES - sold)), "{said}");
    let counters = cluster.report(1).await.unwrap().status.counters;
    assert_eq!(counters.double_spends, 0);
    sold
}

/// Leaves the till's files in `killed` as a kill would, with one bit flipped in the middle of the journal.
async fn kill_and_damage(cluster: &Cluster, till: Device) {
    // What a kill would leave, but without the witness.
    fs::create_dir(cluster.path("killed")).unwrap();
    for file in fs::read_dir(cluster.path("till")).unwrap().map(Result::unwrap) {
        if file.file_name() != "witness" {
            fs::copy(file.path(), cluster.path("killed").join(file.file_name())).unwrap();
        }
    }
    till.close().await;
    // The sectors that are in use begin with one tag, and may end in padding.
    let used = |bytes: &[u8]| bytes.chunks(512).filter(|sector| sector[..8] == bytes[..8]).count();
    flip(&cluster.path("killed/device.journal-0"), |bytes| used(bytes) / 2 * 512 + 8);
}

#[tokio::test]
async fn a_flipped_bit_in_the_journal_costs_no_sale() {
    let cluster = Cluster::start(3).await;
    kill_and_damage(&cluster, sell_offline(&cluster).await).await;
    assert_eq!(salvage(&cluster, "killed").await, SALES);
}

#[tokio::test]
async fn nor_does_the_loss_of_the_whole_database_after_a_restart() {
    let cluster = Cluster::start(3).await;
    sell_offline(&cluster).await.close().await;
    let options = Options { is_offline: true, ..Options::new(cluster.path("till")) };
    Device::open(options).await.unwrap().close().await;
    empty_the_journal(&cluster);
    fs::write(cluster.path("till/device.db"), []).unwrap();
    assert_eq!(sales_after_a_salvage(&cluster).await, SALES);
}

#[tokio::test]
async fn with_no_second_copy_a_flipped_bit_in_the_journal_costs_one_sale() {
    let cluster = Cluster::start(3).await;
    kill_and_damage(&cluster, sell_offline(&cluster).await).await;
    lose_the_second_copy(&cluster, "killed");
    assert_eq!(salvage(&cluster, "killed").await, SALES - 1);
}

#[tokio::test]
async fn with_no_second_copy_a_flipped_bit_in_the_database_costs_at_most_one_block_of_sales() {
    for (column, loses_sales) in [("last || first", false), ("substr(records, 1, 100)", true)] {
        let cluster = Cluster::start(3).await;
        sell_offline(&cluster).await.close().await;
        empty_the_journal(&cluster);
        lose_the_second_copy(&cluster, "till");
        let path = cluster.path("till/device.db");
        let outbox = "substr(first, 1, 1) = x'6a' ORDER BY last LIMIT 1 OFFSET 1";
        let select = format!("SELECT CAST({column} AS BLOB), length(last) FROM blocks WHERE {outbox}");
        let (part, skipped): (Vec<u8>, u32) =
            rusqlite::Connection::open(&path).unwrap().query_row(&select, [], |row| row.try_into()).unwrap();
        flip(&path, |bytes| bytes.windows(part.len()).rposition(|it| it == part).unwrap() + skipped as usize);

        let sold = salvage(&cluster, "till").await;
        assert!(if loses_sales { (SALES / 2..SALES).contains(&sold) } else { sold == SALES }, "{sold}");
    }
}

#[tokio::test]
async fn the_block_with_the_devices_key_is_not_the_only_one() {
    let cluster = Cluster::start(3).await;
    sell_offline(&cluster).await.close().await;
    empty_the_journal(&cluster);
    let lose = "DELETE FROM blocks WHERE CAST('a' AS BLOB) BETWEEN first AND last";
    assert_eq!(rusqlite::Connection::open(cluster.path("till/device.db")).unwrap().execute(lose, []), Ok(1));
    assert!(sales_after_a_salvage(&cluster).await > SALES / 2);
}

/// For a till that may have lost its shapes, so another device counts.
async fn sales_after_a_salvage(cluster: &Cluster) -> i64 {
    output_of(&mut cluster.command("salvage", "--data till")).await;
    let reader = cluster.device("reader", north()).await;
    in_time("a sync", reader.sync()).await.unwrap();
    count(&reader, north(), "sold")
}

#[tokio::test]
async fn a_till_that_is_salvaged_after_a_restore_brings_back_its_groups_and_proves_its_sales() {
    let mut cluster = Cluster::start(3).await;
    let mut manager = Staff::join(&cluster, "manager", north()).await;
    let caps = json!({ "op": "create_items", "items": [{ "item": "cap", "count": 500 }] });
    manager.until(caps, json!({})).await;
    back_up(&cluster).await;
    kill_and_damage(&cluster, sell_offline(&cluster).await).await;
    lose_the_second_copy(&cluster, "killed");
    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    accept_losing(&cluster, &["office: absent", "till: absent"]).await;

    assert_eq!(salvage(&cluster, "killed").await, SALES - 1);
    manager.until_stock("north", "cap", json!({ "sold": SALES - 1, "alarms": [] })).await;
    crate::recovery::until_recovery(&cluster, "accepted", &["till: put_back", "office: absent"]).await;
    assert!(cluster.alarms().await.matches("Lost History").count() <= 2, "a sale has come without its seal");
}

#[tokio::test]
async fn a_device_opens_on_a_full_disk() {
    let cluster = Cluster::start(3).await;
    sell_offline(&cluster).await.close().await;
    let opens = async |bytes| {
        let mut command = tokio::process::Command::new("prlimit");
        command.arg(format!("--fsize={bytes}:")).args([SEAMLINE, "device", "--json", "--data"]);
        command.arg(cluster.path("till")).stdin(std::process::Stdio::null()).kill_on_drop(true);
        let output = in_time("the device to end", command.output()).await.unwrap();
        String::from_utf8_lossy(&output.stdout).contains("ready")
    };
    assert!(opens("unlimited").await, "the command is wrong");
    assert!(opens("0").await, "it does not open");
}
