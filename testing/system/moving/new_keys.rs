//! New keys for servers and devices, while the site trades.

use seamline_core::codec;
use seamline_core::rights::Enrolment;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn every_server_gets_a_new_key_while_tills_sell() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut away = Staff::join_as(&cluster, "away", north(), "till").await;
    away.hold("2A").await;
    away.go_offline(&cluster).await;
    let request = json!({ "op": "sell", "sale": sale("away"), "lines": [line("2A", 50)], "codes": true });
    let ticket = away.ask(request).await["codes"][0]["code"].take();

    for (server, seat) in [(1, "1A"), (2, "1B"), (3, "1C")] {
        let file = format!("server-{server}.pem");
        let keys =
            |pem: String| Vec::from_iter(pem.split("PRIVATE KEY-----").skip(1).step_by(2).map(str::to_owned));
        let old = keys(cluster.secret(&file));
        cluster.order(&format!("renew-server {server}")).await;
        let new = keys(cluster.secret(&file));
        assert!(new.len() == 2 && new.iter().all(|key| !old.contains(key)));
        cluster.stop(server).await;
        office.sell(seat, &[line(seat, 50)]).await;
        cluster.restart(server);
        eventually("the repair", async || cluster.report(server).await.is_some_and(|it| it.status.repaired))
            .await;
    }
    assert_fails(&mut cluster.command("cluster", "--cluster . renew-server 4"), "has no server 4").await;

    // The old keys signed this till's certificate, its badge and the seal of its right.
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    let scan = gate.ask(json!({ "op": "scan", "day": "fri", "code": ticket })).await;
    assert_has(&scan, json!({ "verdict": "admitted", "on_trust": true }));
    away.go_online(&cluster, &[1, 2, 3]).await;
    office.until_stock("north", "arena", json!({ "sold": 4 })).await;
    eventually("no alarm", async || cluster.alarms().await.starts_with("Alarms: 0")).await;
}

#[tokio::test]
async fn a_device_that_moves_within_its_site_has_a_new_key_and_its_tickets_still_admit() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let old = cluster.token_as("till", north(), "till").await;
    let mut till = Staff::with_token(&cluster, "till", &old.to_string()).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let request = json!({ "op": "sell", "sale": sale("1"), "lines": [line("1A", 50)], "codes": true });
    let ticket = till.ask(request).await["codes"][0]["code"].take();
    till.stop().await;

    cluster.let_name_reach("till", &[1, 2, 3]);
    let new = cluster.token_as("till", north(), "till").await;
    eventually("the move", async || super::moving(&cluster, &new).output().await.unwrap().status.success())
        .await;
    cluster.order(&format!("revoke {} --accept-refusing-tickets", old.identity().device)).await;
    let mut till = Staff::reopen(&cluster, "till").await;
    till.sell("2", &[line("1B", 50)]).await;
    office.until_stock("north", "arena", json!({ "sold": 2 })).await;
    assert_eq!(
        office.ask(json!({ "op": "scan", "day": "fri", "code": ticket })).await["verdict"],
        "admitted"
    );

    let reader = cluster.operator("reader", north()).await;
    let mut keys = Vec::new();
    eventually("both enrolments", async || {
        let Ok(rows) = reader.fetch(north(), &[], &[Enrolment::PREFIX]).await else { return false };
        let enrolments =
            rows.entries.iter().map(|it| codec::decode::<Enrolment>(it.row.value().unwrap()).unwrap());
        keys = enrolments.filter(|it| it.identity.name == "till").map(|it| it.key_hash).collect();
        keys.len() == 2
    })
    .await;
    assert_ne!(keys[0], keys[1]);
}
