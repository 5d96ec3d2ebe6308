//! Items of the root whose books are kept by stock scopes.

use seamline_api::show::merged;
use serde_json::{Value, json};

use crate::harness::*;
use crate::placement::{FORCE, change, until_leaderless};
use crate::restoring::{back_up, restore};

const STOCK: u64 = 1000;
/// On `south`'s hosts. Servers 1 to 3 have the root's seam and `north`'s.
const STOCK_SCOPE: &str = "[[scope]]\nname = \"depot\"\nhosts = [4, 5, 6]\nstock = true";

fn spend(item: &str, count: u64) -> Value {
    json!({ "op": "spend", "needs": [{ "scope": "tour", "item": item, "count": count }] })
}

fn seat(label: &str) -> Value {
    json!({ "scope": "tour", "item": "final", "seats": [label], "price": 5 })
}

fn confirmed() -> Value {
    json!({ "outcome": "confirmed" })
}

fn supply(op: &str, items: Value) -> Value {
    json!({ "op": op, "scope": "tour", "items": items })
}

async fn open_sites() -> (Cluster, Staff, Staff) {
    let cluster = Cluster::start_with(6, STOCK_SCOPE).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::join(&cluster, "ada", north()), Staff::join(&cluster, "ben", south()));
    let items = json!([{ "item": "cap", "count": STOCK }, { "item": "final", "seats": [["1A", "1B"]] }]);
    ada.until(supply("create_items", items), json!({})).await;
    ben.until_stock("tour", "cap", json!({ "stock": STOCK, "free": STOCK })).await;
    (cluster, ada, ben)
}

#[tokio::test]
async fn apps_sell_refund_and_restock_a_kept_item_as_the_roots() {
    let (_cluster, mut ada, mut ben) = open_sites().await;
    ada.sell("s", &[seat("1A")]).await;
    let again = json!({ "op": "sell", "sale": "south/fri/main/t", "lines": [seat("1A")] });
    ben.until(again.clone(), json!({ "reason": "seat_taken" })).await;
    ada.ask(json!({ "op": "refund", "sale": sale("s") })).await;
    ben.event(json!({ "event": "offer_again", "scope": "tour", "item": "final", "seats": ["1A"] })).await;
    ben.until(again, confirmed()).await;

    ada.ask(supply("add_stock", json!([{ "item": "final", "seats": [["2A"]] }]))).await;
    ada.sell("u", &[seat("2A")]).await;
    ada.until_stock("tour", "final", json!({ "stock": 3, "free": 1, "sold": 2 })).await;

    ben.until(spend("cap", 10), confirmed()).await;
    ben.ask(json!({ "op": "hand_back" })).await;
    ada.until(json!({ "op": "withdraw", "scope": "tour", "item": "cap", "count": STOCK - 20 }), json!({}))
        .await;
    ada.until(spend("cap", 10), confirmed()).await;
    ada.until(spend("cap", 1), json!({ "reason": "sold_out" })).await;
    let reports = json!([{ "item": "cap", "stock": 20, "sold": 20 }, { "item": "final", "sold": 2 }]);
    ada.until(json!({ "op": "stock", "scope": "tour", "touched": true }), json!({ "items": reports })).await;
    ada.until(json!({ "op": "stock", "scope": "depot" }), json!({ "items": [] })).await;
}

#[tokio::test]
async fn a_keyed_change_whose_answer_was_lost_is_made_once_by_any_device_under_any_leader() {
    let (mut cluster, mut ada, mut ben) = open_sites().await;
    ada.until(json!({ "op": "create_items", "items": [{ "item": "mug", "count": STOCK }] }), json!({})).await;
    let items = [("tour", "cap"), ("north", "mug")];
    let add = |(scope, item): (&str, &str), count: u64| json!({ "op": "add_stock", "scope": scope, "items": [{ "item": item, "count": count }], "key": "note-17" });
    for item in items {
        ada.send(add(item, 100)).await;
        ben.until_stock(item.0, item.1, json!({ "stock": STOCK + 100 })).await;
    }
    // Each voter of each seam is down once, so whichever led it then has lost the lead.
    for servers in [[1, 4], [2, 5], [3, 6]] {
        for server in servers {
            cluster.kill(server).await;
        }
        for item in items {
            ben.until(add(item, 100), json!({})).await;
        }
        servers.into_iter().for_each(|server| cluster.restart(server));
        cluster.until_all_serve().await;
    }
    for item in items {
        ada.until(add(item, 100), json!({})).await;
        assert_eq!(ada.error(add(item, 7)).await, "key_reused");
        ada.until(merged(add(item, 1), json!({ "key": "note-18" })), json!({})).await;
        ada.until_stock(item.0, item.1, json!({ "stock": STOCK + 101 })).await;
    }
}

