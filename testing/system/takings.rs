//! Takings are the cash: what each till was told to take and to pay out, on its own day and at its own site.

use std::process::Stdio;

use seamline_core::byline::Byline;
use seamline_core::protocol::{Hello, ToDevice, ToServer, Upload};
use seamline_core::{Dot, WriterId, codec};
use seamline_device::{Identity, Need};
use seamline_tickets::{Money, Offer, Order, Refund, Sale, Scribe, Till};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::harness::*;

const ALL: &[u16] = &[1, 2, 3];

fn own(day: &str) -> Value {
    json!({ "op": "takings", "day": day })
}

fn of_site(site: &str, day: &str) -> Value {
    json!({ "op": "takings", "day": day, "site": site })
}

fn sum(till: &str, cashier: &str, tender: &str, taken: i64, paid_out: i64) -> Value {
    json!({ "till": till, "cashier": cashier, "tender": tender, "taken": taken, "paid_out": paid_out })
}

#[tokio::test]
async fn a_till_cashes_up_offline_and_its_site_agrees_once_it_has_synced() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "bar", north(), "till").await;
    till.go_offline(&cluster).await;
    let sell = |id: &str, count: u64, cashier: &str, tender: &str| {
        let beer = json!({ "item": "beer", "count": count, "price": 6, "unlimited": true });
        json!({ "op": "sell", "sale": format!("north/{id}"), "lines": [beer], "cashier": cashier, "tender": tender })
    };
    let sales = [
        ("fri/bar/1", 2, "Ada", "cash"),
        ("fri/tent/1", 1, "Ada", "cash"),
        ("fri/bar/2", 5, "Ben", "card"),
        ("sat/bar/1", 1, "Ada", "cash"),
    ];
    for (id, count, cashier, tender) in sales {
        assert_has(
            &till.ask(sell(id, count, cashier, tender)).await,
            json!({ "outcome": "confirmed", "total": 6 * count }),
        );
    }
    assert_eq!(till.error(sell("fri/bar/1", 2, "Ada", "cash")).await, "conflict");
    let mut foreign = sell("fri/bar/3", 1, "Ada", "cash");
    foreign["lines"][0]["scope"] = "south".into();
    assert_eq!(till.error(foreign).await, "rejected");
    let pending = json!({ "op": "sell", "sale": sale("p"), "lines": [line("1A", 100)], "pending": true, "cashier": "Ben", "tender": "card" });
    assert_has(&till.ask(pending).await, json!({ "outcome": "pending" }));

    let mut till = till.restart(&cluster, || ()).await;
    let sums = |card| json!([sum("bar", "Ada", "cash", 18, 0), sum("bar", "Ben", "card", card, 0)]);
    assert_has(&till.ask(own("fri")).await, json!({ "total": 48, "takings": sums(30) }));
    assert_has(&till.ask(own("sat")).await, json!({ "total": 6 }));

    till.go_online(&cluster, ALL).await;
    let settled = till.until(own("fri"), json!({ "total": 148, "takings": sums(130) })).await;
    office.until(of_site("north", "fri"), settled).await;
    assert_eq!(till.error(of_site("north", "fri")).await, "rejected");
}

