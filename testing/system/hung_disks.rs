//! What a device answers while rows have reached it that no sync has covered yet.

use std::sync::mpsc;
use std::time::Duration;

use futures::FutureExt;
use seamline_device::{Basket, Device, Error, Need, View};
use tokio::task::spawn_blocking;

use crate::harness::*;

/// A device syncs on its runtime's blocking threads. With only one, a test can [`hang_disks`].
fn with_one_blocking_thread(test: impl Future<Output = ()>) {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(2).max_blocking_threads(1).enable_all().build().unwrap().block_on(test);
}

/// No sync begins until the result is dropped.
fn hang_disks() -> mpsc::Sender<()> {
    let (release, released) = mpsc::channel();
    spawn_blocking(move || released.recv());
    release
}

/// A till that has a `note`, which it does not show since its disk hangs.
async fn till_with_unshown_note(cluster: &Cluster) -> (Device, mpsc::Sender<()>) {
    let till = cluster.device("till", north()).await;
    let mut office = Staff::join(cluster, "office", north()).await;
    till.sync().await.unwrap();
    let hung = hang_disks();
    let edits = serde_json::json!([{ "set": "note", "value": "theirs" }, { "add": "notes", "amount": 1 }]);
    office.ask(serde_json::json!({ "op": "commit", "edits": edits })).await;
    eventually("the note arrives", async || till.peek(|view| view.count(north(), "notes")) == Ok(1)).await;
    (till, hung)
}

fn versions_of_note(view: &View<'_>) -> Result<usize, Error> {
    Ok(view.entry(north(), "note")?.map_or(0, |entry| entry.row.dots().len()))
}

/// The office's edit waits for the cut that brings back the till's own, and nothing asks for that cut's sync.
#[tokio::test(flavor = "multi_thread")]
async fn a_blocking_read_has_all_that_has_arrived() {
    let cluster = Cluster::start(3).await;
    let till = cluster.device_at("till", north(), 1).await;
    let office = cluster.device_at("office", north(), 1).await;
    till.watch_every(north(), "", Duration::from_secs(3)).unwrap();
    till.sync().await.unwrap();
    bump(&office, north(), "theirs").await;
    office.sync().await.unwrap();
    bump(&till, north(), "own").await;
    eventually("the edit is back", async || till.status().unwrap().outbox_groups == 0).await;
    assert_eq!(count(till.block_until_shown(), north(), "theirs"), 1);
}

#[test]
fn a_read_that_has_not_answered_lets_no_write_replace_what_it_found() {
    with_one_blocking_thread(async {
        let cluster = Cluster::start(3).await;
        let (till, hung) = till_with_unshown_note(&cluster).await;
        assert_eq!(till.read_latest(versions_of_note).now_or_never(), None);
        till.commit(|transaction| transaction.put(north(), "note", "mine")).unwrap();
        drop(hung);
        till.sync().await.unwrap();
        assert_eq!(till.read(versions_of_note), Ok(2));
    });
}

#[test]
fn on_a_hung_disk_reads_go_on_and_a_refusal_says_that_the_device_cannot_save() {
    with_one_blocking_thread(async {
        let cluster = Cluster::start(3).await;
        let (till, _hung) = till_with_unshown_note(&cluster).await;
        till.set_offline(true).unwrap();
        let need = Need::count(north(), "shirt", 1);
        let basket = Basket::new([need.clone()]).wait(Duration::ZERO);
        let sale = in_time("a sale's answer", till.spend(basket, |_, _| Ok::<_, Error>(()))).await;
        assert!(sale.unwrap_err().to_string().contains("cannot save"));
        let hold = in_time("a hold's answer", till.hold(need, Duration::ZERO)).await;
        assert!(hold.unwrap_err().to_string().contains("cannot save"));
        assert_eq!(till.read(versions_of_note), Ok(0));
    });
}
