//! Calls of the Rust library that are overtaken or cancelled.

use std::pin::pin;

use futures::FutureExt;
use seamline_device::{Basket, Error, Need, Outcome, Supply};

use crate::harness::*;

/// The slow one has hundreds of pages to read, and the other has one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_fetch_lacks_nothing_that_a_later_one_has_shown() {
    let cluster = Cluster::start_tuned(3, "page_bytes = 2000").await;
    let (office, van) = (cluster.device("office", north()).await, cluster.device("van", north()).await);
    let jobs = office.transact(|tx| {
        (0..400).try_for_each(|number| tx.put(north(), &format!("job/{number}"), vec![0; 1000]))
    });
    jobs.await.unwrap();
    in_time("every host", office.sync_with_every_host()).await.unwrap();
    in_time("a cut", van.sync_with_every_host()).await.unwrap();

    // A busy server can take the edit before the first page, so it tries ten times.
    for number in 0..10 {
        let own = format!("job/!own-{number}");
        // It goes on only while it is polled, so it is overtaken however the machine is loaded.
        let mut slow = pin!(van.fetch(north(), &[], &["job/"]));
        assert!((&mut slow).now_or_never().is_none(), "the read took no time");
        van.transact(|tx| tx.put(north(), &own, "x")).await.unwrap();
        assert_eq!(in_time("a row", van.fetch(north(), &[&own], &[])).await.unwrap().entries.len(), 1);
        let rows = in_time("the jobs", slow).await.unwrap().entries;
        assert!(rows.iter().any(|row| row.key == own), "the later answer lacks a row of the earlier");
    }
}

/// A disk can be quicker than the cancellation, so it tries twenty times.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cancelled_settle_leaves_its_result_for_the_next_call() {
    let cluster = Cluster::start(3).await;
    let till = cluster.operator("till", north()).await;
    for number in 0..20 {
        let item = format!("cap-{number}");
        eventually("an item", async || till.create_item(north(), &item, Supply::Count(1)).await.is_ok())
            .await;
        disconnect(&till).await;
        let (basket, key) = (Basket::new([Need::count(north(), &item, 1)]), format!("pending/{number}"));
        let deferred = till.spend_or_defer(basket, &key, "", |_, _| Ok::<_, Error>(())).await.unwrap();
        assert!(matches!(deferred, Outcome::Pending(_)));
        till.set_offline(false).unwrap();
        in_time("an answer", till.until_answered()).await.unwrap();

        let settle = || till.settle(|_, pending, _| Ok::<_, Error>(pending.key.clone()));
        let told = match settle().now_or_never() {
            Some(told) => told,
            None => {
                in_time("the disk", till.all_saved()).await.unwrap();
                in_time("the result that nobody was told", settle()).await
            }
        };
        assert_eq!(told.unwrap().value, key);
        assert!(till.pendings().unwrap().is_empty() && settle().now_or_never().is_none());
    }
}
