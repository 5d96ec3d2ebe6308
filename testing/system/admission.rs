//! Signed codes, and who gets in with them. All under the roles in `docs/roles.toml`.

use serde_json::{Value, json};

use crate::harness::*;

const ALL: &[u16] = &[1, 2, 3];
/// A QR code of version 17, 85 modules wide, holds this many at the error correction that suits paper.
const QR_CHARACTERS_MAX: usize = 734;

struct Festival {
    office: Staff,
    cluster: Cluster,
}

impl Festival {
    async fn start() -> Self {
        let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
        Self { office: Staff::open_shop(&cluster, "office", north()).await, cluster }
    }

    async fn gate(&self, name: &str) -> Staff {
        let mut gate = Staff::join_as(&self.cluster, name, north(), "gate").await;
        for day in ["fri", "sat", "sun"] {
            gate.ask(json!({ "op": "watch_gate", "day": day })).await;
        }
        gate
    }

    /// A till that holds these seats, and is then cut off.
    async fn dark_till(&self, role: &str, seats: &[&str]) -> Staff {
        let mut till = Staff::join_as(&self.cluster, "till", north(), role).await;
        for seat in seats {
            till.hold(seat).await;
        }
        till.go_offline(&self.cluster).await;
        till
    }

    /// Waits until there are so many alarms, and returns the list.
    async fn alarms(&self, count: usize) -> String {
        let mut shown = String::new();
        eventually("the alarms", async || {
            shown = output_of(&mut self.cluster.command("status", "alarms --cluster .")).await;
            shown.contains(&format!("Alarms: {count}"))
        })
        .await;
        shown
    }
}

async fn sell(till: &mut Staff, id: &str, lines: &[Value]) -> Vec<String> {
    let request = json!({ "op": "sell", "sale": sale(id), "lines": lines, "codes": true });
    codes(&till.until(request, json!({ "outcome": "confirmed" })).await)
}

fn codes(answer: &Value) -> Vec<String> {
    answer["codes"].as_array().unwrap().iter().map(|code| code["code"].as_str().unwrap().to_owned()).collect()
}

fn scan(code: &str) -> Value {
    json!({ "op": "scan", "code": code, "day": "fri" })
}

fn with(mut request: Value, field: &str, value: impl Into<Value>) -> Value {
    request[field] = value.into();
    request
}

/// The reason if the code is refused, and otherwise the verdict.
async fn says(gate: &mut Staff, request: Value) -> String {
    let answer = gate.ask(request).await;
    answer["reason"].as_str().or(answer["verdict"].as_str()).unwrap().to_owned()
}

fn ticket(id: &str) -> Value {
    json!({ "op": "ticket", "sale": sale(id) })
}

#[tokio::test]
async fn a_ticket_sold_offline_gets_in_at_a_gate_that_has_never_heard_of_its_till() {
    let mut festival = Festival::start().await;
    let (mut east, mut west) = tokio::join!(festival.gate("east"), festival.gate("west"));
    tokio::join!(east.go_offline(&festival.cluster), west.go_offline(&festival.cluster));
    let mut till = festival.dark_till("till", &["1A"]).await;
    let [code] = &sell(&mut till, "s", &[line("1A", 100)]).await[..] else {
        panic!("one person has one code")
    };
    assert!(code.len() <= QR_CHARACTERS_MAX, "{}", code.len());
    assert!(code.chars().all(|c| c.is_ascii_uppercase() || c.is_ascii_digit() || c == ':'));

    let first = with(scan(code), "scan", "first");
    let admitted =
        json!({ "verdict": "admitted", "sale": sale("s"), "item": "arena", "seat": "1A", "on_trust": true });
    assert_has(&east.ask(first.clone()).await, admitted.clone());
    let mut east = east.restart(&festival.cluster, || ()).await;
    assert_has(&east.ask(first).await, with(admitted, "group", Value::Null));

    // The scan does not wait for the sale, and is an alarm until that comes.
    east.go_online(&festival.cluster, ALL).await;
    let scans = json!([{ "verdict": "admitted", "unbacked": true, "flagged": false }]);
    festival.office.until(ticket("s"), json!({ "ticket": { "listed": false, "scans": scans } })).await;
    let alarm = festival.alarms(1).await;
    assert!(alarm.contains("Ticket Without Sale: till") && alarm.contains(&sale("s")), "{alarm}");

    till.go_online(&festival.cluster, ALL).await;
    let order = json!({ "op": "order", "sale": sale("s"), "admitted": true });
    festival
        .office
        .until(order, json!({ "order": { "state": "confirmed", "admitted": { "fri": [[1, 1]] } } }))
        .await;
    festival.alarms(0).await;

    // A copy gets in at the gate that is still cut off, and is flagged once that syncs.
    assert_eq!(says(&mut west, scan(code)).await, "admitted");
    west.go_online(&festival.cluster, ALL).await;
    let scans = json!([{ "scan": "first", "flagged": false, "unbacked": false }, { "flagged": true }]);
    east.until(ticket("s"), json!({ "ticket": { "scans": scans } })).await;
    assert!(festival.alarms(1).await.contains("Second Scan"));
    assert_eq!(says(&mut east, scan(code)).await, "duplicate");
}

