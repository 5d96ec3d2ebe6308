//! The admin port lets in only whom it should, and the console's figures are those of the cluster.

use reqwest::header::{ACCEPT, COOKIE, SET_COOKIE};
use reqwest::{RequestBuilder, StatusCode};
use seamline_core::ServerId;
use seamline_core::protocol::{ToServer, Upload};
use seamline_link::{Dialer, ServerIdentity};
use seamline_server::Order;
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use serde_json::{Value, json};

use crate::harness::*;
use crate::selling::copy_directory;

const FIGURES: [&str; 2] = ["/status", "/metrics"];
const DATA: [&str; 9] = [
    "/",
    "/main.js",
    "/api/cluster",
    "/api/devices",
    "/api/attention",
    "/api/trade",
    "/api/tap-to-gate",
    "/api/items?scope=north",
    "/api/item?scope=north&item=arena",
];

async fn fetch(request: RequestBuilder) -> (StatusCode, String) {
    let response = request.send().await.unwrap();
    (response.status(), response.text().await.unwrap())
}

async fn assert_turned_away(request: RequestBuilder) {
    let (code, body) = fetch(request).await;
    assert_eq!(code, StatusCode::UNAUTHORIZED);
    let body: Value = serde_json::from_str(&body).unwrap();
    assert_eq!(body.as_object().unwrap().len(), 1, "{body}");
    assert!(body["error"].as_str().unwrap().starts_with("log in first"), "{body}");
}

fn post(cluster: &Cluster, path: &str) -> RequestBuilder {
    http_client().post(format!("http://{}{path}", cluster.admin_address(1)))
}

/// Waits until a server's console answers with all that is expected.
pub async fn until_shown(cluster: &Cluster, server: u16, path: &str, expected: Value) -> Value {
    let mut shown = Value::Null;
    eventually(&format!("{path} to show {expected}"), async || {
        let (_, body) =
            fetch(cluster.get(server, path).bearer_auth(cluster.secret("console.password"))).await;
        shown = serde_json::from_str(&body).unwrap();
        has(&shown, &expected)
    })
    .await;
    shown
}

async fn status(cluster: &Cluster, arguments: &str) -> String {
    output_of(&mut cluster.command("status", &format!("{arguments} --cluster ."))).await
}

#[tokio::test]
async fn without_a_login_there_is_only_health_and_readiness() {
    let cluster = Cluster::start(3).await;
    let _till = Staff::open_shop(&cluster, "till", north()).await;
    let (password, monitor) = (cluster.secret("console.password"), cluster.secret("monitor.token"));
    for path in ["/healthz", "/readyz"] {
        assert_eq!(fetch(cluster.get(1, path)).await, (StatusCode::OK, "ok\n".to_owned()));
    }
    for path in FIGURES.into_iter().chain(DATA).chain(["/no-such-page"]) {
        assert_turned_away(cluster.get(1, path)).await;
        assert_turned_away(cluster.get(1, path).bearer_auth("guess")).await;
        assert_turned_away(cluster.get(1, path).header(COOKIE, format!("seamline-1={password}"))).await;
    }
    for path in DATA {
        assert_turned_away(cluster.get(1, path).bearer_auth(&monitor)).await;
        assert_eq!(fetch(cluster.get(1, path).bearer_auth(&password)).await.0, StatusCode::OK, "{path}");
    }
    let (code, page) = fetch(cluster.get(1, "/api/devices").header(ACCEPT, "text/html")).await;
    assert!(code == StatusCode::UNAUTHORIZED && page.contains("Log in") && !page.contains("till"));

    let (_, metrics) = fetch(cluster.get(1, "/metrics").bearer_auth(&monitor)).await;
    for line in ["seamline_serving 1", "seamline_double_spends_total 0", "# TYPE seamline_seam_leading gauge"]
    {
        assert!(metrics.lines().any(|other| other == line), "{line} is not in {metrics}");
    }
}