#[tokio::test]
async fn a_stock_scope_can_gather_the_slices_in_its_very_first_decision() {
    let (_cluster, mut ada, _ben) = open_sites().await;
    ada.until(spend("cap", STOCK), confirmed()).await;
    ada.until(spend("cap", 1), json!({ "reason": "sold_out" })).await;
}

#[tokio::test]
async fn a_kept_item_sells_to_its_end_while_the_roots_seam_is_down() {
    let (mut cluster, _ada, mut ben) = open_sites().await;
    ben.until(spend("final", 1), confirmed()).await;
    for server in 1..=3 {
        cluster.kill(server).await;
    }
    ben.until(spend("final", 1), confirmed()).await;
    // All but `north`'s quarter.
    ben.until(spend("cap", STOCK * 3 / 4), confirmed()).await;
}

#[tokio::test]
async fn a_site_sells_all_its_slice_while_the_stock_scopes_region_is_cut_off() {
    let (cluster, mut ada, _ben) = open_sites().await;
    ada.until(spend("cap", 1), confirmed()).await;
    cluster.set_linked(&[1, 2, 3], &[4, 5, 6], false);
    // The first deal is a little under a quarter for each site.
    for _ in 0..24 {
        assert_has(&ada.ask(spend("cap", 10)).await, confirmed());
    }
    assert_has(&ada.ask(spend("final", 1)).await, json!({ "reason": "unavailable" }));
    cluster.set_linked(&[1, 2, 3], &[4, 5, 6], true);
    ada.until(spend("final", 1), confirmed()).await;
}

#[tokio::test]
async fn an_item_stays_with_its_stock_scope_while_that_is_moved_and_forced_and_others_are_added() {
    let (mut cluster, mut ada, _ben) = open_sites().await;
    ada.sell("s", &[seat("1A")]).await;
    change(&cluster, "add-scope annex --hosts 1,2,3 --stock").await;
    let items: Vec<_> =
        (0..16).map(|number| json!({ "item": format!("pin-{number}"), "count": 1 })).collect();
    ada.ask(supply("create_items", json!(items))).await;
    assert_eq!(ada.error(supply("add_stock", json!(items))).await, "rejected", "they have two keepers");

    change(&cluster, "move depot --to 3,5,6").await;
    cluster.kill(5).await;
    cluster.kill(6).await;
    let depot = "depot".parse().unwrap();
    until_leaderless(&cluster, depot).await;
    change(&cluster, &format!("force-seam depot {FORCE}")).await;
    ada.sell("t", &[seat("1B")]).await;
    for number in 0..16 {
        ada.until(spend(&format!("pin-{number}"), 1), confirmed()).await;
    }
    // Two silent voters may still be deciding.
    ada.until(spend("final", 1), json!({ "reason": "none_now" })).await;
    // One would not do: it may have lost a refund that the other has.
    cluster.restart(5);
    cluster.restart(6);
    ada.until(spend("final", 1), json!({ "reason": "sold_out" })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_freezes_kept_items_and_they_can_be_released() {
    let (mut cluster, mut ada, _ben) = open_sites().await;
    change(&cluster, "add-scope annex --hosts 1,2,3 --stock").await;
    let items: Vec<_> =
        (0..16).map(|number| json!({ "item": format!("pin-{number}"), "count": 1 })).collect();
    ada.ask(supply("create_items", json!(items))).await;
    // The stock scope has no row for the caps, which are sold from the first deal.
    ada.sell("s", &[seat("1A"), json!({ "scope": "tour", "item": "cap", "count": 3, "price": 5 })]).await;
    ada.sync().await;
    back_up(&cluster).await;
    restore(&mut cluster, 6, "old").await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until_stock("tour", "cap", json!({ "free": 0, "sold": 3, "frozen": STOCK - 3 })).await;
    office.until(spend("cap", 1), json!({ "reason": "none_now" })).await;
    office.ask(json!({ "op": "refund", "sale": sale("s") })).await;
    office.until_stock("tour", "cap", json!({ "free": 0, "sold": 0, "frozen": STOCK })).await;
    office.until_stock("tour", "final", json!({ "free": 0, "sold": 0, "frozen": 2 })).await;

    output_of(&mut cluster.command("release-frozen", "--cluster . --accept-selling-twice")).await;
    office.sell("t", &[seat("1A")]).await;
    for number in 0..16 {
        office.until(spend(&format!("pin-{number}"), 1), confirmed()).await;
    }
}
