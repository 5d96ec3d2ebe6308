//! Each request that promises to act once, against each standing of a sale. All under the shipped roles.

use std::fs;

use nix::sys::signal::Signal;
use seamline_api::failure::{Code, Failure};
use seamline_api::show::merged;
use seamline_device::Need;
use seamline_tickets::{Answer, Error, Money, Name, Offer, Sale, Till, Upgrade};
use serde_json::{Value, json};

use crate::harness::*;
use crate::selling::copy_directory;

/// The columns of every table. A row is tried from left to right, so a request that acts changes what the later ones find.
const REQUESTS: [(&str, &str); 6] = [
    ("confirm", "/v1/reservations/confirmations"),
    ("cancel", "/v1/reservations/cancellations"),
    ("void", "/v1/voids"),
    ("refund", "/v1/refunds"),
    ("sell", "/v1/sales"),
    ("reserve", "/v1/reservations"),
];

enum Entrance<'a> {
    Lines(&'a mut Staff),
    Http(&'a Shop),
}
use Entrance::{Http, Lines};

fn body(op: &str, name: &str) -> Value {
    let beer = json!({ "item": "beer", "price": 5, "unlimited": true });
    match op {
        "sell" | "reserve" => json!({ "sale": unstamped(name), "lines": [beer] }),
        _ => json!({ "sale": name }),
    }
}

impl Entrance<'_> {
    /// The answer, or the error.
    async fn call(&mut self, op: &str, body: Value) -> Value {
        let mut answer = match self {
            Lines(staff) => staff.pipeline(&[merged(body, json!({ "op": op }))]).await.remove(0),
            Http(shop) => {
                let path = REQUESTS.iter().find(|it| it.0 == op).unwrap().1;
                shop.post_once(path, Name::random().as_str(), &body).await.body
            }
        };
        if answer["error"].is_null() { answer } else { answer["error"].take() }
    }

    /// Makes some requests about a new sale, and returns its whole name.
    async fn make(&mut self, id: &str, ops: &str) -> String {
        let mut name = sale(id);
        for op in ops.split(' ') {
            let answer = match op {
                "expire" => {
                    self.call("reserve", merged(body("reserve", &name), json!({ "lasts_ms": 1 }))).await
                }
                _ => self.call(op, body(op, &name)).await,
            };
            assert!(answer["code"].is_null(), "{op}: {answer}");
            name = answer["sale"].as_str().map_or(name, str::to_owned);
        }
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        name
    }

    /// A cell is `ok`, the error's `state` or else its `code`, or `-` for a request that is left out.
    async fn check(&mut self, standing: &str, name: &str, row: &str) {
        let (expected, mut found) = (Vec::from_iter(row.split_whitespace()), Vec::new());
        assert_eq!(expected.len(), REQUESTS.len());
        for ((op, _), cell) in REQUESTS.iter().zip(&expected) {
            let answer =
                if *cell == "-" { json!({ "code": "-" }) } else { self.call(op, body(op, name)).await };
            assert!(answer["state"] != "in_doubt" || answer["code"] == "unavailable", "{answer}");
            found.push(answer["state"].as_str().or(answer["code"].as_str()).unwrap_or("ok").to_owned());
        }
        assert_eq!(found, expected, "{standing}: confirm, cancel, void, refund, sell and reserve of {name}");
    }

    async fn check_own_sales(&mut self) {
        for (standing, ops, row) in [
            ("reserved", "reserve", "-         -         conflict not_found reserved  ok"),
            ("confirmed", "reserve confirm", "ok        confirmed ok       conflict  confirmed confirmed"),
            ("sold", "sell", "confirmed confirmed ok       conflict  confirmed confirmed"),
            (
                "refunded",
                "reserve confirm refund",
                "ok        confirmed conflict conflict  confirmed confirmed",
            ),
            ("cancelled", "reserve cancel", "ended     ok        conflict not_found ok        confirmed"),
            ("expired", "expire", "ended     ok        conflict not_found ok        confirmed"),
        ] {
            let name = self.make(standing, ops).await;
            self.check(standing, &name, row).await;
            let name = self.make(&format!("{standing}-bare"), ops).await;
            self.check(standing, unstamped(&name), row).await;
        }
        let row = "in_doubt in_doubt conflict not_found bad_request bad_request";
        self.check("another site's namesake", "south/fri/main/confirmed", row).await;
    }
}

