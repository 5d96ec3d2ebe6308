//! Each idempotency key has one gateway, also while gateways are added, replaced or cut off.

use std::cell::Cell;
use std::fs;
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;
use seamline_device::{Device, Options};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::harness::*;

fn beer(id: &str) -> Value {
    json!({ "sale": sale(id), "lines": [{ "item": "beer", "price": 5, "unlimited": true }] })
}

fn assert_belongs_to(name: &str, answer: &Answer) {
    assert_eq!(answer.error(), (421, "wrong_gateway"), "it sold again: {answer:?}");
    assert_eq!(answer.body["error"]["gateway"], name);
}

async fn sell(shop: &Shop, key: &str) -> Answer {
    shop.post("/v1/sales", key, &beer(key)).await
}

async fn sell_once(shop: &Shop, key: &str) -> Answer {
    shop.post_once("/v1/sales", key, &beer(key)).await
}

#[tokio::test]
async fn a_retry_at_another_gateway_is_told_which_has_its_key() {
    let cluster = Cluster::start(3).await;
    cluster.let_name_reach("web", &[1]);
    cluster.let_name_reach("web-2", &[3]);
    let (_first, one) = Gateway::start(&cluster).await;
    let (_second, other) = Gateway::start_as(&cluster, "web-2").await;
    for (path, key, body) in
        [("/v1/sales", "sale", beer("1")), ("/v1/refunds", "refund", json!({ "sale": sale("1") }))]
    {
        assert_belongs_to("web", &other.post(path, key, &body).await);
        assert_eq!(one.post(path, key, &body).await.status, 200);
        assert_belongs_to("web", &other.post(path, key, &body).await);
    }
}

#[tokio::test]
async fn so_is_one_whose_first_gateway_is_cut_off() {
    let cluster = Cluster::start(3).await;
    let (_first, one) = Gateway::start(&cluster).await;
    let (_second, other) = Gateway::start_with_keys(&cluster, "web-2", "b").await;
    assert_eq!(sell(&other, "b0").await.status, 200);
    cluster.let_name_reach("web", &[]);
    cluster.let_name_reach("web-2", &[]);
    for (key, name, owner, stranger) in [("a1", "web", &one, &other), ("b1", "web-2", &other, &one)] {
        assert_eq!(sell_once(owner, key).await.status, 202);
        assert_belongs_to(name, &sell_once(stranger, key).await);
    }
}

#[tokio::test]
async fn a_key_that_got_only_a_202_or_a_503_keeps_its_gateway_when_another_is_added() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.until(json!({ "op": "create_items", "items": [{ "item": "mug", "count": 1 }] }), json!({})).await;
    Gateway::prepare(&cluster).await;
    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    let roles = roles.replace("[role.gateway]", "[role.gateway]\nchange_stock = true");
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;
    let (_first, one) = Gateway::start_with_keys(&cluster, "web", "").await;
    let (path, mugs) = ("/v1/stock/additions", json!({ "items": [{ "item": "mug", "count": 100 }] }));

    cluster.let_name_reach("web", &[]);
    let sold = sell_once(&one, "b1").await;
    assert_eq!(sold.status, 202);
    assert_eq!(one.post_once(path, "b-mugs", &mugs).await.status, 503);
    let (second, other) = Gateway::start_with_keys(&cluster, "web-2", "b").await;
    let _second = second.restart(&cluster, Signal::SIGKILL, async {}).await;
    let waiting = sell_once(&other, "b1").await;
    assert!(waiting.status == 503 && waiting.body.to_string().contains("web"), "{waiting:?}");
    assert_eq!(sell_once(&one, "b2").await.status, 202);

    cluster.let_name_reach("web", &[1, 2, 3]);
    assert_eq!(sell(&other, "b3").await.status, 200);
    assert_belongs_to("web", &sell(&other, "b1").await);
    assert_belongs_to("web", &sell(&other, "b2").await);
    assert_belongs_to("web", &other.post(path, "b-mugs", &mugs).await);
    assert_belongs_to("web-2", &sell(&one, "b4").await);
    assert_eq!(sell(&one, "b1").await.body, sold.body);
    assert_eq!(one.post(path, "b-mugs", &mugs).await.status, 200);
    office.until_stock("north", "mug", json!({ "stock": 101 })).await;
}

#[tokio::test]
async fn of_two_gateways_that_start_at_once_one_takes_each_key() {
    let cluster = Cluster::start(3).await;
    cluster.let_name_reach("web", &[1]);
    cluster.let_name_reach("web-2", &[3]);
    Gateway::prepare(&cluster).await;
    let start = |name| Gateway::start_with_keys(&cluster, name, "");
    let ((_first, one), (_second, other)) = tokio::join!(start("web"), start("web-2"));
    for key in ["1", "2", "3"] {
        let (first, second) = tokio::join!(sell(&one, key), sell(&other, key));
        assert!(
            [(200, 421), (421, 200)].contains(&(first.status, second.status)),
            "{first:?} and {second:?}"
        );
    }
}

