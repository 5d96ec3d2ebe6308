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

/// The whole site loses power, with its devices.
#[tokio::test]
async fn all_else_works_or_waits_as_the_guide_says_after_everything_on_site_restarts() {
    let mut cluster = Cluster::start_with(6, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", south()).await;
    let mut till = Staff::join_as(&cluster, "till", south(), "till").await;
    let mut head_office = Staff::join(&cluster, "head-office", north()).await;
    let sell =
        |id: &str, line| json!({ "op": "sell", "sale": format!("south/fri/main/{id}"), "lines": [line] });
    let confirmed = || json!({ "outcome": "confirmed" });
    office
        .until(
            json!({ "op": "hold", "scope": "tour", "item": "shirt", "count": 2 }),
            json!({ "outcome": "held" }),
        )
        .await;
    till.until(sell("before", line("1A", 100)), confirmed()).await;
    till.sync().await;
    office.sync().await;

    cluster.set_linked(ON_SITE, ELSEWHERE, false);
    for name in ["office", "till", "gate", "spare"] {
        cluster.let_name_reach(name, ON_SITE);
    }
    for &server in ON_SITE {
        cluster.kill(server).await;
    }
    let (mut office, mut till) = (office.restart(&cluster, || {}).await, till.restart(&cluster, || {}).await);
    ON_SITE.iter().for_each(|&server| cluster.restart(server));

    let mut spare = Staff::join_as(&cluster, "spare", south(), "till").await;
    let mut gate = Staff::join_as(&cluster, "gate", south(), "gate").await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    let mut trade = async |till: &mut Staff, id: &str, line| {
        let sold = till.until(sell(id, line), confirmed()).await;
        till.event(json!({ "event": "received", "group": sold["group"] })).await;
        let scan = json!({ "op": "scan", "sale": format!("south/fri/main/{id}") });
        gate.until(scan, json!({ "verdict": "admitted" })).await;
    };
    trade(&mut spare, "new", line("2A", 100)).await;
    trade(
        &mut office,
        "held",
        json!({ "scope": "tour", "item": "shirt", "count": 2, "price": 15, "admits": true }),
    )
    .await;
    // A seat that was sold before the power cut is still sold, and sells again once it is refunded.
    // A silent site may have refunded it, so only the uplink lets the site say `seat_taken`.
    spare.until(sell("again", line("1A", 100)), json!({ "outcome": "refused", "reason": "none_now" })).await;
    office.until(json!({ "op": "refund", "sale": "south/fri/main/before" }), json!({})).await;
    till.sync().await;
    trade(&mut spare, "again", line("1A", 100)).await;
    let takings = json!({ "op": "takings", "day": "fri", "site": "south" });
    office.until(takings.clone(), json!({ "total": 230 })).await;

    let far = json!({ "op": "fetch", "scope": "north", "keys": ["note"], "timeout_ms": 2000 });
    head_office.ask(json!({ "op": "commit", "edits": [{ "set": "note", "value": "from afar" }] })).await;
    assert_eq!(office.error(far.clone()).await, "unavailable");

    cluster.set_linked(ON_SITE, ELSEWHERE, true);
    office.until(far, json!({ "rows": [{ "value": "from afar" }] })).await;
    spare.until(sell("late", line("1A", 100)), json!({ "outcome": "refused", "reason": "seat_taken" })).await;
    head_office.until(takings, json!({ "total": 230 })).await;
    head_office.until_stock("south", "arena", json!({ "sold": 2, "alarms": [] })).await;
    head_office.until_stock("tour", "shirt", json!({ "sold": 2, "alarms": [] })).await;
}
