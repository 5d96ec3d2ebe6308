//! Every sale that a restored cluster has is counted as sold, whoever lent its units and however it arrived.

use std::fs;

use seamline_core::rights::{ClaimId, Grant, SeatPrint};
use seamline_core::{Edit, HolderId, Incarnation, LifeId, Op};
use serde_json::{Value, json};

use crate::harness::*;
use crate::placement::{FORCE, change, until_leaderless};
use crate::restoring::{back_up, restore, unaccepted_alarms};
use crate::selling::copy_directory;

async fn sell_at(till: &mut Staff, site: &str, line: Value) -> Value {
    let request = json!({ "op": "sell", "sale": format!("{site}/fri/main/late"), "lines": [line] });
    till.until(request, json!({ "outcome": "confirmed" })).await["sale"].take()
}

fn release(seat: &str) -> Value {
    json!({ "op": "release", "item": "arena", "seats": [seat] })
}

/// A till that has sold 1A on a right that the backup has, and 1B on one that it lacks. Both are in its outbox.
async fn sell_offline_around_a_backup(cluster: &Cluster) -> Staff {
    let mut till = Staff::open_shop(cluster, "till", north()).await;
    till.hold("1A").await;
    till.sync().await;
    back_up(cluster).await;
    till.hold("1B").await;
    till.go_offline(cluster).await;
    for seat in ["1A", "1B"] {
        till.sell(seat, &[line(seat, 10)]).await;
    }
    till
}

