//! This release works with a sale whose rows have fields, and neighbours, that only a later release knows.

use seamline_device::Need;
use seamline_tickets::{Answer, Money, Offer, OrdersByCustomer, Sale, Sample, Till};
use serde_json::json;

use crate::harness::*;

/// Any fields that were left out for being empty, and then one that is new.
const LATER_FIELDS: &[u8] = b"\0\0\0\0\0\0\0\0\0\0\0\0\x03VAT";

#[tokio::test]
async fn its_sale_is_found_admitted_counted_and_refunded() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let newer = cluster.device("newer", north()).await;
    let mut basket =
        Sale::new(sale("s").parse().unwrap(), [Offer::new(Need::seats(north(), "arena", ["1A"]), Money(45))]);
    basket.customer.insert("name".into(), "Ada".into());
    let till = Till::new(newer.clone());
    eventually("a sale", async || matches!(till.sell(basket.clone()).await.unwrap(), Answer::Confirmed(_)))
        .await;

    let growing = newer.transact(|tx| {
        let mut rows = tx.scan(north(), "")?;
        rows.retain(|row| !row.key.starts_with("catalog/"));
        assert_eq!(rows.len(), 4, "one in each book");
        for row in rows {
            tx.put_greatest(north(), &row.key, [row.value().unwrap(), LATER_FIELDS].concat())?;
            tx.put_greatest(north(), &format!("{}loyalty/1", row.key), "a new kind of row")?;
        }
        tx.add(north(), "grown", 1)
    });
    growing.await.unwrap();
    let grown = json!({ "op": "fetch", "keys": ["grown"] });
    office.until(grown, json!({ "rows": [{ "count": 1 }] })).await;

    let by_name =
        OrdersByCustomer::new(&newer, &Sample::day(north(), "fri".parse().unwrap()), "name").unwrap();
    assert_eq!(by_name.find("Ada").await.unwrap().len(), 1);
    office.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    assert_has(
        &office.ask(json!({ "op": "scan", "sale": sale("s") })).await,
        json!({ "verdict": "admitted" }),
    );
    let takings = json!({ "op": "takings", "day": "fri", "site": "north" });
    assert_has(&office.ask(takings.clone()).await, json!({ "total": 45 }));
    office.ask(json!({ "op": "refund", "sale": sale("s") })).await;
    office.until(takings, json!({ "total": 0 })).await;
    office.until_stock("north", "arena", json!({ "free": 8 })).await;
}
