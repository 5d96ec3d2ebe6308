//! Gates and tills that hear each other while every server is down. All take calls on loopback, where there is no mDNS.

use std::net::SocketAddr;
use std::sync::Arc;

use seamline_core::nearby::CheckIn;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_core::{DeviceId, Revocation};
use seamline_link::{Authority, DeviceKey, Doorway, Passport};
use serde_json::{Value, json};
use tokio::net::TcpStream;

use crate::harness::*;

/// A cluster with the shipped roles, and the devices of its site `north`.
struct Site {
    cluster: Cluster,
    till: Staff,
    east: Staff,
    west: Staff,
}

async fn start(cluster: &Cluster, name: &str, flags: &str) -> Staff {
    Staff::of_command(name, &mut cluster.command("device", &format!("--data {name} {flags}"))).await
}

async fn reopen(cluster: &Cluster, name: &str) -> Staff {
    start(cluster, name, "--nearby 127.0.0.1:0").await
}

async fn join(cluster: &Cluster, name: &str, role: &str) -> Staff {
    let token = cluster.token_as(name, north(), role).await;
    let mut staff = start(cluster, name, &format!("--nearby 127.0.0.1:0 --token {token}")).await;
    for day in ["fri", "sat"] {
        staff
            .ask(json!({ "op": if role == "gate" { "watch_gate" } else { "watch_orders" }, "day": day }))
            .await;
    }
    staff.sync().await;
    staff
}

async fn id_of(staff: &mut Staff) -> Value {
    staff.event(json!({ "event": "ready" })).await["device"].take()
}

async fn until_neighbours(staff: &mut Staff, count: usize) {
    staff.until(json!({ "op": "status" }), json!({ "neighbours": count })).await;
}

fn pass(item: &str) -> Value {
    json!({ "item": item, "price": 50, "unlimited": true, "days": ["fri", "sat"] })
}

/// Sells a pass for both days, and returns its code.
async fn sell(till: &mut Staff, id: &str) -> Value {
    let customer = json!({ "name": "Ada Quillfeather" });
    let sale = format!("north/fri/box/{id}");
    let request =
        json!({ "op": "sell", "sale": sale, "lines": [pass("pass")], "customer": customer, "codes": true });
    till.ask(request).await["codes"][0]["code"].take()
}

fn entry(code: &Value) -> Value {
    json!({ "op": "scan", "code": code, "day": "fri" })
}

/// Waits until a gate has all of another's hints so far. Those come in order, so it is enough that a fresh one has.
async fn until_heard(till: &mut Staff, speaker: &mut Staff, hearer: &mut Staff) {
    eventually("one gate to hear another", async || {
        let code = sell(till, &format!("probe-{}", rand::random::<u32>())).await;
        speaker.ask(entry(&code)).await;
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        hearer.ask(entry(&code)).await["verdict"] == "duplicate"
    })
    .await;
}

/// Waits until a gate takes a code for void. Until then it says `wrong_item`, which lets nobody in.
async fn until_void(gate: &mut Staff, code: &Value, day: &str) -> Value {
    gate.until(
        json!({ "op": "scan", "code": code, "day": day, "items": ["none"] }),
        json!({ "verdict": "void" }),
    )
    .await
}

/// Has two tills each change a sale, the second before it can hear of the first. Returns the first code of each answer.
async fn cross(one: &mut Staff, first: Value, other: &mut Staff, second: Value) -> [Value; 2] {
    other.ask(json!({ "op": "set_offline", "offline": true })).await;
    until_neighbours(other, 0).await;
    let answers = [one.ask(first).await, other.ask(second).await];
    other.ask(json!({ "op": "set_offline", "offline": false })).await;
    answers.map(|answer| answer["codes"][0]["code"].clone())
}

impl Site {
    async fn open() -> Self {
        let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
        let mut till = join(&cluster, "till", "supervisor").await;
        let mut east = join(&cluster, "east", "gate").await;
        let mut west = join(&cluster, "west", "gate").await;
        for staff in [&mut till, &mut east, &mut west] {
            until_neighbours(staff, 2).await;
        }
        Self { cluster, till, east, west }
    }
}