async fn catch_up(staff: &mut Staff) {
    staff.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
}

async fn set_offline(staff: &mut Staff, offline: bool) {
    staff.ask(json!({ "op": "set_offline", "offline": offline })).await;
    if offline {
        staff
            .until(json!({ "op": "hold", "item": "none", "wait_ms": 0 }), json!({ "reason": "offline" }))
            .await;
    } else {
        catch_up(staff).await;
    }
}

async fn desk(cluster: &Cluster, name: &str) -> Staff {
    let mut desk = Staff::join_as(cluster, name, north(), "supervisor").await;
    catch_up(&mut desk).await;
    desk
}

#[tokio::test]
async fn what_a_till_or_a_gateway_remembers() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    Lines(&mut desk(&cluster, "till").await).check_own_sales().await;
    let cluster = Cluster::start(3).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    Http(&shop).check_own_sales().await;
}

#[tokio::test]
async fn pending_and_abandoned() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = desk(&cluster, "till").await;
    set_offline(&mut till, true).await;
    let unknown = json!([{ "item": "nothing", "price": 5 }]);
    let sell = json!({ "op": "sell", "sale": sale("1"), "lines": unknown, "pending": true });
    assert_eq!(till.ask(sell).await["outcome"], "pending");
    let row = "pending pending conflict unavailable pending pending";
    Lines(&mut till).check("pending", &sale("1"), row).await;
    till.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    Lines(&mut till).check("pending on a forgotten day", &sale("1"), row).await;
    set_offline(&mut till, false).await;
    till.event(json!({ "event": "settled", "outcome": "declined" })).await;
    let row = "declined declined conflict conflict declined declined";
    Lines(&mut till).check("declined", &sale("1"), row).await;

    // A library's device settles nothing unless it is asked to.
    let device = cluster.bare_device("lost", cluster.token_as("lost", north(), "supervisor").await).await;
    device.sync().await.unwrap();
    device.set_offline(true).unwrap();
    let seat = Need::seats(north(), "arena", ["1A"]);
    let offer = Offer::new(seat, Money(5));
    let mut pending = Sale::new(sale("2").parse().unwrap(), [offer]);
    pending.may_pend = true;
    let seller = Till::new(device.clone());
    let Answer::Pending(name, _) = seller.sell(pending).await.unwrap() else { panic!() };
    device.set_offline(false).unwrap();
    device.sync().await.unwrap();
    seller.abandon(&name).await.unwrap();
    device.sync_with_every_host().await.unwrap();
    device.close().await;
    let mut found = Staff::reopen(&cluster, "lost").await;
    found.until(json!({ "op": "status" }), json!({ "pending": 0 })).await;
    catch_up(&mut found).await;
    Lines(&mut found).check("abandoned", &sale("2"), row).await;
}

