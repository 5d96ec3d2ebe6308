//! The audit of changes alone, against the whole pass: it has doubts about every fault that is planted, and none about honest trade.

use std::collections::BTreeSet;

use seamline_console::{Console, Doubt, Follower};
use seamline_core::rights::{Return, Right};
use seamline_core::{Edit, Op};
use seamline_device::{Device, Error, Spend};
use seamline_link::{Authority, Dialer};
use serde_json::{Value, json};

use crate::console::until_shown;
use crate::forged_books::{forge, sell};
use crate::harness::*;
use crate::restoring::{back_up, restore};
use crate::stolen_tills::{spend_on_nothing, until_alarms};

/// A cluster with an honest past.
struct Festival {
    office: Staff,
    till: Device,
    /// It may write anything.
    meddler: Device,
    /// What the till's sale `old` has spent.
    old: Spend,
    cluster: Cluster,
}

fn caps(count: u64) -> Value {
    json!({ "item": "cap", "count": count, "price": 5, "admits": true })
}

impl Festival {
    async fn start(servers: u16) -> Self {
        let cluster = Cluster::start_with(servers, SHIPPED_ROLES).await;
        let mut office = Staff::open_shop(&cluster, "office", north()).await;
        office.ask(json!({ "op": "create_items", "items": [{ "item": "cap", "count": 1000 }] })).await;
        office.until(json!({ "op": "hold", "item": "cap", "count": 40 }), json!({ "outcome": "held" })).await;
        office.sell("party", &[caps(4)]).await;
        office.ask(json!({ "op": "refund", "sale": sale("party"), "places": [2] })).await;
        office.sell("beer", &[json!({ "item": "beer", "price": 5, "unlimited": true })]).await;
        office.until_stock("north", "cap", json!({ "sold": 3 })).await;
        let till = cluster.device_as("till", north(), "till").await;
        let old = sell(&till, "old", "1A").await;
        let meddler = cluster.operator("meddler", north()).await;
        in_time("every host", meddler.sync_with_every_host()).await.unwrap();
        Self { office, till, meddler, old, cluster }
    }

    /// A follower of a console whose whole pass has found nothing.
    async fn follower(&self) -> Option<Follower> {
        self.follower_beside(0).await
    }

    /// The same, where that pass has found so many alarms.
    async fn follower_beside(&self, alarms: usize) -> Option<Follower> {
        let authority = Authority::from_pem(&self.cluster.secret("authority.pem")).unwrap();
        let dialer = Dialer::new(&authority.operator_credentials(), None).unwrap();
        let console = Console::new(dialer, self.meddler.topology().unwrap());
        eventually("a whole pass", async || {
            console.attention().await.is_ok_and(|it| {
                it.alarm_count == alarms
                    && it.coverage.searching.is_empty()
                    && it.coverage.unserved.is_empty()
            })
        })
        .await;
        let mut follower = Some(Follower::start(&console).await.unwrap());
        assert_eq!(round(&mut follower).await, [].into());
        follower
    }

    async fn key_under(&self, prefix: &str) -> String {
        self.meddler.fetch(north(), &[], &[prefix]).await.unwrap().entries.remove(0).key
    }

    async fn write(&self, key: &str, value: Vec<u8>) {
        receipt(&self.meddler.transact(|it| it.put_greatest(north(), key, value)).await.unwrap()).await;
    }

    async fn remove_first(&self, prefix: &str) {
        let row = self.meddler.fetch(north(), &[], &[prefix]).await.unwrap().entries.remove(0);
        self.cluster.order(&format!("remove-row north {} --accept-losing-edits", row.key)).await;
    }

    async fn free(&self, spend: &Spend) {
        let refund = self.meddler.transact(|transaction| {
            transaction.refund(spend);
            Ok::<_, Error>(())
        });
        receipt(&refund.await.unwrap()).await;
    }
}

async fn round(follower: &mut Option<Follower>) -> BTreeSet<Doubt> {
    let (next, doubts) = in_time("a round", follower.take().unwrap().round()).await.unwrap();
    *follower = Some(next);
    doubts
}

/// Plants a fault. The follower must come to have the doubt, and a whole pass to raise the alarm.
async fn check(doubt: Doubt, alarm: &str, plant: impl AsyncFnOnce(&mut Festival)) {
    let mut festival = Festival::start(3).await;
    let mut follower = festival.follower().await;
    plant(&mut festival).await;
    eventually("the doubt", async || round(&mut follower).await.contains(&doubt)).await;
    until_alarms(&festival.cluster, 1, alarm).await;
}

