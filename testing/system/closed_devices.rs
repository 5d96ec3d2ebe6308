//! A device that is closed keeps only the stock that its app asked for.

use seamline_device::{Basket, Device, Error, Expect, Forecast, Need, Outcome};
use serde_json::json;

use crate::harness::*;

/// Returns how many it sold.
async fn sell_until_it_stocks_up(till: &Device, need: &Need) -> u64 {
    let mut sold = 0;
    eventually("a top-up", async || {
        let outcome = till.spend(Basket::new([need.clone()]), |_, _| Ok::<_, Error>(())).await.unwrap();
        sold += u64::from(matches!(outcome, Outcome::Confirmed(_)));
        sold >= 3 && till.holdings().unwrap().iter().any(|held| held.item == need.item)
    })
    .await;
    sold
}

#[tokio::test]
async fn an_online_device_hands_back_what_it_took_unasked_and_an_offline_one_keeps_it() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let items = json!([{ "item": "poster", "count": 100_000 }, { "item": "mug", "count": 100_000 }]);
    office.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;

    let token = cluster.token("online", north()).await;
    let till = cluster.bare_device("online", token.clone()).await;
    let forecast = [Forecast { scope: tour(), item: "mug".into(), expect: Expect::Units(7) }];
    eventually("the mugs", async || till.prepare(&forecast).await.unwrap() == [7]).await;
    let poster = Need::count(tour(), "poster", 1);
    let sold = sell_until_it_stocks_up(&till, &poster).await;
    let wait = Basket::new([]).wait;
    eventually("a hold", async || till.hold(Need::count(tour(), "poster", 2), wait).await.unwrap().is_ok())
        .await;
    till.close().await;
    // On a busy machine the hand-back may still be in the outbox.
    let reopened = cluster.bare_device("online", token.clone()).await;
    office.until_stock("tour", "poster", json!({ "sold": sold, "held": 2 })).await;
    office.until_stock("tour", "mug", json!({ "held": 7 })).await;

    reopened.hand_back(tour(), "poster").await.unwrap();
    sell_until_it_stocks_up(&reopened, &poster).await;
    reopened.set_offline(true).unwrap();
    eventually("no server", async || reopened.status().unwrap().server.is_none()).await;
    let held = reopened.holdings().unwrap();
    cluster.let_reach(&reopened, &[]);
    reopened.close().await;
    assert_eq!(cluster.bare_device("online", token).await.holdings().unwrap(), held);
}