#[tokio::test]
async fn a_guessed_altered_or_foreign_code_is_refused_with_its_reason_and_leaves_no_scan() {
    let (mut festival, mut rival) = tokio::join!(Festival::start(), Festival::start());
    let mut gate = festival.gate("gate").await;
    let code = sell(&mut festival.office, "s", &[line("1A", 100)]).await.remove(0);
    let name = gate.until(ticket("s"), json!({})).await["ticket"]["sale"].take();

    for guess in [name.as_str().unwrap(), "", "SL1:", "SL1:AAAAAAAA", "https://example.com", &code[..200]] {
        assert_eq!(says(&mut gate, scan(guess)).await, "unreadable", "{guess}");
    }
    for index in (4..code.len()).step_by(3) {
        let other = if &code[index..=index] == "A" { "B" } else { "A" };
        let reason = says(&mut gate, scan(&format!("{}{other}{}", &code[..index], &code[index + 1..]))).await;
        assert!(reason == "altered" || reason == "unreadable", "{reason} at {index}");
    }
    let foreign = sell(&mut rival.office, "s", &[line("1A", 100)]).await.remove(0);
    assert_eq!(says(&mut gate, scan(&foreign)).await, "foreign");
    assert_eq!(says(&mut gate, with(scan(&code), "day", "sat")).await, "wrong_day");
    let elsewhere = json!({ "op": "sell", "sale": sale("t"), "lines": [line("1B", 1)], "gate_site": "south", "codes": true });
    let elsewhere =
        codes(&festival.office.until(elsewhere, json!({ "outcome": "confirmed" })).await).remove(0);
    assert_eq!(says(&mut gate, scan(&elsewhere)).await, "wrong_site");

    // An inspector can read the order, and has a key under the same authority. Its role does not sell.
    let mut inspector = Staff::join_as(&festival.cluster, "inspector", north(), "inspector").await;
    inspector.until(json!({ "op": "order", "sale": name }), json!({})).await;
    assert_eq!(inspector.error(json!({ "op": "codes", "sale": name })).await, "rejected");
    let tampered = festival.cluster.device_as("tampered", north(), "inspector").await;
    let pass = (name.as_str().unwrap(), "1", 1_u64, "north", "arena", Some("1A"), "north", vec!["fri"]);
    let signed = tampered.sign("ticket", &seamline_core::codec::encode(&pass));
    let copy = format!("SL1:{}", data_encoding::BASE32_NOPAD.encode(&signed));
    assert_eq!(says(&mut gate, scan(&copy)).await, "forbidden");

    assert_has(&gate.ask(ticket("s")).await, json!({ "ticket": { "scans": [] } }));
    assert_has(
        &gate.ask(scan(&format!("{code}\n"))).await,
        json!({ "verdict": "admitted", "on_trust": false }),
    );
}

