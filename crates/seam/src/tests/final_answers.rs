//! Answers that are kept for good, and so may rest on nothing that is out of date.

use seamline_escrow::{Book, MemoryCut, Rows};

use super::*;

#[test]
fn a_router_that_is_cut_off_declines_no_pending_sale_for_what_it_last_heard() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    fleet.is_leader_cut_off = true;
    fleet.settle_pending(Want::Count(1));
    fleet.run(6000);
    assert_eq!(fleet.told(fleet.customers.len() - 1), None);
}

#[test]
fn a_leader_that_can_commit_nothing_declines_no_pending_sale() {
    let mut fleet = Fleet::with(Supply::Count(0));
    let claim = Claim { is_pending: true, ..claim_of(0, Want::Count(1)) };
    let (now, sender) = (fleet.now(), (ServerId(0), RequestNumber(0)));
    fleet.leader.take_request(now, sender, Request::Claim(claimant(0), claim));
    fleet.leader.decide(now, &fleet.rows);
    let answers = |leader: &mut Leader| -> Vec<_> {
        leader.take_answers(now).into_iter().flat_map(|(_, answers)| answers.answers).collect()
    };
    assert_eq!(answers(&mut fleet.leader), [], "a successor may have added stock");
    fleet.leader.settle(now, fleet.mark + 1);
    assert_eq!(answers(&mut fleet.leader), [(sender.1, Answer::Refused(Refusal::SoldOut))]);
}

#[test]
fn a_recall_that_outlives_its_leader_ends_although_only_top_ups_come() {
    let mut fleet = Fleet::with(Supply::Count(100));
    fleet.top_up();
    fleet.run(500);
    fleet.claim(Want::Count(100));
    fleet.run(500);
    fleet.leader = leader(2, fleet.mark, &fleet.rows);
    fleet.announce_leader();
    for _ in 0..2 {
        fleet.top_up();
        fleet.run(3000);
    }
    assert_eq!([fleet.told(2), fleet.told(3)], [refused(Refusal::NoneNow), Some(Answer::Granted)]);
}

type Scopes = BTreeMap<Scope, BTreeMap<String, Row>>;

fn merge(scopes: &mut Scopes, group: Option<Group>) {
    let Some(Group { dot, edits, .. }) = group else { return };
    for Edit { scope, key, op } in edits {
        scopes.entry(scope).or_default().entry(key).or_default().merge(dot, &op);
    }
}

#[test]
fn a_withdrawal_gets_no_answer_until_the_sites_have_said_what_is_free() {
    let root_and_sites = &[scope(), "north".parse().unwrap()];
    let mut scopes: Scopes = root_and_sites.map(|scope| (scope, BTreeMap::new())).into();
    let mut leader = leader(1, 0, &BTreeMap::new());
    let (mut now, mut mark) = (Moment::default(), 0);
    // Sends a request, and returns what is answered within four seconds.
    let mut ask = |scopes: &mut Scopes, number, change| {
        let changes = vec![(ITEM.into(), change)];
        let request =
            StockRequest { id: RequestId(number), scope: scope(), changes, dry_run: false, key: None };
        for (key, row) in scopes[&scope()].scan(NOTICE_PREFIX) {
            leader.note_row(&key, &row, Some(&crate::Inflow::Word));
        }
        leader.take_request(now, (ServerId(0), RequestNumber(number)), Request::Stock(DeviceId(0), request));
        for _ in 0..40 {
            now = now + Duration::from_millis(100);
            let cut = MemoryCut { scopes, scope: scope(), root_and_sites, may_be_forged: false };
            let decision = leader.decide(now, &cut);
            mark += u64::from(decision.is_some());
            merge(scopes, decision);
            leader.settle(now, mark);
        }
        let answers = leader.take_answers(now).into_iter().flat_map(|(_, answers)| answers.answers);
        answers.map(|(_, answer)| answer).collect::<Vec<_>>()
    };
    let withdrawal = || StockChange::Withdraw(Want::Count(1000));
    assert_eq!(ask(&mut scopes, 1, StockChange::Create(Supply::Count(1000))), [Answer::Stock(Ok(()))]);
    assert_eq!(ask(&mut scopes, 2, withdrawal()), []);

    let cut = MemoryCut { scopes: &scopes, scope: root_and_sites[1], root_and_sites, may_be_forged: false };
    let mut site = Book::new(root_and_sites[1], 0);
    let mut draft = site.draft(&cut);
    cut.scan(NOTICE_PREFIX).iter().for_each(|(key, _)| _ = draft.take_returns(key));
    let reply = draft.finish();
    merge(&mut scopes, reply);
    assert_eq!(ask(&mut scopes, 2, withdrawal()), [Answer::Stock(Ok(()))]);
}

