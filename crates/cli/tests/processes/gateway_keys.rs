//! A gateway's key has one answer also on a restored disk, and also if it is for a change to stock.

use std::fs;

use nix::sys::signal::Signal;
use seamline_core::ServerId;
use serde_json::json;

use crate::harness::*;
use crate::selling::copy_directory;

#[tokio::test]
async fn a_restored_gateway_answers_nobody_until_every_host_has_told_it_of_its_keys() {
    let cluster = Cluster::start(4).await;
    cluster.let_name_reach("web", &[3]);
    let (gateway, shop) = Gateway::start(&cluster).await;
    let back_up_and_split = async {
        copy_directory(&cluster, "web", "backup");
        cluster.let_name_reach("web", &[1]);
        // Server 1 takes the gateway only once it has all that server 3 has shown it.
        cluster.let_name_reach("helper", &[1]);
        let helper = cluster.device("helper", north()).await;
        eventually("server 1 to catch up", async || helper.catch_up_with(ServerId(3)).await.is_ok()).await;
        helper.close().await;
        cluster.set_linked(&[1, 2], &[3, 4], false);
    };
    // Its own disk has its keys, so it starts although a host is silent.
    let gateway = gateway.restart(&cluster, Signal::SIGTERM, back_up_and_split).await;
    let body = json!({ "sale": sale("s"), "lines": [{ "item": "beer", "price": 5, "unlimited": true }] });
    let sold = shop.post("/v1/sales", "key", &body).await;
    assert_eq!(sold.status, 200);

    let sessions = async || cluster.report(3).await.map(|report| report.status.sessions);
    eventually("server 3 to have no devices", async || sessions().await == Some(0)).await;
    let retrying = async {
        let restore = async {
            copy_directory(&cluster, "backup", "web");
            cluster.let_name_reach("web", &[3]);
        };
        let gateway = gateway.restart(&cluster, Signal::SIGKILL, restore).await;
        (gateway, shop.post("/v1/sales", "key", &body).await)
    };
    let mending = async {
        eventually("the gateway to reach server 3", async || sessions().await > Some(0)).await;
        cluster.set_linked(&[1, 2], &[3, 4], true);
    };
    let ((_gateway, again), ()) = tokio::join!(retrying, mending);
    assert!(again.is_replay && again.body == sold.body, "{again:?} after {sold:?}");
}

#[tokio::test]
async fn a_change_to_stock_keeps_the_rules_of_keys() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    fs::write(
        cluster.path("roles.toml"),
        roles.replace("[role.gateway]", "[role.gateway]\nchange_stock = true"),
    )
    .unwrap();
    cluster.order("set-roles roles.toml").await;
    let create = |item| json!({ "op": "create_items", "items": [{ "item": item, "count": 1 }] });
    office.until(create("shirt"), json!({})).await;
    let (path, add) = (
        "/v1/stock/additions",
        |scope, item| json!({ "scope": scope, "items": [{ "item": item, "count": 100 }] }),
    );
    eventually("the new role", async || {
        shop.post(path, "shirts", &add("north", "shirt")).await.status == 200
    })
    .await;

    assert!(shop.post(path, "shirts", &add("north", "shirt")).await.is_replay);
    assert_eq!(shop.post(path, "shirts", &add("tour", "shirt")).await.error(), (422, "key_reused"));

    assert_eq!(shop.post(path, "mugs", &add("north", "mug")).await.error(), (422, "rejected"));
    office.until(create("mug"), json!({})).await;
    assert_eq!(shop.post(path, "mugs", &add("north", "mug")).await.status, 200);

    // After a 503 nobody knows whether the change was made, so its key can be for no other.
    cluster.let_name_reach("web", &[]);
    assert_eq!(shop.post_once(path, "cut", &add("north", "nothing")).await.error(), (503, "unavailable"));
    cluster.let_name_reach("web", &[1, 2, 3]);
    assert_eq!(shop.post(path, "cut", &add("tour", "shirt")).await.error(), (422, "key_reused"));

    let lose_disk = async { fs::remove_dir_all(cluster.path("web")).unwrap() };
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, lose_disk).await;
    assert!(shop.post(path, "mugs", &add("north", "mug")).await.is_replay);
    for (scope, item, stock) in [("north", "shirt", 101), ("north", "mug", 101), ("tour", "shirt", 10)] {
        office.until_stock(scope, item, json!({ "stock": stock })).await;
    }
}
