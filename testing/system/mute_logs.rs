//! A log line that cannot be written costs that line, and nothing else.

use std::os::unix::fs::symlink;

use crate::faults::{sell, until_sales};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_whose_standard_error_is_full_serve_and_mend_their_links() {
    let mut cluster = Cluster::start(3).await;
    for server in 1..=3 {
        cluster.kill(server).await;
        let log = cluster.path(&format!("{server}.log"));
        std::fs::remove_file(&log).unwrap();
        symlink("/dev/full", log).unwrap();
        cluster.restart(server);
    }
    // Reading such a log never ends, so the harness must not find it if this fails.
    (1..=3).for_each(|server| std::fs::remove_file(cluster.path(&format!("{server}.log"))).unwrap());
    cluster.until_all_serve().await;
    cluster.kill(3).await;
    cluster.restart(3);
    cluster.until_all_serve().await;

    let (author, reader) =
        tokio::join!(cluster.device_at("author", north(), 1), cluster.device_at("reader", north(), 3));
    receipt(sell(&author, 5).last().unwrap()).await;
    until_sales(&reader, 5).await;
}