#[tokio::test]
async fn a_session_lasts_from_logging_in_to_logging_out_and_a_password_until_it_is_replaced() {
    let mut cluster = Cluster::start(3).await;
    let password = cluster.secret("console.password");
    for wrong in [String::new(), cluster.secret("monitor.token")] {
        let response = post(&cluster, "/login").form(&[("password", wrong)]).send().await.unwrap();
        assert!(
            response.status() == StatusCode::UNAUTHORIZED && !response.headers().contains_key(SET_COOKIE)
        );
    }
    let response = post(&cluster, "/login").form(&[("password", &password)]).send().await.unwrap();
    let (cookie, terms) = response.headers()[SET_COOKIE].to_str().unwrap().split_once(';').unwrap();
    assert!(terms.contains("HttpOnly") && terms.contains("SameSite=Strict"));
    assert_eq!(fetch(cluster.get(1, "/api/cluster").header(COOKIE, cookie)).await.0, StatusCode::OK);
    fetch(post(&cluster, "/logout").header(COOKIE, cookie)).await;
    assert_turned_away(cluster.get(1, "/api/cluster").header(COOKIE, cookie)).await;

    output_of(&mut cluster.command("password", "--cluster .")).await;
    cluster.kill(1).await;
    cluster.spawn(1, cluster.server_command(1).arg("--log-json"));
    eventually("server 1", async || cluster.report(1).await.is_some_and(|report| report.serving)).await;
    assert_turned_away(cluster.get(1, "/api/cluster").bearer_auth(password)).await;
    until_shown(&cluster, 1, "/api/cluster", json!({ "root": "tour" })).await;
    let mut records =
        cluster.log(1).lines().flat_map(serde_json::from_str).collect::<Vec<Value>>().into_iter();
    assert!(records.any(|record| has(&record, &json!({ "level": "INFO", "message": "started", "id": "1" }))));
}

#[tokio::test]
async fn a_consoles_credentials_can_look_but_give_no_orders() {
    let cluster = Cluster::start(3).await;
    let identity = ServerIdentity::from_pem(&cluster.secret("server-1.pem")).unwrap();
    let dialer = Dialer::new(&identity.observer_credentials(), None).unwrap();
    let (mut calls, mut answers) =
        dialer.connect(ServerId(2), &cluster.address(2).to_string()).await.unwrap();
    calls.send(&OperatorCall::Health).await.unwrap();
    assert!(matches!(answers.receive().await, Ok(OperatorAnswer::Health(..))));
    calls.send(&OperatorCall::Order(Order::Drain(ServerId(3), None))).await.unwrap();
    assert!(answers.receive().await.is_err());
    assert!(!cluster.order("show").await.contains("drain"));
}

/// Server 5 does not host `north`, so all that it shows of that comes from other servers.
#[tokio::test]
async fn any_server_shows_stock_as_free_held_stranded_and_sold() {
    let cluster = Cluster::start(5).await;
    let (mut ada, mut ben) =
        (Staff::open_shop(&cluster, "ada", north()).await, Staff::join(&cluster, "ben", north()).await);
    ada.hold("1A").await;
    ada.hold("1B").await;
    ada.sell("s", &[line("1A", 100)]).await;
    ben.hold("2C").await;
    ben.hold("2D").await;
    ben.go_offline(&cluster).await;
    ben.sell("unheard-of", &[line("2D", 100)]).await;

    let arena = "/api/item?scope=north&item=arena";
    let sums = json!({ "item": "arena", "stock": 8, "free": 4, "held": 1, "stranded": 2, "sold": 1 });
    let shown = until_shown(&cluster, 5, arena, sums.clone()).await;
    let holders =
        json!([{ "device": "ben", "units": 2, "stranded": true }, { "device": "ada", "stranded": false }]);
    let rows = json!([{ "labels": ["1A", "1B", "1C", "1D"], "states": "#h.." }, { "states": "..!!" }]);
    assert_has(&shown, json!({ "holders": holders, "rows": rows }));
    assert_has(
        &serde_json::from_str(&status(&cluster, "stock north --json").await).unwrap(),
        json!({ "items": [sums] }),
    );
    assert!(status(&cluster, "item north arena").await.contains("..!!"));

    let fleet = json!({ "enrolled": 2, "connected": 1 });
    let away = json!({ "fleet": fleet, "devices": [{ "name": "ben", "home": "north", "server": null }] });
    assert!(
        until_shown(&cluster, 5, "/api/devices?troubled=true", away).await["devices"][0]["silent_ms"]
            .is_u64()
    );
    until_shown(&cluster, 5, "/api/devices?search=AD&home=south", json!({ "matching": 0 })).await;

    ben.go_online(&cluster, &[2]).await;
    until_shown(&cluster, 5, arena, json!({ "free": 4, "held": 2, "stranded": 0, "sold": 2 })).await;
    until_shown(&cluster, 5, "/api/devices?search=BEN", json!({ "devices": [{ "server": 2 }] })).await;
}