/// Has a till sell one of several caps that it holds.
async fn sell_from_open_right(till: &Device) -> Spend {
    let need = |count| seamline_device::Need::count(north(), "cap", count);
    eventually("caps", async || till.hold(need(5), PATIENCE).await.unwrap().is_ok()).await;
    let offer = seamline_tickets::Offer::new(need(1), seamline_tickets::Money(5));
    let cap = seamline_tickets::Sale::new(sale("cap").parse().unwrap(), [offer]);
    let answer = seamline_tickets::Till::new(till.clone()).sell(cap).await.unwrap();
    let seamline_tickets::Answer::Confirmed(receipt) = answer else { panic!("{answer:?}") };
    in_time("a sync", till.sync()).await.unwrap();
    receipt.sold[0].detail.spends[0].clone()
}

#[tokio::test]
async fn a_copy_of_an_old_sale() {
    check(Doubt::Repeat, "another of its orders", async |it| forge(&it.till, "again", it.old.clone()).await)
        .await;
}

#[tokio::test]
async fn a_copy_of_a_sale_that_has_been_archived() {
    check(Doubt::Repeat, "another of its orders", async |it| {
        output_of(
            &mut it.cluster.command("archive", "fri.archive --cluster . --site north --day fri --past fri"),
        )
        .await;
        until_alarms(&it.cluster, 0, "").await;
        forge(&it.till, "again", it.old.clone()).await
    })
    .await;
}

#[tokio::test]
async fn a_copy_of_a_sale_from_a_right_that_is_still_open() {
    check(Doubt::Repeat, "another of its orders", async |it| {
        forge(&it.till, "again", sell_from_open_right(&it.till).await).await
    })
    .await;
}

#[tokio::test]
async fn a_sale_from_another_devices_right() {
    check(Doubt::Flaw, "another device's units", async |it| forge(&it.meddler, "copy", it.old.clone()).await)
        .await;
}

#[tokio::test]
async fn an_old_sale_whose_units_are_freed() {
    check(Doubt::Freed, "another device freed them", async |it| it.free(&it.old).await).await;
}

#[tokio::test]
async fn units_that_are_freed_while_their_loan_is_open() {
    check(Doubt::Freed, "another device freed them", async |it| {
        it.free(&sell_from_open_right(&it.till).await).await
    })
    .await;
}

#[tokio::test]
async fn units_that_are_spent_on_nothing() {
    check(Doubt::Unordered, "It spent 2 units", async |it| {
        let mut thief = Staff::join_as(&it.cluster, "thief", north(), "till").await;
        spend_on_nothing(&mut thief, json!({ "item": "cap", "count": 2 })).await;
    })
    .await;
}

