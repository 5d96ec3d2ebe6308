//! SQL tables through JSON lines: they equal a plain scan whatever befalls their device, and keep nothing that it has dropped.
//!
//! `TABLES_SEED` and `TABLES_ROUNDS` choose another story, or a longer one.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::harness::*;
use crate::restoring::{back_up, restore};

const TABLE_FILES: [&str; 2] = ["device.tables", "device.tables-wal"];

fn jobs(columns: Value) -> Value {
    json!({ "op": "declare_table", "name": "jobs", "prefix": "job/", "columns": columns, "indexes": [["n"]] })
}

fn plain_jobs() -> Value {
    jobs(json!({ "n": "integer", "tally": { "type": "integer", "from": "$count" } }))
}

fn sell_to(id: &str, name: &str) -> Value {
    let pass = json!({ "item": "pass", "count": 3, "price": 100, "admits": true, "unlimited": true });
    let beer = json!({ "item": "beer", "count": 2, "price": 7, "unlimited": true });
    json!({ "op": "sell", "sale": sale(id), "lines": [pass, beer], "customer": { "name": name }, "tender": "cash" })
}

async fn declare(staff: &mut Staff) {
    staff.ask(json!({ "op": "watch", "prefix": "job/" })).await;
    staff.ask(json!({ "op": "watch", "prefix": "stock/fri/" })).await;
    staff.ask(plain_jobs()).await;
    staff.ask(json!({ "op": "declare_books", "days": ["fri"] })).await;
}