#[tokio::test]
async fn items_come_in_pages_and_dealt_stock_adds_up() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let items: Vec<_> = (10..40).map(|n| json!({ "item": format!("cap-{n}"), "count": 100_000 })).collect();
    till.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;
    till.sell("s", &[json!({ "scope": "tour", "item": "cap-37", "count": 3, "price": 1 })]).await;
    till.ask(json!({ "op": "hand_back" })).await;

    let first =
        until_shown(&cluster, 1, "/api/items?scope=tour&search=cap", json!({ "next": "cap-34" })).await;
    assert_eq!(first["items"].as_array().unwrap().len(), 25);
    let (sold, whole) = (json!({ "item": "cap-37", "free": 99_997, "sold": 3 }), json!({ "free": 100_000 }));
    let rest = json!({ "items": [whole, whole, sold, whole, whole], "next": null });
    until_shown(&cluster, 1, "/api/items?scope=tour&search=cap&after=cap-34", rest).await;
    until_shown(&cluster, 1, "/api/items?scope=north", json!({ "items": [{ "item": "arena" }] })).await;
    until_shown(
        &cluster,
        1,
        "/api/items?scope=west",
        json!({ "error": "the cluster has no scope named west" }),
    )
    .await;
}

fn copy_with_witness(cluster: &Cluster, from: &str, to: &str) {
    copy_directory(cluster, from, to);
    let [from, to] = [from, to].map(|name| cluster.path(&format!("{name}.witness")));
    std::fs::copy(from, &to).unwrap();
    seamline_device_store::pass_for_original(&to).unwrap();
}

/// A till whose database and witness are rolled back together cannot know what it has sold.
async fn sell_one_seat_twice(cluster: &Cluster, seat: &str) -> Staff {
    let copy = |from, to| copy_with_witness(cluster, from, to);
    let mut till = Staff::join(cluster, "cheat", north()).await;
    till.hold(seat).await;
    till.go_offline(cluster).await;
    till = till.restart(cluster, || copy("cheat", "earlier")).await;
    for id in ["first", "second"] {
        till.sell(id, &[line(seat, 100)]).await;
        till.go_online(cluster, &[1, 2, 3]).await;
        till.go_offline(cluster).await;
        till = till.restart(cluster, || copy("earlier", "cheat")).await;
    }
    till
}

#[tokio::test]
async fn selling_a_right_that_has_been_retired_raises_an_alarm() {
    // The end of a shift leaves an empty right from the home's seam, and one from the root's.
    sell_a_retired_right(json!({ "op": "hand_back" }), 2).await;
    sell_a_retired_right(json!({ "op": "hand_back", "item": line("2A", 100)["item"] }), 0).await;
}

async fn sell_a_retired_right(hand_back: Value, empty_rights: usize) {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut till = Staff::join(&cluster, "cheat", north()).await;
    till.hold("2A").await;
    till = till.restart(&cluster, || copy_with_witness(&cluster, "cheat", "earlier")).await;
    till.ask(hand_back).await;
    // After this, every empty right is there to be counted.
    till.ask(json!({ "op": "sync" })).await;
    office.ask(json!({ "op": "sync" })).await;
    let rights = json!({ "op": "fetch", "prefixes": ["$right/"], "digest": true });
    eventually("the retirement", async || office.ask(rights.clone()).await["count"] == empty_rights).await;

    till.go_offline(&cluster).await;
    till = till.restart(&cluster, || copy_with_witness(&cluster, "earlier", "cheat")).await;
    till.sell("late", &[line("2A", 100)]).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    let alarms = json!([{ "kind": "double_spend", "subject": "cheat" }]);
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 1, "alarms": alarms })).await;
    // The seat was handed back, and is sold all the same.
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
}

#[tokio::test]
async fn a_revoked_devices_stand_in_raises_no_alarm_until_an_edit_follows_it() {
    let cluster = Cluster::start(3).await;
    let salvaged = RawDevice::join(&cluster, north()).await;
    let stolen = cluster.device("stolen", south()).await;
    cluster.order("revoke raw").await;
    eventually("the revocation", async || salvaged.greeted(&cluster, 1).await.1.is_some()).await;
    salvaged.upload(&cluster, 1, Vec::new()).await.unwrap();
    let listed = async || cluster.order("quarantine raw --json").await.lines().count() == 1;
    eventually("the stand-in to be in quarantine", listed).await;

    // This later alarm shows that the console has looked since.
    cluster.order("revoke stolen").await;
    eventually("the revocation", async || stolen.status().unwrap().barred.is_some()).await;
    receipt(&bump(&stolen, south(), "sold").await).await;
    let alarms = json!([{ "kind": "quarantined_upload", "subject": "stolen" }]);
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 1, "alarms": alarms })).await;

    let (mut session, _) = salvaged.greeted(&cluster, 1).await;
    let groups = vec![Vec::new(), vec![add(north(), "sold")]];
    session.sender.send(&ToServer::Upload(Upload { run: RUN, first: 1, groups })).await.unwrap();
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 2 })).await;
}