async fn assert_both_are_sold(cluster: &Cluster) {
    let mut office = Staff::join(cluster, "office", north()).await;
    office.until_stock("north", "arena", json!({ "sold": 2, "frozen": 6, "alarms": [] })).await;
    for seat in ["1A", "1B"] {
        assert_eq!(office.error(release(seat)).await, "rejected");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_sales_of_a_till_that_was_restored_too_are_counted() {
    let mut cluster = Cluster::start(3).await;
    let till = sell_offline_around_a_backup(&cluster).await;
    let mut till = till.restart(&cluster, || copy_directory(&cluster, "till", "copy")).await;
    till.ask(json!({ "op": "commit", "edits": [{ "add": "later", "amount": 1 }] })).await;
    restore(&mut cluster, 3, "old").await;
    let mut till = till.restart(&cluster, || copy_directory(&cluster, "copy", "till")).await;
    till.go_online(&cluster, &[1]).await;
    assert_both_are_sold(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sales_that_are_accepted_from_quarantine_after_a_restore_are_counted() {
    let mut cluster = Cluster::start(3).await;
    let till = sell_offline_around_a_backup(&cluster).await;
    cluster.order("revoke till").await;
    cluster.let_name_reach("till", &[1]);
    let is_listed = async || cluster.order("quarantine till --json").await.contains(&sale("1B"));
    eventually("the sales to be in quarantine", is_listed).await;
    till.stop().await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    cluster.order("accept till").await;
    assert_both_are_sold(&cluster).await;
}

/// Each restore comes seconds after a force, whose seam has leapt far ahead in its numbers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_grant_of_a_seam_that_was_forced_after_the_backup_is_from_before_the_restore() {
    let mut cluster = Cluster::start(5).await;
    back_up(&cluster).await;
    restore(&mut cluster, 5, "first").await;
    let mut till = Staff::open_shop(&cluster, "till", south()).await;
    till.sync().await;
    back_up(&cluster).await;
    cluster.kill(4).await;
    cluster.kill(5).await;
    until_leaderless(&cluster, south()).await;
    change(&cluster, &format!("force-seam south {FORCE}")).await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let late = sell_at(&mut till, "south", line("1A", 10)).await;

    cluster.restart(4);
    cluster.restart(5);
    restore(&mut cluster, 5, "second").await;
    till.go_online(&cluster, &[3]).await;
    till.until_stock("south", "arena", json!({ "sold": 1, "frozen": 7, "alarms": [] })).await;
    till.ask(json!({ "op": "refund", "sale": late })).await;
    till.until_stock("south", "arena", json!({ "free": 0, "sold": 0, "frozen": 8 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_that_is_added_again_after_a_restore_passes_on_its_late_sales_and_lends_afresh() {
    let (mut cluster, east) = (Cluster::start(3).await, "east".parse().unwrap());
    let mut office = Staff::join(&cluster, "office", north()).await;
    let create = json!({ "op": "create_items", "scope": "tour", "items": [{ "item": "cap", "count": 200 }] });
    office.until(create, json!({})).await;
    back_up(&cluster).await;
    let configuration = fs::read(cluster.path("cluster.toml")).unwrap();
    change(&cluster, "add-scope east --hosts 1,2,3").await;
    let mut till = Staff::join(&cluster, "till", east).await;
    let forecast = json!({ "scope": "tour", "item": "cap", "per_hour": 20 });
    // Demand brings the site a slice. A right that came from the root before that is handed back.
    eventually("the new site to lend", async || {
        till.ask(json!({ "op": "hand_back" })).await;
        till.sync().await;
        till.until(json!({ "op": "prepare", "items": [forecast], "hours": 1 }), json!({})).await;
        let hold = json!({ "op": "hold", "scope": "tour", "item": "cap", "count": 1 });
        till.until(hold, json!({ "outcome": "held" })).await;
        till.ask(json!({ "op": "fetch", "scope": "east", "prefixes": ["$open/"] })).await["rows"] != json!([])
    })
    .await;
    till.go_offline(&cluster).await;
    sell_at(&mut till, "east", json!({ "scope": "tour", "item": "cap", "count": 1, "price": 5 })).await;

    fs::write(cluster.path("cluster.toml"), configuration).unwrap();
    restore(&mut cluster, 3, "old").await;
    change(&cluster, "add-scope east --hosts 1,2,3").await;
    till.go_online(&cluster, &[1]).await;
    office.until_stock("tour", "cap", json!({ "sold": 1, "frozen": 199 })).await;

    let mut lost = Staff::open_shop(&cluster, "lost", east).await;
    lost.hold("1A").await;
    lost.stop().await;
    till.until_stock("east", "arena", json!({ "free": 7 })).await;
    cluster.order("revoke lost").await;
    cluster.order(&format!("release lost {FORCE}")).await;
    till.until_stock("east", "arena", json!({ "free": 8 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_seam_takes_over_what_a_forced_one_wrote() {
    let mut cluster = Cluster::start(5).await;
    back_up(&cluster).await;
    restore(&mut cluster, 5, "first").await;
    let mut till = Staff::open_shop(&cluster, "till", south()).await;
    till.sync().await;
    cluster.kill(4).await;
    cluster.kill(5).await;
    until_leaderless(&cluster, south()).await;
    change(&cluster, &format!("force-seam south {FORCE}")).await;
    let add =
        |seat| json!({ "op": "add_stock", "key": seat, "items": [{ "item": "arena", "seats": [[seat]] }] });
    till.until(add("3A"), json!({})).await;
    till.hold("3A").await;
    till.sync().await;
    cluster.restart(4);
    cluster.restart(5);
    cluster.until_all_serve().await;
    back_up(&cluster).await;

    restore(&mut cluster, 5, "second").await;
    till.until(json!({ "op": "holdings" }), json!({ "rights": [] })).await;
    till.until(add("4A"), json!({})).await;
    sell_at(&mut till, "south", line("4A", 10)).await;
    till.until_stock("south", "arena", json!({ "sold": 1, "frozen": 9, "alarms": [] })).await;
}

/// The root lends nothing of an item that a stock scope keeps. But it may have, if the item was created again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_sale_that_names_the_root_as_lender_of_a_kept_item_is_in_the_keepers_books() {
    let mut cluster =
        Cluster::start_with(3, "[[scope]]\nname = \"depot\"\nhosts = [1, 2, 3]\nstock = true").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let items = json!([{ "item": "final", "seats": [["1A", "1B", "1C"]] }]);
    office.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;
    sell_at(&mut office, "north", json!({ "scope": "tour", "item": "final", "seats": ["1A"], "price": 5 }))
        .await;
    office.sync().await;
    office.until_stock("tour", "final", json!({ "sold": 1 })).await;
    let raw = RawDevice::join_as(&cluster, north(), "member").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;

    let (holder, claim, incarnation) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1), Incarnation::FIRST);
    let grant =
        Grant { scope: tour(), item: "final".into(), lender: tour(), number: 1, holder, claim, incarnation };
    let op = Op::Spend((0..2).into(), ["1A", "1B"].map(SeatPrint::of).into());
    raw.upload(&cluster, 1, vec![Edit { scope: north(), key: grant.right_key(), op }]).await.unwrap();
    office.until_stock("tour", "final", json!({ "frozen": 1 })).await;
    let report =
        office.until(json!({ "op": "stock", "scope": "tour", "item": "final" }), json!({})).await["items"][0]
            .take();
    assert_eq!((&report["free"], &report["sold"]), (&json!(0), &json!(2)));
    assert_ne!(report["alarms"], json!([]));
}

/// One seat is added to an item after the backup, and another comes with a new item, which a stock scope keeps.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seats_that_were_added_after_the_backup_and_sold_offline_are_not_sold_when_they_are_added_again() {
    let mut cluster =
        Cluster::start_with(3, "[[scope]]\nname = \"depot\"\nhosts = [1, 2, 3]\nstock = true").await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sync().await;
    back_up(&cluster).await;
    let add = async |staff: &mut Staff| {
        let items = |item| json!([{ "item": item, "seats": [["3A", "3B"]] }]);
        staff.until(json!({ "op": "add_stock", "key": "row 3", "items": items("arena") }), json!({})).await;
        staff
            .until(json!({ "op": "create_items", "scope": "tour", "items": items("final") }), json!({}))
            .await;
    };
    add(&mut till).await;
    till.hold("3A").await;
    let hold = json!({ "op": "hold", "scope": "tour", "item": "final", "seats": ["3A"] });
    till.until(hold, json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    let of_final = json!({ "scope": "tour", "item": "final", "seats": ["3A"], "price": 5 });
    till.sell("late", &[line("3A", 10), of_final]).await;
    restore(&mut cluster, 3, "old").await;
    till.go_online(&cluster, &[1]).await;
    till.sync().await;
    // The root gets its word by way of the stock scope.
    for scope in ["north", "depot", "tour"] {
        till.until(json!({ "op": "fetch", "scope": scope, "prefixes": ["$return/"] }), json!({ "rows": [] }))
            .await;
    }

    add(&mut till).await;
    till.until_stock("north", "arena", json!({ "stock": 10, "free": 1, "sold": 1 })).await;
    till.until_stock("tour", "final", json!({ "stock": 2, "free": 1, "sold": 1 })).await;
    let told = output_of(&mut cluster.command("release-frozen", "--cluster . --accept-selling-twice")).await;
    assert!(told.contains("north: 8 frozen") && told.contains("tour: 10 frozen units of 1 items"), "{told}");
    till.until_stock("north", "arena", json!({ "free": 9, "sold": 1 })).await;
    till.sell("unsold", &[line("3B", 10)]).await;
}

/// Adds a row to an item of the site's, and creates one of the tour's, which a stock scope keeps.
async fn add_row(staff: &mut Staff, seats: [&str; 2]) {
    let items = |item| json!([{ "item": item, "seats": [seats] }]);
    staff.until(json!({ "op": "add_stock", "key": "row 3", "items": items("arena") }), json!({})).await;
    staff.until(json!({ "op": "create_items", "scope": "tour", "items": items("final") }), json!({})).await;
}

fn both_seats_3a() -> [Value; 2] {
    [line("3A", 10), json!({ "scope": "tour", "item": "final", "seats": ["3A"], "price": 5 })]
}

/// A restored cluster that lacks those seats, and an offline till that has sold both 3A.
async fn lose_sold_seats() -> (Cluster, Staff) {
    let mut cluster =
        Cluster::start_with(3, "[[scope]]\nname = \"depot\"\nhosts = [1, 2, 3]\nstock = true").await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sync().await;
    back_up(&cluster).await;
    add_row(&mut till, ["3A", "3B"]).await;
    till.hold("3A").await;
    let hold = json!({ "op": "hold", "scope": "tour", "item": "final", "seats": ["3A"] });
    till.until(hold, json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    till.sell("late", &both_seats_3a()).await;
    restore(&mut cluster, 3, "old").await;
    (cluster, till)
}

async fn deliver_late_sales(cluster: &Cluster, till: &mut Staff) {
    till.go_online(cluster, &[1]).await;
    till.sync().await;
    for scope in ["north", "depot", "tour"] {
        till.until(json!({ "op": "fetch", "scope": scope, "prefixes": ["$return/"] }), json!({ "rows": [] }))
            .await;
    }
}

/// Waits until the only alarms are for seat 3A of each of these items, which has two buyers.
async fn until_sold_twice(cluster: &Cluster, items: &[&str]) {
    eventually("the alarms", async || {
        let shown = unaccepted_alarms(cluster).await;
        println!("{shown}");
        let is_named = |item| {
            let start = format!("Double Spend: {item}. 1 unit may have two buyers");
            shown.lines().any(|it| it.contains(&start) && it.contains("Look for 3A in"))
        };
        shown.starts_with(&format!("Alarms: {}\n", items.len())) && items.iter().all(is_named)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_seat_that_is_added_in_another_place_and_sold_before_its_first_sale_arrives_has_an_alarm() {
    let (cluster, mut till) = lose_sold_seats().await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    add_row(&mut office, ["3B", "3A"]).await;
    office.sell("again", &both_seats_3a()).await;
    deliver_late_sales(&cluster, &mut till).await;
    until_sold_twice(&cluster, &["north:arena", "tour:final"]).await;

    // The two orders have other numbers for the seat, so only its label finds both.
    let orders = output_of(&mut cluster.command("export", "north --cluster . --orders - --format csv")).await;
    for item in ["north,arena", "tour,final"] {
        let found =
            Vec::from_iter(orders.lines().filter(|it| it.contains(&format!(r#"{item},1,"[""3A""]""#))));
        let [again, late] = found[..] else { panic!("{orders}") };
        assert!(again.starts_with(&sale("again")) && late.starts_with(&sale("late")), "{orders}");
    }

    till.until(json!({ "op": "refund", "sale": sale("late") }), json!({})).await;
    eventually("the alarms to end", async || unaccepted_alarms(&cluster).await.starts_with("Alarms: 0\n"))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_seat_that_is_added_in_another_place_counts_as_sold_until_it_is_refunded() {
    let (cluster, mut till) = lose_sold_seats().await;
    deliver_late_sales(&cluster, &mut till).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    add_row(&mut office, ["3B", "3A"]).await;
    office.until_stock("north", "arena", json!({ "free": 1, "sold": 1 })).await;
    office.until_stock("tour", "final", json!({ "free": 1, "sold": 1 })).await;
    until_sold_twice(&cluster, &[]).await;
    assert_eq!(office.error(release("3A")).await, "rejected");
    office.sell("other", &[line("3B", 10)]).await;

    till.until(json!({ "op": "refund", "sale": sale("late") }), json!({})).await;
    office.until_stock("tour", "final", json!({ "frozen": 1, "sold": 0 })).await;
    office.until_stock("north", "arena", json!({ "frozen": 9 })).await;
    office.until(release("3A"), json!({})).await;
    office.sell("again", &[line("3A", 10)]).await;
    until_sold_twice(&cluster, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_seat_that_is_spent_twice_without_tickets_has_an_alarm() {
    let mut cluster =
        Cluster::start_with(3, "[[scope]]\nname = \"depot\"\nhosts = [1, 2, 3]\nstock = true").await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sync().await;
    back_up(&cluster).await;
    add_row(&mut till, ["3A", "3B"]).await;
    let needs =
        json!([{ "item": "arena", "seats": ["3A"] }, { "scope": "tour", "item": "final", "seats": ["3A"] }]);
    let (spend, confirmed) = (json!({ "op": "spend", "needs": needs }), json!({ "outcome": "confirmed" }));
    till.hold("3A").await;
    let hold = json!({ "op": "hold", "scope": "tour", "item": "final", "seats": ["3A"] });
    till.until(hold, json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    assert_has(&till.ask(spend.clone()).await, confirmed.clone());
    restore(&mut cluster, 3, "old").await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    add_row(&mut office, ["3B", "3A"]).await;
    office.until(spend, confirmed).await;
    deliver_late_sales(&cluster, &mut till).await;
    until_sold_twice(&cluster, &["north:arena", "tour:final"]).await;
}

/// The late sale is of another seat than the new one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_seats_sale_is_not_taken_to_have_no_ticket_while_its_order_is_out_of_reach() {
    let mut cluster = Cluster::start(6).await;
    Staff::open_shop(&cluster, "shop", north()).await.sync().await;
    let mut till = Staff::join(&cluster, "till", south()).await;
    till.sync().await;
    back_up(&cluster).await;
    let items = json!([{ "item": "arena", "seats": [["3A", "3B"]] }]);
    let add = json!({ "op": "add_stock", "scope": "north", "key": "row 3", "items": items });
    till.until(add.clone(), json!({})).await;
    let hold = json!({ "op": "hold", "scope": "north", "item": "arena", "seats": ["3A"] });
    till.until(hold, json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    let seat = json!({ "scope": "north", "item": "arena", "seats": ["3A"], "price": 10 });
    let sell = json!({ "op": "sell", "sale": "south/fri/main/late", "lines": [seat] });
    assert_has(&till.ask(sell).await, json!({ "outcome": "confirmed" }));
    restore(&mut cluster, 6, "old").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until(add, json!({})).await;
    office.sell("other", &[line("3B", 10)]).await;
    till.go_online(&cluster, &[4]).await;
    till.sync().await;
    office.until_stock("north", "arena", json!({ "sold": 2 })).await;

    for server in 4..=6 {
        cluster.kill(server).await;
    }
    let shown = cluster.alarms().await;
    assert!(!shown.contains("Double Spend"), "{shown}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_seats_till_is_not_accused_after_a_second_restore() {
    let (mut cluster, mut till) = lose_sold_seats().await;
    deliver_late_sales(&cluster, &mut till).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    add_row(&mut office, ["3B", "3A"]).await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
    office.until_stock("tour", "final", json!({ "sold": 1 })).await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "older").await;
    eventually("the audit", async || {
        let shown = unaccepted_alarms(&cluster).await;
        assert!(!shown.contains("Ticket Without Stock"), "its honest till is accused: {shown}");
        shown.starts_with("Alarms: 0\n") && !shown.contains("Not searched")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_sale_of_a_lost_seat_still_waits_for_it_after_a_second_restore() {
    let (mut cluster, mut till) = lose_sold_seats().await;
    deliver_late_sales(&cluster, &mut till).await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "older").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    add_row(&mut office, ["3B", "3A"]).await;
    office.until_stock("north", "arena", json!({ "free": 1, "sold": 1 })).await;
    office.until_stock("tour", "final", json!({ "free": 1, "sold": 1 })).await;
    office.sell("other", &[line("3B", 10)]).await;
    until_sold_twice(&cluster, &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_a_till_accused_whose_lost_seat_was_added_again_and_withdrawn() {
    let (mut cluster, mut till) = lose_sold_seats().await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    add_row(&mut office, ["3B", "3A"]).await;
    office.until(json!({ "op": "withdraw", "item": "arena", "seats": ["3A"] }), json!({})).await;
    deliver_late_sales(&cluster, &mut till).await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "older").await;
    eventually("the alarm", async || {
        let shown = cluster.alarms().await;
        assert!(!shown.contains("tampered"), "its honest till is accused: {shown}");
        shown.contains("expected if the seat was withdrawn")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_one_whose_lost_item_is_created_again_with_seats_in_place_of_a_count() {
    sell_and_create_again(
        json!({ "item": "lawn", "count": 2 }),
        json!({ "item": "lawn", "seats": [["A", "B"]] }),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_one_whose_lost_item_is_created_again_with_a_count_in_place_of_seats() {
    sell_and_create_again(
        json!({ "item": "lawn", "seats": [["A", "B"]] }),
        json!({ "item": "lawn", "count": 2 }),
    )
    .await;
}

async fn sell_and_create_again(lost: serde_json::Value, again: serde_json::Value) {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sync().await;
    back_up(&cluster).await;
    let create = |item| json!({ "op": "create_items", "items": [item] });
    till.until(create(lost), json!({})).await;
    till.until(json!({ "op": "hold", "item": "lawn", "count": 1 }), json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    till.sell("late", &[json!({ "item": "lawn", "count": 1, "price": 5 })]).await;
    restore(&mut cluster, 3, "old").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until(create(again), json!({})).await;
    till.go_online(&cluster, &[1]).await;
    till.sync().await;
    eventually("the alarm", async || {
        let shown = cluster.alarms().await;
        assert!(!shown.contains("tampered"), "its honest till is accused: {shown}");
        shown.contains("expected if the item was lost")
    })
    .await;
}

/// The sale books nothing, so no audit would name its till.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_made_up_sale_of_a_seat_that_there_never_was_takes_no_new_seat_off_sale() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    let items = json!([{ "item": "arena", "seats": [["3A", "3B"]] }]);
    office.until(json!({ "op": "add_stock", "key": "row 3", "items": items }), json!({})).await;
    office.until_stock("north", "arena", json!({ "free": 2 })).await;

    let (holder, claim, incarnation) = (HolderId::of_life(raw.id, LifeId(1)), ClaimId(1), Incarnation::FIRST);
    let grant = Grant {
        scope: north(),
        item: "arena".into(),
        lender: north(),
        number: 1,
        holder,
        claim,
        incarnation,
    };
    let spend = Edit {
        scope: north(),
        key: grant.right_key(),
        op: Op::Spend((99..100).into(), vec![SeatPrint::of("9Z")]),
    };
    raw.upload(&cluster, 1, vec![spend]).await.unwrap();
    office.until(json!({ "op": "fetch", "keys": [grant.right_key()] }), json!({ "rows": [{}] })).await;
    office.until(json!({ "op": "fetch", "prefixes": ["$return/"] }), json!({ "rows": [] })).await;
    let report = office.until(json!({ "op": "stock", "item": "arena" }), json!({})).await["items"][0].take();
    assert_eq!(report["free"], 2, "new seats are off sale, with these alarms: {}", cluster.alarms().await);

    // It does take a seat that it has named, and the audit then names its till.
    let items = json!([{ "item": "arena", "seats": [["9Y", "9Z"]] }]);
    office.until(json!({ "op": "add_stock", "key": "row 9", "items": items }), json!({})).await;
    office.until_stock("north", "arena", json!({ "free": 3, "sold": 1 })).await;
    eventually("the alarm", async || cluster.alarms().await.contains("Stock Without Order: raw.")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_sale_is_booked_although_its_device_has_too_many_others_waiting() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;

    let (holder, incarnation) = (HolderId::of_life(raw.id, LifeId(1)), Incarnation::FIRST);
    let others = Vec::from_iter((0..10_000).map(|it| SeatPrint::of(&format!("s{it}"))));
    for (number, seats) in [(1, others.clone()), (2, others), (3, vec![SeatPrint::of("9Z")])] {
        let (item, claim) = ("arena".into(), ClaimId(number));
        let grant = Grant { scope: north(), item, lender: north(), number, holder, claim, incarnation };
        let op = Op::Spend((0..seats.len() as u64).into(), seats);
        let sale = raw.with_seals(&cluster, vec![Edit { scope: north(), key: grant.right_key(), op }]);
        raw.upload_at(&cluster, 1, number, sale).await.unwrap();
        office.until(json!({ "op": "fetch", "keys": [grant.right_key()] }), json!({ "rows": [{}] })).await;
        if number < 3 {
            office.until(json!({ "op": "fetch", "prefixes": ["$return/"] }), json!({ "rows": [] })).await;
        }
    }
    // A leader takes returns before it takes a request, so the last sale has had its turn after this one.
    for (key, seats) in [("row 8", ["8Y", "8Z"]), ("row 9", ["9Y", "9Z"])] {
        let items = json!([{ "item": "arena", "seats": [seats] }]);
        office.until(json!({ "op": "add_stock", "key": key, "items": items }), json!({})).await;
    }
    office.until_stock("north", "arena", json!({ "free": 3, "sold": 1 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_audit_is_not_held_up_by_a_whole_map_of_tickets_from_before_a_restore() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.sync().await;
    back_up(&cluster).await;
    let mut labels = Vec::from_iter((0..10_000).map(|it| format!("s{it}")));
    let create = |labels: &[String]| {
        let items = json!([{ "item": "big", "seats": Vec::from_iter(labels.chunks(100)) }]);
        json!({ "op": "create_items", "scope": "north", "items": items })
    };
    till.until(create(&labels), json!({})).await;
    till.until(json!({ "op": "hold", "item": "big", "count": 10_000 }), json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    for label in &labels {
        till.sell(label, &[json!({ "item": "big", "seats": [label], "price": 1 })]).await;
    }
    restore(&mut cluster, 3, "old").await;
    till.go_online(&cluster, &[1]).await;
    till.sync().await;
    till.until(json!({ "op": "fetch", "prefixes": ["$return/"] }), json!({ "rows": [] })).await;
    labels.reverse();
    till.until(create(&labels), json!({})).await;
    till.until_stock("north", "big", json!({ "sold": 10_000 })).await;

    // The limit is on processor time, which a busy machine does not use up.
    let mut status = tokio::process::Command::new("sh");
    status.args(["-c", r#"ulimit -t 20 && exec "$0" status alarms --cluster "$1""#, SEAMLINE]);
    let shown = output_of(status.arg(cluster.path(".")).kill_on_drop(true)).await;
    let has_only_lost_stock = shown.starts_with("Alarms: 1\n") && shown.contains("the stock of north:big");
    assert!(has_only_lost_stock && !shown.contains("Not searched"), "{shown}");
}
