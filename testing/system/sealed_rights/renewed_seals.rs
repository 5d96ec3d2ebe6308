//! A shut-out voids the seals of sales that are made already, so their tills have those sealed again.

use serde_json::json;

use crate::harness::*;
use crate::restoring::{back_up, found, restore_with};
use crate::stolen_servers::until_known;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_through_a_replaced_server_comes_back_after_a_restore_of_an_earlier_backup() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut till = Staff::open_shop(&cluster, "till", south()).await;
    till.go_offline(&cluster).await;
    till.go_online(&cluster, &[4]).await;
    let sell = async |till: &mut Staff, seat: &str| {
        let sale =
            json!({ "op": "sell", "sale": format!("south/fri/main/{seat}"), "lines": [line(seat, 10)] });
        till.until(sale, json!({ "outcome": "confirmed" })).await;
        till.sync().await;
    };
    // The backup then knows that the till has seals, so it takes no sale without one.
    sell(&mut till, "1A").await;
    back_up(&cluster).await;
    sell(&mut till, "1B").await;

    cluster.kill(4).await;
    cluster.order("replace 4").await;
    cluster.order("shut-out 4").await;
    until_known(&cluster, &[1, 2, 3]).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    sell(&mut till, "1C").await;

    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    till.sync().await;
    till.until_stock("south", "arena", json!({ "sold": 3 })).await;
}
