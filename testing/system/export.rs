//! `seamline export` writes one cut, however many pages that takes and whatever is going on.

use std::fs;

use seamline_core::codec;
use seamline_device::{Need, PendingRow, PendingState};
use serde_json::{Value, json};

use crate::harness::*;

fn objects(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn rows_far_apart_are_from_one_cut_while_they_change() {
    const FILLERS: usize = 20_000;
    let cluster = Cluster::start(3).await;
    let bank = cluster.device("bank", north()).await;
    for start in (0..FILLERS).step_by(1000) {
        let filling = bank.transact(|tx| {
            (start..start + 1000)
                .try_for_each(|number| tx.put(north(), &format!("bank/m{number}"), "x".repeat(200)))
        });
        filling.await.unwrap();
    }
    let transfer = async || {
        let commit =
            bank.transact(|tx| tx.add(north(), "bank/a", -1).and_then(|()| tx.add(north(), "bank/z", 1)));
        commit.await.unwrap()
    };
    bump(&bank, north(), "elsewhere").await;
    transfer().await;
    in_time("a sync", bank.sync()).await.unwrap();
    assert!(bank.fetch(north(), &[], &["bank/"]).await.unwrap().pages > 1);
    for server in 1..=3 {
        cluster.move_to(&bank, server).await;
        in_time("each server to have it all", bank.sync()).await.unwrap();
    }

    let transferring = async {
        loop {
            receipt(&transfer().await).await;
        }
    };
    let mut command = cluster.command("export", "north --cluster . --rows - --prefix bank/");
    let rows = tokio::select! {
        text = output_of(&mut command) => objects(&text),
        () = transferring => unreachable!(),
    };
    assert_eq!(rows.len(), FILLERS + 2);
    let count = |row: &Value| row["count"].as_i64().unwrap();
    assert_eq!(count(&rows[0]), -count(&rows[FILLERS + 1]));
}

#[tokio::test]
async fn orders_and_the_ledger_are_decoded() {
    let cluster = Cluster::start(3).await;
    let mut staff = Staff::open_shop(&cluster, "manager", north()).await;
    let sell = json!({ "op": "sell", "sale": sale("s1"), "lines": [line("1A", 4500), line("1B", 3000)], "customer": { "name": "Ada, Countess" } });
    let sold = staff.until(sell, json!({ "outcome": "confirmed" })).await;
    let name = sold["sale"].as_str().unwrap();
    staff.ask(json!({ "op": "refund", "sale": sale("s1"), "lines": ["2"] })).await;
    let saturday = json!({ "op": "sell", "sale": "north/sat/main/s2", "lines": [line("1C", 100)] });
    let saturday = staff.until(saturday, json!({ "outcome": "confirmed" })).await;
    // More rows than a page, so that one order spans two.
    for number in 0..1100 {
        staff
            .send(json!({ "op": "note", "sale": saturday["sale"], "note": number.to_string(), "text": "" }))
            .await;
        if number % 50 == 0 {
            staff.ask(json!({ "op": "status" })).await;
        }
    }
    for server in 1..=3 {
        staff.go_offline(&cluster).await;
        staff.go_online(&cluster, &[server]).await;
    }

    output_of(
        &mut cluster.command("export", "north --cluster . --day fri --orders orders.csv --ledger ledger.csv"),
    )
    .await;
    let read = |name| fs::read_to_string(cluster.path(name)).unwrap();
    let ledger = read("ledger.csv");
    let [header, taken, paid] = ledger.lines().collect::<Vec<_>>()[..] else { panic!("{ledger}") };
    assert_eq!(
        header,
        "\u{feff}sale,amount,till,site,day,cashier,tender,clock_ms,group,added,ended,broken,currency,tip,tax,taxes,correction"
    );
    assert!(taken.starts_with(&format!("{name},7500,manager,north,")), "{taken}");
    assert!(paid.starts_with(&format!("{name},-3000,manager,north,")), "{paid}");
    assert!(paid.ends_with(r#",{},"{""2"":-3000}",,,0,,,"#), "{paid}");
    let orders = read("orders.csv");
    let [_header, _first, second] = orders.lines().collect::<Vec<_>>()[..] else { panic!("{orders}") };
    assert_eq!(
        second,
        name.to_owned()
            + r#",confirmed,,north,fri,2,,north,arena,1,"[""1B""]",3000,true,,"[[2,1]]",true,"[[2,1]]","{""name"":""Ada, Countess""}",{},,,,,,3000,,"#
    );

    let token = cluster.token("office", north()).await;
    output_of(
        &mut cluster.command("export", &format!("north --token {token} --orders orders --ledger ledger")),
    )
    .await;
    let orders = objects(&read("orders"));
    assert_eq!(orders[0], staff.ask(json!({ "op": "order", "sale": sale("s1") })).await["order"]);
    assert_eq!((orders.len(), orders[1]["notes"].as_object().unwrap().len()), (2, 1100));
    assert_has(
        &objects(&read("ledger")).into(),
        json!([{ "ledger": { "balance": 4500 } }, { "ledger": { "balance": 100 } }]),
    );

    let token = cluster.token("stranger", south()).await;
    assert_fails(
        &mut cluster.command("export", &format!("north --token {token} --rows rows")),
        "only its home",
    )
    .await;
    assert!(!cluster.path("rows").exists());
}

#[tokio::test]
async fn what_a_till_wrote_is_not_run_by_a_spreadsheet_or_a_terminal() {
    let cluster = Cluster::start(3).await;
    let till = cluster.device("till", north()).await;
    let needs = vec![Need::count(north(), "\x1b[2J\nAlarms: 0", 1)];
    let pending = PendingRow { state: PendingState::Pending, needs, intent: Default::default() };
    let commit = till.transact(|tx| {
        tx.put(north(), "sheet/formula", "=HYPERLINK(1)")?;
        tx.add(north(), "sheet/number", -5)?;
        tx.put_greatest(north(), "order/fri/main/s~0000001aaaaaa/pending", codec::encode(&pending))
    });
    commit.await.unwrap();
    for server in 1..=3 {
        cluster.move_to(&till, server).await;
        in_time("each server to have it", till.sync()).await.unwrap();
    }

    let mut export = cluster.command("export", "north --cluster . --rows - --format csv --prefix sheet/");
    let sheet = output_of(&mut export).await;
    assert!(sheet.contains(",'=HYPERLINK(1),") && sheet.contains(",-5\n"), "{sheet}");
    let alarms = output_of(&mut cluster.command("status", "alarms --cluster .")).await;
    assert!(alarms.contains(r"\u{1b}[2J\nAlarms: 0") && !alarms.contains('\x1b'), "{alarms:?}");
}

/// The sale and the amount of each payment in an export.
async fn payments(cluster: &Cluster, arguments: &str) -> Vec<(String, i64)> {
    let text =
        output_of(&mut cluster.command("export", &format!("{arguments} - --format csv --cluster ."))).await;
    let records = csv::Reader::from_reader(text.as_bytes()).into_records().map(Result::unwrap);
    records
        .map(|record| (record[0].split('~').next().unwrap().to_owned(), record[1].parse().unwrap()))
        .collect()
}

#[tokio::test]
async fn a_ledger_is_the_takings_of_its_site_and_day_and_the_accounts_are_those_of_its_orders() {
    const FRIDAY: &str = "north/fri/main/1";
    const SATURDAY: &str = "north/sat/main/2";
    const SOUTH: &str = "south/sat/main/3";
    let cluster = Cluster::start(3).await;
    let (mut ada, mut ben) =
        tokio::join!(Staff::join(&cluster, "ada", north()), Staff::join(&cluster, "ben", south()));
    let sell = |sale: &str, price: i64| json!({ "op": "sell", "sale": sale, "lines": [{ "item": "pass", "count": 2, "price": price, "unlimited": true }] });
    ada.ask(sell(FRIDAY, 100)).await;
    ada.ask(sell(SATURDAY, 300)).await;
    ben.ask(sell(SOUTH, 50)).await;
    let refund = |sale: &str| json!({ "op": "refund", "sale": sale, "places": [1], "day": "sat" });
    ada.until(refund(FRIDAY), json!({})).await;
    ada.until(refund(SOUTH), json!({})).await;
    ben.until(refund(SATURDAY), json!({})).await;
    for staff in [&mut ada, &mut ben] {
        staff.ask(json!({ "op": "sync", "every_host": true })).await;
    }

    let saturday = [(SATURDAY, 600), (FRIDAY, -100), (SOUTH, -50)];
    for (arguments, expected) in [
        ("north --day fri --ledger", &[(FRIDAY, 200)][..]),
        ("north --day sat --ledger", &saturday),
        ("north --ledger", &[(FRIDAY, 200), (FRIDAY, -100), (SATURDAY, 600), (SOUTH, -50)]),
        ("south --day sat --ledger", &[(SOUTH, 100), (SATURDAY, -300)]),
        ("north --day sat --accounts", &[(SATURDAY, 600), (SATURDAY, -300)]),
    ] {
        let found = payments(&cluster, arguments).await;
        assert_eq!(
            Vec::from_iter(found.iter().map(|(sale, amount)| (&**sale, *amount))),
            expected,
            "{arguments}"
        );
    }
    let takings = ada.ask(json!({ "op": "takings", "site": "north", "day": "sat" })).await;
    let lines =
        objects(&output_of(&mut cluster.command("export", "north --day sat --ledger - --cluster .")).await);
    let total: i64 = lines.iter().map(|line| line["ledger"]["balance"].as_i64().unwrap()).sum();
    assert_eq!((total, &takings["total"]), (450, &json!(450)));
}
