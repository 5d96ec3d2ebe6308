//! Pending transactions.

use seamline_core::protocol::{KeyedRow, Page, ReadError, RequestId, ToDevice, ToServer};
use seamline_core::{ServerId, codec};
use seamline_device::*;

use crate::bench::*;

fn deferred(count: u64) -> Bench {
    let mut bench = Bench::online();
    bench.stock_up("cap", 0..1);
    bench.go_offline();
    let pending =
        Pending { key: "p".into(), needs: vec![Need::count(home(), "cap", count)], intent: "for Ada".into() };
    bench.replica.defer(bench.now, pending, |_| Ok::<_, Error>(())).unwrap();
    bench.poll();
    bench
}

fn state(bench: &Bench) -> PendingState {
    PendingRow::decode(&bench.replica.view().get(home(), "p").unwrap().unwrap()).unwrap().state
}

fn settle(bench: &mut Bench) -> Result<Spends, Refused> {
    let settled = bench.replica.settle(bench.now, |_, pending, answer| {
        assert_eq!(pending.intent, "for Ada");
        Ok::<_, Error>(answer)
    });
    bench.poll();
    settled.unwrap().value
}

fn page(rows: Vec<KeyedRow>) -> Page {
    Page { rows, stopped_at: None, marks: Vec::new(), late: Default::default(), standing: Default::default() }
}

/// Answers as these hosts, which the device must ask in turn.
fn answer_as(bench: &mut Bench, hosts: &[u16]) {
    for &host in hosts {
        assert!(!bench.replica.can_settle(), "it is declined before host {host} has answered");
        let id = consultation(bench, host);
        bench.receive(ToDevice::Read(id, Ok(page(Vec::new()))));
    }
}

fn consultation(bench: &mut Bench, host: u16) -> RequestId {
    let id = |sent| if let ToServer::Consult(id, of) = sent { (of.0 == host).then_some(id) } else { None };
    std::mem::take(&mut bench.sent).into_iter().find_map(id).unwrap()
}

fn answer_read(bench: &mut Bench, state: PendingState) {
    let read = |sent| if let ToServer::Read(id, _) = sent { Some(id) } else { None };
    let id = std::mem::take(&mut bench.sent).into_iter().find_map(read).unwrap();
    let row = codec::encode(&PendingRow { state, needs: Vec::new(), intent: "".into() });
    bench.receive(ToDevice::Read(id, Ok(page(vec![register("p", row)]))));
}

#[test]
fn a_pending_one_blocks_nothing_survives_a_restart_and_settles_once() {
    let mut bench = deferred(2);
    assert_eq!(bench.sell("cap", 1), Ok(vec![0]));
    bench.cut_power();
    assert_eq!((state(&bench), bench.replica.pendings().unwrap().len()), (PendingState::Pending, 1));

    bench.connect();
    let claim = bench.claim();
    bench.grant(&claim, 5..7);
    let failed = bench.replica.settle(bench.now, |_, _, _| Err::<(), _>(Error::Busy));
    assert!(failed.is_err() && bench.replica.can_settle());
    assert_eq!(settle(&mut bench).unwrap()[0][0].units, Units::from(5..7));

    bench.cut_power();
    bench.connect();
    assert_eq!((state(&bench), bench.replica.status(bench.now).pending), (PendingState::Confirmed, 0));
}

#[test]
fn a_settlement_replaces_the_pending_row_of_an_earlier_run() {
    let mut bench = deferred(2);
    bench.restart();
    bench.connect();
    let claim = bench.claim();
    bench.grant(&claim, 5..7);
    settle(&mut bench).unwrap();
    let mut row = Row::default();
    for (dot, edits) in bench.uploads() {
        edits.iter().filter(|edit| edit.key == "p").for_each(|it| row.merge(bench.version_of(dot), &it.op));
    }
    let states = Vec::from_iter(row.versions.iter().map(|it| PendingRow::decode(&it.value).unwrap().state));
    assert_eq!(states, [PendingState::Confirmed]);
}

#[test]
fn only_a_definite_no_declines_it() {
    let mut bench = deferred(2);
    bench.connect();
    bench.receipt();
    for reason in [Refusal::Unavailable, Refusal::SoldOut] {
        assert!(!bench.replica.can_settle());
        let claim = bench.claim();
        bench.receive(ToDevice::Refused(vec![(claim.id, reason)]));
        bench.idle_ms(500);
    }
    assert_eq!(settle(&mut bench), Err(Refused { need: 0, reason: Refusal::SoldOut }));
    assert_eq!(bench.sell("cap", 1), Ok(vec![0]));
}