#[tokio::test]
async fn forgotten_and_archived() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut till = desk(&cluster, "till").await;
    let old = Lines(&mut till).make("1", "reserve confirm").await;
    Lines(&mut till).make("reused", "reserve confirm").await;
    let cancelled = Lines(&mut till).make("2", "reserve cancel").await;
    catch_up(&mut till).await;
    till.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    Lines(&mut till).make("reused", "expire").await;
    let mut till = till.restart(&cluster, || {}).await;
    catch_up(&mut till).await;
    Lines(&mut till).check("forgotten", &old, "confirmed confirmed conflict - - -").await;
    Lines(&mut till).check("forgotten and unsold", &cancelled, "ended ok conflict not_found - -").await;
    Lines(&mut till).check("expired under a used id", &sale("reused"), "ended ok conflict - - -").await;
    set_offline(&mut till, true).await;
    Lines(&mut till)
        .check("forgotten, offline", &old, "unavailable unavailable conflict unavailable - -")
        .await;
    set_offline(&mut till, false).await;

    output_of(&mut cluster.command("archive", "a --cluster . --site north --day fri --past fri")).await;
    catch_up(&mut till).await;
    for name in [&old, unstamped(&old)] {
        Lines(&mut till).check("archived", name, "in_doubt in_doubt conflict not_found - -").await;
    }
    let (_gateway, shop) = Gateway::start(&cluster).await;
    Http(&shop).check("archived", &old, "in_doubt in_doubt conflict not_found - -").await;
}

#[tokio::test]
async fn another_devices_and_quarantined() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let (mut till, mut other) = (desk(&cluster, "till").await, desk(&cluster, "other").await);
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let sold = Lines(&mut other).make("1", "reserve confirm").await;
    let reserved = Lines(&mut other).make("2", "reserve").await;
    Lines(&mut till).make("shared", "expire").await;
    Lines(&mut other).make("shared", "sell").await;
    catch_up(&mut other).await;
    set_offline(&mut other, true).await;
    let quarantined = Lines(&mut other).make("3", "reserve confirm").await;
    cluster.order("revoke other").await;
    other.ask(json!({ "op": "set_offline", "offline": false })).await;
    other.until(json!({ "op": "status" }), json!({ "barred": "revoked" })).await;
    catch_up(&mut till).await;
    for mut entrance in [Lines(&mut till), Http(&shop)] {
        entrance.check("another's", &sold, "confirmed confirmed conflict - - -").await;
        entrance.check("perhaps another's", unstamped(&sold), "in_doubt in_doubt conflict - - -").await;
        for name in [&reserved, &quarantined] {
            entrance.check("another's, unheard", name, "in_doubt in_doubt conflict not_found - -").await;
        }
    }
    Lines(&mut till).check("expired, with a namesake", &sale("shared"), "ended ok conflict - - -").await;
    Lines(&mut other).check("quarantined", &quarantined, "ok confirmed - - confirmed confirmed").await;
    other.ask(json!({ "op": "forget_day", "day": "fri" })).await;
    Lines(&mut other).check("and forgotten", &quarantined, "unavailable unavailable conflict - - -").await;
}

#[tokio::test]
async fn on_a_gateway_that_is_enrolled_again() {
    let cluster = Cluster::start(3).await;
    let (gateway, shop) = Gateway::start(&cluster).await;
    let reserved = Http(&shop).make("1", "reserve").await;
    let sold = Http(&shop).make("2", "reserve").await;
    assert_eq!(shop.post(REQUESTS[0].1, "first", &body("confirm", &sold)).await.status, 200);
    let revoke = format!("revoke {}", gateway.id(&cluster).await);
    let lose_disk = async {
        fs::remove_dir_all(cluster.path("web")).unwrap();
        cluster.order(&revoke).await;
    };
    let _gateway = gateway.restart(&cluster, Signal::SIGKILL, lose_disk).await;
    for name in [&sold, unstamped(&sold)] {
        Http(&shop).check("sold", name, "confirmed confirmed conflict - another_till another_till").await;
    }
    Http(&shop).check("only reserved", &reserved, "in_doubt in_doubt conflict not_found ok confirmed").await;
}

/// Puts back the copy of the till's files, and leaves the till with no network.
pub async fn restore(cluster: &Cluster, mut till: Staff) -> Staff {
    catch_up(&mut till).await;
    cluster.let_name_reach("till", &[]);
    let mut till = till.restart(cluster, || copy_directory(cluster, "copy", "till")).await;
    assert_eq!(till.event(json!({ "event": "ready" })).await["restored"], true);
    till.go_offline(cluster).await;
    till
}

