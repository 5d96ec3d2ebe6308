//! A read that is going well is not given up for taking long.

use seamline_core::rights::StockChange;
use seamline_device::Supply;
use serde_json::json;

use crate::harness::*;

/// The report has over 700 kB to read, which takes this budget longer than any default timeout. A slow machine only
/// makes it take longer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stock_report_ends_however_long_its_pages_take() {
    let cluster = Cluster::start_tuned(3, "device_bytes_per_s = 20000\npage_bytes = 2000").await;
    let mut office = Staff::join(&cluster, "office", south()).await;
    let create = async |part| {
        let token = cluster.token_as(&format!("loader-{part}"), north(), "operator").await;
        let loader = cluster.bare_device(&format!("loader-{part}"), token).await;
        let item = |number| (format!("{part}-{number:0>100}"), StockChange::Create(Supply::Count(1)));
        let changes = Vec::from_iter((0..700).map(item));
        eventually("the items", async || loader.change_stock(north(), changes.clone()).await.is_ok()).await;
    };
    futures::future::join_all((0..7).map(create)).await;
    let report = office.ask(json!({ "op": "stock", "scope": "north" })).await;
    assert_eq!(report["items"].as_array().unwrap().len(), 4900);
}
