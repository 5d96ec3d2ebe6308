//! A device syncs only for a reason, and every answer waits for what it read.

use seamline_core::protocol::{Cut, Page, Read, ToDevice, ToServer};
use seamline_core::{DeviceId, Op, codec};
use seamline_device::*;

use crate::bench::*;

/// It holds all of its home, and looks at none of that. Its syncs wait for the test.
fn incurious() -> Bench {
    let mut bench = Bench::online();
    news(&mut bench, "ticket/1", "valid");
    bench.is_eager = false;
    bench.holds_syncs = true;
    bench
}

fn news(bench: &mut Bench, key: &str, value: &'static str) {
    bench.cut(&[], vec![(FIRST_SHAPE, vec![register(key, value)])]);
}

#[test]
fn cuts_that_nobody_looks_at_share_one_sync_a_second() {
    let mut bench = incurious();
    bench.replica.add_query(vec![Shape::new(home(), "other/")]);
    for _ in 0..9 {
        news(&mut bench, "ticket/1", "void");
        assert_eq!(bench.replica.view().get(home(), "ticket/2"), Ok(None));
        bench.idle_ms(100);
        assert_eq!(bench.held_sync, None);
    }
    bench.idle_ms(100);
    bench.end_sync();
    assert_eq!(bench.shown(), ["ticket/1=void"]);
}

fn watching_every_500_ms() -> Bench {
    let (mut bench, shape) = (Bench::new(), Shape::new(home(), ""));
    bench.replica.watch(shape.clone(), std::time::Duration::from_millis(500)).unwrap();
    bench.connect();
    bench.is_eager = false;
    bench.holds_syncs = true;
    bench.replica.add_query(vec![shape]);
    bench
}

#[test]
fn two_cuts_that_are_about_an_interval_apart_share_a_sync_as_the_second_comes() {
    for gap_ms in [450, 500, 550] {
        let mut bench = watching_every_500_ms();
        news(&mut bench, "order/1", "Ada");
        bench.wait_ms(gap_ms);
        assert_eq!(bench.held_sync, None);
        news(&mut bench, "order/2", "Bea");
        bench.end_sync();
        assert_eq!(bench.replica.view().scan(home(), "order/").unwrap().len(), 2);
    }
}

#[test]
fn a_cut_for_a_watch_with_an_interval_waits_about_that_long_for_another_sync() {
    for is_selling in [false, true] {
        let mut bench = watching_every_500_ms();
        news(&mut bench, "order/1", "Ada");
        bench.idle_ms(400);
        assert_eq!(bench.held_sync, None);
        if is_selling {
            bench.commit(|tx| tx.add(home(), "visitors", 1)).unwrap();
        } else {
            bench.wait_ms(163);
        }
        bench.end_sync();
        assert!(bench.replica.view().get(home(), "order/1").unwrap().is_some());
        bench.idle_ms(1000);
        assert_eq!(bench.held_sync, None);
    }
}

#[test]
fn a_read_gets_the_synced_row_and_has_the_later_one_synced() {
    let mut bench = incurious();
    news(&mut bench, "ticket/1", "void");
    assert_eq!(bench.shown(), ["ticket/1=valid"]);
    assert!(bench.replica.is_view_behind());
    bench.poll();
    bench.end_sync();
    assert_eq!(bench.shown(), ["ticket/1=void"]);
}