async fn rows(staff: &mut Staff, sql: &str) -> Value {
    staff.ask(json!({ "op": "sql", "sql": sql })).await["rows"].take()
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

fn sorted(rows: impl Iterator<Item = Value>) -> Vec<String> {
    let mut rows = Vec::from_iter(rows.map(|row| row.to_string()));
    rows.sort();
    rows
}

fn table_text(directory: &Path) -> String {
    let bytes = TABLE_FILES.iter().flat_map(|name| fs::read(directory.join(name)).unwrap_or_default());
    String::from_utf8_lossy(&Vec::from_iter(bytes)).into_owned()
}

async fn until_in_no_table(directory: &Path, text: &str) {
    eventually(&format!("{text} to leave the tables"), async || !table_text(directory).contains(text)).await;
}

/// Compares each table with what `read` and `audit` show, which know nothing of tables. Returns how many rows it compared.
async fn compare(staff: &mut Staff, story: &[&str]) -> usize {
    staff.ask(json!({ "op": "set_offline", "offline": true })).await;
    let jobs = staff.ask(json!({ "op": "read", "prefixes": [{ "prefix": "job/" }] })).await["rows"].take();
    let sales = staff.ask(json!({ "op": "audit", "day": "fri" })).await["sales"].take();
    let parts = |book: &'static str, list: &'static str| {
        items(&sales).flat_map(move |it| items(&it[book][list]).map(move |part| (&it["sale"], part)))
    };
    let count = |places: &Value| items(places).map(|run| run[1].as_u64().unwrap()).sum::<u64>();
    let job = |it: &Value| json!([it["key"], it["json"]["n"], it["count"].as_i64().unwrap_or(0)]);
    let order = |it: &Value| {
        let customer = it["order"].get("customer").map(Value::to_string);
        json!([it["sale"], it["order"].get("state").unwrap_or(&json!("broken")), customer])
    };
    let line = |(sale, it): (&Value, &Value)| {
        json!([sale, it["line"], it["item"], it["price"], count(&it["places"]) - count(&it["ended_places"])])
    };
    let payment =
        |(sale, it): (&Value, &Value)| json!([sale, it["amount"], it["tender"], it["clock_ms"], it["till"]]);
    let scan = |(sale, it): (&Value, &Value)| {
        json!([sale, it["scan"], it["verdict"], u8::from(it["flagged"] == true)])
    };
    let expected = [
        ("SELECT key, n, tally FROM jobs", sorted(items(&jobs).map(job))),
        (
            "SELECT sale, state, customer FROM orders",
            sorted(items(&sales).filter(|it| !it["order"].is_null()).map(order)),
        ),
        ("SELECT sale, line, item, price, valid_count FROM lines", sorted(parts("order", "lines").map(line))),
        (
            "SELECT sale, amount, tender, time_ms, till FROM payments",
            sorted(parts("ledger", "payments").map(payment)),
        ),
        ("SELECT sale, scan, verdict, flagged FROM scans", sorted(parts("gate", "scans").map(scan))),
        // This one is answered from an index alone.
        ("SELECT n FROM jobs INDEXED BY \"jobs 1\"", sorted(items(&jobs).map(|it| json!([it["json"]["n"]])))),
    ];
    for (sql, expected) in &expected {
        assert_eq!(&sorted(items(&rows(staff, sql).await).cloned()), expected, "{sql}, after {story:?}");
    }
    staff.ask(json!({ "op": "set_offline", "offline": false })).await;
    expected.iter().map(|(_, rows)| rows.len()).min().unwrap()
}

fn copy_files(from: &Path, to: &Path, is_wanted: impl Fn(&str) -> bool) {
    fs::create_dir_all(to).unwrap();
    let files = |folder| {
        let paths = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
        Vec::<PathBuf>::from_iter(paths.filter(|it| is_wanted(it.file_name().unwrap().to_str().unwrap())))
    };
    files(to).into_iter().for_each(|path| fs::remove_file(path).unwrap());
    for path in files(from) {
        fs::copy(&path, to.join(path.file_name().unwrap())).unwrap();
    }
}

struct Story {
    random: StdRng,
    sales: usize,
}

impl Story {
    /// A request that may well fail, as a refund of what has been refunded does.
    fn request(&mut self) -> Value {
        let random = &mut self.random;
        let (key, some) = (
            format!("job/{}", random.random_range(0..40)),
            sale(&random.random_range(0..=self.sales).to_string()),
        );
        let place = random.random_range(1..=5);
        match random.random_range(0..10) {
            0 | 1 => {
                json!({ "op": "commit", "edits": [{ "set": key, "json": { "n": random.random_range(0..99) } }] })
            }
            2 => json!({ "op": "commit", "edits": [{ "remove": key }, { "add": "job/tally", "amount": 1 }] }),
            3 => json!({ "op": "refund", "sale": some, "places": [place], "tender": "card" }),
            4 => json!({ "op": "transfer", "sale": some, "places": [place], "to": { "name": "Heir" } }),
            5 => json!({ "op": "erase", "sale": some }),
            6 | 7 => json!({ "op": "scan", "sale": some, "count": 2, "day": "fri" }),
            _ => {
                self.sales += 1;
                sell_to(&self.sales.to_string(), &format!("Buyer {}", self.sales))
            }
        }
    }

    async fn trade(&mut self, staff: &mut Staff) {
        let requests = Vec::from_iter((0..self.random.random_range(1..8)).map(|_| self.request()));
        staff.pipeline(&requests).await;
    }

    fn damage(&mut self, path: &Path) {
        let shares: [f64; 4] = self.random.random();
        let Some(mut bytes) = fs::read(path).ok().filter(|bytes| !bytes.is_empty()) else { return };
        for share in shares {
            let at = (share * bytes.len() as f64) as usize;
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tables_equal_a_plain_scan_through_kills_restores_and_erasures() {
    let setting = |name, default| env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut story = Story { random: StdRng::seed_from_u64(setting("TABLES_SEED", 1)), sales: 0 };
    let mut cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    declare(&mut office).await;
    let [directory, copy] = ["office", "copy"].map(|name| cluster.path(name));
    let [is_table, is_own] =
        [true, false].map(|wanted| move |name: &str| name.starts_with("device.tables") == wanted);
    office = office.restart(&cluster, || copy_files(&directory, &copy, |_| true)).await;
    let events = ["nothing", "kill", "kill", "copy", "restore", "old tables", "damage", "unwatch", "declare"];
    let (rounds, mut told, mut compared) = (setting("TABLES_ROUNDS", 60), Vec::new(), 0);
    for round in 0..rounds {
        story.trade(&mut till).await;
        story.trade(&mut office).await;
        let event =
            if round == rounds * 2 / 3 { "cluster" } else { events.choose(&mut story.random).unwrap() };
        told.push(event);
        match event {
            "kill" => office = office.restart(&cluster, || ()).await,
            "copy" => office = office.restart(&cluster, || copy_files(&directory, &copy, |_| true)).await,
            // The tables are then ahead of the device's own files, or behind them.
            "restore" => office = office.restart(&cluster, || copy_files(&copy, &directory, is_own)).await,
            "old tables" => {
                office = office.restart(&cluster, || copy_files(&copy, &directory, is_table)).await
            }
            "damage" => {
                office = office.restart(&cluster, || story.damage(&directory.join(TABLE_FILES[0]))).await
            }
            "unwatch" => {
                let prefix = ["job/", "ledger/fri/"].choose(&mut story.random).unwrap();
                office.ask(json!({ "op": "unwatch", "prefix": prefix })).await;
                story.trade(&mut till).await;
                declare(&mut office).await;
            }
            "declare" => {
                office.ask(jobs(json!({ "n": "text" }))).await;
                rows(&mut office, "SELECT count(*) FROM jobs").await;
                office.ask(plain_jobs()).await;
            }
            "cluster" => {
                back_up(&cluster).await;
                story.trade(&mut till).await;
                till.sync().await;
                office.sync().await;
                compare(&mut office, &told).await;
                // What this till has sold since the backup is lost, and must leave the office's tables.
                till.stop().await;
                restore(&mut cluster, 3, "old").await;
                till = Staff::join(&cluster, "new-till", north()).await;
                office.sync().await;
            }
            _ => {}
        }
        if story.random.random_bool(0.5) {
            office.sync().await;
        }
        if story.random.random_bool(0.7) {
            compared = compared.max(compare(&mut office, &told).await);
        }
    }
    assert!(compared > 0, "some table was always empty");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_is_erased_unwatched_or_archived_leaves_the_tables_files_unasked() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let directory = cluster.path("office");
    declare(&mut office).await;
    let names = Vec::from_iter((0..300).map(|n| format!("Buyer-{}-{n}-end", "x".repeat(n * 7 % 90))));
    till.pipeline(&Vec::from_iter(names.iter().enumerate().map(|(n, name)| sell_to(&n.to_string(), name))))
        .await;
    office
        .ask(json!({ "op": "commit", "edits": [{ "set": "job/secret-key", "json": { "n": "secret" } }] }))
        .await;
    office
        .until(json!({ "op": "sql", "sql": "SELECT count(*) FROM orders" }), json!({ "rows": [[300]] }))
        .await;
    assert!([&names[17], "secret"].iter().all(|text| table_text(&directory).contains(text)));

    till.ask(json!({ "op": "erase", "sale": sale("17") })).await;
    until_in_no_table(&directory, &names[17]).await;
    // This one is erased while the office is dead, and its next run asks nothing.
    office.stop().await;
    till.ask(json!({ "op": "erase", "sale": sale("18") })).await;
    till.sync().await;
    let mut office = Staff::reopen(&cluster, "office").await;
    until_in_no_table(&directory, &names[18]).await;

    office.ask(json!({ "op": "unwatch", "prefix": "job/" })).await;
    until_in_no_table(&directory, "secret").await;
    assert_eq!(office.error(json!({ "op": "sql", "sql": "SELECT * FROM jobs" })).await, "not_held");

    assert!(table_text(&directory).contains(&names[19]));
    output_of(&mut cluster.command("archive", "fri.archive --cluster . --site north --day fri --past fri"))
        .await;
    until_in_no_table(&directory, "Buyer-").await;
    let payments = json!({ "op": "sql", "sql": "SELECT kind, sum(amount) FROM payments GROUP BY kind" });
    office.until(payments, json!({ "rows": [["archived", 300 * 314]] })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_narrowed_role_takes_its_rows_out_of_the_tables() {
    let role = |read: &str| format!("[role.clerk]\nread = [{read}]\nwrite = [\"@home:job/\"]\n");
    let cluster = Cluster::start_with(3, &role(r#""@home:job/""#)).await;
    let mut clerk = Staff::join_as(&cluster, "clerk", north(), "clerk").await;
    clerk.ask(json!({ "op": "watch", "prefix": "job/" })).await;
    clerk.ask(plain_jobs()).await;
    clerk.ask(json!({ "op": "commit", "edits": [{ "set": "job/1", "json": { "n": "secret" } }] })).await;
    clerk.ask(json!({ "op": "watch_sql", "sql": "SELECT n FROM jobs" })).await;
    clerk.event(json!({ "event": "sql", "columns": ["n"], "rows": [["secret"]] })).await;
    assert_eq!(clerk.error(json!({ "op": "declare_books" })).await, "rejected");

    fs::write(cluster.path("roles.toml"), role(r#""@home:other/""#)).unwrap();
    cluster.order("set-roles roles.toml").await;
    clerk.event(json!({ "event": "watch_failed", "error": { "code": "not_held" } })).await;
    until_in_no_table(&cluster.path("clerk"), "secret").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn orders_come_in_pages_and_are_found_by_seat_id_and_time() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    assert_eq!(till.error(json!({ "op": "orders" })).await, "bad_request");
    till.ask(json!({ "op": "declare_books", "days": ["fri"], "books": ["orders"] })).await;
    till.sell("party", &[json!({ "item": "arena", "seats": ["1A", "1B"], "price": 50 })]).await;
    till.pipeline(&Vec::from_iter((0..25).map(|n| sell_to(&format!("n{n}"), "Ada")))).await;
    till.ask(json!({ "op": "refund", "sale": sale("party"), "places": [2] })).await;

    let (mut orders, mut request) = (Vec::new(), json!({ "op": "orders", "day": "fri", "limit": 4 }));
    while orders.is_empty() || !request["after"].is_null() {
        let mut page = till.ask(request.clone()).await;
        orders.extend(items(&page["orders"]).cloned());
        request["after"] = page["next"].take();
    }
    let places =
        Vec::from_iter(orders.iter().map(|it| (it["time_ms"].as_u64().unwrap(), it["sale"].to_string())));
    assert!(places.is_sorted_by(|newer, older| newer > older) && places.len() == 26, "{places:?}");

    let lines = json!([{ "item": "arena", "count": 2, "valid_count": 1, "seats": ["1A", "1B"] }]);
    let party = json!({ "orders": [{ "sale": sale("party"), "total": 100, "worth": 50, "lines": lines }], "next": null });
    assert_has(&till.ask(json!({ "op": "orders", "seat": "1B" })).await, party.clone());
    assert_has(&till.ask(json!({ "op": "orders", "id_prefix": "par", "stall": "main" })).await, party);
    assert_eq!(rows(&mut till, "SELECT seat, valid FROM seats").await, json!([["1A", 1], ["1B", 0]]));
    let (from_ms, to_ms) = (places[20].0, places[3].0);
    let found = till.ask(json!({ "op": "orders", "from_ms": from_ms, "to_ms": to_ms })).await;
    let expected =
        places.iter().filter(|(ms, _)| (from_ms..to_ms).contains(ms)).map(|(_, sale)| sale.clone());
    assert_eq!(
        BTreeSet::from_iter(items(&found["orders"]).map(|it| it["sale"].to_string())),
        expected.collect()
    );

    assert_eq!(till.error(json!({ "op": "orders", "day": "sat" })).await, "not_held");
    assert_eq!(till.error(json!({ "op": "sql", "sql": "SELECT * FROM payments" })).await, "not_held");
    for bad in [json!({ "op": "orders", "limit": 0 }), json!({ "op": "orders", "after": "'; --" })] {
        assert_eq!(till.error(bad).await, "bad_request");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_passes_an_endless_query_which_is_then_cancelled() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    let endless = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
    till.send(json!({ "id": "slow", "op": "sql", "sql": endless })).await;
    assert_eq!(till.ask(sell_to("1", "Ada")).await["outcome"], "confirmed");
    for is_under_way in [true, false] {
        assert_eq!(
            till.ask(json!({ "op": "cancel_sql", "request": "slow" })).await["cancelled"],
            is_under_way
        );
    }
    assert_eq!(till.error(json!({ "op": "sql", "sql": endless, "timeout_ms": 20 })).await, "unavailable");
    let refusal = till.whole_error(json!({ "op": "sql", "sql": "SELECT FROM" })).await;
    assert_has(&refusal, json!({ "code": "bad_request", "message": "near \"FROM\": syntax error" }));
}
