//! A site whose three hosts are on its own network trades on when its uplink fails.

use serde_json::json;

use crate::harness::*;

const ELSEWHERE: &[u16] = &[1, 2, 3];
/// The hosts of `south`. None is a voter of the root.
const ON_SITE: &[u16] = &[4, 5, 6];

#[tokio::test]
async fn it_sells_and_admits_with_no_uplink_even_after_a_power_cut() {
    let mut cluster = Cluster::start_with(6, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", south()).await;
    let mut till = Staff::join_as(&cluster, "till", south(), "till").await;
    let mut gate = Staff::join_as(&cluster, "gate", south(), "gate").await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    let mut head_office = Staff::join_as(&cluster, "head-office", north(), "operator").await;

    cluster.set_linked(ON_SITE, ELSEWHERE, false);
    for name in ["office", "till", "gate", "spare"] {
        cluster.let_name_reach(name, ON_SITE);
    }
    // Nobody holds these seats, so each sale needs the site's seam, and the gate hears of it through the site's hosts.
    let mut trade = async |till: &mut Staff, seat: &str| {
        let name = format!("south/fri/main/{seat}");
        let sell = json!({ "op": "sell", "sale": name, "lines": [line(seat, 100)] });
        let sold = till.until(sell, json!({ "outcome": "confirmed" })).await;
        till.event(json!({ "event": "received", "group": sold["group"] })).await;
        gate.until(json!({ "op": "scan", "sale": name }), json!({ "verdict": "admitted" })).await;
    };
    trade(&mut till, "1A").await;
    trade(&mut Staff::join_as(&cluster, "spare", south(), "till").await, "2A").await;

    for &server in ON_SITE {
        cluster.kill(server).await;
    }
    ON_SITE.iter().for_each(|&server| cluster.restart(server));
    trade(&mut till, "1D").await;
    let takings = json!({ "op": "takings", "day": "fri", "site": "south" });
    office.until(takings.clone(), json!({ "total": 300 })).await;

    // Tour-wide stock that the site had not been dealt is out of reach.
    let shirt = json!({ "scope": "tour", "item": "shirt", "count": 10, "price": 15 });
    let shirts = json!({ "op": "sell", "sale": "south/fri/main/shirts", "lines": [shirt], "wait_ms": 500 });
    assert_has(&till.ask(shirts.clone()).await, json!({ "outcome": "refused" }));

    cluster.set_linked(ON_SITE, ELSEWHERE, true);
    till.until(shirts, json!({ "outcome": "confirmed" })).await;
    head_office.until(takings, json!({ "total": 450 })).await;
}
