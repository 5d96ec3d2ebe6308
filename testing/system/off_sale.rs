//! The other ways in which a stolen device can keep stock off sale, and the honest trade that looks most like them.

use seamline_core::rights::{ClaimId, Grant, Return, Right, SeatPrint};
use seamline_core::{Edit, HolderId, Incarnation, LifeId, Op, Scope, Units};
use serde_json::{Value, json};

use crate::harness::*;
use crate::restoring::{back_up, restore};
use crate::stolen_tills::{spend_on_nothing, until_alarms};

fn shirts(count: u64) -> Value {
    json!({ "scope": "tour", "item": "shirt", "count": count })
}

fn shirts_at(count: u64, price: i64) -> Value {
    json!({ "scope": "tour", "item": "shirt", "count": count, "price": price })
}

async fn hold_shirts(till: &mut Staff, count: u64) {
    let hold = json!({ "op": "hold", "scope": "tour", "item": "shirt", "count": count });
    till.until(hold, json!({ "outcome": "held" })).await;
}

/// What a whole search of the books finds.
async fn all_alarms(cluster: &Cluster) -> String {
    let mut shown = String::new();
    eventually("a whole search", async || {
        shown = cluster.alarms().await;
        !shown.contains("Not searched")
    })
    .await;
    shown
}

#[tokio::test]
async fn a_loan_that_is_closed_with_units_unspent_raises_an_alarm_until_they_are_released() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let office = cluster.operator("office", north()).await;
    stock_up(&office, north()).await;
    let thief = RawDevice::join_as(&cluster, north(), "till").await;
    let Right { grant, units, .. } = thief.right_to_shirts(&cluster, &office, 10).await;
    let one = units.lowest(1);
    let hand_back = Edit { scope: north(), key: grant.right_key(), op: Op::HandBack(one.clone()) };
    thief.upload(&cluster, 1, vec![Return::new(grant, one, true).edit(), hand_back]).await.unwrap();
    until_alarms(&cluster, 1, "Stock Without Order: raw. It had 9 units counted as sold").await;

    cluster.order("revoke raw").await;
    assert!(cluster.order("release raw --accept-selling-twice").await.contains("Released 9 units"));
    until_alarms(&cluster, 0, "").await;
}

#[tokio::test]
async fn units_from_before_a_restore_that_are_spent_with_no_order_raise_an_alarm() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut thief = Staff::join_as(&cluster, "thief", north(), "till").await;
    let mut honest = Staff::join_as(&cluster, "honest", north(), "till").await;
    // Each has one right that is in the backup, and one that is not.
    honest.sell("kept", &[line("1A", 100)]).await;
    honest.sync().await;
    spend_on_nothing(&mut thief, json!({ "item": "arena", "seats": ["1B"] })).await;
    back_up(&cluster).await;
    hold_shirts(&mut thief, 4).await;
    hold_shirts(&mut honest, 3).await;
    honest.sell("lost", &[shirts_at(1, 5)]).await;
    honest.sync().await;
    honest.go_offline(&cluster).await;
    thief.go_offline(&cluster).await;
    honest.sell("late", &[shirts_at(2, 5)]).await;
    thief.ask(json!({ "op": "spend", "needs": [shirts(4)], "edits": [] })).await;

    restore(&mut cluster, 3, "old").await;
    honest.go_online(&cluster, &[1]).await;
    thief.go_online(&cluster, &[1]).await;
    honest.sync().await;
    thief.sync().await;
    until_alarms(&cluster, 1, "Stock Without Order: thief. It spent 5 units").await;

    let release = async |device| {
        cluster.order(&format!("revoke {device}")).await;
        cluster.order(&format!("discard {device}")).await;
        cluster.order(&format!("release {device} --unordered --accept-selling-twice")).await
    };
    assert!(release("honest").await.contains("Released 0 units"));
    assert!(release("thief").await.contains("Released 5 units"));
    // A lost sale may have them, so they are frozen like the rest.
    office.until_stock("north", "arena", json!({ "sold": 1, "free": 0, "frozen": 7, "alarms": [] })).await;
    until_alarms(&cluster, 0, "").await;
}

#[tokio::test]
async fn a_line_that_is_ended_without_a_refund_of_its_units_raises_an_alarm() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sell("real", &[line("1A", 100)]).await;
    office.sync().await;
    end_with_no_refund(&cluster).await;
    until_alarms(&cluster, 1, "Stock Without Order: thief. In 1 sale").await;
}

