//! A `sync` that began before the device heard of a restore goes by the restored cluster.

use std::pin::pin;

use futures::FutureExt;

use crate::harness::*;
use crate::restoring::{back_up, found, restore_with};

#[tokio::test]
async fn a_sync_across_a_restore_ends_only_once_the_restored_cluster_has_every_group() {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device("till", north()).await;
    back_up(&cluster).await;
    for _ in 0..2000 {
        till.commit(|transaction| transaction.add(north(), "sold", 1)).unwrap();
    }
    in_time("a sync", till.sync()).await.unwrap();
    till.set_offline(true).unwrap();
    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;

    let mut syncing = pin!(till.sync());
    assert!(syncing.as_mut().now_or_never().is_none());
    till.set_offline(false).unwrap();
    in_time("the sync", syncing).await.unwrap();
    assert_eq!(till.status().unwrap().outbox_groups, 0);
}
