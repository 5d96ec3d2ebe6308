//! The rows of a later release, which have more fields and more keys, say just the same to this one.

use seamline_core::{Bytes, codec, register};
use seamline_device::Entry;
use seamline_tickets::{Parts, Sample};
use serde_json::json;

use crate::harness::*;

/// Every field that this release knows is spelt out, and a new one follows.
fn grown(row: &[u8]) -> Vec<u8> {
    [row, &[0; 64], b"\x05later"].concat()
}

fn as_a_later_release_writes(mut entry: Entry) -> [Entry; 2] {
    let has_order_lines = entry.key.starts_with("order/") && entry.key.ends_with('/');
    for version in &mut entry.row.versions {
        let mut row = grown(register::value_of(&version.value));
        if has_order_lines {
            let (lines, rest) = codec::decode_front::<Vec<Bytes>>(&row).unwrap();
            let lines = Vec::from_iter(lines.iter().map(|line| Bytes::from(grown(line))));
            row = [&codec::encode(&lines), rest].concat();
        }
        version.value = row.into();
    }
    let (sale, _) = entry.key.rsplit_once('/').unwrap();
    [Entry { key: format!("{sale}/later/kind"), ..entry.clone() }, entry]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_kind_of_row_can_gain_fields() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let beer = json!({ "item": "beer", "count": 3, "price": 5, "unlimited": true });
    till.sell("plain", &[line("1A", 10)]).await;
    till.sell("busy", &[line("1B", 10), line("1C", 10), beer]).await;
    let name = sale("busy");
    for request in [
        json!({ "op": "scan", "sale": name, "day": "fri", "count": 1 }),
        json!({ "op": "upgrade", "sale": name, "line": "1", "to": line("1D", 30), "cashier": "Ada" }),
        json!({ "op": "refund", "sale": name, "lines": ["2"] }),
        json!({ "op": "refund", "sale": name, "places": [4] }),
        json!({ "op": "note", "sale": name, "text": "last" }),
    ] {
        till.ask(request).await;
    }

    let (reader, mut rows) = (cluster.operator("reader", north()).await, Vec::new());
    eventually("the last row", async || {
        let fetched = reader.fetch(north(), &[], &["order/", "stock/", "ledger/", "gate/"]).await;
        rows = fetched.map(|fetched| fetched.entries).unwrap_or_default();
        rows.iter().any(|entry| entry.key.contains("/note/"))
    })
    .await;
    for kind in ["/add/", "/end/", "/pay/", "/scan/"] {
        assert!(rows.iter().any(|entry| entry.key.contains(kind)), "no {kind}");
    }
    let day = Sample::day(north(), "fri".parse().unwrap());
    let sales = Parts::read_all(&day, &rows);
    assert_eq!(sales.len(), 2);
    for Parts { order, stock, ledger, gate, .. } in &sales {
        assert!(matches!((order, stock, ledger, gate), (Some(Ok(_)), Some(Ok(_)), Some(Ok(_)), Some(Ok(_)))));
    }
    let later = Vec::from_iter(rows.into_iter().flat_map(as_a_later_release_writes));
    assert_eq!(Parts::read_all(&day, &later), sales);
}