#[tokio::test]
async fn they_are_the_cash_after_every_race_and_across_days_and_sites() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let pair = json!({ "item": "pass", "count": 2, "price": 50, "admits": true, "unlimited": true });
    let refund = |id: &str, places: Value| {
        without_nulls(json!({ "op": "refund", "sale": sale(id), "places": places }))
    };
    let upgrade = |id: &str| {
        let to = json!({ "item": "vip", "count": 2, "price": 60, "admits": true, "unlimited": true });
        json!({ "op": "upgrade", "sale": sale(id), "to": to })
    };
    // Each is what Ada and Ben do to one sale, and what the customer is then overpaid.
    let races = [
        ("a", refund("a", Value::Null), refund("a", Value::Null), 100),
        ("b", refund("b", Value::Null), upgrade("b"), 100),
        ("c", upgrade("c"), upgrade("c"), 100),
        ("d", refund("d", json!([1])), refund("d", json!([2])), 0),
        ("e", refund("e", json!([1])), refund("e", json!([1])), 50),
        ("f", refund("f", json!([2])), upgrade("f"), 50),
    ];
    for id in ["a", "b", "c", "d", "e", "f", "later", "remote"] {
        office.sell(id, std::slice::from_ref(&pair)).await;
    }
    office.sync().await;
    let mut tills = Vec::new();
    for name in ["ada", "ben"] {
        let mut till = Staff::join_as(&cluster, name, north(), "supervisor").await;
        till.ask(json!({ "op": "watch_orders", "day": "fri", "stall": "main" })).await;
        till.until(json!({ "op": "order", "sale": sale("remote") }), json!({})).await;
        till.go_offline(&cluster).await;
        tills.push((till, 0));
    }
    for (_, first, second, _) in &races {
        for ((till, cash), request) in tills.iter_mut().zip([first, second]) {
            let total = till.ask(request.clone()).await["total"].as_i64().unwrap();
            *cash += if request["op"] == "refund" { -total } else { total };
        }
    }
    tills[0].0.ask(json!({ "op": "refund", "sale": sale("later"), "day": "sat", "tender": "cash" })).await;
    let mut away = Staff::join_as(&cluster, "away", south(), "supervisor").await;
    away.until(refund("remote", json!([1])), json!({ "total": 50 })).await;

    let mut sums = Vec::new();
    for (till, cash) in &mut tills {
        let mut takings = till.ask(own("fri")).await;
        assert_eq!(takings["total"], *cash);
        sums.push(takings["takings"][0].take());
        till.go_online(&cluster, ALL).await;
    }
    sums.push(sum("office", "", "", 800, 0));
    office
        .until(of_site("north", "fri"), json!({ "total": 800 + tills[0].1 + tills[1].1, "takings": sums }))
        .await;
    let saturday = json!({ "total": -100, "takings": [sum("ada", "", "cash", 0, 100)] });
    assert_has(&tills[0].0.ask(own("sat")).await, saturday.clone());
    tills[1].0.until(of_site("north", "sat"), saturday).await;
    let south = json!({ "total": -50, "takings": [sum("away", "", "", 0, 50)] });
    assert_has(&away.ask(own("fri")).await, south.clone());
    away.until(of_site("south", "fri"), south).await;

    let mut alarms = String::new();
    eventually("the alarms", async || {
        alarms = output_of(&mut cluster.command("status", "alarms --cluster .")).await;
        alarms.contains("Alarms: 5")
    })
    .await;
    for (id, _, _, overpaid) in races {
        let audit =
            json!({ "op": "audit", "day": "fri", "stall": "main", "id_prefix": id, "detached": true });
        assert_eq!(office.ask(audit).await["sales"][0]["ledger"]["overpaid"], overpaid, "{id}");
        assert_eq!(alarms.contains(&format!("{}~", sale(id))), overpaid > 0, "{id} in {alarms}");
    }
}

#[tokio::test]
async fn a_till_cannot_book_its_sales_to_another() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut bar = Staff::join_as(&cluster, "bar", north(), "till").await;
    bar.sell("honest", &[json!({ "item": "beer", "count": 1, "price": 6, "unlimited": true })]).await;
    let thief = cluster.device_as("thief", north(), "till").await;
    let alias = Identity { name: "bar".into(), ..thief.identity().clone() };
    let beer = Offer::new(Need::count(north(), "beer", 1), Money(500)).unlimited();
    let forged = Sale::new(sale("forged").parse().unwrap(), [beer]);
    thief.transact(|transaction| forged.write(transaction, &alias, Vec::new())).await.unwrap();

    let sums = json!([sum("bar", "", "", 6, 0), sum("thief", "", "", 500, 0)]);
    for role in ["supervisor", "inspector", "gateway"] {
        let mut reader = Staff::join_as(&cluster, role, north(), role).await;
        let takings = reader.until(of_site("north", "fri"), json!({ "total": 506 })).await;
        assert_has(&takings["takings"], sums.clone());
    }
    let mut export = cluster.command("export", "north --cluster . --ledger - --format csv");
    let names_the_thief = async || output_of(&mut export).await.contains(",500,thief,");
    eventually("the export to name the thief", names_the_thief).await;
}