pub async fn back_up(cluster: &Cluster, mut till: Staff) -> Staff {
    catch_up(&mut till).await;
    let mut till = till.restart(cluster, || copy_directory(cluster, "till", "copy")).await;
    catch_up(&mut till).await;
    till
}

#[tokio::test]
async fn on_a_restored_till() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut till = desk(&cluster, "till").await;
    till.ask(json!({ "op": "watch", "prefix": "order/fri/main/watched" })).await;
    let voided = Lines(&mut till).make("watched-1", "sell").await;
    let mut till = back_up(&cluster, till).await;
    Lines(&mut till).make("watched-1", "void").await;
    let sold = Lines(&mut till).make("2", "reserve confirm").await;
    Lines(&mut till).make("3", "sell").await;
    let mut till = restore(&cluster, till).await;

    let row = "confirmed confirmed unavailable - confirmed confirmed";
    Lines(&mut till).check("voided since the copy, offline", &voided, row).await;
    Lines(&mut till)
        .check("sold since, offline", &sold, "unavailable unavailable conflict unavailable - -")
        .await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    Lines(&mut till)
        .check("voided since", &voided, "confirmed confirmed conflict conflict confirmed confirmed")
        .await;
    Lines(&mut till).check("sold since", &sold, "confirmed confirmed conflict ok confirmed confirmed").await;
    // The app's counter went back too, and this is another customer.
    till.sell("3", &[json!({ "item": "wine", "price": 7, "unlimited": true })]).await;
    till.go_offline(&cluster).await;
    Lines(&mut till).make("4", "sell void").await;
}

#[tokio::test]
async fn a_restored_till_that_has_had_no_network_sells_voids_and_refunds_new_sales() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut till = desk(&cluster, "till").await;
    till.ask(json!({ "op": "watch_orders", "day": "fri" })).await;
    let mut till = restore(&cluster, back_up(&cluster, till).await).await;
    for (id, ops) in [("1", "sell void"), ("2", "reserve confirm void"), ("3", "sell refund")] {
        Lines(&mut till).make(id, ops).await;
    }
    let expired = Lines(&mut till).make("4", "expire").await;
    Lines(&mut till).check("expired", &expired, "ended ok conflict not_found ok confirmed").await;
}

#[tokio::test]
async fn a_till_voids_no_sale_that_it_was_shown_as_refunded() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let (mut till, mut other) = (desk(&cluster, "till").await, desk(&cluster, "other").await);
    let looks = [
        json!({ "op": "order", "sale": sale("0") }),
        json!({ "op": "void", "sale": sale("1") }),
        json!({ "op": "fetch", "prefixes": ["order/"] }),
        json!({ "op": "gate_list", "day": "fri", "detached": true }),
        json!({ "op": "watch_gate", "day": "fri" }),
    ];
    for (id, look) in looks.iter().enumerate() {
        let name = Lines(&mut till).make(&id.to_string(), "sell").await;
        catch_up(&mut till).await;
        catch_up(&mut other).await;
        Lines(&mut other).make(&id.to_string(), "refund").await;
        catch_up(&mut other).await;
        catch_up(&mut till).await;
        till.pipeline(std::slice::from_ref(look)).await;
        till = till.restart(&cluster, || {}).await;
        set_offline(&mut till, true).await;
        Lines(&mut till).check(&look.to_string(), &name, "- - conflict - - -").await;
        set_offline(&mut till, false).await;
    }
}