#[test]
fn a_pending_sale_is_declined_although_each_commit_outlasts_its_try() {
    let mut fleet = Fleet::with(Supply::Count(0));
    let try_at = |fleet: &mut Fleet, number: u64| {
        let claim = Claim { is_pending: true, ..claim_of(number as usize, Want::Count(1)) };
        let (now, sender) = (fleet.now(), (ServerId(0), RequestNumber(number)));
        fleet.leader.take_request(now, sender, Request::Claim(claimant(0), claim));
        fleet.leader.decide(now, &fleet.rows);
        // The other voters answer at once. It is their disks that are slow.
        if let Some(check) = fleet.leader.begin_check(now) {
            (0..2).for_each(|voter| fleet.leader.agree(ServerId(voter), check, 3));
        }
        let mut answers = fleet.leader.take_answers(now).into_iter().flat_map(|(_, answers)| answers.answers);
        answers.find(|(answered, _)| *answered == sender.1).map(|(_, answer)| answer)
    };
    assert_eq!(try_at(&mut fleet, 1), None);
    fleet.ms += 8000;
    fleet.leader.settle(fleet.now(), fleet.mark + 1);
    assert_eq!(try_at(&mut fleet, 2), refused(Refusal::SoldOut));
    assert_eq!(try_at(&mut fleet, 3), None, "another sale needs a proof of its own");
}

#[test]
fn no_router_says_sold_out_once_an_operator_has_heard_that_stock_was_added() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let changes = vec![(ITEM.into(), StockChange::Add(Supply::Count(1000)))];
    let request = StockRequest { id: RequestId(2), scope: scope(), changes, dry_run: false, key: None };
    let operator = ServerId(ROUTERS as u16);
    fleet.leader.take_request(
        fleet.now(),
        (operator, RequestNumber(0)),
        Request::Stock(DeviceId(0), request),
    );
    // Only the operator's server hears the leader.
    fleet.is_leader_cut_off = true;
    while !fleet.lost_answers.contains(&Answer::Stock(Ok(()))) {
        assert!(fleet.ms < 10_000, "the operator is never answered");
        fleet.run(1);
    }
    fleet.claim(Want::Count(1));
    fleet.run(6000);
    assert_eq!(fleet.told(fleet.customers.len() - 1), None);
}

#[test]
fn a_leader_that_can_commit_nothing_tells_no_customer_sold_out() {
    let mut fleet = Fleet::with(Supply::Count(0));
    let (now, claim) = (fleet.now(), Request::Claim(claimant(0), claim_of(0, Want::Count(1))));
    fleet.leader.take_request(now, (ServerId(0), RequestNumber(0)), claim);
    fleet.leader.decide(now, &fleet.rows);
    let is_silent = fleet.leader.take_answers(now).iter().all(|(_, answers)| answers.answers.is_empty());
    assert!(is_silent, "a successor may have added stock");
}

#[test]
fn no_router_says_sold_out_on_the_word_of_a_leader_that_has_been_replaced() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let first = fleet.customers.len();
    fleet.is_leader_replaced = true;
    fleet.rush(100);
    fleet.run(6000);
    assert!((first..first + 100).all(|customer| fleet.told(customer).is_none()));
}

#[test]
fn a_check_serves_no_claim_that_came_after_it_was_sent() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let first = fleet.customers.len();
    fleet.rush(ROUTERS as u64);
    // The answers are on their way.
    fleet.run(CHECKED_MS - ONE_WAY_MS / 2);
    fleet.is_leader_replaced = true;
    fleet.rush(ROUTERS as u64);
    fleet.run(1000);
    for customer in first..first + ROUTERS {
        assert_eq!([fleet.told(customer), fleet.told(customer + ROUTERS)], [refused(Refusal::SoldOut), None]);
    }
}

fn change_stock(fleet: &mut Fleet, change: StockChange) {
    let changes = vec![(ITEM.into(), change)];
    let request = StockRequest { id: RequestId(2), scope: scope(), changes, dry_run: false, key: None };
    let sender = (ServerId(0), RequestNumber(u64::MAX - 1));
    fleet.leader.take_request(fleet.now(), sender, Request::Stock(DeviceId(0), request));
}

#[test]
fn a_customer_gets_a_unit_that_the_router_has_yet_to_hear_of() {
    for is_news_lost in [false, true] {
        let mut fleet = sold_out(Supply::Count(1), 100);
        change_stock(&mut fleet, StockChange::Add(Supply::Count(1000)));
        fleet.is_leader_cut_off = is_news_lost;
        fleet.run(10);
        fleet.is_leader_cut_off = false;
        assert_eq!(fleet.ask(Want::Count(1)).1, Some(Answer::Granted));
    }
}

#[test]
fn nobody_hears_sold_out_for_a_withdrawal_that_is_never_committed() {
    let mut fleet = Fleet::with(Supply::Count(1));
    change_stock(&mut fleet, StockChange::Withdraw(Want::Count(1)));
    fleet.run(10);
    fleet.decisions.clear();
    fleet.rush(500);
    fleet.run(1000);
    assert!((0..500).all(|customer| fleet.told(customer).is_none()));
}

#[test]
fn a_crowd_is_refused_at_a_cost_that_does_not_grow_with_it() {
    let mut fleet = sold_out(Supply::Count(1), 100);
    let (first, earlier, checks) =
        (fleet.customers.len(), (fleet.forwarded, fleet.mark), fleet.router_checks);
    for _ in 0..1000 {
        (0..50).for_each(|_| fleet.claim(Want::Count(1)));
        fleet.run(1);
    }
    fleet.run(500);
    let is_told =
        |(ms, answer): &(u64, _)| *ms <= CHECKED_MS + 20 && *answer == Answer::Refused(Refusal::SoldOut);
    assert!(fleet.answers()[first..].iter().all(is_told));
    assert_eq!((fleet.forwarded, fleet.mark), earlier);
    assert!(fleet.router_checks - checks <= 51 * ROUTERS, "{} checks", fleet.router_checks - checks);
}