#[test]
fn a_restored_copy_never_confirms_what_its_lost_future_declined() {
    let mut bench = deferred(2);
    let backup = bench.backup();
    bench.connect();
    let claim = bench.claim();
    bench.receive(ToDevice::Refused(vec![(claim.id, Refusal::SoldOut)]));
    settle(&mut bench).unwrap_err();

    bench.restore(backup);
    bench.connect();
    assert_eq!(bench.claims(), []);
    answer_as(&mut bench, &[1, 2, 3]);
    answer_read(&mut bench, PendingState::Pending);
    assert_eq!(bench.claims(), []);
    settle(&mut bench).unwrap_err();
}

#[test]
fn a_restored_copy_drops_what_it_finds_settled() {
    let mut bench = deferred(1);
    let backup = bench.backup();
    bench.connect();
    settle(&mut bench).unwrap();
    let row = bench.replica.view().entry(home(), "p").unwrap().unwrap().row;
    let (mark, _) = bench.uploads().pop().unwrap();

    bench.restore(backup);
    bench.accept();
    bench.receive(ToDevice::Welcome);
    bench.cut(&[mark], vec![(FIRST_SHAPE, vec![("p".to_owned(), row).into()])]);
    assert_eq!((state(&bench), bench.replica.status(bench.now).pending), (PendingState::Confirmed, 0));
}

#[test]
fn a_restored_copy_reads_a_row_that_it_does_not_watch_before_it_declines() {
    for found in [PendingState::Confirmed, PendingState::Pending] {
        let mut bench = deferred(1);
        bench.replica.unwatch(&Shape::new(home(), "")).unwrap();
        let backup = bench.backup();
        bench.connect();
        settle(&mut bench).unwrap();

        bench.restore(backup);
        bench.connect();
        answer_as(&mut bench, &[1, 2, 3]);
        let asked = |bench: &mut Bench| {
            assert!(!bench.replica.can_settle(), "it was declined unread");
            let read = |sent| if let ToServer::Read(id, _) = sent { Some(id) } else { None };
            std::mem::take(&mut bench.sent).into_iter().find_map(read).unwrap()
        };
        let id = asked(&mut bench);
        bench.receive(ToDevice::Read(id, Err(ReadError::Unavailable(home()))));
        bench.idle_ms(500);
        let id = asked(&mut bench);
        let row = codec::encode(&PendingRow { state: found, needs: Vec::new(), intent: "".into() });
        let page = Page {
            rows: vec![register("p", row)],
            stopped_at: None,
            marks: Vec::new(),
            late: Default::default(),
            standing: Default::default(),
        };
        bench.receive(ToDevice::Read(id, Ok(page)));
        let is_pending = found == PendingState::Pending;
        assert_eq!(bench.replica.can_settle(), is_pending);
        assert_eq!(bench.replica.status(bench.now).pending, usize::from(is_pending));
    }
}

#[test]
fn confirmed_beats_declined_beats_pending() {
    let bytes = |state, intent: &'static str| {
        codec::encode(&PendingRow { state, needs: Vec::new(), intent: intent.into() })
    };
    let declined = PendingState::Declined(Refused { need: 200, reason: Refusal::UnknownSeat });
    assert!(bytes(PendingState::Confirmed, "") > bytes(declined, "z"));
    assert!(bytes(declined, "") > bytes(PendingState::Pending, "z"));
}

#[test]
fn one_that_cannot_be_written_is_declined_and_frees_its_units() {
    let mut bench = deferred(1);
    bench.connect();
    // Only the whole group is too large, so the closure itself succeeds.
    let too_much = |transaction: &mut Transaction<'_>| {
        (0..8).try_for_each(|key| transaction.put(home(), &key.to_string(), vec![0; 100 << 10]))
    };
    for _ in 0..3 {
        bench.replica.settle(bench.now, |transaction, _, _| too_much(transaction)).unwrap_err();
    }
    assert_eq!(bench.sell("cap", 1), Ok(vec![0]));
    assert_eq!(settle(&mut bench), Err(Refused { need: 0, reason: Refusal::Unwritable }));
    assert_eq!(bench.replica.status(bench.now).pending, 0);
}