/// Has a stolen supervisor void north's only sale.
async fn end_with_no_refund(cluster: &Cluster) {
    let thief = cluster.device_as("thief", north(), "supervisor").await;
    in_time("a sync", thief.sync()).await.unwrap();
    let rows = thief.fetch(north(), &[], &["order/", "gate/"]).await.unwrap().entries;
    assert_eq!(rows.len(), 2);
    let tag = thief.identity().device.tag();
    let end = thief.transact(|tx| {
        rows.iter().try_for_each(|it| tx.put_greatest(north(), &format!("{}end/1/0000001{tag}", it.key), ""))
    });
    receipt(&end.await.unwrap()).await;
}

#[tokio::test]
async fn a_refund_that_waits_for_its_seam_raises_no_alarm() {
    let mut cluster = Cluster::start_with(6, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut away = Staff::join_as(&cluster, "away", south(), "supervisor").await;
    office.sell("real", &[line("1A", 100)]).await;
    office.sync().await;
    cluster.kill(2).await;
    cluster.kill(3).await;
    away.until(json!({ "op": "refund", "sale": sale("real") }), json!({})).await;
    away.sync().await;
    office
        .until(
            json!({ "op": "order", "sale": sale("real") }),
            json!({ "order": { "lines": [{ "ended": true }] } }),
        )
        .await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
    let shown = all_alarms(&cluster).await;
    assert!(!shown.contains("Stock Without Order"), "{shown}");
}

#[tokio::test]
async fn nor_do_refunds_of_sales_from_before_a_restore() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "supervisor").await;
    office.sell("kept", &[line("1A", 100), shirts_at(1, 5)]).await;
    office.sync().await;
    back_up(&cluster).await;
    hold_shirts(&mut till, 3).await;
    till.go_offline(&cluster).await;
    till.sell("late", &[shirts_at(2, 5)]).await;

    restore(&mut cluster, 3, "old").await;
    till.go_online(&cluster, &[1]).await;
    till.sync().await;
    for id in ["kept", "late"] {
        office.until(json!({ "op": "refund", "sale": sale(id) }), json!({})).await;
    }
    office.sync().await;
    let shown = all_alarms(&cluster).await;
    assert!(!shown.contains("Stock Without Order"), "{shown}");
    office.until_stock("tour", "shirt", json!({ "sold": 0, "frozen": 10 })).await;
}

/// A sale on a grant from before a restore that was never made, and its refund.
fn made_up_sale_and_refund(
    thief: &RawDevice,
    (scope, item): (Scope, &str),
    units: Units,
    seats: &[&str],
) -> Vec<Edit> {
    let (holder, claim) = (HolderId::of_life(thief.id, LifeId(1)), ClaimId(1));
    let (item, incarnation) = (item.to_owned(), Incarnation::FIRST);
    let grant = Grant { scope, item, lender: scope, number: 1, holder, claim, incarnation };
    let op = Op::Spend(units.clone(), seats.iter().map(|seat| SeatPrint::of(seat)).collect());
    vec![Edit { scope: north(), key: grant.right_key(), op }, Return::new(grant, units, false).refund_edit()]
}

#[tokio::test]
async fn a_till_that_freezes_units_by_a_made_up_sale_and_its_refund_is_named_and_no_other() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut honest = Staff::join_as(&cluster, "honest", north(), "supervisor").await;
    let thief = RawDevice::join_as(&cluster, north(), "supervisor").await;
    let caps = json!([{ "item": "cap", "count": 100 }]);
    office.until(json!({ "op": "create_items", "scope": "tour", "items": caps }), json!({})).await;
    honest.sell("kept", &[line("1B", 100)]).await;
    honest.sync().await;
    office.sync().await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    let release_frozen = async || {
        output_of(&mut cluster.command("release-frozen", "--cluster . --accept-selling-twice")).await
    };
    release_frozen().await;

    honest.until(json!({ "op": "refund", "sale": sale("kept") }), json!({})).await;
    let seat = made_up_sale_and_refund(&thief, (north(), "arena"), (0..1).into(), &["1A"]);
    thief.upload(&cluster, 1, seat).await.unwrap();
    office.until_stock("north", "arena", json!({ "sold": 0, "frozen": 2 })).await;
    until_alarms(&cluster, 1, "Stock Without Order: raw. It spent 1 unit ").await;
    release_frozen().await;
    until_alarms(&cluster, 0, "").await;

    // So many runs of frozen units are listed in pages.
    let scattered = (0..50).map(|unit| 2 * unit).collect();
    let caps = made_up_sale_and_refund(&thief, (tour(), "cap"), scattered, &[]);
    thief.upload_at(&cluster, 1, 2, caps).await.unwrap();
    office.until_stock("tour", "cap", json!({ "sold": 0, "frozen": 50 })).await;
    until_alarms(&cluster, 1, "Stock Without Order: raw. It spent 50 units").await;
    cluster.order("revoke raw").await;
    cluster.order("discard raw").await;
    until_alarms(&cluster, 0, "").await;
}