async fn go_dark(cluster: &mut Cluster) {
    for server in 1..=3 {
        cluster.kill(server).await;
    }
}

#[tokio::test]
async fn a_second_entry_is_refused_at_another_gate_and_an_exit_lets_its_holder_back_in() {
    let Site { mut cluster, mut till, mut east, mut west } = Site::open().await;
    go_dark(&mut cluster).await;
    let code = sell(&mut till, "1").await;
    let scan =
        |id: &str, is_exit| json!({ "op": "scan", "code": code, "day": "fri", "scan": id, "exit": is_exit });
    assert_has(&east.ask(scan("first", false)).await, json!({ "verdict": "admitted", "hinted_by": [] }));
    until_heard(&mut till, &mut east, &mut west).await;

    let refusal = json!({
        "verdict": "duplicate", "hinted_by": [id_of(&mut east).await], "entered": { "gate": "east", "scan": "first" },
    });
    let second = west.ask(scan("second", false)).await;
    assert_has(&second, refusal.clone());
    assert!(second["entered"]["at_ms"].as_u64() > Some(1_700_000_000_000));
    assert_has(&west.ask(scan("second", false)).await, refusal);
    let ticket = json!({ "op": "ticket", "sale": second["sale"] });
    assert_has(
        &west.ask(ticket.clone()).await["ticket"],
        json!({ "scans": [{ "scan": "second" }], "inside": [] }),
    );
    assert_has(
        &west.ask(json!({ "op": "scan", "code": code, "day": "sat" })).await,
        json!({ "verdict": "admitted" }),
    );

    assert_has(&west.ask(scan("out", true)).await, json!({ "verdict": "left" }));
    until_heard(&mut till, &mut west, &mut east).await;
    let back = east.ask(scan("back", false)).await;
    assert_has(&back, json!({ "verdict": "admitted", "hinted_by": [id_of(&mut west).await] }));

    // No hint is a cause: what one gate did by the other's hints gets through without that other.
    west.stop().await;
    (1..=3).for_each(|server| cluster.restart(server));
    east.sync().await;
    let _west = reopen(&cluster, "west").await;
    let scans = [("first", false), ("second", true), ("out", false), ("back", false)];
    let scans = scans.map(|(id, is_flagged)| json!({ "scan": id, "flagged": is_flagged }));
    east.until(ticket, json!({ "ticket": { "listed": true, "scans": scans } })).await;
}

#[tokio::test]
async fn a_refund_or_an_upgrade_in_the_dark_voids_the_old_code_and_tells_of_no_customer() {
    let Site { mut cluster, mut till, mut east, mut west } = Site::open().await;
    let listed = sell(&mut till, "listed").await;
    west.until(
        json!({ "op": "ticket", "sale": "north/fri/box/listed" }),
        json!({ "ticket": { "listed": true } }),
    )
    .await;
    go_dark(&mut cluster).await;

    let unlisted = sell(&mut till, "unlisted").await;
    till.ask(json!({ "op": "refund", "sale": "north/fri/box/unlisted" })).await;
    for day in ["fri", "sat"] {
        assert_has(
            &until_void(&mut east, &unlisted, day).await,
            json!({ "hinted_by": [id_of(&mut till).await] }),
        );
    }

    let upgrade =
        json!({ "op": "upgrade", "sale": "north/fri/box/listed", "to": pass("vip"), "codes": true });
    let upgraded = till.ask(upgrade).await["codes"][0]["code"].take();
    until_void(&mut west, &listed, "sat").await;
    assert_has(&west.ask(entry(&listed)).await, json!({ "verdict": "void" }));
    assert_has(&west.ask(entry(&upgraded)).await, json!({ "verdict": "admitted", "on_trust": true }));
    let by_name = json!({ "op": "scan", "sale": "north/fri/box/listed", "day": "sat", "items": ["vip"] });
    assert_has(&west.ask(by_name).await, json!({ "verdict": "admitted" }));

    let file = || String::from_utf8_lossy(&std::fs::read(cluster.path("west/nearby")).unwrap()).into_owned();
    eventually("the hints to be kept", async || file().contains("vip")).await;
    assert!(!file().contains("Quillfeather"));
}