#[tokio::test]
async fn a_dishonest_till_is_believed_only_for_what_it_may_sell_and_the_list_does_not_deny() {
    let mut festival = Festival::start().await;
    let mut gate = festival.gate("gate").await;
    let sold = festival.office.sell("s", &[line("1A", 100)]).await["sale"].take();
    gate.until(ticket("s"), json!({})).await;
    let till = festival.cluster.device_as("crook", north(), "till").await;
    let forge_seat = |sale: &str, place: u64, scope: &str, seat: Option<&str>| {
        let pass = (sale, "1", place, scope, "arena", seat, "north", vec!["fri"]);
        let signed = till.sign("ticket", &seamline_core::codec::encode(&pass));
        scan(&format!("SL1:{}", data_encoding::BASE32_NOPAD.encode(&signed)))
    };
    let forge = |sale, place, scope| forge_seat(sale, place, scope, None);
    assert_eq!(says(&mut gate, forge_seat(sold.as_str().unwrap(), 1, "north", Some("1B"))).await, "not_sold");
    let invented = format!("{}~0000001{}", sale("free"), till.identity().device.tag());
    assert_eq!(says(&mut gate, forge(sold.as_str().unwrap(), 2, "north")).await, "not_sold");
    assert_eq!(says(&mut gate, forge(&invented, 1, "south")).await, "forbidden");
    assert_eq!(says(&mut gate, forge(&invented, 1, "north")).await, "admitted");
    assert!(festival.alarms(1).await.contains("Ticket Without Sale: crook"));

    // Nonsense in place of the sale does not end the alarm.
    let spoil = till.transact(|tx| tx.put_greatest(north(), &format!("gate/fri/{invented}/"), "nonsense"));
    receipt(&spoil.await.unwrap()).await;
    let key = format!("gate/fri/{invented}/");
    festival.office.until(json!({ "op": "fetch", "keys": [key] }), json!({ "rows": [{}] })).await;
    assert!(festival.alarms(1).await.contains("Ticket Without Sale: crook"));

    // A gate that has not heard of a real sale believes any seat, until it does.
    gate.go_offline(&festival.cluster).await;
    let cheap = festival.office.sell("cheap", &[line("2A", 10)]).await["sale"].take();
    let dear = forge_seat(cheap.as_str().unwrap(), 1, "north", Some("1A"));
    assert_eq!(says(&mut gate, dear).await, "admitted");
    gate.go_online(&festival.cluster, ALL).await;
    let scans = json!({ "ticket": { "listed": true, "scans": [{ "unbacked": true }] } });
    festival.office.until(ticket("cheap"), scans).await;
}

#[tokio::test]
async fn a_refund_or_a_revocation_that_the_gate_knows_of_wins() {
    let mut festival = Festival::start().await;
    let mut gate = festival.gate("gate").await;
    let mut till = festival.dark_till("till", &["1A", "1B", "1C"]).await;
    let kept = sell(&mut till, "kept", &[line("1A", 100)]).await.remove(0);
    let refunded = sell(&mut till, "refunded", &[line("1B", 100)]).await.remove(0);
    till.go_online(&festival.cluster, ALL).await;
    till.hold("1C").await;
    till.go_offline(&festival.cluster).await;
    let stolen = sell(&mut till, "stolen", &[line("1C", 100)]).await.remove(0);

    festival.office.until(json!({ "op": "refund", "sale": sale("refunded") }), json!({ "total": 100 })).await;
    festival.cluster.order("revoke till").await;
    gate.until(ticket("refunded"), json!({ "ticket": { "lines": [{ "ended": true }] } })).await;
    gate.sync().await;
    gate.go_offline(&festival.cluster).await;
    let mut gate = gate.restart(&festival.cluster, || ()).await;
    assert_eq!(says(&mut gate, scan(&refunded)).await, "void");
    assert_eq!(says(&mut gate, scan(&stolen)).await, "revoked");
    assert_eq!(says(&mut gate, scan(&kept)).await, "admitted");
}

#[tokio::test]
async fn a_pending_sale_has_no_code_until_it_is_confirmed() {
    let festival = Festival::start().await;
    let mut gate = festival.gate("gate").await;
    let mut till = Staff::join_as(&festival.cluster, "till", north(), "till").await;
    till.ask(json!({ "op": "watch_orders", "day": "fri", "stall": "main" })).await;
    till.go_offline(&festival.cluster).await;
    let lines = [json!({ "item": "beer", "price": 6, "unlimited": true }), line("1A", 100)];
    let request = json!({ "op": "sell", "sale": sale("p"), "lines": lines, "codes": true });
    assert_has(&till.ask(request.clone()).await, json!({ "outcome": "refused", "index": 1, "codes": null }));
    assert_has(
        &till.ask(with(request, "pending", true)).await,
        json!({ "outcome": "pending", "codes": null }),
    );
    let reprint = json!({ "op": "codes", "sale": sale("p") });
    assert_eq!(till.error(reprint.clone()).await, "conflict");
    till.go_online(&festival.cluster, ALL).await;
    till.event(json!({ "event": "settled", "total": 106 })).await;
    let code = codes(&till.ask(reprint).await).remove(0);
    assert_has(&gate.ask(scan(&code)).await, json!({ "verdict": "admitted", "seat": "1A", "place": 2 }));
}

