//! Devices whose rights end with the run, as a browser's do. All under the shipped roles.

use std::fs;
use std::time::Duration;

use seamline_core::Bytes;
use seamline_device::{
    Basket, Device, Error, Expect, Forecast, Need, Options, Outcome, Refusal, Reserve, Tenure,
};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::harness::*;

const WAIT: Duration = Duration::from_secs(4);

async fn shop() -> (Cluster, Staff) {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let office = Staff::open_shop(&cluster, "office", north()).await;
    (cluster, office)
}

/// Starts a run in a folder. The first needs a `role`.
async fn run(cluster: &Cluster, folder: &str, role: Option<&str>) -> Staff {
    let mut command = cluster.device_command(folder);
    if let Some(role) = role {
        command.args(["--token", &cluster.token_as(folder, north(), role).await.to_string()]);
    }
    Staff::of_command(folder, command.args(["--tenure", "one-run"])).await
}

async fn open(cluster: &Cluster, name: &str, tenure: Tenure) -> Device {
    let (token, proxy) =
        (cluster.token_as(name, north(), "till").await, cluster.proxy_for(name).parse().ok());
    Device::open(Options { tenure, proxy, ..Options::new(cluster.path(name)).token(token) }).await.unwrap()
}

fn selling(op: &str, id: &str, seat: &str) -> Value {
    json!({ "op": op, "sale": sale(id), "lines": [line(seat, 50)] })
}

async fn holds_nothing(till: &mut Staff) -> bool {
    till.ask(json!({ "op": "holdings" })).await["rights"] == json!([])
}

#[tokio::test]
async fn a_killed_run_keeps_its_sales_and_strands_its_rights_with_no_restore() {
    let (cluster, mut office) = shop().await;
    let mut till = run(&cluster, "till", Some("till")).await;
    till.hold("1A").await;
    till.hold("1B").await;
    till.until(selling("reserve", "card", "1C"), json!({ "outcome": "reserved" })).await;
    till.go_offline(&cluster).await;
    till.sell("cash", &[line("1A", 50)]).await;
    let pending = json!({ "op": "sell", "sale": sale("later"), "lines": [line("2A", 50)], "pending": true });
    assert_eq!(till.ask(pending).await["outcome"], "pending");
    till.stop().await;

    let mut till = run(&cluster, "till", None).await;
    till.event(json!({ "event": "ready", "restored": false })).await;
    assert_eq!(till.ask(selling("sell", "again", "1B")).await["outcome"], "refused");
    assert_eq!(till.whole_error(selling("sell", "cash", "1A")).await["state"], "confirmed");
    till.go_online(&cluster, &[1, 2, 3]).await;
    assert_eq!(till.whole_error(json!({ "op": "confirm", "sale": sale("card") })).await["state"], "lost");
    office
        .until(json!({ "op": "order", "sale": sale("later") }), json!({ "order": { "state": "declined" } }))
        .await;
    till.ask(json!({ "op": "hand_back" })).await;
    till.sync().await;
    assert!(holds_nothing(&mut till).await);
    office.until_stock("north", "arena", json!({ "sold": 1, "held": 2, "free": 5 })).await;
    till.sell("next", &[line("2A", 50)]).await;
    assert!(cluster.alarms().await.starts_with("Alarms: 0"));
}

#[tokio::test]
async fn two_copies_that_run_at_once_deliver_one_unsent_sale_once_and_keep_their_own_apart() {
    let (cluster, mut office) = shop().await;
    let mut original = run(&cluster, "till", Some("supervisor")).await;
    for seat in ["1A", "1B", "1C"] {
        original.hold(seat).await;
    }
    original.go_offline(&cluster).await;
    original.sell("shared", &[line("1A", 50)]).await;
    output_of(Command::new("cp").args(["-a", "till", "copy"]).current_dir(cluster.path("."))).await;
    original.sell("1", &[line("1B", 50)]).await;

    // The copy is first with its shorter outbox, and its app's counter gives it the same name.
    let mut copy = run(&cluster, "copy", None).await;
    copy.sync().await;
    assert!(holds_nothing(&mut copy).await);
    copy.until(selling("sell", "2", "1B"), json!({ "reason": "none_now" })).await;
    copy.sell("1", &[line("2A", 50)]).await;
    original.go_online(&cluster, &[1, 2, 3]).await;
    original.sell("3", &[line("1C", 50)]).await;

    office.until_stock("north", "arena", json!({ "sold": 4, "held": 0, "free": 4 })).await;
    office.until(json!({ "op": "takings", "site": "north", "day": "fri" }), json!({ "total": 200 })).await;
    copy.stop().await;
    let mut copy = run(&cluster, "copy", None).await;
    copy.sync().await;
    let retry = async || copy.whole_error(selling("sell", "3", "1C")).await["state"] == "confirmed";
    eventually("the original's sale to be recalled", retry).await;
    assert!(cluster.alarms().await.starts_with("Alarms: 0"));
}