#[tokio::test]
async fn alarms_are_raised_for_a_double_spend_a_quarantine_and_a_second_scan() {
    let cluster = Cluster::start(3).await;
    let mut gate = Staff::open_shop(&cluster, "gate", north()).await;
    for (id, seat, scans) in [("once", "1A", 1), ("thrice", "1B", 3), ("unused", "1C", 0)] {
        gate.sell(id, &[line(seat, 100)]).await;
        for _ in 0..scans {
            gate.ask(json!({ "op": "scan", "sale": sale(id) })).await;
        }
    }
    let _cheat = sell_one_seat_twice(&cluster, "2A").await;

    let stolen = cluster.device("stolen", south()).await;
    cluster.order("revoke stolen").await;
    eventually("the revocation", async || stolen.status().unwrap().barred.is_some()).await;
    receipt(&bump(&stolen, south(), "sold").await).await;

    let alarms = json!([
        { "kind": "double_spend", "subject": "cheat" },
        { "kind": "quarantined_upload", "subject": "stolen" },
        { "kind": "second_scan", "subject": sale("thrice") },
    ]);
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 3, "alarms": alarms })).await;
    let stopped = "3 scans, 1 admission. arena 1B: admitted by gate at UTC, refused by gate at UTC, refused by gate at UTC. \
                   A gate refused each repeat, so nobody got in twice. If a guest complains, ask at gate.";
    let is_time = |word: &str| word.len() == 8 && word.split(':').count() == 3;
    eventually("the second scan's story", async || {
        let said = status(&cluster, "alarms").await;
        Vec::from_iter(said.split(' ').filter(|word| !is_time(word))).join(" ").contains(stopped)
    })
    .await;
    assert!(status(&cluster, "alarms").await.contains("Second Scan: north/fri/main/thrice"));
    cluster.order("accept stolen").await;
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 2 })).await;

    let listed: Value = serde_json::from_str(&status(&cluster, "alarms --json").await).unwrap();
    let id = listed["alarms"][0]["id"].as_str().unwrap();
    let mistyped =
        cluster.command("cluster", &format!("--cluster . acknowledge {id} nonsense")).output().await.unwrap();
    assert!(
        String::from_utf8_lossy(&mistyped.stderr).contains("no alarm has the id \"nonsense\"")
            && mistyped.stdout.is_empty()
    );
    cluster.order(&format!("acknowledge {id} --note reseated")).await;
    let acknowledged = json!([{ "id": id, "kind": "double_spend", "note": "reseated" }]);
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 1, "acknowledged": acknowledged }))
        .await;
    cluster.order(&format!("acknowledge {id} --undo")).await;
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 2, "acknowledged": [] })).await;
}

#[tokio::test]
async fn an_item_is_found_by_any_part_of_its_name_in_any_case() {
    let cluster = Cluster::start(3).await;
    let mut staff = Staff::open_shop(&cluster, "manager", north()).await;
    staff.ask(json!({ "op": "create_items", "items": [{ "item": "main-stage", "count": 1 }] })).await;
    for search in ["Main%20Stage", "main-stage%20", "STAGE"] {
        let path = format!("/api/items?scope=north&search={search}");
        until_shown(&cluster, 1, &path, json!({ "items": [{ "item": "main-stage" }] })).await;
    }
    until_shown(&cluster, 1, "/api/items?scope=north&search=Item", json!({ "items": [] })).await;
}

