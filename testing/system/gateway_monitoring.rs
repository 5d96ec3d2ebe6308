//! A supervisor, a load balancer and Prometheus can each tell how a gateway is doing.

use nix::sys::signal::Signal;
use reqwest::Method;
use serde_json::json;

use crate::harness::*;

async fn probe(shop: &Shop, path: &str) -> Option<u16> {
    Some(shop.stranger(Method::GET, path).send().await.ok()?.status().as_u16())
}

#[tokio::test]
async fn a_gateway_that_starts_with_no_server_is_healthy_and_not_ready() {
    let cluster = Cluster::start(3).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    eventually("readiness", async || probe(&shop, "/readyz").await == Some(200)).await;

    let restart = gateway.restart(&cluster, Signal::SIGKILL, async { cluster.let_name_reach("web", &[]) });
    let probing = async {
        eventually("unreadiness", async || probe(&shop, "/readyz").await == Some(503)).await;
        assert_eq!(probe(&shop, "/healthz").await, Some(200));
        cluster.let_name_reach("web", &[1, 2, 3]);
    };
    let (_gateway, ()) = tokio::join!(restart, probing);
    eventually("readiness again", async || probe(&shop, "/readyz").await == Some(200)).await;
}

#[tokio::test]
async fn metrics_need_a_token_and_count_requests_by_route_without_a_callers_text() {
    let cluster = Cluster::start(3).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let body = json!({ "sale": sale("s"), "lines": [{ "item": "beer", "price": 5, "unlimited": true }] });
    shop.post("/v1/sales", "key", &body).await;
    shop.get("/v1/orders/north/fri/main/private").await;
    shop.get("/private").await;

    assert_eq!(probe(&shop, "/metrics").await, Some(401));
    let text = shop.request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap();
    for line in [
        "seamline_gateway_serving 1",
        r#"seamline_gateway_request_seconds_count{route="/v1/sales",status="200"} 1"#,
        r#"seamline_gateway_request_seconds_count{route="other",status="404"} 1"#,
    ] {
        assert!(text.lines().any(|it| it == line), "{line} is not in {text}");
    }
    assert!(!text.contains("private"), "{text}");
}