#[tokio::test]
async fn a_party_comes_and_goes_one_by_one_and_one_of_four_is_refunded() {
    let mut festival = Festival::start().await;
    let office = &mut festival.office;
    let shirt = json!({ "scope": "tour", "item": "shirt", "price": 15 });
    let four = json!({ "item": "arena", "seats": ["1A", "1B", "1C", "1D"], "price": 100 });
    let parking = json!({ "item": "parking", "price": 5, "admits": true, "unlimited": true });
    let [a, b, c, d, car] = &sell(office, "s", &[shirt, four, parking]).await[..] else {
        panic!("five admit")
    };

    let refund = |place| json!({ "op": "refund", "sale": sale("s"), "places": [place] });
    assert_has(
        &office.ask(refund(4)).await,
        json!({ "total": 100, "lines": [{ "seats": ["1C"], "count": 1 }] }),
    );
    assert_eq!(office.error(refund(4)).await, "conflict");
    office.sell("resold", &[line("1C", 100)]).await;
    office.until_stock("north", "arena", json!({ "sold": 4 })).await;

    let gates = |code| with(scan(code), "items", json!(["arena"]));
    let exit = |code| with(gates(code), "exit", true);
    let steps = [
        (gates(a), "admitted"),
        (gates(a), "duplicate"),
        (gates(b), "admitted"),
        (gates(c), "void"),
        (gates(car), "wrong_item"),
        (exit(b), "left"),
        (gates(b), "admitted"),
        (gates(b), "duplicate"),
        (with(scan(car), "items", json!(["parking"])), "admitted"),
    ];
    for (step, (request, verdict)) in steps.into_iter().enumerate() {
        assert_eq!(says(office, request).await, verdict, "step {step}");
    }
    // The last of them has lost the ticket, and is looked up.
    let by_name = json!({ "op": "scan", "sale": sale("s"), "count": 3 });
    assert_has(&office.ask(by_name).await, json!({ "verdict": "admitted", "places": [[5, 1]] }));
    assert_eq!(says(office, gates(d)).await, "duplicate");

    // The three who are left move to better seats. They are inside already, and their old codes are void.
    let to = json!({ "item": "arena", "seats": ["2A", "2B", "2C", "2D"], "price": 150 });
    let upgrade = json!({ "op": "upgrade", "sale": sale("s"), "line": "2", "to": to, "codes": true });
    let upgraded = office.until(upgrade, json!({ "outcome": "confirmed", "total": 300 })).await;
    let mut verdicts = vec![says(office, scan(a)).await];
    for code in codes(&upgraded) {
        verdicts.push(says(office, scan(&code)).await);
    }
    assert_eq!(verdicts, ["void", "duplicate", "duplicate", "duplicate", "admitted"]);

    let audit = office
        .ask(json!({ "op": "audit", "day": "fri", "stall": "main", "id_prefix": "s", "detached": true }))
        .await;
    let book = json!({ "lines": [{ "ended": false }, { "ended": true, "ended_places": [[2, 4]] }, { "ended": false }, { "ended": false }] });
    let ledger = json!({ "balance": 620, "overpaid": 0, "ended": { "2": -400 } });
    assert_has(&audit["sales"][0], json!({ "order": book, "stock": book, "gate": book, "ledger": ledger }));
}

#[tokio::test]
async fn going_out_at_a_gate_that_missed_the_entry_lets_one_back_in_with_no_alarm() {
    let mut festival = Festival::start().await;
    let (mut entrance, mut exit) = tokio::join!(festival.gate("entrance"), festival.gate("exit"));
    exit.go_offline(&festival.cluster).await;
    let party =
        sell(&mut festival.office, "s", &[json!({ "item": "arena", "together": 3, "price": 1 })]).await;
    for code in &party {
        assert_eq!(says(&mut entrance, scan(code)).await, "admitted");
    }
    // The clocks order scans that did not see each other, and count in milliseconds.
    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    assert_eq!(says(&mut exit, with(scan(&party[2]), "exit", true)).await, "left");
    exit.go_online(&festival.cluster, ALL).await;
    entrance.until(ticket("s"), json!({ "ticket": { "inside": [[1, 2]] } })).await;
    assert_eq!(says(&mut entrance, scan(&party[2])).await, "admitted");
    let shown = entrance.ask(ticket("s")).await;
    assert_has(&shown["ticket"]["scans"], json!(vec![json!({ "flagged": false }); 5]));
    entrance.sync().await;
    festival.alarms(0).await;
}

