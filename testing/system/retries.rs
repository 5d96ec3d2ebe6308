//! What a retry is told of its first try is true: it hears that its work is done only once that is final and saved.
//!
//! These tests have one thread. So between two polls with no wait, the device neither saves nor hears anything.

use std::pin::pin;
use std::time::{Duration, Instant};

use futures::future::{join_all, poll_immediate};
use seamline_device::Need;
use seamline_tickets::{Answer, Drawer, Error, Money, Offer, Refund, Sale, Till, Upgrade};
use serde_json::json;

use crate::harness::*;
use crate::selling::copy_directory;

fn seat(label: &str) -> Offer {
    Offer::new(Need::seats(north(), "arena", [label]), Money(100))
}

fn beer() -> Offer {
    Offer::new(Need::count(north(), "beer", 1), Money(5)).unlimited()
}

fn order(id: &str, offer: Offer) -> Sale {
    Sale { wait: Some(PATIENCE), ..Sale::new(sale(id).parse().unwrap(), [offer]) }
}

fn is_confirmed(answer: &Result<Answer, Error>) -> bool {
    matches!(answer, Ok(Answer::Confirmed(_)))
}

#[tokio::test]
async fn a_second_tap_is_told_that_the_sale_was_made_only_if_the_first_makes_it() {
    let cluster = Cluster::start(3).await;
    let mut rival = Staff::open_shop(&cluster, "rival", north()).await;
    rival.sell("taken", &[line("1A", 100)]).await;
    rival.sync().await;
    let device = cluster.device("till", north()).await;
    // An app may make its till afresh for each tap.
    let tap = async |id, label| Till::new(device.clone()).sell(order(id, seat(label))).await;

    let mut cancelled = Box::pin(tap("again", "1D"));
    let mut retry = pin!(tap("again", "1D"));
    assert!(poll_immediate(&mut cancelled).await.is_none());
    assert!(poll_immediate(&mut retry).await.is_none());
    drop(cancelled);
    let answer = in_time("the retry to try for itself", retry).await;
    assert!(answer.is_ok(), "{answer:?}");

    let (first, second) = tokio::join!(biased; tap("lost", "1A"), tap("lost", "1A"));
    assert!(
        matches!((&first, &second), (Ok(Answer::Refused(_)), Ok(Answer::Refused(_)))),
        "{first:?} {second:?}"
    );

    let (first, second) = tokio::join!(biased; tap("won", "1B"), tap("won", "1C"));
    assert_eq!(is_confirmed(&first), matches!(second, Err(Error::NameInUse(_))), "{first:?} {second:?}");
}

#[tokio::test]
async fn a_second_tap_on_an_upgrade_waits_for_the_first() {
    let cluster = Cluster::start(3).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let till = Till::new(cluster.device("till", north()).await);
    assert!(is_confirmed(&till.sell(order("s", beer())).await));
    let order = till.open(&sale("s").parse().unwrap()).await.unwrap();
    let upgrade = || Upgrade {
        line: None,
        places: None,
        to: seat("1A"),
        new_line: Some("u".parse().unwrap()),
        wait: Some(PATIENCE),
        drawer: Drawer::default(),
        day: None,
    };
    let (first, second) =
        tokio::join!(biased; till.upgrade(&order, upgrade()), till.upgrade(&order, upgrade()));
    assert_eq!(is_confirmed(&first), matches!(second, Err(Error::LineInUse(_))), "{first:?} {second:?}");
}

#[tokio::test]
async fn repeated_taps_do_not_wait_for_a_seam_one_after_the_other() {
    const TAPS: u32 = 20;
    const WAIT: Duration = Duration::from_secs(1);
    let mut cluster = Cluster::start(5).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let till = Till::new(cluster.device_at("till", south(), 4).await);
    let named = |id, offer| Sale::new(sale(id).replace("north", "south").parse().unwrap(), [offer]);
    let beer = Offer::new(Need::count(south(), "beer", 1), Money(5)).unlimited();
    assert!(is_confirmed(&till.sell(named("beer", beer)).await));
    let order = till.open(&sale("beer").replace("north", "south").parse().unwrap()).await.unwrap();
    // The root's seam has no majority now, and the till stays online.
    cluster.kill(1).await;
    cluster.kill(2).await;

    let shirt = || Offer::new(Need::count(tour(), "shirt", 1), Money(20));
    let sell = || till.sell(Sale { wait: Some(WAIT), ..named("shirt", shirt()) });
    let upgrade = || {
        let (new_line, drawer) = (Some("u".parse().unwrap()), Drawer::default());
        till.upgrade(
            &order,
            Upgrade { line: None, places: None, to: shirt(), new_line, wait: Some(WAIT), drawer, day: None },
        )
    };
    let began = Instant::now();
    let (sales, upgrades) =
        tokio::join!(join_all((0..TAPS).map(|_| sell())), join_all((0..TAPS).map(|_| upgrade())));
    assert!(began.elapsed() < WAIT * TAPS / 2, "the last tap was answered after {:?}", began.elapsed());
    for answer in sales.iter().chain(&upgrades) {
        assert!(matches!(answer, Ok(Answer::Refused(refused)) if !refused.is_definite()), "{answer:?}");
    }
}