#[tokio::test]
async fn a_loan_that_is_closed_with_units_unspent() {
    check(Doubt::Unspent, "It had 9 units counted as sold", async |it| {
        stock_up(&it.meddler, north()).await;
        let thief = RawDevice::join_as(&it.cluster, north(), "till").await;
        let Right { grant, units, .. } = thief.right_to_shirts(&it.cluster, &it.meddler, 10).await;
        let hand_back = Edit { scope: north(), key: grant.right_key(), op: Op::HandBack(units.lowest(1)) };
        let closing = Return::new(grant, units.lowest(1), true).edit();
        thief.upload(&it.cluster, 1, vec![closing, hand_back]).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn an_old_order_that_is_ended_and_left_valid_at_the_gates() {
    check(Doubt::Flaw, "whom the order does not", async |it| {
        let (order, tag) = (it.key_under("order/fri/main/old").await, it.meddler.identity().device.tag());
        let refund = it.meddler.transact(|transaction| {
            transaction.refund(&it.old);
            transaction.put_greatest(north(), &format!("{order}end/1/0000001{tag}"), "")
        });
        receipt(&refund.await.unwrap()).await;
    })
    .await;
}

#[tokio::test]
async fn an_old_ticket_that_is_listed_for_another_day() {
    check(Doubt::Flaw, "whom the order does not", async |it| {
        let ticket =
            it.meddler.fetch(north(), &[], &["gate/fri/north/fri/main/old"]).await.unwrap().entries.remove(0);
        it.write(&ticket.key.replacen("fri", "sat", 1), ticket.value().unwrap().to_vec()).await;
    })
    .await;
}

#[tokio::test]
async fn an_old_payment_or_order_that_is_removed() {
    for prefix in ["ledger/fri/main/old", "order/fri/main/party"] {
        let festival = Festival::start(3).await;
        let mut follower = festival.follower().await;
        festival.remove_first(prefix).await;
        eventually("the doubt", async || round(&mut follower).await.contains(&Doubt::Removal)).await;
        eventually("an alarm", async || !festival.cluster.alarms().await.starts_with("Alarms: 0")).await;
    }
}

#[tokio::test]
async fn an_item_that_is_created_after_it_was_sold_with_no_limit() {
    check(Doubt::Listed, "north/fri/main/beer~", async |it| {
        it.office.ask(json!({ "op": "create_items", "items": [{ "item": "beer", "count": 1 }] })).await;
    })
    .await;
}

#[tokio::test]
async fn a_sale_that_comes_late_after_a_restore_calls_for_a_whole_pass_and_raises_no_alarm() {
    let mut festival = Festival::start(3).await;
    let Festival { office, cluster, meddler, .. } = &mut festival;
    back_up(cluster).await;
    office.go_offline(cluster).await;
    office.sell("late", &[caps(2)]).await;
    restore(cluster, 3, "old").await;
    in_time("the new topology", meddler.sync()).await.unwrap();
    until_alarms(cluster, 1, "Lost History: office").await;
    let mut follower = festival.follower_beside(1).await;
    festival.office.go_online(&festival.cluster, &[1]).await;
    eventually("the doubt", async || round(&mut follower).await.contains(&Doubt::Restored)).await;
    until_alarms(&festival.cluster, 0, "").await;
}

#[tokio::test]
async fn honest_trade_raises_no_doubt() {
    let mut festival = Festival::start(6).await;
    let mut follower = festival.follower().await;
    let Festival { office, cluster, .. } = &mut festival;
    let mut away = Staff::join_as(cluster, "away", south(), "supervisor").await;
    let trade = async {
        office.ask(json!({ "op": "refund", "sale": sale("party"), "places": [4] })).await;
        office
            .ask(json!({ "op": "transfer", "sale": sale("party"), "places": [1], "to": { "name": "Heir" } }))
            .await;
        let shirt = json!({ "scope": "tour", "item": "shirt", "price": 200, "days": ["sun"] });
        away.until(
            json!({ "op": "upgrade", "sale": sale("old"), "to": shirt }),
            json!({ "outcome": "confirmed" }),
        )
        .await;
        office.go_offline(cluster).await;
        office.sell("offline", &[caps(3)]).await;
        office
            .ask(json!({ "op": "sell", "sale": sale("p"), "lines": [line("1C", 100)], "pending": true }))
            .await;
        office.go_online(cluster, &[2]).await;
        for number in 0..60 {
            office.sell(&number.to_string(), &[line("1B", 10), caps(2)]).await;
            let places = &[1, 2, 3][..1 + number % 3];
            office.ask(json!({ "op": "refund", "sale": sale(&number.to_string()), "places": places })).await;
        }
        office.ask(json!({ "op": "hand_back" })).await;
        office.until_stock("north", "cap", json!({ "sold": 65, "held": 0 })).await;
    };
    let (done, mut is_done) = tokio::sync::oneshot::channel();
    let rounds = async {
        let mut last_rounds = 0;
        while last_rounds < 3 {
            last_rounds += usize::from(last_rounds > 0 || is_done.try_recv().is_ok());
            assert_eq!(round(&mut follower).await, [].into());
        }
    };
    tokio::join!(futures::FutureExt::map(trade, |()| done.send(()).unwrap()), rounds);
    until_alarms(&festival.cluster, 0, "").await;
}

/// A whole pass of these books takes over three minutes, and has gone by the place of the forgery before that is made.
#[tokio::test]
async fn the_console_names_a_forger_without_waiting_for_a_whole_pass() {
    let cluster = Cluster::start_with(3, &format!("[tuning]\npage_bytes = 1\n{SHIPPED_ROLES}")).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let real = sell(&cluster.device_as("honest", north(), "till").await, "real", "1A").await;
    let (first, second) = (
        cluster.device_as("first", north(), "till").await,
        cluster.device_as("second", north(), "till").await,
    );
    forge(&first, "forged", real.clone()).await;
    for thousand in 0..10 {
        crate::stolen_tills::fill(&first, 1000 * thousand..1000 * (thousand + 1)).await;
    }
    until_shown(&cluster, 1, "/api/attention", json!({ "alarms": [{ "subject": "first" }] })).await;
    forge(&second, "also-forged", real).await;
    until_shown(&cluster, 1, "/api/attention", json!({ "alarm_count": 2 })).await;
}
