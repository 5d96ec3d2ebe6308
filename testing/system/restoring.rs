//! Backing up a cluster while it runs, losing it, and selling on from the backup without selling anything twice.

mod large;
mod partial;

use std::fs;
use std::ops::Range;
use std::time::Duration;

use seamline_core::protocol::{Hello, ToDevice, ToServer, Upload};
use seamline_core::rights::{ClaimId, Grant, Return};
use seamline_core::{DeviceId, Edit, HolderId, Incarnation, LifeId, Op, Scope, Units};
use seamline_device::{Device, Error, Options};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;

/// Why a frozen unit is refused. It is not known to be sold.
const FROZEN: &str = "none_now";

pub async fn back_up(cluster: &Cluster) {
    output_of(&mut cluster.command("backup", "backup.bin --cluster .")).await;
}

/// Restores and founds the cluster, and ends its recovery at once. So what absent devices had delivered since the backup is lost.
pub async fn restore(cluster: &mut Cluster, server_count: u16, old: &str) {
    restore_with(cluster, server_count, old, "").await;
    found(cluster, &Vec::from_iter(1..=server_count)).await;
    wait_for_nobody(cluster).await;
}

pub async fn wait_for_nobody(cluster: &Cluster) {
    cluster.order("recovery --accept-losing-edits").await;
}

/// The alarms, but for those that name what that flag gave up.
pub async fn unaccepted_alarms(cluster: &Cluster) -> String {
    let shown = cluster.alarms().await;
    let (count, rest) = shown.strip_prefix("Alarms: ").and_then(|it| it.split_once('\n')).expect(&shown);
    let (accepted, others): (Vec<_>, Vec<_>) =
        rest.lines().partition(|it| it.contains("A recovery from a restore has ended without"));
    format!("Alarms: {}\n{}\n", count.parse::<usize>().unwrap() - accepted.len(), others.join("\n"))
}

/// Kills every server, and moves its files to `old`. The restored ones take their places, not yet started.
pub async fn restore_with(cluster: &mut Cluster, server_count: u16, old: &str, flags: &str) {
    let mut names = vec!["cluster.toml".to_owned()];
    for server in 1..=server_count {
        cluster.kill(server).await;
        names.extend([format!("server-{server}.pem"), format!("data-{server}")]);
    }
    let into = format!("{old}-restored");
    output_of(&mut cluster.command("restore", &format!("backup.bin --cluster . --into {into} {flags}")))
        .await;
    fs::create_dir(cluster.path(old)).unwrap();
    for name in names {
        fs::rename(cluster.path(&name), cluster.path(old).join(&name)).unwrap();
        fs::rename(cluster.path(&into).join(&name), cluster.path(&name)).unwrap();
    }
    fs::rename(cluster.path(&into).join("restored-from"), cluster.path("restored-from")).unwrap();
}

pub async fn found(cluster: &mut Cluster, servers: &[u16]) {
    for &server in servers {
        cluster.spawn(server, cluster.server_command(server).arg("--found"));
    }
    cluster.until_all_serve().await;
}

async fn assert_refused(staff: &mut Staff, seat: &str, reason: &str) {
    let request = json!({ "op": "sell", "sale": sale("again"), "lines": [line(seat, 10)] });
    eventually("a definite answer", async || {
        let answer = staff.ask(request.clone()).await;
        assert_eq!(answer["outcome"], "refused", "seat {seat} was sold again");
        answer["reason"] == reason
    })
    .await;
}