/// What cannot be promised: these are the very calls of an honest till that gives ten shirts away. The books show
/// who sold them, and a refund brings them back.
#[tokio::test]
async fn an_order_for_nobody_passes_for_a_real_one_until_it_is_refunded() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut thief = Staff::join_as(&cluster, "thief", north(), "till").await;
    hold_shirts(&mut thief, 10).await;
    thief.sell("nobody", &[shirts_at(10, 0)]).await;
    thief.sync().await;
    office.until_stock("tour", "shirt", json!({ "sold": 10 })).await;
    assert!(!all_alarms(&cluster).await.contains("Stock Without Order"));

    office.until(json!({ "op": "refund", "sale": sale("nobody") }), json!({})).await;
    office.until_stock("tour", "shirt", json!({ "sold": 0 })).await;
}

#[tokio::test]
async fn a_role_that_is_wider_than_the_books_raises_an_alarm_by_spending_on_nothing() {
    let wide = "[role.wide]\nread = [\"*:\"]\nwrite = [\"*:\"]\nsell = [\"*:\"]\nsells_by_order = true\n";
    let cluster = Cluster::start_with(3, wide).await;
    Staff::open_shop(&cluster, "office", north()).await;
    let mut honest = Staff::join_as(&cluster, "honest", north(), "wide").await;
    honest.sell("real", &[line("1A", 100), shirts_at(1, 5)]).await;
    honest.sync().await;
    let mut thief = Staff::join_as(&cluster, "thief", north(), "wide").await;
    spend_on_nothing(&mut thief, shirts(4)).await;
    until_alarms(&cluster, 1, "Stock Without Order: thief. It spent 4 units").await;

    cluster.order("revoke thief").await;
    cluster.order("discard thief").await;
    assert!(cluster.order("release thief --unordered --accept-selling-twice").await.contains("Released"));
    until_alarms(&cluster, 0, "").await;
}

/// What cannot be promised: these are the very calls of an honest app that has limited things and no orders.
#[tokio::test]
async fn a_role_that_need_not_write_orders_spends_without_an_alarm() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut member = Staff::join_as(&cluster, "member", north(), "member").await;
    spend_on_nothing(&mut member, shirts(10)).await;
    office.until_stock("tour", "shirt", json!({ "sold": 10 })).await;
    assert!(!all_alarms(&cluster).await.contains("Stock Without Order"));
}

#[tokio::test]
async fn a_till_whose_enrolment_a_restore_has_lost_raises_an_alarm_by_spending_on_nothing() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    back_up(&cluster).await;
    let mut thief = Staff::join_as(&cluster, "thief", north(), "till").await;
    restore(&mut cluster, 3, "old").await;
    Staff::open_shop(&cluster, "office", north()).await;
    thief.sync().await;
    spend_on_nothing(&mut thief, shirts(10)).await;
    eventually("it to be enrolled again", async || cluster.order("devices").await.contains("thief")).await;
    eventually("an alarm", async || all_alarms(&cluster).await.contains("Stock Without Order: thief")).await;
}

#[tokio::test]
async fn a_line_from_before_a_restore_that_is_ended_without_a_refund_raises_an_alarm() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sell("real", &[line("1A", 100)]).await;
    office.sync().await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    end_with_no_refund(&cluster).await;
    assert!(all_alarms(&cluster).await.contains("Stock Without Order"), "stock is off sale with no alarm");
}

#[tokio::test]
async fn a_shipped_role_that_is_widened_still_raises_an_alarm_by_spending_on_nothing() {
    let roles = SHIPPED_ROLES.replace("\nwrite = [", "\nwrite = [\"@home:cloakroom/\", ");
    let cluster = Cluster::start_with(3, &roles).await;
    Staff::open_shop(&cluster, "office", north()).await;
    let mut thief = Staff::join_as(&cluster, "thief", north(), "till").await;
    spend_on_nothing(&mut thief, shirts(4)).await;
    until_alarms(&cluster, 1, "Stock Without Order: thief. It spent 4 units").await;
}