/// With `south`'s seam short of a quorum, a sale of its stock stays pending, and its till waits for rights.
#[tokio::test]
async fn dead_servers_a_leaderless_seam_and_a_pending_sale_all_show() {
    let mut cluster = Cluster::start(5).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let items = json!([{ "item": "tent", "count": 5 }]);
    till.until(json!({ "op": "create_items", "scope": "south", "items": items }), json!({})).await;
    // Otherwise a view from before the first election could pass for one from after the deaths.
    let is_led = async || {
        let shown: Value = serde_json::from_str(&status(&cluster, "--json").await).unwrap();
        !shown["scopes"][1]["leader"].is_null()
    };
    eventually("south's leader to show", is_led).await;
    cluster.kill(4).await;
    cluster.kill(5).await;
    let tent = json!({ "scope": "south", "item": "tent", "count": 2, "price": 1 });
    // A sale that may not wait is refused until a server has told the till what a tent is.
    let sell = json!({ "op": "sell", "sale": sale("p"), "lines": [tent], "pending": true, "wait_ms": 0 });
    till.until(sell, json!({ "outcome": "pending" })).await;

    let (up, down) = (json!({ "condition": "serving" }), json!({ "condition": null }));
    let south = json!({ "scope": "south", "voters": [3, 4, 5], "serving": [3], "leader": null });
    let expected =
        json!({ "servers": [up, up, up, down, down], "scopes": [{ "serving": [1, 2, 3] }, south, {}] });
    until_shown(&cluster, 1, "/api/cluster", expected.clone()).await;
    assert_has(&serde_json::from_str(&status(&cluster, "--json").await).unwrap(), expected);
    assert!(status(&cluster, "").await.contains("NO ANSWER"));
    let pending = json!([{ "sale": sale("p"), "needs": [{ "item": "tent", "want": { "count": 2 } }] }]);
    until_shown(&cluster, 1, "/api/attention", json!({ "pending_count": 1, "pending": pending })).await;
    let dead = ["server 4", "server 5"].map(|subject| json!({ "kind": "dead_server", "subject": subject }));
    until_shown(&cluster, 1, "/api/attention", json!({ "alarm_count": 2, "alarms": dead })).await;
    until_shown(&cluster, 1, "/api/devices", json!({ "devices": [{ "waiting_for": ["rights (1)"] }] })).await;

    cluster.restart(4);
    cluster.restart(5);
    until_shown(&cluster, 1, "/api/attention", json!({ "pending_count": 0, "alarm_count": 0 })).await;
    for server in 2..=5 {
        cluster.kill(server).await;
    }
    let is_unready = async || fetch(cluster.get(1, "/readyz")).await.0 == StatusCode::SERVICE_UNAVAILABLE;
    eventually("a server that is alone to say so", is_unready).await;
    assert_eq!(fetch(cluster.get(1, "/healthz")).await.0, StatusCode::OK);
    assert!(status(&cluster, "").await.contains("Unfit Server: server 1"));
}

#[tokio::test]
async fn metrics_time_each_step_of_a_sale_and_each_phase() {
    let cluster = Cluster::start(3).await;
    stock_up(&cluster.operator("office", north()).await, north()).await;
    let till = cluster.device_at("till", north(), 1).await;
    hold_everything(&till).await;
    hold_shirts(&till, north(), 1).await;
    in_time("a receipt", sell_held_shirt(&till, north()).await.received()).await.unwrap();

    let waits = ["upload_to_receipt", "claim_to_answer", "merge_to_cut"];
    let phases = ["inbox", "devices", "peers", "merge", "cuts", "seams", "upkeep", "send"];
    let others = [
        "turn_seconds_count",
        r#"inbox_seconds_count{queue="devices"}"#,
        r#"inbox_seconds_count{queue="peers"}"#,
        r#"sync_seconds_count{volume="lanes"}"#,
        r#"thread_cpu_seconds_total{thread="log"}"#,
    ];
    let waits = waits.map(|wait| format!("wait_seconds_count{{wait={wait:?}}}"));
    let phases = phases.map(|phase| format!("phase_cpu_seconds_total{{phase={phase:?}}}"));
    let (_, metrics) = fetch(cluster.get(1, "/metrics").bearer_auth(cluster.secret("monitor.token"))).await;
    for series in waits.into_iter().chain(phases).chain(others.map(String::from)) {
        let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("seamline_{series} ")));
        assert!(value.is_some_and(|value| value != "0"), "{series} has counted nothing in {metrics}");
    }
}

#[tokio::test]
async fn second_scans_that_are_acknowledged_make_room_for_the_rest() {
    let cluster = Cluster::start(3).await;
    let mut gate = Staff::open_shop(&cluster, "gate", north()).await;
    for id in (0..60).map(|number| number.to_string()) {
        gate.sell(&id, &[json!({ "item": "pass", "price": 1, "unlimited": true, "admits": true })]).await;
        for _ in 0..2 {
            gate.ask(json!({ "op": "scan", "sale": sale(&id) })).await;
        }
    }
    gate.sync().await;
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 60 })).await;
    eventually("the last acknowledgement", async || {
        let listed: Value = serde_json::from_str(&status(&cluster, "alarms --json").await).unwrap();
        let ids =
            Vec::from_iter(listed["alarms"].as_array().unwrap().iter().filter_map(|it| it["id"].as_str()));
        if !ids.is_empty() {
            cluster.order(&format!("acknowledge {}", ids.join(" "))).await;
        }
        listed["acknowledged"].as_array().unwrap().len() == 60
    })
    .await;
    until_shown(&cluster, 2, "/api/attention", json!({ "alarm_count": 0 })).await;
}
