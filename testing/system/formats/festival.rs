//! A cluster with a past, as a released format left it, which this build must be able to go on with.
//!
//! It was restored once, and `north`'s seam was forced. One row of `south` has spilled. Its devices are all stopped:
//!
//! | device | has |
//! | --- | --- |
//! | `till` | delivered late groups; and now holds seat 2B, an unsent sale of 2A, and a pending sale of 2C |
//! | `straggler` | an unsent sale of 2G and 2H from before the restore, which has lost its right to 2G |
//! | `twin` | an unsent sale that the servers already have, from the device that it is a copy of |
//! | `gate` | the day's list |
//! | `stolen` | been revoked, with a group in quarantine |
//! | `web` | as a gateway, answered the key `basket-1` |

use std::fs;
use std::process::Stdio;

use seamline_core::Format;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::golden;
use crate::harness::handheld::Handheld;
use crate::harness::*;

pub const SERVERS: [u16; 5] = [1, 2, 3, 4, 5];

pub struct Festival {
    pub cluster: Cluster,
    /// What the release that wrote the files showed.
    pub expected: Value,
    format: Format,
}

impl Festival {
    pub async fn unpack(format: Format) -> Self {
        let cluster = Cluster::unpack(&golden(&format!("{format}/festival.tar.gz"))).await;
        for path in fs::read_dir(cluster.path(".")).unwrap().map(|file| file.unwrap().path()) {
            if path.extension().is_some_and(|extension| extension == "witness") {
                seamline_device_store::pass_for_original(&path).unwrap();
            }
        }
        let expected = serde_json::from_slice(&fs::read(cluster.path("expected.json")).unwrap()).unwrap();
        Self { cluster, expected, format }
    }

    pub async fn start(format: Format) -> Self {
        let mut festival = Self::unpack(format).await;
        festival.start_servers(&SERVERS).await;
        festival
    }

    pub async fn start_servers(&mut self, servers: &[u16]) {
        for &server in servers {
            let listen = self.cluster.address(server).to_string();
            let mut command = self.cluster.server_command(server);
            command.args((self.format < Format::SPOKEN_MIN).then_some("--raise-format"));
            self.cluster.spawn(server, command.args(["--listen", &listen]));
        }
        self.cluster.until_all_serve().await;
    }

    /// An operator's command, which finds the servers through the proxy.
    pub fn command(&self, subcommand: &str, arguments: &str) -> tokio::process::Command {
        let proxy = self.cluster.proxy_for("operator");
        self.cluster.command(subcommand, &format!("{arguments} --cluster . --proxy {proxy}"))
    }

    pub async fn json(&self, subcommand: &str, arguments: &str) -> Vec<Value> {
        let text = output_of(&mut self.command(subcommand, arguments)).await;
        serde_json::Deserializer::from_str(&text).into_iter().map(Result::unwrap).collect()
    }

    /// Checks that the servers have all that they had, and no more.
    pub async fn check_books(&self) {
        for book in ["orders", "ledger"] {
            let rows = self.json("export", &format!("north --{book} -")).await;
            assert_has(&rows.into(), self.expected[book].clone());
        }
        let mut office = Staff::join(&self.cluster, "office", north()).await;
        for scope in ["north", "tour"] {
            let stock = office.ask(json!({ "op": "stock", "scope": scope })).await;
            assert_has(&stock["items"], self.expected["stock"][scope].clone());
        }
        let crowded = office.ask(json!({ "op": "fetch", "scope": "south", "keys": ["crowded"] })).await;
        assert_eq!(crowded["rows"][0]["hidden"], self.expected["hidden"]);
        office.stop().await;
    }