#[tokio::test]
async fn hints_outlast_kills_and_a_gate_whose_file_is_ruined_catches_up() {
    let Site { mut cluster, mut till, mut east, mut west } = Site::open().await;
    for gate in [&mut east, &mut west] {
        gate.ask(json!({ "op": "set_offline", "offline": true })).await;
        until_neighbours(gate, 0).await;
    }
    let (code, unheard) = (sell(&mut till, "kept").await, sell(&mut till, "unheard").await);
    east.ask(entry(&unheard)).await;
    let has_kept = |name: &str, text: &str| {
        String::from_utf8_lossy(&std::fs::read(cluster.path(name).join("nearby")).unwrap_or_default())
            .contains(text)
    };
    eventually("the first hint to be kept", async || has_kept("east", "unheard")).await;
    assert_has(&west.ask(entry(&unheard)).await, json!({ "verdict": "admitted" }));
    // The last hint is now only in the memo that its scan was saved with.
    let file = std::fs::read(cluster.path("east/nearby")).unwrap();
    east.ask(entry(&code)).await;
    east.stop().await;
    west.stop().await;
    std::fs::write(cluster.path("east/nearby"), file).unwrap();
    let mut ruined = std::fs::read(cluster.path("west/nearby")).unwrap();
    ruined[24..].fill(0xab);
    std::fs::write(cluster.path("west/nearby"), ruined).unwrap();
    go_dark(&mut cluster).await;

    let (east, west) = (reopen(&cluster, "east").await, reopen(&cluster, "west").await);
    let file = || String::from_utf8_lossy(&std::fs::read(cluster.path("west/nearby")).unwrap()).into_owned();
    eventually("the gate to catch up", async || file().contains("box/kept")).await;
    for staff in [till, east, west] {
        staff.stop().await;
    }
    let mut west = reopen(&cluster, "west").await;
    assert_has(
        &west.ask(entry(&code)).await,
        json!({ "verdict": "duplicate", "entered": { "gate": "east" } }),
    );
    west.stop().await;
    let mut alone = start(&cluster, "west", "").await;
    assert_has(&alone.ask(entry(&code)).await, json!({ "verdict": "duplicate" }));
}

#[tokio::test]
async fn an_operator_revokes_a_till_in_the_dark_and_the_servers_learn_of_it_later() {
    let Site { mut cluster, mut till, mut east, west } = Site::open().await;
    let mut thief = join(&cluster, "thief", "till").await;
    until_neighbours(&mut thief, 3).await;
    go_dark(&mut cluster).await;
    let stolen = sell(&mut thief, "stolen").await;

    let code = cluster.order("revoke --on-site north/thief").await;
    let foreign =
        seamline_device::revocation_code(&Authority::generate().revoke(DeviceId(1), Revocation::NUMBER_MIN));
    for bad in ["", "SLR1:AAAA", &foreign] {
        assert_eq!(till.error(json!({ "op": "revoke", "code": bad })).await, "bad_request");
    }
    assert_fails(
        &mut cluster.command("cluster", "revoke --on-site nobody --cluster ."),
        "give the device's id",
    )
    .await;
    let revoke = json!({ "op": "revoke", "code": code });
    assert_eq!(till.ask(revoke.clone()).await["revoked"], id_of(&mut thief).await);
    let look = json!({ "op": "scan", "code": stolen, "day": "fri", "items": ["none"] });
    east.until(look.clone(), json!({ "verdict": "refused", "reason": "revoked" })).await;
    thief.until(json!({ "op": "status" }), json!({ "barred": "revoked" })).await;
    let sale = json!({ "op": "sell", "sale": "north/fri/box/more", "lines": [pass("pass")] });
    assert!(thief.whole_error(sale).await["message"].as_str().unwrap().contains("revoked"));

    // The device that the operator used never comes back.
    for staff in [till, thief, west] {
        staff.stop().await;
    }
    (1..=3).for_each(|server| cluster.restart(server));
    cluster.until_all_serve().await;
    let elsewhere = cluster.device("elsewhere", south()).await;
    eventually("the servers to hear", async || elsewhere.topology().unwrap().revoked.len() == 1).await;

    eventually("the reinstatement to hold", async || {
        cluster.order("reinstate north/thief").await;
        elsewhere.topology().unwrap().revoked.is_empty()
    })
    .await;
    east.until(look, json!({ "verdict": "wrong_item" })).await;
    assert!(east.whole_error(revoke).await["message"].as_str().unwrap().contains("reinstated"));
    let mut thief = reopen(&cluster, "thief").await;
    thief.until(json!({ "op": "status" }), json!({ "barred": null, "neighbours": 1 })).await;
}

