//! The roles in `docs/roles.toml` are enough for ticketing, and let no device undo another's sale or its own.

use futures::future::join_all;
use seamline_core::protocol::{ToDevice, ToServer, Upload};
use seamline_core::{Dot, Edit, Op, RunId, Scope};
use seamline_device::{Device, Entry, Error, Forbidden};
use serde_json::json;

use crate::harness::*;

fn write(scope: Scope, key: &str, replaces: Vec<Dot>) -> Edit {
    Edit { scope, key: key.to_owned(), op: Op::Write { replaces, value: vec![u8::MAX; 4].into() } }
}

/// A device at each server.
async fn auditors(cluster: &Cluster) -> Vec<Device> {
    join_all(
        (1..=3).map(async |server| cluster.device_at(&format!("auditor-{server}"), north(), server).await),
    )
    .await
}

/// All four books, once every server has so many rows of them.
async fn books(auditors: &[Device], count: usize) -> Vec<Entry> {
    let mut books = Vec::new();
    for auditor in auditors {
        eventually("a server to have the rows", async || {
            books =
                auditor.fetch(north(), &[], &["gate/", "ledger/", "order/", "stock/"]).await.unwrap().entries;
            books.len() >= count
        })
        .await;
    }
    books
}

#[tokio::test]
async fn they_are_enough_for_ticketing_and_no_more() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _shop = Staff::open_shop(&cluster, "office", north()).await;
    stock_up(&cluster.operator("south-office", south()).await, south()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    let mut supervisor = Staff::join_as(&cluster, "supervisor", south(), "supervisor").await;
    let watch_orders = json!({ "op": "watch_orders", "day": "fri", "stall": "main" });
    till.ask(watch_orders.clone()).await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;

    till.sell("s", &[line("1A", 100), json!({ "scope": "tour", "item": "shirt", "count": 1, "price": 15 })])
        .await;
    till.ask(json!({ "op": "note", "sale": sale("s"), "text": "step-free" })).await;
    gate.until(json!({ "op": "scan", "sale": sale("s") }), json!({ "verdict": "admitted" })).await;
    let refund = json!({ "op": "refund", "sale": sale("s") });
    assert_eq!(gate.error(watch_orders).await, "rejected");
    assert_eq!(till.error(refund.clone()).await, "rejected");
    let hoard = till.ask(json!({ "op": "hold", "scope": "south", "item": "shirt", "count": 1 })).await;
    assert_has(&hoard, json!({ "reason": "not_allowed" }));

    let to = json!({ "scope": "north", "item": "arena", "seats": ["1B"], "price": 200 });
    let upgrade = json!({ "op": "upgrade", "sale": sale("s"), "line": "1", "to": to });
    supervisor.until(upgrade, json!({ "outcome": "confirmed" })).await;
    supervisor.until(refund, json!({ "total": 215 })).await;
    gate.until(json!({ "op": "scan", "sale": sale("s") }), json!({ "verdict": "void" })).await;

    till.go_offline(&cluster).await;
    let pending = json!({ "op": "sell", "sale": sale("p"), "lines": [line("1C", 100)], "pending": true });
    assert_has(&till.ask(pending).await, json!({ "outcome": "pending" }));
    let mut till = till.restart(&cluster, || ()).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    gate.until(json!({ "op": "scan", "sale": sale("p") }), json!({ "verdict": "admitted" })).await;
}

