//! A retry that reaches another gateway than its first try did, or the same one on a new disk.

use std::fs;
use std::pin::pin;
use std::time::Duration;

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::harness::*;

fn beer(id: &str) -> Value {
    json!({ "sale": sale(id), "lines": [{ "item": "beer", "price": 5, "unlimited": true }] })
}

#[tokio::test]
async fn a_retry_at_another_gateway_gets_the_first_answer() {
    let cluster = Cluster::start(3).await;
    cluster.let_name_reach("web", &[1]);
    cluster.let_name_reach("web-2", &[3]);
    let (_first, one) = Gateway::start(&cluster).await;
    let (_second, other) = Gateway::start_as(&cluster, "web-2").await;
    for (path, key, body) in
        [("/v1/sales", "sale", beer("1")), ("/v1/refunds", "refund", json!({ "sale": sale("1") }))]
    {
        let answer = one.post(path, key, &body).await;
        let again = other.post(path, key, &body).await;
        assert!(again.is_replay && again.body == answer.body, "{again:?} after {answer:?}");
    }
    // Another request under the key is another shop's.
    one.post("/v1/sales", "shared", &beer("2")).await;
    assert_has(&other.post("/v1/sales", "shared", &beer("3")).await.body, json!({ "sale": sale("3") }));
}

/// A gateway that is cut off sells what it holds, and no other can know of that.
#[tokio::test]
#[should_panic(expected = "it sold again")]
async fn so_does_one_whose_first_gateway_is_cut_off() {
    let cluster = Cluster::start(3).await;
    let (_first, one) = Gateway::start(&cluster).await;
    let (_second, other) = Gateway::start_as(&cluster, "web-2").await;
    cluster.let_name_reach("web", &[]);
    let sold = one.post_once("/v1/sales", "key", &beer("1")).await;
    assert_eq!(sold.status, 202);
    assert_eq!(other.post("/v1/sales", "key", &beer("1")).await.body, sold.body, "it sold again");
}

#[tokio::test]
async fn a_new_disk_waits_for_the_one_silent_server_that_has_a_202() {
    let cluster = Cluster::start(3).await;
    cluster.let_name_reach("web", &[1]);
    let (gateway, shop) = Gateway::start(&cluster).await;
    shop.post("/v1/sales", "earlier", &beer("0")).await;
    cluster.set_linked(&[1], &[2, 3], false);
    let sold = shop.post_once("/v1/sales", "key", &beer("1")).await;
    assert_eq!(sold.status, 202);
    let mut retrying = pin!(async {
        let lose_disk = async {
            fs::remove_dir_all(cluster.path("web")).unwrap();
            cluster.let_name_reach("web", &[2, 3]);
        };
        let gateway = gateway.restart(&cluster, Signal::SIGKILL, lose_disk).await;
        (gateway, shop.post("/v1/sales", "key", &beer("1")).await)
    });
    // The server comes back only once the gateway has had time to answer wrongly.
    let early = timeout(Duration::from_secs(10), &mut retrying).await;
    cluster.set_linked(&[1], &[2, 3], true);
    let (_gateway, again) = match early {
        Ok(answered) => answered,
        Err(_) => retrying.await,
    };
    assert!(again.is_replay && again.body == sold.body, "it sold again: {again:?} after {sold:?}");
}