#[tokio::test]
async fn a_server_takes_only_true_revocations_from_a_device_and_names_only_its_own_sites_devices() {
    let Site { cluster, mut east, .. } = Site::open().await;
    let victim: DeviceId = id_of(&mut east).await.as_str().unwrap().parse().unwrap();
    let stranger = RawDevice::join_as(&cluster, south(), "till").await;
    for server in 1..=3 {
        let mut session = stranger.welcomed(&cluster, server).await;
        let answer = session
            .ask(ToServer::CheckIn(CheckIn::default()), |it| matches!(it, ToDevice::Directory(_)))
            .await;
        assert_eq!(answer, ToDevice::Directory(Default::default()));
    }
    let revocations = vec![Authority::generate().revoke(victim, Revocation::NUMBER_MIN)];
    let forgery = ToServer::CheckIn(CheckIn { revocations, ..CheckIn::default() });
    assert!(stranger.rejection_of(&cluster, &forgery).await.contains("has not signed"));
}

#[tokio::test]
async fn a_gate_answers_only_its_own_site_and_idle_strangers_keep_nobody_out() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut gate = join(&cluster, "east", "gate").await;
    let address: SocketAddr =
        gate.event(json!({ "event": "ready" })).await["nearby"].as_str().unwrap().parse().unwrap();
    let doorway = async |cluster: &Cluster, home| {
        let token = cluster.token_as("caller", home, "member").await;
        let enrolled = RawDevice::enrol(&token, &DeviceKey::generate()).await.unwrap();
        Doorway::new(Arc::new(Passport::new(&enrolled).unwrap()), None).unwrap()
    };
    let mut idlers = Vec::new();
    for _ in 0..100 {
        idlers.push(TcpStream::connect(address).await.unwrap());
    }
    assert!(doorway(&cluster, south()).await.call(address).await.is_err());
    assert!(doorway(&Cluster::start(3).await, north()).await.call(address).await.is_err());
    let own = doorway(&cluster, north()).await;
    eventually("an answer", async || {
        own.call(address).await.is_ok_and(|(gate, _)| gate.identity.name == "east")
    })
    .await;
}

#[tokio::test]
async fn a_transfer_that_crosses_a_refund_is_void_at_a_gate_that_has_heard_both() {
    let Site { mut cluster, mut till, mut east, .. } = Site::open().await;
    let mut desk = join(&cluster, "desk", "supervisor").await;
    sell(&mut till, "1").await;
    till.sync().await;
    let sale = "north/fri/box/1";
    for staff in [&mut desk, &mut east] {
        staff.ask(json!({ "op": "sync", "every_host": true })).await;
    }
    go_dark(&mut cluster).await;

    let transfer = json!({ "op": "transfer", "sale": sale, "to": { "name": "Heir" }, "codes": true });
    let refund = json!({ "op": "refund", "sale": sale });
    let [heirs_code, _] = cross(&mut desk, transfer, &mut till, refund).await;
    until_void(&mut east, &heirs_code, "fri").await;
}