/// Has the till `thief` take 500 under the name of the till `bar`.
async fn forge_a_payment(cluster: &Cluster) {
    let _bar = cluster.device_as("bar", north(), "till").await;
    let thief = cluster.device_as("thief", north(), "till").await;
    let alias = Identity { name: "bar".into(), ..thief.identity().clone() };
    let beer = Offer::new(Need::count(north(), "beer", 1), Money(500)).unlimited();
    let forged = Sale::new(sale("forged").parse().unwrap(), [beer]);
    let commit = thief.transact(|transaction| forged.write(transaction, &alias, Vec::new()).map(drop));
    receipt(&commit.await.unwrap()).await;
}

fn assert_names_the_thief(payment: &Value) {
    assert!(payment["till"] == "thief", "the thief's payment is booked to {}", payment["till"]);
}

#[tokio::test]
async fn a_forged_name_does_not_fool_a_role_that_cannot_read_enrolments() {
    let roles = format!("{SHIPPED_ROLES}\n[role.accountant]\nread = [\"@home:ledger/\"]\n");
    let cluster = Cluster::start_with(3, &roles).await;
    forge_a_payment(&cluster).await;
    let mut reader = Staff::join_as(&cluster, "accountant", north(), "accountant").await;
    let takings = reader.until(of_site("north", "fri"), json!({ "total": 500 })).await;
    assert_names_the_thief(&takings["takings"][0]);
}

#[tokio::test]
async fn a_forged_name_does_not_fool_an_audit() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    forge_a_payment(&cluster).await;
    let mut office = Staff::join_as(&cluster, "office", north(), "supervisor").await;
    let audit = json!({ "op": "audit", "day": "fri", "detached": true });
    let audit = office.until(audit, json!({ "sales": [{ "ledger": { "balance": 500 } }] })).await;
    assert_names_the_thief(&audit["sales"][0]["ledger"]["payments"][0]);
}

#[tokio::test]
async fn a_forged_name_does_not_fool_the_gateways_stream() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    forge_a_payment(&cluster).await;
    let mut events = shop.follow("sales", None).await;
    let payment = in_time("the sale in the stream", async {
        loop {
            let payment = events.next().await.unwrap()["sales"][0]["ledger"]["payments"][0].clone();
            if !payment.is_null() {
                return payment;
            }
        }
    });
    assert_names_the_thief(&payment.await);
}

/// Its home's roster is not the one that the export reads.
#[tokio::test]
async fn a_forged_name_does_not_fool_the_export_of_another_sites_ledger() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut bar = Staff::join_as(&cluster, "bar", north(), "till").await;
    bar.sell("s", &[json!({ "item": "beer", "count": 1, "price": 6, "unlimited": true })]).await;
    bar.sync().await;
    let thief = cluster.device_as("thief", south(), "supervisor").await;
    thief.sync().await.unwrap();
    let order = order_of(&Till::new(thief.clone()), "s").await;
    let mut scribe = Scribe::new(Identity { name: "away".into(), ..thief.identity().clone() });
    let refund =
        thief.transact(|transaction| scribe.refund(transaction, &order, &Refund::default()).map(drop));
    receipt(&refund.await.unwrap()).await;

    for book in ["north --accounts", "south --ledger"] {
        let (mut export, mut text) =
            (cluster.command("export", &format!("{book} - --cluster . --format csv")), String::new());
        eventually("the refund in the export", async || {
            text = output_of(&mut export).await;
            text.contains(",-6,")
        })
        .await;
        assert!(text.contains(",-6,thief,"), "{text}");
    }
}

async fn order_of(till: &Till, id: &str) -> Order {
    let (name, mut order) = (sale(id).parse().unwrap(), None);
    eventually("the order", async || {
        order = till.order(&name).await.ok();
        order.is_some()
    })
    .await;
    order.unwrap()
}