    /// Has every device deliver what it has, and checks that each sale counts once and raises no alarm.
    pub async fn trade_on(&self) {
        let mut till = Staff::reopen(&self.cluster, "till").await;
        till.sell("held", &[line("2B", 10)]).await;
        till.event(json!({ "event": "settled", "outcome": "confirmed" })).await;
        till.sell("new", &[line("1D", 10)]).await;
        for name in ["straggler", "twin"] {
            let mut device = Staff::reopen(&self.cluster, name).await;
            device.until(json!({ "op": "status" }), json!({ "outbox_groups": 0 })).await;
        }
        let stock = json!({ "sold": 12, "free": 4, "held": 0, "frozen": 0, "alarms": [] });
        till.until_stock("north", "arena", stock).await;
        for id in ["late", "offline", "pending", "straggling", "twice"] {
            let order = till.until(json!({ "op": "order", "sale": sale(id) }), json!({ "order": {} })).await;
            assert_has(&order, json!({ "order": { "state": "confirmed" } }));
        }
        till.stop().await;

        let alarms = self.json("status", "alarms --json").await;
        assert_has(&alarms[0]["alarms"], json!([{ "kind": "quarantined_upload", "subject": "stolen" }]));
        for server in SERVERS {
            let report = self.cluster.report(server).await.unwrap();
            let counters = report.status.counters;
            assert_eq!((report.disk.failures, counters.digests_differed, counters.double_spends), (0, 0, 0));
            assert_eq!(report.status.forgers, []);
        }
    }
}

#[tokio::test]
async fn a_customer_of_format_33_is_erased_once_the_cluster_is_raised() {
    let festival = Festival::start(Format::V33).await;
    let mut expected = festival.json("export", "north --orders -").await;
    // It erases what it finds, and then says where it could not look.
    assert_fails(&mut festival.command("erase", "--matching name=ZOË"), "quarantine were not searched").await;
    let hers = expected.iter_mut().find(|order| order["customer"]["name"] == "Zoë").unwrap();
    (hers["customer"], hers["notes"]) = (json!({}), json!({}));
    eventually("the erasure", async || festival.json("export", "north --orders -").await == expected).await;
    festival.trade_on().await;
}

async fn servers_open_with_all_their_books_and_take_what_old_tills_have_saved(format: Format) {
    let festival = Festival::start(format).await;
    festival.check_books().await;
    festival.trade_on().await;
}

async fn a_till_opens_offline_with_its_rights_outbox_and_view_however_often_it_is_killed(format: Format) {
    let Festival { cluster, expected, .. } = Festival::unpack(format).await;
    for _ in 0..3 {
        let mut till = Staff::reopen(&cluster, "till").await;
        till.event(json!({ "event": "ready", "restored": false })).await;
        assert_has(&till.ask(json!({ "op": "status" })).await, json!({ "outbox_groups": 2, "pending": 1 }));
        for shown in expected["till"].as_array().unwrap() {
            assert_has(&till.ask(shown["request"].clone()).await, shown["answer"].clone());
        }
        till.stop().await;
    }
    Staff::reopen(&cluster, "till").await.sell("held", &[line("2B", 10)]).await;

    // The old release goes by the number in the header, and its salvage by the one in the schema.
    let database = fs::read(cluster.path("till/device.db")).unwrap();
    assert_eq!(database[60..64], 34_u32.to_be_bytes());
    assert!(!String::from_utf8_lossy(&database).contains("/* format 33 */"));
}

async fn a_printed_ticket_admits_once_and_a_refunded_one_does_not(format: Format) {
    let festival = Festival::start(format).await;
    festival.cluster.let_name_reach("gate", &[]);
    let new_gate = async {
        let mut gate = Staff::join_as(&festival.cluster, "new-gate", north(), "gate").await;
        gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
        gate
    };
    for mut gate in [Staff::reopen(&festival.cluster, "gate").await, new_gate.await] {
        for (code, verdict) in [("code", "admitted"), ("code", "duplicate"), ("refunded_code", "void")] {
            let scan = json!({ "op": "scan", "code": festival.expected[code], "day": "fri" });
            assert_has(&gate.ask(scan).await, json!({ "verdict": verdict, "on_trust": false }));
        }
    }
}

async fn an_unused_token_enrols_a_till(format: Format) {
    let festival = Festival::start(format).await;
    let mut command = festival.cluster.device_command("newcomer");
    command.args(["--token", festival.expected["token"].as_str().unwrap()]);
    in_time("enrolment", Handheld::start(&mut command)).await.unwrap().kill().await.unwrap();
    Staff::reopen(&festival.cluster, "newcomer").await.sell("first", &[line("2D", 10)]).await;
}