#[tokio::test]
async fn a_retry_hears_of_a_cancelled_try_only_once_that_is_saved() {
    let cluster = Cluster::start(3).await;
    let device = cluster.device("till", north()).await;
    disconnect(&device).await;
    let till = Till::new(device);

    assert!(poll_immediate(till.sell(order("s", beer()))).await.is_none());
    let mut retry = pin!(till.sell(order("s", beer())));
    assert_eq!(poll_immediate(&mut retry).await, None);
    let Err(Error::NameInUse(name)) = retry.await else { panic!("the first try was not made") };

    let (order, all) = (till.open(&name).await.unwrap(), Refund::default());
    assert!(poll_immediate(till.refund(&order, &all)).await.is_none());
    let mut retry = pin!(till.refund(&order, &all));
    assert_eq!(poll_immediate(&mut retry).await, None);
    assert_eq!(retry.await, Err(Error::Refunded(name)));
}

#[tokio::test]
async fn a_retry_is_told_if_its_sale_is_pending_or_declined_or_another_tills() {
    let cluster = Cluster::start(3).await;
    let mut rival = Staff::open_shop(&cluster, "rival", north()).await;
    rival.sell("taken", &[line("1A", 100)]).await;
    rival.sync().await;
    let mut till = Staff::join_as(&cluster, "till", north(), "member").await;
    till.ask(json!({ "op": "set_offline", "offline": true })).await;
    let sell =
        |seat| json!({ "op": "sell", "sale": sale(seat), "lines": [line(seat, 100)], "pending": true });
    for seat in ["1A", "1B"] {
        assert_has(&till.ask(sell(seat)).await, json!({ "outcome": "pending" }));
        assert_has(&till.whole_error(sell(seat)).await, json!({ "code": "conflict", "state": "pending" }));
    }

    till.ask(json!({ "op": "set_offline", "offline": false })).await;
    for (seat, state) in [("1A", "declined"), ("1B", "confirmed")] {
        till.event(json!({ "event": "settled", "sale": sale(seat), "outcome": state })).await;
        assert_has(&till.whole_error(sell(seat)).await, json!({ "code": "conflict", "state": state }));
    }
    // It needs no server to say so.
    till.ask(json!({ "op": "set_offline", "offline": true })).await;
    assert_has(&till.whole_error(sell("1A")).await, json!({ "code": "conflict", "state": "declined" }));
    till.ask(json!({ "op": "set_offline", "offline": false })).await;

    // It now goes by the orders that it watches, and not by what it remembers.
    till.sync().await;
    till.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    till.ask(json!({ "op": "watch_orders", "day": "fri" })).await;
    till.until(json!({ "op": "order", "sale": sale("taken") }), json!({})).await;
    for (id, state) in [("1A", "declined"), ("1B", "confirmed"), ("taken", "another_till")] {
        assert_has(&till.whole_error(sell(id)).await, json!({ "code": "conflict", "state": state }));
    }
}

#[tokio::test]
async fn a_note_under_a_tills_stamp_is_not_taken_for_its_sale() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let (device, thief) =
        tokio::join!(cluster.device_as("till", north(), "till"), cluster.device_as("thief", north(), "till"));
    let invented = format!("{}~0000001{}", sale("17"), device.identity().device.tag()).parse().unwrap();
    Till::new(thief.clone()).note(&invented, &"n".parse().unwrap(), "paid").await.unwrap();
    in_time("the note to be received", thief.sync()).await.unwrap();
    device.watch(north(), "order/").unwrap();
    let is_seen = async || device.read(|view| view.scan(north(), "order/")).is_ok_and(|rows| rows.len() == 1);
    eventually("the till to see the note", is_seen).await;

    let answer = Till::new(device).sell(order("17", beer())).await;
    assert!(is_confirmed(&answer), "{answer:?}");
}

#[tokio::test]
async fn a_restored_till_calls_no_sale_declined_that_its_lost_future_confirmed() {
    let cluster = Cluster::start(3).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "member").await;
    till.go_offline(&cluster).await;
    let sell = json!({ "op": "sell", "sale": sale("s"), "lines": [line("1A", 100)], "pending": true });
    assert_has(&till.ask(sell.clone()).await, json!({ "outcome": "pending" }));
    let mut till = till.restart(&cluster, || copy_directory(&cluster, "till", "backup")).await;
    till.go_online(&cluster, &[1]).await;
    till.event(json!({ "event": "settled", "outcome": "confirmed" })).await;
    till.sync().await;

    let mut till = till.restart(&cluster, || copy_directory(&cluster, "backup", "till")).await;
    let has_settled = async || {
        let error = till.whole_error(sell.clone()).await;
        assert_ne!(error["state"], "declined", "{error}");
        error["state"] == "confirmed"
    };
    eventually("the retry to hear that its sale was made", has_settled).await;
}