#[tokio::test]
async fn no_device_can_remove_replace_or_hide_the_sale_of_another() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _shop = Staff::open_shop(&cluster, "office", north()).await;
    let auditors = auditors(&cluster).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.sell("s", &[line("1A", 100)]).await;
    let before = books(&auditors, 4).await;
    let (ticket, order) = (&before[0].key, &before[2].key);

    for role in ["gate", "inspector", "till", "supervisor", "gateway"] {
        let thief = RawDevice::join_as(&cluster, north(), role).await;
        let own_ticket = format!("gate/fri/north/fri/main/free~0000001{}/", thief.id.tag());
        let mut attempts =
            vec![write(tour(), &own_ticket, vec![]), write(north(), &format!("{order}pending"), vec![])];
        for Entry { key, row, .. } in &before {
            let removal = Edit { scope: north(), key: key.clone(), op: Op::Remove { replaces: row.dots() } };
            attempts.extend([
                removal,
                write(north(), key, row.dots()),
                write(north(), key, vec![]),
                add(north(), key),
            ]);
        }
        if matches!(role, "gate" | "inspector") {
            attempts.push(write(north(), &own_ticket, vec![]));
        }
        if matches!(role, "gate" | "inspector" | "till") {
            attempts.push(write(north(), &format!("{ticket}end/1/0000001{}", thief.id.tag()), vec![]));
        }
        for edit in attempts {
            let reason = thief.upload(&cluster, 1, vec![edit.clone()]).await.unwrap_err();
            assert!(reason.contains("may not write"), "{role} was told {reason:?} of {edit:?}");
        }
    }
    assert_eq!(books(&auditors, 4).await, before);

    // What they may add to it must not make it unreadable.
    for (role, key) in [("gate", format!("{ticket}scan/")), ("till", format!("{order}note/"))] {
        let vandal = RawDevice::join_as(&cluster, north(), role).await;
        let rubbish = write(north(), &format!("{key}x~0000001{}", vandal.id.tag()), vec![]);
        vandal.upload(&cluster, 1, vec![rubbish]).await.unwrap();
    }
    books(&auditors, 6).await;
    assert_has(
        &till.ask(json!({ "op": "order", "sale": sale("s") })).await,
        json!({ "order": { "state": "confirmed" } }),
    );
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    assert_has(&gate.ask(json!({ "op": "scan", "sale": sale("s") })).await, json!({ "verdict": "admitted" }));
}

#[tokio::test]
async fn a_tampered_till_cannot_take_back_what_it_has_a_receipt_for() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let auditors = auditors(&cluster).await;
    let till = RawDevice::join_as(&cluster, north(), "till").await;
    let key = format!("ledger/fri/main/s~0000001{}/", till.id.tag());
    let takings = Edit { op: Op::Write { replaces: vec![], value: "4500".into() }, ..add(north(), &key) };
    till.upload(&cluster, 1, vec![takings.clone()]).await.unwrap();
    let before = books(&auditors, 1).await;
    till.upload(&cluster, 2, vec![takings]).await.unwrap();

    let removal = Edit { op: Op::Remove { replaces: vec![] }, ..add(north(), &key) };
    for edit in [removal, write(north(), &key, vec![]), write(north(), &key, before[0].row.dots())] {
        let mut session = till.welcomed(&cluster, 3).await;
        let upload = Upload { run: RunId(1), first: 2, groups: vec![vec![edit]] };
        session.sender.send(&ToServer::Upload(upload)).await.unwrap();
        let goodbye = session.answer(|it| matches!(it, ToDevice::Receipt(_))).await.unwrap_err();
        assert!(format!("{goodbye:?}").contains("may only create"), "{goodbye:?}");
    }
    assert_eq!(books(&auditors, 1).await, before);
}

#[tokio::test]
async fn a_key_is_created_once_in_a_run_and_a_later_run_raises_an_alarm() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let _shop = Staff::open_shop(&cluster, "office", north()).await;
    let auditors = auditors(&cluster).await;
    let clerk = cluster.device_as("clerk", north(), "till").await;
    let key = format!("ledger/fri/main/x{}/", clerk.identity().device.tag());
    let create = async || clerk.transact(|tx| tx.put(north(), &key, "4500")).await;
    receipt(&create().await.unwrap()).await;
    assert!(matches!(create().await, Err(Error::Forbidden(Forbidden::Change(..)))));

    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.sell("s", &[line("1A", 100)]).await;
    let ticket = books(&auditors, 5).await.swap_remove(0).key;
    let mut till = till.restart(&cluster, || ()).await;
    till.ask(json!({ "op": "commit", "edits": [{ "set": ticket, "value": "~~~", "greatest": true }] })).await;
    till.ask(json!({ "op": "note", "sale": sale("s"), "text": "comes after it" })).await;
    assert_eq!(books(&auditors, 6).await[0].row.versions.len(), 2);

    let alarms = output_of(&mut cluster.command("status", "alarms --cluster .")).await;
    assert!(alarms.contains("Second Creation"), "{alarms}");
    let mut gate = Staff::join_as(&cluster, "gate", north(), "gate").await;
    gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
    assert_has(&gate.ask(json!({ "op": "scan", "sale": sale("s") })).await, json!({ "verdict": "admitted" }));
}