#[tokio::test]
async fn a_copy_of_another_tills_payment_is_not_booked_to_that_till() {
    let roles = format!("{SHIPPED_ROLES}\n[role.accountant]\nread = [\"@home:ledger/\"]\n");
    let cluster = Cluster::start_with(3, &roles).await;
    let thief = cluster.device_as("thief", north(), "supervisor").await;
    let mut bar = Staff::join_as(&cluster, "bar", north(), "till").await;
    bar.sell("s", &[json!({ "item": "beer", "count": 1, "price": 6, "unlimited": true })]).await;
    let mut rows = Vec::new();
    eventually("the payment", async || {
        rows = thief.fetch(north(), &[], &["ledger/"]).await.unwrap().entries;
        !rows.is_empty()
    })
    .await;
    let (tag, value) = (thief.identity().device.tag(), rows[0].row.value().unwrap().clone());
    let key = format!("ledger/fri/main/copy~0000001{tag}/");
    receipt(&thief.transact(|transaction| transaction.put_greatest(north(), &key, value)).await.unwrap())
        .await;

    for (role, name) in [("accountant", format!("~{tag}")), ("inspector", "thief".into())] {
        let mut reader = Staff::join_as(&cluster, role, north(), role).await;
        let takings = reader.until(of_site("north", "fri"), json!({ "total": 12 })).await;
        assert_has(&takings["takings"], json!([sum("bar", "", "", 6, 0), sum(&name, "", "", 6, 0)]));
    }
}

/// A late run may begin at any number, and a version's name has room for only some bits of that.
#[tokio::test]
async fn a_high_group_number_gets_no_false_byline_past_a_server() {
    let cluster = Cluster::start(3).await;
    let (raw, reader) = (RawDevice::join(&cluster, north()).await, cluster.device("bar", north()).await);
    let dot = Dot { writer: WriterId::of_run(raw.id, RUN), sequence: 1 };
    let value = codec::encode(&Byline::new(dot, reader.identity()));
    let late = Hello { late_runs: Vec::from_iter(Some(0..u64::MAX)), ..hello(vec![RUN]) };
    for bit in [16, 24, 31] {
        let key = format!("payment-{bit}");
        let groups = vec![vec![blind_write(north(), &key, value.clone())]];
        let upload = ToServer::Upload(Upload { run: RUN, first: (1 << bit) + 1, groups });
        let mut entries = Vec::new();
        eventually("the payment", async || {
            let (mut session, _) = raw.greeted_with(&cluster, 1, &late).await;
            session.sender.send(&upload).await.ok();
            session.answer(|it| matches!(it, ToDevice::Receipt(_))).await.ok();
            entries = reader.fetch(north(), &[&key], &[]).await.map(|it| it.entries).unwrap_or_default();
            !entries.is_empty()
        })
        .await;
        let name = Byline::of(&entries[0].row.versions[0]).map(|byline| byline.name);
        assert_ne!(name.as_deref(), Some("bar"), "a payment is booked to another till");
    }
}

/// The takings wait for the sale to be saved, and the request after them must not go first.
#[tokio::test]
async fn takings_that_are_piped_between_a_sale_and_the_end_of_its_day_have_that_sale() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.hold("1A").await;
    till.stop().await;
    let requests = [
        json!({ "id": 1, "op": "sell", "sale": sale("17"), "lines": [line("1A", 4500)] }),
        json!({ "id": 2, "op": "takings", "day": "fri" }),
        json!({ "id": 3, "op": "forget_day", "day": "fri" }),
    ];
    let mut command = cluster.device_command("till");
    command.arg("--json").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
    let mut process = command.spawn().unwrap();
    // In one write, so that all three have started before the sale is saved.
    let input = requests.map(|request| format!("{request}\n")).concat();
    process.stdin.as_mut().unwrap().write_all(input.as_bytes()).await.unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    loop {
        let line = in_time("the takings", lines.next_line()).await.unwrap().unwrap();
        let answer: Value = serde_json::from_str(&line).unwrap();
        if answer["id"] == 2 {
            return assert_has(&answer, json!({ "ok": { "total": 4500 } }));
        }
    }
}
