//! The rows of a detached read are from one state, however many there are.

use std::collections::BTreeSet;

use seamline_device::{Entry, Error, Fetched, ReadError};
use seamline_testkit::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_large_fetch_for_update_has_no_half_group() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.device("writer", "north").await, cluster.device("reader", "north").await);
    let north = writer.home();
    for index in 0..10 {
        writer.transact(|tx| tx.put(north, &format!("job/7/photo/{index}"), vec![0; 100_000])).await?;
    }
    cluster.sync(&[&writer, &reader]).await;
    let transfers = tokio::spawn(async move {
        let transfer = || {
            writer.transact(|tx| {
                tx.add(north, "job/7/owed", -1)?;
                tx.add(north, "job/7/spent", 1)
            })
        };
        while transfer().await.is_ok() {}
    });
    for _ in 0..10 {
        // It may refuse, but it must not show a state that never was.
        match reader.fetch_for_update(north, "job/7/").await {
            Ok(rows) => assert_eq!(rows.entries().iter().map(Entry::count).sum::<i64>(), 0),
            Err(error) => assert_eq!(error, Error::Read(ReadError::Changing)),
        }
        // Edits to other rows are no reason to refuse.
        assert_eq!(reader.fetch_for_update(north, "job/7/photo/").await?.entries().len(), 10);
    }
    transfers.abort();
    Ok(())
}

/// Each transfer changes the first page and the last, and they follow one another without a pause.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_busy_prefix_is_fetched_as_one_state() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.device("writer", "north").await, cluster.device("reader", "north").await);
    let north = writer.home();
    for index in 0..30 {
        writer.transact(|tx| tx.put(north, &format!("job/7/photo/{index}"), vec![0; 100_000])).await?;
    }
    cluster.sync(&[&writer, &reader]).await;
    let transfers = tokio::spawn(async move {
        let transfer = || {
            writer.transact(|tx| {
                tx.add(north, "job/7/owed", -1)?;
                tx.add(north, "job/7/spent", 1)
            })
        };
        while transfer().await.is_ok() {}
    });
    // More reads than a host would hold cuts for, were those not let go.
    let mut states = BTreeSet::new();
    while states.len() < 6 {
        let Fetched { entries, pages } =
            reader.fetch(north, &["job/7/spent"], &["job/7/owed", "job/7/photo/"]).await?;
        assert!(pages > 5);
        assert_eq!(entries.iter().map(Entry::count).sum::<i64>(), 0, "half a group");
        states.insert(entries[0].count());
    }
    transfers.abort();
    Ok(())
}