#[test]
fn a_device_that_sees_its_own_abandoned_does_not_confirm_it() {
    let mut bench = deferred(1);
    let entry = bench.replica.view().entry(home(), "p").unwrap().unwrap();
    bench.replica.abandon(bench.now, &entry).unwrap();
    bench.connect();
    assert_eq!(settle(&mut bench), Err(Refused { need: 0, reason: Refusal::Abandoned }));
    assert_eq!(bench.sell("cap", 1), Ok(vec![0]));
}

#[test]
fn what_was_granted_for_one_is_still_there_for_it_after_a_restart() {
    let mut bench = deferred(2);
    bench.connect();
    let claim = bench.claim();
    bench.grant(&claim, 5..6);
    bench.restart();
    bench.connect();
    assert!(settle(&mut bench).is_ok_and(|spends| spends[0].iter().any(|spend| spend.units.contains(5))));
}

#[test]
fn a_restored_copy_declines_nothing_that_a_silent_host_may_have_confirmed() {
    let mut bench = deferred(1);
    let backup = bench.backup();
    bench.connect();
    settle(&mut bench).unwrap();
    bench.receipt();

    bench.restore(backup);
    bench.connect();
    answer_as(&mut bench, &[1, 2]);
    let id = consultation(&mut bench, 3);
    bench.receive(ToDevice::Read(id, Err(ReadError::Unavailable(home()))));
    bench.idle_ms(500);
    answer_as(&mut bench, &[3]);
    answer_read(&mut bench, PendingState::Confirmed);
    assert_eq!((bench.replica.can_settle(), bench.replica.status(bench.now).pending), (false, 0));
}

#[test]
fn a_restored_copy_waits_for_a_silent_host_only_until_that_is_replaced() {
    let mut bench = deferred(1);
    let backup = bench.backup();
    bench.connect();
    settle(&mut bench).unwrap();

    bench.restore(backup);
    bench.connect();
    answer_as(&mut bench, &[1, 2]);
    let id = consultation(&mut bench, 3);
    let mut topology = bench.replica.topology().clone();
    let info = topology.servers.remove(&ServerId(3)).unwrap();
    topology.servers.insert(ServerId(4), info);
    topology.scopes.values_mut().for_each(|hosts| *hosts = [1, 2, 4].map(ServerId).into());
    topology.version += 1;
    bench.receive(ToDevice::Topology(topology));
    bench.receive(ToDevice::Read(id, Err(ReadError::Unavailable(home()))));
    bench.idle_ms(500);
    answer_as(&mut bench, &[4]);
    answer_read(&mut bench, PendingState::Pending);
    settle(&mut bench).unwrap_err();
}

#[test]
fn a_restored_copy_declines_no_confirmed_sale_whose_row_its_role_may_not_read() {
    for is_confirmed in [true, false] {
        let mut bench = deferred(1);
        let backup = bench.backup();
        bench.connect();
        settle(&mut bench).unwrap();
        bench.receipt();

        bench.restore(backup);
        bench.connect();
        answer_as(&mut bench, &[1, 2, 3]);
        let read = |sent| if let ToServer::Read(id, _) = sent { Some(id) } else { None };
        let id = std::mem::take(&mut bench.sent).into_iter().find_map(read).unwrap();
        let forbidden = Forbidden::Read("clerk".parse().unwrap(), home(), "p".into());
        bench.receive(ToDevice::Read(id, Err(ReadError::Forbidden(forbidden))));
        assert!(!bench.replica.can_settle(), "a confirmed sale is declined");

        assert!(bench.sent.contains(&ToServer::ReadSettlement(id, "p".into())));
        let row = PendingRow { state: PendingState::Confirmed, needs: Vec::new(), intent: "".into() };
        let rows = Vec::from_iter(is_confirmed.then(|| register("p", codec::encode(&row))));
        bench.receive(ToDevice::Read(id, Ok(page(rows))));
        let pending = bench.replica.status(bench.now).pending;
        assert_eq!((bench.replica.can_settle(), pending), (!is_confirmed, usize::from(!is_confirmed)));
    }
}

#[test]
fn a_server_knows_a_settlement_as_a_device_encodes_it() {
    let is_one = |state, intent: &'static str| {
        let row = PendingRow { state, needs: Vec::new(), intent: intent.into() };
        seamline_core::rights::is_settlement(&codec::encode(&row))
    };
    let declined = PendingState::Declined(Refused { need: 300, reason: Refusal::Abandoned });
    assert!(is_one(PendingState::Confirmed, "") && is_one(declined, ""));
    assert!(!is_one(PendingState::Pending, "") && !is_one(PendingState::Confirmed, "secret"));
}