#[test]
fn a_transaction_that_writes_nothing_waits_just_if_it_read_what_a_cut_has_changed() {
    type Reading = fn(&mut Transaction<'_>) -> Result<bool, Error>;
    let readings: [(Reading, bool); 5] = [
        (|tx| Ok(tx.get(home(), "ticket/1")?.is_none()), true),
        (|tx| Ok(tx.scan(home(), "ticket/")?.is_empty()), true),
        (|tx| Ok(tx.get(home(), "ticket/")?.is_none()), false),
        (|tx| Ok(tx.scan(home(), "other/")?.is_empty()), false),
        (|tx| Ok(tx.scan_after(home(), "ticket/", Some("ticket/1"), 5)?.is_empty()), false),
    ];
    for (reading, must_wait) in readings {
        let mut bench = incurious();
        bench.cut(&[], vec![(FIRST_SHAPE, vec![gone("ticket/1")])]);
        let answer = bench.replica.commit(bench.now, reading).unwrap();
        bench.poll();
        assert!(answer.value);
        assert_eq!(answer.point > bench.replica.synced_through(), must_wait);
        assert_eq!(bench.held_sync.is_some(), must_wait);
    }
}

#[test]
fn a_write_replaces_a_value_only_once_that_is_shown_or_read() {
    type Step = fn(&mut Transaction<'_>) -> Result<(), Error>;
    let writes: [(&str, Step); 4] = [
        ("k", |tx| tx.put(home(), "k", "mine")),
        ("k", |tx| tx.put_greatest(home(), "k", "mine")),
        ("k", |tx| tx.remove(home(), "k")),
        (&seamline_core::key::of_member("k", "m"), |tx| tx.remove_member(home(), "k", "m")),
    ];
    for (key, write) in writes {
        for how in ["unseen", "shown", "read", "scanned", "read before", "its effect read"] {
            let mut bench = incurious();
            news(&mut bench, key, "theirs");
            let mut effect = Row::default();
            let dot = Dot { writer: seamline_core::WriterId([8; 10]), sequence: 1 };
            effect.merge(dot, &Op::Write { replaces: Vec::new(), value: "later".into() });
            bench.cut(&[], vec![(FIRST_SHAPE, vec![("effect".to_owned(), effect).into()])]);
            if how == "shown" {
                bench.idle_ms(1100);
                bench.end_sync();
            } else if how == "read before" {
                bench.replica.latest_view().entry(home(), key).unwrap();
            }
            let transaction = |tx: &mut Transaction<'_>| {
                match how {
                    "read" => drop(tx.entry(home(), key)?),
                    "scanned" => drop(tx.scan(home(), key)?),
                    "its effect read" => drop(tx.entry(home(), "effect")?),
                    _ => drop(tx.entry(home(), "ticket/1")?),
                }
                write(tx)
            };
            bench.commit(transaction).unwrap();
            bench.end_sync();
            let (Op::Write { replaces, .. } | Op::Remove { replaces }) = bench.receipt().remove(0).op else {
                panic!("not a write")
            };
            assert_eq!(replaces.len(), usize::from(how != "unseen"), "{key:?}, {how}");
        }
    }
}

#[test]
fn a_grant_is_sold_at_once_and_the_sales_sync_covers_it() {
    for is_disk_busy in [false, true] {
        let mut bench = incurious();
        if is_disk_busy {
            bench.commit(|tx| tx.add(root(), "visitors", 1)).unwrap();
        }
        let basket = bench.reserve(&[Need::count(home(), "cap", 1)]);
        let claim = bench.claim();
        bench.grant(&claim, 4..5);
        assert_eq!(bench.held_sync.is_some(), is_disk_busy);
        assert_eq!(bench.confirm(basket), Ok(vec![4]));
        assert_eq!(bench.replica.holdings(), []);
        if is_disk_busy {
            bench.end_sync();
        }
        bench.end_sync();
        assert_eq!(bench.replica.saved_through(), bench.replica.committed_through());
        assert_eq!(bench.held_sync, None);
    }
}

#[test]
fn an_echo_takes_no_sync_unless_it_brings_another_devices_edit_of_the_row() {
    for others in [0, 5] {
        let mut bench = incurious();
        bench.replica.add_query(vec![Shape::new(home(), "")]);
        let dot = bench.commit(|tx| tx.add(home(), "visitors", 1)).unwrap();
        bench.end_sync();
        bench.receipt();
        let mut row = Row::default();
        row.merge(dot, &Op::Add(1 + others));
        bench.cut(&[dot], vec![(FIRST_SHAPE, vec![("visitors".to_owned(), row).into()])]);
        assert_eq!(bench.replica.view().count(home(), "visitors"), Ok(1));
        assert_eq!(bench.replica.latest_view().count(home(), "visitors"), Ok(1 + others));
        bench.idle_ms(5000);
        assert_eq!(bench.held_sync.is_some(), others > 0);
        bench.holds_syncs = false;
        bench.cut_power();
        assert_eq!(bench.replica.view().count(home(), "visitors"), Ok(1));
    }
}

#[test]
fn a_disk_rests_from_watched_cuts_only_once_it_has_slowed_and_never_from_the_devices_own_edits() {
    let mut bench = Bench::online();
    bench.holds_syncs = true;
    bench.restart();
    // The first sync of a run writes the witness too.
    bench.wait_ms(20);
    bench.end_sync();
    bench.connect();
    bench.is_eager = false;
    bench.replica.add_query(vec![Shape::new(home(), "")]);
    for sync_ms in [10, 10, 10, 90, 90] {
        news(&mut bench, "ticket/1", "valid");
        assert!(bench.held_sync.is_some());
        bench.wait_ms(sync_ms);
        bench.end_sync();
    }
    news(&mut bench, "ticket/1", "void");
    bench.wait_ms(40);
    assert_eq!(bench.held_sync, None);
    bench.idle_ms(300);
    bench.end_sync();
    assert_eq!(bench.shown(), ["ticket/1=void"]);
    bench.commit(|tx| tx.add(home(), "visitors", 1)).unwrap();
    assert!(bench.held_sync.is_some());
}

#[test]
fn a_device_whose_disk_hangs_stops_asking_for_more_cuts() {
    let mut bench = incurious();
    let applied = |bench: &Bench| {
        bench
            .sent
            .iter()
            .filter_map(|it| if let ToServer::Applied(count) = it { Some(*count) } else { None })
            .max()
    };
    for _ in 0..8 {
        bench.cut(&[], vec![(FIRST_SHAPE, vec![register("large", vec![0; 300_000])])]);
    }
    assert!(applied(&bench) <= Some(3));
    bench.end_sync();
    assert_eq!(applied(&bench), Some(10));
}

#[test]
fn an_open_applies_the_cuts_that_format_33_had_shown_and_only_once() {
    let mut bench = Bench::online();
    let shapes = vec![(FIRST_SHAPE, vec![register("ticket/1", "void")])];
    let mut records = bench.backup();
    records
        .insert(b"q".to_vec(), codec::encode(&vec![Cut { bookmark: bookmark(), marks: Vec::new(), shapes }]));
    bench.restore(records);
    assert_eq!(bench.shown(), ["ticket/1=void"]);
    bench.connect();
    news(&mut bench, "ticket/1", "resold");
    bench.restart();
    assert_eq!(bench.shown(), ["ticket/1=resold"]);
}

/// Lets just the syncs end that an answer waits for, and then cuts the power.
fn answer_and_lose_power(bench: &mut Bench, point: SavePoint) {
    bench.poll();
    while bench.replica.synced_through() < point {
        bench.end_sync();
    }
    bench.holds_syncs = false;
    bench.cut_power();
}

#[test]
fn an_answer_waits_for_the_revocation_that_it_may_go_by() {
    let mut bench = incurious();
    let mut topology = bench.replica.topology().clone();
    topology.revoked.insert(DeviceId(8));
    bench.receive(ToDevice::Topology(topology));
    let answer = bench.replica.commit(bench.now, |_| Ok::<_, Error>(())).unwrap();
    answer_and_lose_power(&mut bench, answer.point);
    assert!(bench.replica.topology().revoked.contains(&DeviceId(8)));
}

#[test]
fn a_forecast_that_was_answered_outlasts_a_power_cut_and_so_does_its_end() {
    for is_ended in [true, false] {
        let mut bench = incurious();
        bench.holds_syncs = false;
        bench.go_offline();
        let forecast = Forecast { scope: home(), item: "cap".into(), expect: Expect::Units(5) };
        bench.replica.prepare(&[forecast]).unwrap();
        let mut point = bench.replica.save_point_of_holdings();
        if is_ended {
            bench.poll();
            point = bench.replica.hand_back(bench.now, home(), "cap").unwrap().point;
        }
        bench.holds_syncs = true;
        answer_and_lose_power(&mut bench, point);
        bench.connect();
        bench.idle_ms(1000);
        assert_eq!(bench.top_ups().is_empty(), is_ended);
    }
}

#[test]
fn the_status_and_the_topology_show_a_revocation_only_once_a_crash_cannot_take_it_back() {
    let mut bench = incurious();
    let mut topology = bench.replica.topology().clone();
    topology.revoked.insert(bench.replica.identity().device);
    bench.receive(ToDevice::Topology(topology));
    bench.receive(ToDevice::Barred(Bar::Revoked));
    let shown = |bench: &Bench| {
        (bench.replica.status(bench.now).barred, bench.replica.shown_topology().revoked.len())
    };
    assert_eq!(bench.replica.bar(), Some(Bar::Revoked));
    assert_eq!(shown(&bench), (None, 0));
    assert_eq!(bench.replica.status(bench.now).waiting_for, Some(WaitingFor::Disk));
    bench.end_sync();
    assert_eq!(shown(&bench), (Some(Bar::Revoked), 1));
    bench.cut_power();
    assert_eq!(shown(&bench), (Some(Bar::Revoked), 1));
}

#[test]
fn only_a_peek_is_answered_before_its_cut_is_saved_and_the_group_behind_it_saves_that_cut() {
    let mut bench = incurious();
    let read = Read { scope: home(), keys: Vec::new(), prefixes: Vec::new(), after: None };
    let peek = bench.replica.request_peek(bench.now, read.clone()).unwrap();
    let fetch = bench.replica.request_read(bench.now, read).unwrap();
    bench.poll();
    news(&mut bench, "ticket/1", "void");
    let page =
        Page { rows: Vec::new(), stopped_at: None, marks: Vec::new(), late: <_>::default(), standing: None };
    bench.receive(ToDevice::Read(peek, Ok(page.clone())));
    assert!(bench.replica.take_reply(peek).is_some());
    assert_eq!(bench.held_sync, None);

    bench.commit(|transaction| transaction.put(home(), "ticket/2", "valid")).unwrap();
    bench.poll();
    bench.receive(ToDevice::Read(fetch, Ok(page)));
    assert!(bench.replica.take_reply(fetch).is_none());
    bench.end_sync();
    assert!(bench.replica.take_reply(fetch).is_some());
    bench.holds_syncs = false;
    bench.cut_power();
    assert_eq!(bench.shown(), ["ticket/1=void", "ticket/2=valid"]);
}

#[test]
fn a_row_that_a_live_query_will_have_remembered_is_remembered_by_the_sync_that_shows_it() {
    let mut bench = incurious();
    bench.replica.remember_with_cuts(|_, key| key.contains("/end/"));
    bench.replica.add_query(vec![Shape::new(home(), "order/day/stall1/")]);
    let [queried, unqueried] = ["order/day/stall1/sale/end/1/a", "order/day/stall2/sale/end/1/a"];
    let rows = [register("order/day/stall1/sale/scan/a", ""), register(queried, ""), register(unqueried, "")];
    bench.cut(&[], vec![(FIRST_SHAPE, rows.into())]);
    bench.end_sync();
    bench.idle_ms(1000);
    assert_eq!(bench.held_sync, None);

    bench.cut_power();
    let memos = bench.replica.view().memos("$remembered/", usize::MAX).unwrap();
    let names = Vec::from_iter(memos.into_iter().map(|(name, _)| name));
    assert_eq!(names, [format!("$remembered/{}:{queried}", home())]);
}