#[tokio::test]
async fn a_transfer_that_crosses_a_refund_is_void_at_a_gate_whose_list_lacks_the_sale() {
    let Site { mut cluster, mut till, east: mut late, west: _west } = Site::open().await;
    let mut desk = join(&cluster, "desk", "supervisor").await;
    until_neighbours(&mut desk, 3).await;
    until_neighbours(&mut late, 3).await;
    late.ask(json!({ "op": "set_offline", "offline": true })).await;
    until_neighbours(&mut late, 0).await;
    sell(&mut till, "1").await;
    till.sync().await;
    desk.ask(json!({ "op": "sync", "every_host": true })).await;
    go_dark(&mut cluster).await;

    let sale = "north/fri/box/1";
    let transfer = json!({ "op": "transfer", "sale": sale, "to": { "name": "Heir" }, "codes": true });
    let refund = json!({ "op": "refund", "sale": sale });
    let [heirs_code, _] = cross(&mut desk, transfer, &mut till, refund).await;
    late.ask(json!({ "op": "set_offline", "offline": false })).await;
    until_void(&mut late, &heirs_code, "fri").await;
}

#[tokio::test]
async fn a_gate_whose_list_lacks_the_sale_settles_rival_transfers_as_the_list_will() {
    let Site { mut cluster, mut till, east: mut late, west: _west } = Site::open().await;
    let mut desk = join(&cluster, "desk", "supervisor").await;
    until_neighbours(&mut desk, 3).await;
    until_neighbours(&mut late, 3).await;
    late.ask(json!({ "op": "set_offline", "offline": true })).await;
    until_neighbours(&mut late, 0).await;
    sell(&mut till, "1").await;
    till.sync().await;
    desk.ask(json!({ "op": "sync", "every_host": true })).await;
    go_dark(&mut cluster).await;

    let (sale, heir) = ("north/fri/box/1", json!({ "name": "Heir" }));
    let transfer =
        |line| json!({ "op": "transfer", "sale": sale, "to": heir, "new_line": line, "codes": true });
    let [loser, winner] = cross(&mut desk, transfer("second"), &mut till, transfer("first")).await;
    late.ask(json!({ "op": "set_offline", "offline": false })).await;
    until_void(&mut late, &loser, "fri").await;
    assert_has(&late.ask(entry(&loser)).await, json!({ "verdict": "void" }));
    assert_has(&late.ask(entry(&winner)).await, json!({ "verdict": "admitted", "on_trust": true }));

    (1..=3).for_each(|server| cluster.restart(server));
    let look = json!({ "op": "scan", "code": winner, "day": "sat", "items": ["none"] });
    late.until(look, json!({ "verdict": "wrong_item", "on_trust": false })).await;
    let look = json!({ "op": "scan", "code": loser, "day": "sat", "items": ["none"] });
    late.until(look, json!({ "verdict": "void", "on_trust": false, "hinted_by": [] })).await;
}

#[tokio::test]
async fn a_gate_with_neighbours_lifts_a_revocation_as_soon_as_the_till_is_reinstated() {
    let Site { cluster, mut till, mut east, west: _west } = Site::open().await;
    let elsewhere = cluster.device("elsewhere", south()).await;
    // A sale that is on the list would stand, whoever signed its code.
    till.ask(json!({ "op": "set_offline", "offline": true })).await;
    till.until(json!({ "op": "status" }), json!({ "server": null })).await;
    let look = json!({ "op": "scan", "code": sell(&mut till, "1").await, "day": "fri", "items": ["none"] });
    east.ask(json!({ "op": "revoke", "code": cluster.order("revoke --on-site north/till").await })).await;
    east.until(look.clone(), json!({ "reason": "revoked" })).await;
    eventually("the servers to hear", async || elsewhere.topology().unwrap().revoked.len() == 1).await;
    // The gate checks in often until it hears that the revocation is delivered, and then not for a minute.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;

    eventually("the reinstatement to hold", async || {
        cluster.order("reinstate north/till").await;
        elsewhere.topology().unwrap().revoked.is_empty()
    })
    .await;
    let lifted = east.until(look, json!({ "verdict": "wrong_item" }));
    tokio::time::timeout(std::time::Duration::from_secs(40), lifted).await.expect("it waited for its minute");
}
