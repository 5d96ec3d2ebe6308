//! A device moves to another site with the tour, and leaves nothing behind.

mod new_keys;
mod stored_reprints;

use serde_json::json;
use tokio::process::Command;

use crate::harness::*;

fn moving(cluster: &Cluster, token: &impl ToString) -> Command {
    let (proxy, token) = (cluster.proxy_for("till"), token.to_string());
    cluster.command("move", &format!("--data till --witness till.witness --proxy {proxy} --token {token}"))
}

#[tokio::test]
async fn it_uploads_its_sales_and_hands_back_its_rights_first() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let (mut office, _south) = (
        Staff::open_shop(&cluster, "office", north()).await,
        cluster.operator("south-office", south()).await,
    );
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    for seat in ["1A", "1B"] {
        till.hold(seat).await;
    }
    till.go_offline(&cluster).await;
    till.sell("s", &[line("1A", 100)]).await;
    till.ask(json!({ "op": "sell", "sale": sale("p"), "lines": [line("2A", 50)], "pending": true })).await;
    till.stop().await;

    let token = cluster.token_as("till-south", south(), "till").await;
    assert_fails(cluster.device_command("till").args(["--token", &token.to_string()]), "seamline move").await;
    assert_fails(&mut moving(&cluster, &token), "pending sales").await;
    let mut till = Staff::reopen(&cluster, "till").await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    till.event(json!({ "event": "settled" })).await;
    till.hold("1C").await;
    till.go_offline(&cluster).await;
    till.sell("t", &[line("1C", 100)]).await;
    till.stop().await;

    // A token that cannot be used leaves it where it was.
    cluster.let_name_reach("till", &[1, 2, 3]);
    let used = cluster.token_as("other", south(), "till").await;
    cluster.bare_device("other", used.clone()).await.close().await;
    assert_fails(&mut moving(&cluster, &used), "already used").await;
    let mut till = Staff::reopen(&cluster, "till").await;
    assert_has(&till.ask(json!({ "op": "takings", "day": "fri" })).await, json!({ "total": 250 }));
    till.hold("1D").await;
    till.stop().await;

    for _ in 0..2 {
        assert!(output_of(&mut moving(&cluster, &token)).await.contains("till-south, at south"));
    }
    office.until_stock("north", "arena", json!({ "sold": 3, "held": 0, "free": 5 })).await;
    office.until(json!({ "op": "takings", "day": "fri", "site": "north" }), json!({ "total": 250 })).await;

    let mut till = Staff::reopen(&cluster, "till").await;
    let shirt = json!({ "scope": "tour", "item": "shirt", "price": 15 });
    let sell = json!({ "op": "sell", "sale": "south/fri/main/s", "lines": [shirt] });
    till.until(sell, json!({ "outcome": "confirmed" })).await;
    let mut till = till.restart(&cluster, || ()).await;
    let takings = json!({ "total": 15, "takings": [{ "till": "till-south" }] });
    assert_has(&till.ask(json!({ "op": "takings", "day": "fri" })).await, takings.clone());
    office.until(json!({ "op": "takings", "day": "fri", "site": "south" }), takings).await;
}

/// Its files would otherwise go while they had the third copy of its edits.
#[tokio::test]
async fn it_waits_until_three_hosts_have_what_it_wrote() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    let token = cluster.token_as("till-south", south(), "till").await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    till.sell("s", &[line("1A", 100)]).await;
    till.stop().await;

    cluster.kill(3).await;
    cluster.let_name_reach("till", &[1, 2, 3]);
    assert_fails(&mut moving(&cluster, &token), "only 2 hosts of north").await;
    let mut till = Staff::reopen(&cluster, "till").await;
    assert_has(&till.ask(json!({ "op": "takings", "day": "fri" })).await, json!({ "total": 100 }));
    till.stop().await;

    cluster.restart(3);
    cluster.until_all_serve().await;
    assert!(output_of(&mut moving(&cluster, &token)).await.contains("till-south, at south"));
}
