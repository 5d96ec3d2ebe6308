//! Units come back from a till that is out of reach: by an operator's word, or by a refund that outruns its sale.

use seamline_device::Error;
use serde_json::json;

use crate::harness::*;
use crate::placement::{FORCE, change};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_devices_units_are_released_after_a_warning_and_a_sale_that_turns_up_raises_the_alarm() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let mut lost = Staff::join(&cluster, "lost", north()).await;
    let shirts = |op, count| json!({ "op": op, "scope": "tour", "item": "shirt", "count": count });
    lost.until(shirts("hold", 10), json!({ "outcome": "held" })).await;
    lost.sell("received", &[json!({ "scope": "tour", "item": "shirt", "price": 5 })]).await;
    lost.hold("1A").await;
    lost.hold("1B").await;
    lost.sync().await;
    lost.go_offline(&cluster).await;
    lost.sell("unreceived", &[line("1A", 10)]).await;

    let release = |flags: &str| cluster.command("cluster", &format!("release lost --cluster . {flags}"));
    assert_fails(&mut release("--accept-selling-twice"), "revoke it first").await;
    cluster.order("revoke lost").await;
    assert_fails(&mut release("--no-wait"), "SOLD TWICE").await;
    let said = output_of(&mut release("--accept-selling-twice")).await;
    assert!(said.contains("9 tour:shirt") && said.contains("Released 11 units"), "{said}");
    office.until_stock("tour", "shirt", json!({ "free": 9, "held": 0, "sold": 1, "alarms": [] })).await;
    office.sell("again", &[line("1A", 10), line("1B", 10)]).await;
    let alarms = async || cluster.report(1).await.unwrap().status.counters.double_spends;
    assert_eq!(alarms().await, 0);

    cluster.order("reinstate lost").await;
    lost.go_online(&cluster, &[1]).await;
    for id in ["unreceived", "again"] {
        office.until(json!({ "op": "order", "sale": sale(id) }), json!({})).await;
    }
    eventually("the right and the seat to raise the alarm", async || alarms().await == 2).await;
    lost.until(json!({ "op": "holdings" }), json!({ "rights": [] })).await;
    let listed = cluster.alarms().await;
    assert!(listed.starts_with("Alarms: 2\n") && listed.contains("Double Spend: lost"), "{listed}");
    assert!(listed.contains("Look for 1A in"), "{listed}");
}

#[tokio::test]
async fn a_hand_back_of_released_units_raises_no_alarm_even_once_the_rest_of_their_right_is_refunded() {
    let cluster = Cluster::start(3).await;
    let office = cluster.operator("office", north()).await;
    stock_up(&office, north()).await;
    let lost = cluster.device("lost", north()).await;
    hold_shirts(&lost, north(), 10).await;
    let sold = sell_held_shirt(&lost, north()).await.value;
    in_time("a sync", lost.sync()).await.unwrap();
    cluster.let_reach(&lost, &[]);
    lost.hand_back(north(), "shirt").await.unwrap();
    cluster.order("revoke lost").await;
    let said = change(&cluster, &format!("release lost {FORCE}")).await;
    assert!(said.contains("Released 9 units"), "{said}");
    let has_out = async |count| {
        let report = office.item_report(north(), "shirt").await.unwrap().unwrap();
        report.stock - report.free == count
    };
    eventually("the released units", async || has_out(1).await).await;
    let refund = office.transact(|tx| {
        tx.refund(&sold);
        Ok::<_, Error>(())
    });
    receipt(&refund.await.unwrap()).await;
    eventually("the refunded unit", async || has_out(0).await).await;
    cluster.order("reinstate lost").await;
    cluster.let_reach(&lost, &[1, 2, 3]);
    bump(&lost, north(), "back").await;
    for host in 1..=3 {
        until_count(&cluster.device_at(&format!("witness-{host}"), north(), host).await, north(), "back", 1)
            .await;
    }
    let rights = office.fetch(north(), &[], &["$right/"]).await.unwrap().entries;
    let twice: u64 = rights.iter().filter_map(|it| Some(it.row.usage.as_ref()?.twice.len())).sum();
    assert_eq!(twice, 9, "the hand-back has met the release");

    crate::stolen_tills::until_alarms(&cluster, 0, "").await;
    assert_eq!(office.item_report(north(), "shirt").await.unwrap().unwrap().alarms, []);
    assert_eq!(cluster.report(1).await.unwrap().status.counters.double_spends, 0);
}

#[tokio::test]
async fn a_refund_that_arrives_before_its_sale_takes_effect_once_the_sale_does() {
    let cluster = Cluster::start(3).await;
    let (office, till) = (cluster.operator("office", north()).await, cluster.device("till", north()).await);
    for scope in [north(), tour()] {
        stock_up(&office, scope).await;
        hold_shirts(&till, scope, 2).await;
        cluster.let_reach(&till, &[]);
        let spend = sell_held_shirt(&till, scope).await.value;
        let refund = office.transact(|tx| {
            tx.refund(&spend);
            Ok::<_, Error>(())
        });
        receipt(&refund.await.unwrap()).await;
        let has_waiting =
            async || !office.fetch(north(), &[], &["$return/early/"]).await.unwrap().entries.is_empty();
        eventually("the refund to wait", has_waiting).await;

        cluster.let_reach(&till, &[1, 2, 3]);
        let is_free = async || {
            let report = office.item_report(scope, "shirt").await.unwrap().unwrap();
            spend.units.is_subset(&report.free_units) && !has_waiting().await
        };
        eventually("the unit to be free", is_free).await;
    }
}