fn release(seat: &str) -> Value {
    json!({ "op": "release", "item": "arena", "seats": [seat] })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_that_was_sold_after_the_backup_is_sold_again_and_offline_sales_are_kept() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let mut away = Staff::join(&cluster, "away", north()).await;
    let mut gone = Staff::join(&cluster, "gone", north()).await;
    till.sell("before", &[line("1A", 10)]).await;
    gone.hold("1B").await;
    till.hold("2C").await;
    away.hold("2A").await;
    till.sync().await;
    back_up(&cluster).await;

    // All this is lost with its till: a sale of a right that is unspent in the backup, and one of a seat that is free in it.
    gone.sell("held", &[line("1B", 10)]).await;
    gone.sell("free", &[line("1C", 10)]).await;
    gone.sync().await;
    gone.stop().await;
    till.until(json!({ "op": "order", "sale": sale("free") }), json!({})).await;
    // This device, its right and its first group are all unknown to the backup.
    let mut late = Staff::join(&cluster, "late", north()).await;
    late.hold("1D").await;
    late.ask(json!({ "op": "commit", "edits": [{ "add": "lost", "amount": 1 }] })).await;
    late.sync().await;
    for (staff, id, seat) in [(&mut late, "late", "1D"), (&mut away, "away", "2A")] {
        staff.go_offline(&cluster).await;
        staff.sell(id, &[line(seat, 10)]).await;
    }
    let old_holder = till.ask(json!({ "op": "holdings" })).await["holder"].take();

    restore(&mut cluster, 3, "old").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until_stock("north", "arena", json!({ "free": 0, "held": 0, "sold": 1, "frozen": 7 })).await;
    assert_refused(&mut office, "1A", "seat_taken").await;
    for seat in ["1B", "1C", "1D", "2A", "2B"] {
        assert_refused(&mut office, seat, FROZEN).await;
    }

    // A device that was online gives up its rights, and what it showed of the lost future.
    till.until(json!({ "op": "holdings" }), json!({ "rights": [] })).await;
    till.sync().await;
    assert_ne!(till.ask(json!({ "op": "holdings" })).await["holder"], old_holder);
    assert_eq!(till.error(json!({ "op": "order", "sale": sale("free") })).await, "not_found");
    assert_refused(&mut till, "2C", FROZEN).await;

    late.go_online(&cluster, &[1]).await;
    let mut away = away.restart(&cluster, || {}).await;
    away.go_online(&cluster, &[2]).await;
    office.until_stock("north", "arena", json!({ "sold": 3, "frozen": 5, "alarms": [] })).await;
    for id in ["before", "late", "away"] {
        office.until(json!({ "op": "order", "sale": sale(id) }), json!({})).await;
    }
    assert_eq!(office.error(release("1D")).await, "rejected");

    // This seat too may have been refunded and sold again since the backup.
    office.ask(json!({ "op": "refund", "sale": sale("before") })).await;
    office.until_stock("north", "arena", json!({ "free": 0, "sold": 2, "frozen": 6 })).await;
    assert_refused(&mut office, "1A", FROZEN).await;

    office.ask(release("2B")).await;
    late.sell("released", &[line("2B", 10)]).await;
    late.ask(json!({ "op": "refund", "sale": sale("released") })).await;
    office.until_stock("north", "arena", json!({ "free": 1, "sold": 2, "frozen": 5 })).await;

    office
        .ask(json!({ "op": "add_stock", "scope": "tour", "items": [{ "item": "shirt", "count": 1 }] }))
        .await;
    away.sell("new", &[json!({ "scope": "tour", "item": "shirt", "price": 5 })]).await;
    office.until_stock("tour", "shirt", json!({ "stock": 11, "sold": 1, "frozen": 10 })).await;
    let listed = cluster.alarms().await;
    assert!(listed.starts_with("Alarms: 1\n") && listed.contains("Lost History: gone"), "{listed}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resale_whose_refund_is_lost_raises_the_alarm_and_keeps_its_seat_off_sale() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    let mut away = Staff::join(&cluster, "away", north()).await;
    till.sell("first", &[line("1A", 10)]).await;
    till.sync().await;
    back_up(&cluster).await;
    till.ask(json!({ "op": "refund", "sale": sale("first") })).await;
    till.sync().await;
    till.stop().await;
    away.hold("1A").await;
    away.go_offline(&cluster).await;
    away.sell("second", &[line("1A", 10)]).await;

    restore(&mut cluster, 3, "old").await;
    away.go_online(&cluster, &[1]).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let seat = json!({ "units": [[0, 1]] });
    office.until_stock("north", "arena", json!({ "sold": 1, "frozen": 7, "alarms": [seat, seat] })).await;
    let is_counted = async || cluster.report(1).await.unwrap().status.counters.double_spends == 1;
    eventually("the alarm to be counted", is_counted).await;
    let listed = output_of(&mut cluster.command("status", "alarms --cluster .")).await;
    assert!(listed.contains("Double Spend: north:arena. 1 unit may have two buyers"), "{listed}");
    assert!(!listed.contains("Ticket Without Stock"), "{listed}");

    // The operator makes the lost refund again. The seat is still the second customer's.
    office.ask(json!({ "op": "refund", "sale": sale("first") })).await;
    office.until_stock("north", "arena", json!({ "sold": 1, "frozen": 7, "alarms": [] })).await;
    assert_eq!(office.error(release("1A")).await, "rejected");
    office.ask(json!({ "op": "refund", "sale": sale("second") })).await;
    office.until_stock("north", "arena", json!({ "sold": 0, "frozen": 8 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_sale_of_stock_that_was_released_and_dealt_again_is_not_freed_when_the_site_gives_it_back() {
    let mut cluster = Cluster::start(3).await;
    let mut away = Staff::join(&cluster, "away", north()).await;
    let create =
        json!({ "op": "create_items", "scope": "tour", "items": [{ "item": "cap", "count": 1000 }] });
    let caps = |count| json!({ "scope": "tour", "item": "cap", "count": count, "price": 5 });
    away.until(create, json!({})).await;
    back_up(&cluster).await;
    away.until(
        json!({ "op": "hold", "scope": "tour", "item": "cap", "count": 3 }),
        json!({ "outcome": "held" }),
    )
    .await;
    away.go_offline(&cluster).await;
    away.sell("late", &[caps(3)]).await;

    restore(&mut cluster, 3, "old").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until(json!({ "op": "release", "scope": "tour", "item": "cap", "count": 1000 }), json!({})).await;
    office.sell("early", &[caps(1)]).await;
    away.go_online(&cluster, &[1]).await;
    let is_counted = async || cluster.report(1).await.unwrap().status.counters.double_spends > 0;
    eventually("the alarm to be counted", is_counted).await;

    office.ask(json!({ "op": "refund", "sale": sale("early") })).await;
    office.sell("rest", &[caps(997)]).await;
    office.until_stock("tour", "cap", json!({ "free": 0, "held": 0, "sold": 1000, "alarms": [] })).await;
    office.ask(json!({ "op": "refund", "sale": sale("late") })).await;
    office.until_stock("tour", "cap", json!({ "sold": 997, "frozen": 3 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stock_that_was_dealt_to_sites_is_frozen_too() {
    let mut cluster = Cluster::start(3).await;
    let (mut till, mut away) =
        tokio::join!(Staff::join(&cluster, "till", north()), Staff::join(&cluster, "away", north()));
    let create =
        |item| json!({ "op": "create_items", "scope": "tour", "items": [{ "item": item, "count": 1000 }] });
    let caps = |count| json!({ "scope": "tour", "item": "cap", "count": count, "price": 5 });
    till.until(create("cap"), json!({})).await;
    till.sell("before", &[caps(10)]).await;
    till.sync().await;
    back_up(&cluster).await;

    let hold = json!({ "op": "hold", "scope": "tour", "item": "cap", "count": 3 });
    away.until(hold, json!({ "outcome": "held" })).await;
    away.go_offline(&cluster).await;
    away.sell("late", &[caps(3)]).await;

    restore(&mut cluster, 3, "old").await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until_stock("tour", "cap", json!({ "free": 0, "held": 0, "sold": 10, "frozen": 990 })).await;
    let again = json!({ "op": "sell", "sale": sale("again"), "lines": [caps(1)] });
    office.until(again, json!({ "reason": FROZEN })).await;

    away.go_online(&cluster, &[2]).await;
    office.ask(json!({ "op": "refund", "sale": sale("before") })).await;
    office.until_stock("tour", "cap", json!({ "free": 0, "sold": 3, "frozen": 997 })).await;
    office.ask(json!({ "op": "release", "scope": "tour", "item": "cap", "count": 997 })).await;
    for (id, count) in [("first", 1), ("second", 1), ("rest", 995)] {
        office.sell(id, &[caps(count)]).await;
    }
    office.until_stock("tour", "cap", json!({ "free": 0, "held": 0, "sold": 1000, "alarms": [] })).await;

    office.until(create("scarf"), json!({})).await;
    office.sell("scarves", &[json!({ "scope": "tour", "item": "scarf", "count": 1000, "price": 5 })]).await;
    office.until_stock("tour", "scarf", json!({ "free": 0, "sold": 1000 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_load_is_one_cut_though_no_server_has_every_scope() {
    let mut cluster = Cluster::start_tuned(6, "page_bytes = 4096").await;
    let (northern, southern) = tokio::join!(cluster.device("one", north()), cluster.device("two", south()));
    let scopes = [tour(), north(), south()];
    let sell = async || {
        for device in [&northern, &southern].into_iter().cycle() {
            let sale = device.commit(|tx| {
                let key = format!("order/{}", tx.dot());
                scopes.iter().try_for_each(|&scope| tx.put(scope, &key, "paid").and(tx.add(scope, "sold", 1)))
            });
            sale.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    let back_up_midway = async {
        eventually("some sales", async || count(&northern, north(), "sold") > 500).await;
        in_time("a sync", northern.sync()).await.unwrap();
        back_up(&cluster).await;
    };
    tokio::select! {
        () = sell() => {}
        () = back_up_midway => {}
    }
    tokio::join!(northern.close(), southern.close());

    // A server that gets no data copies it.
    restore_with(&mut cluster, 6, "old", "").await;
    fs::remove_dir_all(cluster.path("data-4")).unwrap();
    found(&mut cluster, &[1, 2, 3, 4, 5, 6]).await;
    wait_for_nobody(&cluster).await;
    let (one, two) = tokio::join!(cluster.device("three", north()), cluster.device_at("four", south(), 4));
    in_time("a sync", two.sync()).await.unwrap();
    let sales = |device: &seamline_device::Device, scope: Scope| {
        let orders = device.read(|view| Ok::<_, Error>(view.scan(scope, "order/")?.len() as i64)).unwrap();
        [orders, count(device, scope, "sold")]
    };
    let counts = [sales(&one, tour()), sales(&one, north()), sales(&two, south())].concat();
    assert!(counts[0] > 250 && counts.iter().all(|count| *count == counts[0]), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_restore_of_a_backup_is_a_cluster_apart() {
    let mut cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "first").await;
    till.until(release("1A"), json!({})).await;
    till.hold("1A").await;

    // Old files cannot be mixed with new ones, and an old server is not listened to.
    restore_with(&mut cluster, 3, "second", "").await;
    let mixed = |files: &str| cluster.command("server", files);
    let old_data = "--config cluster.toml --identity server-3.pem --data second/data-3";
    assert_fails(&mut mixed(old_data), "it belongs to").await;
    let old_identity = "--config cluster.toml --identity second/server-3.pem --data second/data-3";
    assert_fails(&mut mixed(old_identity), "different incarnations").await;
    found(&mut cluster, &[1, 2]).await;
    let mut old = cluster.server_command(3);
    cluster.spawn(3, old.current_dir(cluster.path("second")));
    till.until(json!({ "op": "holdings" }), json!({ "rights": [] })).await;
    till.ask(json!({ "op": "commit", "edits": [{ "add": "kept", "amount": 1 }] })).await;
    till.sync().await;
    eventually("the old server to start", async || cluster.report(3).await.is_some()).await;
    sleep(Duration::from_secs(1)).await;
    assert!(cluster.report(3).await.unwrap().status.peers.iter().all(|peer| peer.silent_ms.is_none()));
    assert!(cluster.report(1).await.unwrap().status.peers[1].silent_ms.is_none());

    cluster.kill(3).await;
    found(&mut cluster, &[3]).await;
    wait_for_nobody(&cluster).await;
    assert_refused(&mut till, "1A", FROZEN).await;

    // The cluster can be changed like any other.
    output_of(&mut cluster.command("cluster", "add-scope east --hosts 1,2,3 --cluster .")).await;
    let reader = cluster.device("reader", "east".parse().unwrap()).await;
    receipt(&bump(&reader, tour(), "kept").await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_is_damaged_or_cut_short_is_refused() {
    let cluster = Cluster::start(3).await;
    Staff::open_shop(&cluster, "till", north()).await.stop().await;
    back_up(&cluster).await;
    let intact = fs::read(cluster.path("backup.bin")).unwrap();
    let flipped = |at: usize| [&intact[..at], &[intact[at] ^ 1], &intact[at + 1..]].concat();
    let last = intact.len() - 1;
    let cases = [
        (flipped(last / 2), "damaged"),
        (flipped(last), "damaged"),
        (intact[..last].to_vec(), "damaged"),
        (flipped(24), "format"),
    ];
    for (bytes, complaint) in cases {
        fs::write(cluster.path("backup.bin"), bytes).unwrap();
        assert_fails(&mut cluster.command("restore", "backup.bin --cluster . --into new"), complaint).await;
        assert_eq!(fs::read_dir(cluster.path("new")).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn a_restore_lets_no_revoked_device_back_in() {
    let mut cluster = Cluster::start(3).await;
    let (stolen, honest) = (cluster.device("stolen", north()).await, cluster.device("honest", north()).await);
    cluster.order("revoke stolen").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;

    receipt(&bump(&stolen, north(), "sold").await).await;
    bump(&honest, north(), "sold").await;
    in_time("a cut", honest.sync()).await.unwrap();
    assert_eq!(count(&honest, north(), "sold"), 1);
    cluster.order("reinstate stolen").await;
    until_count(&honest, north(), "sold", 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_sale_is_only_of_what_its_device_may_sell_and_takes_no_other_items_stock() {
    let mut cluster = Cluster::start_with(3, "[role.clerk]\nsell = [\"@home:\"]\nhold_max = 10\n").await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let create = |item| json!({ "op": "create_items", "items": [{ "item": item, "count": 5 }] });
    office.until(create("old"), json!({})).await;
    let raw = RawDevice::join_as(&cluster, north(), "clerk").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    office.until(create("new"), json!({})).await;

    let (units, incarnation) = (Units::from(0..1 << 62), Incarnation::FIRST);
    let grant = |device, scope, item: &str, number| {
        let holder = HolderId::of_life(device, LifeId(1));
        Grant { scope, item: item.into(), lender: scope, number, holder, claim: ClaimId(1), incarnation }
    };
    let spend = |grant: Grant| Edit {
        scope: north(),
        key: grant.right_key(),
        op: Op::Spend(units.clone(), Vec::new()),
    };
    let sell_out = |device, scope, item: &str, number| spend(grant(device, scope, item, number));
    let of_nowhere = Grant { scope: "nowhere".parse().unwrap(), ..grant(raw.id, north(), "old", 1) };
    for edit in
        [sell_out(raw.id, tour(), "shirt", 1), sell_out(DeviceId(7), north(), "old", 1), spend(of_nowhere)]
    {
        let reason = raw.upload(&cluster, 1, vec![edit]).await.unwrap_err();
        assert!(reason.contains("never granted"), "{reason}");
    }
    let told = Return::late_sale(grant(raw.id, north(), "old", 1), units.clone()).edit();
    for edit in [Edit { scope: tour(), ..told.clone() }, told] {
        let reason = raw.upload(&cluster, 1, vec![edit]).await.unwrap_err();
        assert!(reason.contains("cannot be edited that way"), "{reason}");
    }
    let edits = vec![sell_out(raw.id, north(), "new", 2), sell_out(raw.id, north(), "old", 3)];
    raw.upload(&cluster, 1, raw.with_seals(&cluster, edits)).await.unwrap();
    office.until_stock("north", "old", json!({ "sold": 5 })).await;
    office.until_stock("north", "new", json!({ "sold": 5 })).await;
    office.until_stock("tour", "shirt", json!({ "frozen": 10 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_a_late_group_has_created_cannot_be_rewritten_under_a_lower_number() {
    let mut cluster = Cluster::start_with(3, "[role.clerk]\ncreate = [\"@home:\"]\n").await;
    let raw = RawDevice::join_as(&cluster, north(), "clerk").await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;

    let late = Hello { late_runs: vec![Range { start: 9, end: 10 }], ..hello(vec![RUN]) };
    let (mut session, _) = raw.greeted_with(&cluster, 1, &late).await;
    let groups = vec![vec![blind_write(north(), "sale", b"paid".into())]];
    session.sender.send(&ToServer::Upload(Upload { run: RUN, first: 9, groups })).await.unwrap();
    session.until(|message| matches!(message, ToDevice::Receipt(_))).await.unwrap();
    let reason = raw.upload(&cluster, 1, vec![blind_write(north(), "sale", Vec::new())]).await.unwrap_err();
    assert!(reason.contains("may only create"), "{reason}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frozen_stock_is_released_in_bulk_after_a_warning() {
    let mut cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sell("before", &[line("1A", 10)]).await;
    office.sync().await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;

    let release = |flags: &str| cluster.command("release-frozen", &format!("--cluster . {flags}"));
    assert_fails(&mut release("--except nothing"), "SOLD TWICE").await;
    let said = output_of(&mut release("--except shirt --accept-selling-twice")).await;
    assert!(said.contains("Released 7 units"), "{said}");
    office.until_stock("north", "arena", json!({ "free": 7, "sold": 1 })).await;
    office.until_stock("tour", "shirt", json!({ "frozen": 10 })).await;
    output_of(&mut release("--accept-selling-twice")).await;
    office
        .sell(
            "after",
            &[line("1B", 10), json!({ "scope": "tour", "item": "shirt", "count": 10, "price": 5 })],
        )
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_and_its_old_copy_bring_each_group_back_once() {
    let mut cluster = Cluster::start(3).await;
    let mut device = cluster.device("till", north()).await;
    back_up(&cluster).await;
    cluster.let_reach(&device, &[]);
    eventually("the till to be offline", async || device.status().unwrap().server.is_none()).await;
    // Two runs, each of more groups than are uploaded or looked up at a time.
    for _ in 0..2 {
        device.close().await;
        let proxy = Some(cluster.proxy_for("till").parse().unwrap());
        device = Device::open(Options { proxy, ..Options::new(cluster.path("till")) }).await.unwrap();
        for _ in 0..1499 {
            device.commit(|tx| tx.add(north(), "sold", 1)).unwrap();
        }
        bump(&device, north(), "sold").await;
    }
    fs::create_dir(cluster.path("copy")).unwrap();
    for file in fs::read_dir(cluster.path("till")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), cluster.path("copy").join(file.file_name())).unwrap();
    }
    cluster.let_reach(&device, &[1]);
    in_time("a sync", device.sync()).await.unwrap();
    cluster.let_reach(&device, &[]);
    eventually("the till to be offline", async || device.status().unwrap().server.is_none()).await;
    bump(&device, north(), "sold").await;

    restore(&mut cluster, 3, "old").await;
    cluster.let_reach(&device, &[1]);
    in_time("a sync", device.sync()).await.unwrap();
    assert_eq!(count(&device, north(), "sold"), 3001);
    device.close().await;

    let copy = Device::open(Options::new(cluster.path("copy"))).await.unwrap();
    in_time("a sync", copy.sync()).await.unwrap();
    assert_eq!(count(&copy, north(), "sold"), 3001);
}

#[tokio::test]
async fn going_back_is_refused_with_what_to_do_instead_and_makes_nothing() {
    let cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    let mut restore = cluster.command("restore", "backup.bin --cluster . --into new --go-back");
    assert_fails(&mut restore, "`revoke` and `discard` it").await;
    assert!(!cluster.path("new").exists());
}