#[tokio::test]
async fn a_run_takes_no_stock_unasked_and_hands_back_all_as_it_closes_offline_too() {
    let (cluster, mut office) = shop().await;
    let items = json!([{ "item": "poster", "count": 100_000 }]);
    office.until(json!({ "op": "create_items", "items": items }), json!({})).await;
    let forecast = [Forecast { scope: north(), item: "poster".into(), expect: Expect::Units(7) }];
    let poster = || Basket::new([Need::count(north(), "poster", 1)]);
    let mut till = open(&cluster, "till", Tenure::OneRun).await;
    for _ in 0..10 {
        let sell = async || till.spend(poster(), |_, _| Ok::<_, Error>(())).await.unwrap();
        eventually("a sale", async || matches!(sell().await, Outcome::Confirmed(_))).await;
    }
    office.until_stock("north", "poster", json!({ "sold": 10, "held": 0 })).await;

    for is_offline in [false, true] {
        eventually("the posters", async || till.prepare(&forecast).await.unwrap() == [7]).await;
        let seat = Need::seats(north(), "arena", ["1A"]);
        eventually("a hold", async || till.hold(seat.clone(), WAIT).await.unwrap().is_ok()).await;
        let reserve = Reserve { name: "card".into(), intent: Bytes::new(), lasts: Duration::from_secs(600) };
        till.reserve(Basket::new([seat]), reserve, |_, _| Ok::<_, Error>(())).await.unwrap().unwrap();
        till.set_offline(is_offline).unwrap();
        till.close().await;
        till = open(&cluster, "till", Tenure::OneRun).await;
        in_time("a sync", till.sync()).await.unwrap();
        office.until_stock("north", "poster", json!({ "sold": 10, "held": 0 })).await;
        office.until_stock("north", "arena", json!({ "held": 0 })).await;
    }
}

#[tokio::test]
async fn only_a_role_that_names_the_risk_keeps_rights_and_never_where_storage_may_vanish() {
    let (cluster, mut office) = shop().await;
    let mut member = run(&cluster, "member", Some("member")).await;
    member.hold("2A").await;
    member.stop().await;
    assert!(holds_nothing(&mut run(&cluster, "member", None).await).await);

    let roles = SHIPPED_ROLES.replacen("sell = [", "sell = [\"*:$risk-selling-twice/\", ", 1);
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;
    let mut kiosk = open(&cluster, "kiosk", Tenure::OneRun).await;
    while kiosk.tenure() != Ok(Tenure::Lasting) {
        in_time("the new role", kiosk.sync()).await.unwrap();
        kiosk.close().await;
        kiosk = open(&cluster, "kiosk", Tenure::OneRun).await;
    }
    let seat = |label| Need::seats(north(), "arena", [label]);
    eventually("a hold", async || kiosk.hold(seat("1A"), WAIT).await.unwrap().is_ok()).await;
    kiosk.close().await;
    kiosk = open(&cluster, "kiosk", Tenure::OneRun).await;
    assert_eq!(kiosk.holdings().unwrap()[0].seats, ["1A"]);

    let page = open(&cluster, "page", Tenure::PerSale).await;
    assert_eq!(page.hold(seat("1B"), WAIT).await.unwrap().unwrap_err().reason, Refusal::NotAllowed);
    let forecast = [Forecast { scope: tour(), item: "shirt".into(), expect: Expect::Units(3) }];
    let sell = async || page.spend(Basket::new([seat("1B")]), |_, _| Ok::<_, Error>(())).await.unwrap();
    eventually("a sale", async || matches!(sell().await, Outcome::Confirmed(_))).await;
    assert_eq!(page.prepare(&forecast).await.unwrap(), [0]);
    office.until_stock("north", "arena", json!({ "sold": 1, "held": 2 })).await;
}

#[tokio::test]
async fn an_operator_frees_what_earlier_runs_have_stranded_and_the_live_run_keeps_its_own() {
    let cluster = Cluster::start_with(3, &SHIPPED_ROLES.replace("hold_max = 4000", "hold_max = 4")).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = run(&cluster, "till", Some("till")).await;
    for seat in ["1A", "1B", "1C", "1D"] {
        till.hold(seat).await;
    }
    till.go_offline(&cluster).await;
    till.sell("unsent", &[line("1A", 50)]).await;
    till.stop().await;
    let release =
        |flag| cluster.command("cluster", &format!("--cluster . release till --earlier-runs {flag}"));
    let is_refused = async || {
        let output = in_time("a refusal", release("").output()).await.unwrap();
        String::from_utf8_lossy(&output.stderr).contains("is not online")
    };
    eventually("its session to end", is_refused).await;

    let mut till = run(&cluster, "till", None).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    till.hold("2A").await;
    till.until(
        json!({ "op": "hold", "item": "arena", "seats": ["2B"] }),
        json!({ "reason": "holds_too_many" }),
    )
    .await;
    // On a busy machine the till may be between two servers.
    let says = async |flag, text| {
        let output = in_time("an answer", release(flag).output()).await.unwrap();
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains(text)
    };
    eventually("the warning", async || says("", "SOLD TWICE").await).await;
    eventually("the release", async || says("--accept-selling-twice", "Released 3 units.").await).await;
    office.until_stock("north", "arena", json!({ "sold": 1, "held": 1, "free": 6 })).await;
    till.hold("1B").await;
    till.go_offline(&cluster).await;
    till.sell("kept", &[line("2A", 50), line("1B", 50)]).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    office.until_stock("north", "arena", json!({ "sold": 3, "held": 0 })).await;
    assert!(cluster.alarms().await.starts_with("Alarms: 0"));
}