async fn a_gateway_repeats_its_answer_to_an_old_key(format: Format) {
    let Festival { cluster, expected, .. } = Festival::start(format).await;
    let proxy = cluster.proxy_for("web");
    let arguments = format!("--data web --witness web.witness --proxy {proxy} --listen 127.0.0.1:0");
    let mut command = cluster.command("gateway", &format!("{arguments} --bearer-tokens bearers"));
    let mut gateway = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(gateway.stdout.as_mut().unwrap()).lines();
    let serving = in_time("the gateway to serve", lines.next_line()).await.unwrap().expect("it stopped");
    let url = serving.split(' ').find(|word| word.starts_with("http://")).unwrap();

    let request = http_client().post(format!("{url}/v1/sales")).bearer_auth(cluster.secret("bearers"));
    let request = Shop::keyed(request, "basket-1", &expected["web"]["request"]);
    eventually("the answer, from two servers", async || {
        let answer = Answer::to(request.try_clone().unwrap()).await.unwrap();
        if answer.status == 200 {
            assert!(answer.is_replay);
            assert_has(&answer.body, expected["web"]["answer"].clone());
        }
        assert!([200, 202, 503].contains(&answer.status), "{answer:?}");
        answer.status == 200
    })
    .await;
}

async fn a_backup_restores_with_all_its_books(format: Format) {
    let mut festival = Festival::unpack(format).await;
    let cluster = &festival.cluster;
    output_of(&mut cluster.command("restore", "backup.bin --cluster . --into restored")).await;
    for server in SERVERS {
        fs::remove_dir_all(cluster.path(&format!("data-{server}"))).unwrap();
    }
    for entry in fs::read_dir(cluster.path("restored")).unwrap().map(Result::unwrap) {
        let place = cluster.path("").join(entry.file_name());
        fs::remove_dir_all(&place).ok();
        fs::rename(entry.path(), place).unwrap();
    }
    for server in SERVERS {
        let listen = festival.cluster.address(server).to_string();
        let mut command = festival.cluster.server_command(server);
        festival.cluster.spawn(server, command.args(["--found", "--listen", &listen]));
    }
    festival.cluster.until_all_serve().await;
    output_of(&mut festival.command("cluster", "recovery --accept-losing-edits")).await;
    for book in ["orders", "ledger"] {
        let rows = festival.json("export", &format!("north --{book} -")).await;
        assert_has(&rows.into(), festival.expected[book].clone());
    }
}

async fn a_cluster_is_finalized_with_all_its_books_and_trades_on(format: Format) {
    let festival = Festival::start(format).await;
    let said = output_of(&mut festival.command("cluster", "finalize")).await;
    assert!(said.contains(&format!("at format {}", Format::LATEST)), "{said}");
    festival.check_books().await;
    festival.trade_on().await;
}

macro_rules! on_each_released_format {
    ($($test:ident),*) => {$(
        mod $test {
            #[tokio::test]
            async fn format_33() {
                super::$test(super::Format::V33).await;
            }

            #[tokio::test]
            async fn format_34() {
                super::$test(super::Format::V34).await;
            }

            #[tokio::test]
            async fn format_35() {
                super::$test(super::Format::V35).await;
            }

            #[tokio::test]
            async fn format_36() {
                super::$test(super::Format::V36).await;
            }
        }
    )*};
}

on_each_released_format!(
    servers_open_with_all_their_books_and_take_what_old_tills_have_saved,
    a_till_opens_offline_with_its_rights_outbox_and_view_however_often_it_is_killed,
    a_printed_ticket_admits_once_and_a_refunded_one_does_not,
    an_unused_token_enrols_a_till,
    a_gateway_repeats_its_answer_to_an_old_key,
    a_backup_restores_with_all_its_books,
    a_cluster_is_finalized_with_all_its_books_and_trades_on
);