#[tokio::test]
async fn an_upgrade_to_a_listed_item_takes_no_day_away_unasked() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let listings = [
        ("weekend", json!({ "days": ["fri", "sat"] })),
        ("saturday", json!({ "days": ["sat"] })),
        ("week", json!({ "days": ["thu", "fri", "sat"] })),
        ("hoodie", json!({ "admits": false })),
    ];
    for (item, listing) in listings {
        let set = json!({ "op": "set_item", "item": item, "price": 5, "unlimited": true });
        office.until(merged(set, listing), json!({})).await;
    }
    for (id, (to, is_made)) in [
        (json!({ "item": "saturday" }), false),
        (json!({ "item": "hoodie" }), false),
        (json!({ "item": "week" }), true),
        (json!({ "item": "saturday", "days": ["sat"] }), true),
        (json!({ "item": "hoodie", "admits": false }), true),
    ]
    .into_iter()
    .enumerate()
    {
        let name = office.sell(&id.to_string(), &[json!({ "item": "weekend" })]).await["sale"].take();
        let code = office.error(json!({ "op": "upgrade", "sale": name, "to": to })).await;
        assert_eq!(code, if is_made { Value::Null } else { json!("bad_request") }, "{to}");
    }
}

fn drink(item: &str) -> Offer {
    Offer::new(Need::count(north(), item, 1), Money(5)).unlimited()
}

#[tokio::test]
async fn an_order_that_is_open_has_the_refund_that_its_till_is_shown_meanwhile() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut other = desk(&cluster, "other").await;
    let device = cluster.bare_device("till", cluster.token_as("till", north(), "supervisor").await).await;
    let (till, name) =
        (Till::new(device.clone()), Lines(&mut other).make("1", "sell").await.parse().unwrap());
    catch_up(&mut other).await;
    device.sync_with_every_host().await.unwrap();
    let open = till.open(&name).await.unwrap();
    Lines(&mut other).make("1", "refund").await;
    eventually("the refund", async || till.order(&name).await.is_ok_and(|it| it.lines[0].ended)).await;
    let upgrade = Upgrade {
        line: None,
        places: None,
        to: drink("wine"),
        new_line: None,
        wait: None,
        drawer: Default::default(),
        day: None,
    };
    assert_eq!(till.upgrade(&open, upgrade).await.err(), Some(Error::Refunded(name)));
}

#[tokio::test]
async fn a_device_that_has_stopped_does_not_say_to_reverse_a_charge() {
    let cluster = Cluster::start(3).await;
    let device = cluster.operator("till", north()).await;
    let (till, basket) = (Till::new(device.clone()), Sale::new(sale("1").parse().unwrap(), [drink("beer")]));
    let name = till.reserve(basket, None).await.unwrap().unwrap().sale;
    till.confirm(&name, Default::default()).await.unwrap();
    device.close().await;
    let failure = Failure::from(till.confirm(&name, Default::default()).await.unwrap_err());
    assert_eq!((failure.code, failure.state), (Code::Unavailable, Some("in_doubt")));
}

/// The SDKs' reads and live queries are the device's, and never pass through the till.
#[tokio::test]
async fn a_till_voids_no_sale_that_its_device_was_shown_as_refunded() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut other = desk(&cluster, "other").await;
    let device = cluster.bare_device("till", cluster.token_as("till", north(), "supervisor").await).await;
    let till = Till::new(device.clone());
    for id in ["fetched", "watched"] {
        let basket = Sale::new(sale(id).parse().unwrap(), [drink("beer")]);
        let Answer::Confirmed(sold) = till.sell(basket).await.unwrap() else { panic!() };
        device.sync_with_every_host().await.unwrap();
        catch_up(&mut other).await;
        Lines(&mut other).make(id, "refund").await;
        catch_up(&mut other).await;
        device.sync_with_every_host().await.unwrap();
        if id == "fetched" {
            device.fetch(north(), &[], &["order/"]).await.unwrap();
        } else {
            device.watch(north(), "order/").unwrap();
            device.sync().await.unwrap();
            device.unwatch(north(), "order/").unwrap();
        }
        device.set_offline(true).unwrap();
        assert_eq!(till.void(&sold.sale).await.err(), Some(Error::ChangedSinceSale(sold.sale)), "{id}");
        device.set_offline(false).unwrap();
    }
}
