//! Archiving a day: what leaves, what stays, and what nobody notices.

use std::fs;

use seamline_tickets::{Money, Offer, Sale};
use serde_json::{Value, json};

use crate::erasing::assert_no_alarm;
use crate::harness::*;

const ARCHIVE: &str = "--cluster . --site north --day fri --past fri";

fn takings() -> Value {
    json!({ "op": "takings", "day": "fri", "site": "north" })
}

async fn catch_up(staff: &mut Staff) {
    staff.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
}

async fn archive(cluster: &Cluster, arguments: &str) -> String {
    output_of(&mut cluster.command("archive", &format!("{arguments} {ARCHIVE}"))).await
}

async fn export(cluster: &Cluster, arguments: &str) -> Vec<Value> {
    let text = output_of(&mut cluster.command("export", &format!("north {arguments} -"))).await;
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn keys(staff: &mut Staff, scope: &str) -> Vec<String> {
    let page = staff
        .ask(json!({ "op": "fetch", "scope": scope, "prefixes": ["gate/", "ledger/", "order/", "stock/"] }))
        .await;
    page["rows"].as_array().unwrap().iter().map(|row| row["key"].as_str().unwrap().to_owned()).collect()
}

/// Up to the late refund, the stream must tell of the archive, and show no sale as gone or broken.
async fn check_stream(shop: &Shop, token: &Value) {
    let mut stream = shop.follow("sales", Some(token)).await;
    let mut has_told_of_archive = false;
    loop {
        let event = stream.next().await.unwrap();
        assert!(
            event["sales"].as_array().unwrap().iter().all(|it| it["order"]["state"] == "confirmed"),
            "{event}"
        );
        has_told_of_archive |= event["archived"] == json!(["fri"]);
        if has(&event, &json!({ "after_archive": [{ "sale": sale("refunded-late") }] })) {
            break assert!(has_told_of_archive);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_day_moves_to_its_file_and_late_news_of_it_is_kept() {
    let cluster = Cluster::start(3).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "supervisor").await;
    till.ask(json!({ "op": "watch_orders", "day": "fri" })).await;
    for (id, seat) in [("plain", "1A"), ("refunded", "1B"), ("upgraded", "1C"), ("refunded-late", "1D")] {
        till.sell(id, &[line(seat, 50)]).await;
    }
    for (id, seat, field, value) in
        [("tomorrow", "2A", "gate_day", "sat"), ("abroad", "2B", "gate_site", "south")]
    {
        let request = json!({ "op": "sell", "sale": sale(id), "lines": [line(seat, 70)], field: value, "tender": "card" });
        till.until(request, json!({ "outcome": "confirmed" })).await;
    }
    till.ask(json!({ "op": "refund", "sale": sale("refunded") })).await;
    let upgrade = json!({ "op": "upgrade", "sale": sale("upgraded"), "to": line("2C", 80) });
    till.until(upgrade, json!({ "outcome": "confirmed" })).await;
    till.ask(json!({ "op": "note", "sale": sale("plain"), "text": "for Ada" })).await;
    till.hold("2D").await;
    catch_up(&mut till).await;
    catch_up(&mut office).await;
    office.ask(json!({ "op": "scan", "sale": sale("plain") })).await;
    office.until_stock("north", "arena", json!({ "sold": 5, "free": 2 })).await;
    catch_up(&mut office).await;
    till.go_offline(&cluster).await;
    till.sell("late", &[line("2D", 30)]).await;
    assert_eq!(till.ask(json!({ "op": "erase", "sale": sale("plain") })).await["notes"], 1);
    till.ask(json!({ "op": "refund", "sale": sale("refunded-late") })).await;
    let (before, mut orders) = (office.ask(takings()).await, export(&cluster, "--cluster . --orders").await);
    let token = shop.follow("sales", None).await.next().await.unwrap()["token"].take();

    let said = archive(&cluster, "fri.archive").await;
    assert!(
        said.contains("1 sale(s) stay, since they admit on sat") && said.contains("Archived 5 sales"),
        "{said}"
    );
    catch_up(&mut office).await;
    assert_eq!(office.ask(takings()).await, before);
    office.until_stock("north", "arena", json!({ "sold": 5, "free": 2 })).await;
    for key in [keys(&mut office, "north").await, keys(&mut office, "south").await].concat() {
        assert!(key.contains("/~") || key.contains("/tomorrow~"), "{key} is left");
    }
    orders.retain(|order| order["gate_day"] == "fri");
    assert_eq!(export(&cluster, "--archive fri.archive --orders").await, orders);

    till.go_online(&cluster, &[1, 2, 3]).await;
    catch_up(&mut office).await;
    assert_eq!(office.ask(takings()).await["total"], before["total"].as_i64().unwrap() + 30 - 50);
    office.until_stock("north", "arena", json!({ "sold": 5, "free": 3 })).await;
    office.ask(json!({ "op": "order", "sale": sale("late") })).await;
    for id in ["plain", "refunded-late"] {
        let error = till.whole_error(json!({ "op": "refund", "sale": sale(id) })).await;
        assert!(error["code"] == "not_found" && error.to_string().contains("archived"), "{error}");
    }
    let list = office.ask(json!({ "op": "gate_list", "day": "fri" })).await.to_string();
    assert!(list.contains("archived") && !list.contains("lost"), "{list}");
    assert_eq!(office.events_like(&json!({ "lost": [sale("refunded-late")] })), 0);
    check_stream(&shop, &token).await;
    let unchecked = json!({ "alarms": [{ "kind": "unchecked_sale", "subject": "north/fri" }] });
    crate::console::until_shown(&cluster, 1, "/api/attention", unchecked).await;
    archive(&cluster, "fri.archive").await;
    crate::console::until_shown(&cluster, 1, "/api/attention", json!({ "alarm_count": 0 })).await;
    assert_no_alarm(&cluster).await;

    let before = office.ask(takings()).await;
    assert!(archive(&cluster, "rest.archive --past sat").await.contains("Archived 2 sales"));
    catch_up(&mut office).await;
    assert_eq!(office.ask(takings()).await, before);
    assert_no_alarm(&cluster).await;
}

/// A cluster with enough sales for a dozen lots, a device that watches them, and their takings.
async fn busy_day() -> (Cluster, Staff, Value) {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let till = cluster.device_as("till", north(), "till").await;
    for id in 0..2500 {
        let beer = Offer::new(seamline_device::Need::count(north(), "beer", 1), Money(id)).unlimited();
        let sale = Sale::new(sale(&id.to_string()).parse().unwrap(), [beer]);
        till.commit(|transaction| sale.write(transaction, till.identity(), Default::default())).unwrap();
    }
    till.sync_with_every_host().await.unwrap();
    let mut office = Staff::join_as(&cluster, "office", north(), "operator").await;
    let before = office.until(takings(), json!({ "total": 2500 * 2499 / 2 })).await;
    (cluster, office, before)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_killed_run_is_finished_from_its_file_and_only_from_an_intact_one() {
    let (cluster, mut office, before) = busy_day().await;
    cluster.limit_uplink("slow", 20_000);
    let slowly = format!("fri.archive {ARCHIVE} --proxy {}", cluster.proxy_for("slow"));
    let mut first = cluster.command("archive", &slowly).env("TMPDIR", cluster.path("")).spawn().unwrap();
    office.until(json!({ "op": "fetch", "keys": ["order/fri/~archived"] }), json!({ "rows": [{}] })).await;
    first.kill().await.unwrap();
    assert_eq!(office.until(takings(), json!({})).await, before);
    assert_fails(&mut cluster.command("archive", &format!("other.archive {ARCHIVE}")), "is unfinished").await;

    let intact = fs::read(cluster.path("fri.archive")).unwrap();
    let mut flipped = intact.clone();
    *flipped.last_mut().unwrap() ^= 1;
    for damaged in [&flipped[..], &intact[..intact.len() - 1], &intact[..intact.len() / 2]] {
        fs::write(cluster.path("damaged"), damaged).unwrap();
        assert_fails(&mut cluster.command("archive", "damaged --check"), "is damaged").await;
        assert_fails(&mut cluster.command("archive", &format!("damaged {ARCHIVE}")), "is damaged").await;
    }

    tokio::join!(archive(&cluster, "fri.archive"), archive(&cluster, "fri.archive"));
    catch_up(&mut office).await;
    assert_eq!(office.ask(takings()).await, before);
    assert_eq!(keys(&mut office, "north").await.len(), 6, "four markers, the total and the stage");
    assert_eq!(export(&cluster, "--archive fri.archive --ledger").await.len(), 2500);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_archives_of_one_day_at_once_count_no_payment_twice() {
    let (cluster, mut office, before) = busy_day().await;
    let run =
        async |file: &str| cluster.command("archive", &format!("{file} {ARCHIVE}")).output().await.unwrap();
    tokio::join!(run("one"), run("other"));
    archive(&cluster, "last").await;
    catch_up(&mut office).await;
    assert_eq!(office.ask(takings()).await, before);
    assert!(keys(&mut office, "north").await.iter().all(|key| key.contains("/~")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archived_code_admits_nobody_and_late_transfers_and_scans_accuse_nobody() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut away = Staff::join_as(&cluster, "away", north(), "supervisor").await;
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    away.ask(json!({ "op": "watch_orders", "day": "fri" })).await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    gate.ask(json!({ "op": "set_offline", "offline": true })).await;
    let request =
        json!({ "op": "sell", "sale": sale("s"), "lines": [line("1A", 5), line("1B", 5)], "codes": true });
    let sold = office.until(request, json!({ "outcome": "confirmed" })).await;
    let scan = |place: usize| json!({ "op": "scan", "code": sold["codes"][place]["code"], "day": "fri" });
    office.ask(json!({ "op": "refund", "sale": sale("s"), "places": [2] })).await;
    assert_has(&gate.ask(scan(0)).await, json!({ "verdict": "admitted", "on_trust": true }));
    catch_up(&mut office).await;
    catch_up(&mut away).await;
    away.go_offline(&cluster).await;
    for name in ["Ada", "Bob"] {
        away.ask(json!({ "op": "transfer", "sale": sale("s"), "to": { "name": name } })).await;
    }
    let meddler = cluster.bare_device("till", cluster.token_as("till", north(), "till").await).await;
    let key = format!("order/fri/~/archiving/note/x{}", meddler.identity().device.tag());
    meddler.transact(|it| it.put_greatest(north(), &key, vec![0])).await.unwrap();
    meddler.sync_with_every_host().await.unwrap();

    archive(&cluster, "fri.archive").await;
    away.go_online(&cluster, &[1, 2, 3]).await;
    gate.ask(json!({ "op": "set_offline", "offline": false })).await;
    catch_up(&mut gate).await;
    let refunded = gate.ask(scan(1)).await.to_string();
    assert!(refunded.contains("wrong_day"), "{refunded}");
    assert_no_alarm(&cluster).await;
}