/// Each key goes to both gateways at once, while the second takes a prefix, gives it up and takes it again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_key_is_taken_twice_while_its_prefix_changes_hands_under_load() {
    let cluster = Cluster::start(3).await;
    let (first, one) = Gateway::start(&cluster).await;
    let (mut second, other) = Gateway::start_with_keys(&cluster, "web-2", "c").await;
    let is_over = Cell::new(false);
    let buy = async |buyer: u32| {
        let mut takers = Vec::new();
        while !is_over.get() {
            let key = format!("b{buyer}-{}", takers.len());
            let (first, second) = tokio::join!(sell(&one, &key), sell(&other, &key));
            takers.push((first.status == 200, second.status == 200));
            assert!(first.status == 421 || second.status == 421, "{first:?} and {second:?}");
        }
        takers
    };
    let handing_over = async {
        let mut first = first;
        for (round, keys) in ["b", "c", "b"].into_iter().enumerate() {
            second.keys = keys;
            second = second.restart(&cluster, Signal::SIGKILL, async {}).await;
            first = first.restart(&cluster, Signal::SIGKILL, async {}).await;
            let owner = if keys == "b" { &other } else { &one };
            eventually("the new owner", async || sell(owner, &format!("b-{round}")).await.status == 200)
                .await;
            sleep(Duration::from_millis(300)).await;
        }
        is_over.set(true);
        (first, second)
    };
    let (takers, _gateways) = tokio::join!(join_all((0..16).map(buy)), handing_over);
    let takers = takers.concat();
    assert!(takers.contains(&(true, false)) && takers.contains(&(false, true)));
}

#[tokio::test]
async fn a_replacement_repeats_answers_at_once_and_takes_new_keys_once_the_old_disk_is_revoked() {
    let cluster = Cluster::start(3).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let (sold, old_id) = (sell(&shop, "1").await, gateway.id(&cluster).await);
    cluster.let_name_reach("web", &[]);
    assert_eq!(sell_once(&shop, "2").await.status, 202);
    let mislay = async {
        fs::rename(cluster.path("web"), cluster.path("mislaid")).unwrap();
        cluster.let_name_reach("web", &[1, 2, 3]);
    };
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, mislay).await;
    assert_eq!(sell(&shop, "1").await.body, sold.body);
    let waiting = sell_once(&shop, "2").await;
    assert!(waiting.status == 503 && waiting.body.to_string().contains(&old_id), "{waiting:?}");
    cluster.order(&format!("revoke {old_id}")).await;
    assert_eq!(sell(&shop, "3").await.status, 200);
}

#[tokio::test]
async fn the_new_keys_of_a_gateway_that_is_gone_pass_on_only_once_it_is_revoked() {
    let cluster = Cluster::start(3).await;
    let (first, one) = Gateway::start(&cluster).await;
    sell(&one, "1").await;
    drop(first);
    let (second, other) = Gateway::start_as(&cluster, "web-2").await;
    assert_belongs_to("web", &sell(&other, "2").await);
    cluster.order("revoke web").await;
    let _second = second.restart(&cluster, Signal::SIGTERM, async {}).await;
    assert_eq!(sell(&other, "2").await.status, 200);
    assert_belongs_to("web", &sell(&other, "1").await);
}

/// Leaves the disk of a gateway of an earlier release, which counts its starts in the same row, and heeds nobody.
async fn run_as_an_earlier_release(cluster: &Cluster, name: &str) {
    let options = Options::new(cluster.path(name)).witness(cluster.path(&format!("{name}.witness")));
    let options = options.token(cluster.token_as(name, north(), "gateway").await);
    let proxy = Some(cluster.proxy_for(name).parse().unwrap());
    let device = Device::open(Options { proxy, ..options }).await.unwrap();
    device.watch(north(), &format!("gateway/{name}/")).unwrap();
    device.transact(|tx| tx.add(north(), &format!("gateway/{name}/§start"), 1)).await.unwrap();
    device.sync().await.unwrap();
    device.close().await;
}

#[tokio::test]
async fn a_gateway_that_is_added_waits_until_one_of_an_earlier_release_is_upgraded() {
    let cluster = Cluster::start(3).await;
    Gateway::prepare(&cluster).await;
    run_as_an_earlier_release(&cluster, "web").await;
    let (_second, other) = Gateway::start_with_keys(&cluster, "web-2", "b").await;
    assert_eq!(sell_once(&other, "b1").await.error(), (503, "unavailable"));
    let (_upgraded, one) = Gateway::start(&cluster).await;
    assert_eq!(sell(&other, "b1").await.status, 200);
    assert_eq!(sell(&one, "a1").await.status, 200);
}

#[tokio::test]
async fn a_lone_gateway_that_is_upgraded_sells_on_although_nobody_revoked_its_predecessor() {
    let cluster = Cluster::start(3).await;
    Gateway::prepare(&cluster).await;
    run_as_an_earlier_release(&cluster, "last-year").await;
    run_as_an_earlier_release(&cluster, "web").await;
    let (_upgraded, shop) = Gateway::start(&cluster).await;
    assert!(sell_once(&shop, "1").await.status < 300);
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