#[tokio::test]
async fn a_pass_admits_once_on_each_of_its_days_and_a_refund_reaches_them_all() {
    let festival = Festival::start().await;
    let mut gate = festival.gate("gate").await;
    let mut till = Staff::join_as(&festival.cluster, "till", north(), "supervisor").await;
    let pass = |days: &[&str]| json!({ "item": "pass", "price": 90, "days": days, "unlimited": true });
    let [weekend, friday] = &sell(&mut till, "s", &[pass(&["fri", "sat"]), line("1A", 50)]).await[..] else {
        panic!("two admit")
    };
    let on = |day, code| with(scan(code), "day", day);
    gate.until(
        with(ticket("s"), "day", "sat"),
        json!({ "ticket": { "lines": [{ "admits": true }, { "admits": false }] } }),
    )
    .await;
    for (day, code, verdict) in [
        ("fri", weekend, "admitted"),
        ("fri", weekend, "duplicate"),
        ("sat", weekend, "admitted"),
        ("sun", weekend, "wrong_day"),
        ("sat", friday, "wrong_day"),
    ] {
        assert_eq!(says(&mut gate, on(day, code)).await, verdict, "{day}");
    }
    gate.sync().await;
    let order = json!({ "op": "order", "sale": sale("s"), "admitted": true });
    till.until(order, json!({ "order": { "admitted": { "fri": [[1, 1]], "sat": [[1, 1]] } } })).await;

    // The sale is not on Sunday's list, and the upgrade puts its line there.
    let upgrade =
        json!({ "op": "upgrade", "sale": sale("s"), "line": "2", "to": pass(&["sun"]), "codes": true });
    let sunday = codes(&till.ask(upgrade).await).remove(0);
    let sundays = with(ticket("s"), "day", "sun");
    gate.until(sundays.clone(), json!({ "ticket": { "listed": false, "lines": [{ "admits": true }] } }))
        .await;
    assert_has(&gate.ask(on("sun", &sunday)).await, json!({ "verdict": "admitted", "on_trust": false }));

    assert_has(&till.ask(json!({ "op": "refund", "sale": sale("s") })).await, json!({ "total": 180 }));
    gate.until(sundays, json!({ "ticket": { "lines": [{ "ended": true }] } })).await;
    for (day, code) in [("fri", weekend), ("sat", weekend), ("sun", &sunday)] {
        assert_eq!(says(&mut gate, on(day, code)).await, "void", "{day}");
    }
}

#[tokio::test]
async fn the_gateway_signs_codes_and_says_who_came_and_what_was_taken() {
    let festival = Festival::start().await;
    let mut gate = festival.gate("gate").await;
    let (_gateway, shop) = Gateway::start(&festival.cluster).await;
    let two = json!({ "item": "arena", "together": 2, "price": 100 });
    let sold = shop
        .post("/v1/sales", "sale", &json!({ "sale": sale("w"), "lines": [two], "tender": "card" }))
        .await
        .body;
    let order = format!("/v1/orders/{}", sold["sale"].as_str().unwrap());
    shop.post("/v1/refunds", "refund", &json!({ "sale": sale("w"), "places": [1], "tender": "card" })).await;
    let [code] = &codes(&shop.get(&format!("{order}/codes")).await.body)[..] else { panic!("one is valid") };
    assert_has(&gate.ask(scan(code)).await, json!({ "verdict": "admitted", "place": 2 }));
    let admitted = json!({ "order": { "admitted": { "fri": [[2, 1]] } } });
    eventually("the scan", async || has(&shop.get(&format!("{order}?admitted=true")).await.body, &admitted))
        .await;
    let sums = json!([{ "tender": "card", "payments": 2, "taken": 200, "paid_out": 100 }]);
    assert_has(&shop.get("/v1/takings?day=fri").await.body, json!({ "total": 100, "takings": sums }));
}
