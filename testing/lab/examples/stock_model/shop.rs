//! The tills: the device library's own escrow, with the lab's customers in front of it and no disk behind it.

use std::collections::{BTreeMap, HashMap};
use std::mem;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::rights::{ClaimId, Refusal, Return, Right, Spend};
use seamline_core::{DeviceId, Dot, Edit, Op, RunId, Scope, Units, WriterId};
use seamline_lab::world::{
    DeviceIndex, ItemIndex, Job, Kind, Line, Owner, Schedule, Shelf, SiteIndex, World,
};

use crate::rights::{BasketId, Expect, Need, Till};
use crate::score::{Request, Score};
use crate::seams::{BETWEEN_SEAMS_MS, Seams, TO_ROOT_MS};
use crate::{Agenda, Event, Input, clock_ms};

const TO_SITE_MS: u64 = 10;
/// Until a site's seam has a return in its cut.
const RETURN_MS: u64 = 30;
const WAIT: Duration = Duration::from_secs(4);
/// As in the lab's tills.
const RECENT_SHARE: f64 = 0.8;
const RECENT_MEAN_AGE_SALES: f64 = 30.0;

pub struct Shop<'a> {
    world: &'a World,
    random: ChaCha8Rng,
    counters: HashMap<DeviceIndex, Box<Counter>>,
    /// What each stall begins with.
    shelves: BTreeMap<(SiteIndex, usize), Shelf>,
    /// Each stall's sales, oldest first, with the lines that have not been given back.
    sales: BTreeMap<(SiteIndex, usize), Vec<Vec<Spend>>>,
}

struct Counter {
    index: DeviceIndex,
    home: Scope,
    stall: (SiteIndex, usize),
    till: Till,
    shelf: Shelf,
    schedule: Schedule,
    /// What is left of each right, by its key.
    left: HashMap<String, Units>,
    baskets: BTreeMap<BasketId, Request>,
    /// Nothing is lost here, so no claim is sent twice.
    unsent_claim: ClaimId,
    groups: u64,
    wake_ms: u64,
    /// While it is offline: what waits to reach it, and what waits to leave it.
    held_up: Option<(Vec<Input>, Vec<Edit>)>,
}

impl<'a> Shop<'a> {
    pub fn new(world: &'a World) -> Self {
        let random = ChaCha8Rng::seed_from_u64(world.workload.seed);
        Self { world, random, counters: HashMap::new(), shelves: BTreeMap::new(), sales: BTreeMap::new() }
    }

    /// The rate at which all tills' assortments now sell each item.
    pub fn lines_per_s(&self) -> HashMap<ItemIndex, f64> {
        let mut rates = HashMap::new();
        for counter in self.counters.values() {
            let rate = self.world.lines_per_s(counter.index);
            counter.shelf.demand().for_each(|(item, share)| *rates.entry(item).or_default() += rate * share);
        }
        rates
    }

    pub fn take(
        &mut self,
        index: DeviceIndex,
        input: Input,
        agenda: &mut Agenda,
        score: &mut Score,
        seams: &Seams,
    ) {
        let Job::Till { stall } = self.world.fleet[index].job else { return };
        let mut counter =
            self.counters.remove(&index).unwrap_or_else(|| Box::new(self.open(index, stall, seams)));
        let mut inputs = vec![input];
        while let Some(input) = inputs.pop() {
            match (input, &mut counter.held_up) {
                (Input::Start, _) => counter.await_customer(agenda),
                (Input::Customer(kind), _) => {
                    self.serve(&mut counter, kind, agenda, score, seams);
                    counter.await_customer(agenda);
                }
                (Input::Wake, _) | (Input::Connected(false), Some(_)) => {}
                (Input::Connected(false), None) => counter.go_offline(score),
                (Input::Connected(true), held_up) => {
                    let (missed, outbox) = held_up.take().unwrap_or_default();
                    score.come_back(index, agenda.now_ms);
                    inputs.extend(missed.into_iter().rev());
                    counter.write(outbox, agenda);
                }
                (input, Some((missed, _))) => {
                    if let Input::Granted(right) = &input {
                        score.strand(index, &right.grant.item, right.units.len() as i64);
                    }
                    missed.push(input);
                }
                (Input::Granted(right), None) => {
                    counter.left.insert(right.grant.right_key(), right.units.clone());
                    counter.take_right(*right, agenda);
                }
                (Input::Recalled(right), None) => counter.take_right(*right, agenda),
                (Input::Refused(claim, refusal), None) => {
                    counter.till.claim_refused(agenda.now(), claim, refusal)
                }
            }
        }
        self.answer_customers(&mut counter, agenda, score);
        counter.speak(agenda, seams);
        self.counters.insert(index, counter);
    }

    fn open(&mut self, index: DeviceIndex, stall: usize, seams: &Seams) -> Counter {
        let (world, site) = (self.world, self.world.fleet[index].site);
        let shelf =
            self.shelves.entry((site, stall)).or_insert_with(|| Shelf::of_stall(world, site, stall)).clone();
        let mut till = Till::new(ClaimId(0));
        for (item, share) in shelf.demand().filter(|&(item, _)| world.catalog[item].seat.is_none()) {
            let units_per_hour = world.lines_per_s(index) * share * 3600.0;
            let level = Expect::Rate { units_per_hour, hours: World::PREPARE_HOURS }.level();
            till.demand.plan(self.need(item, seams).item_id(), level.expect("no rate is negative"));
            till.to_restock.insert(self.need(item, seams).item_id());
        }
        let (home, stall, schedule) = (seams.sites[site.0], (site, stall), Schedule::new(world, index));
        let (left, baskets, groups, wake_ms, held_up) = Default::default();
        Counter {
            index,
            home,
            stall,
            till,
            shelf,
            schedule,
            left,
            baskets,
            unsent_claim: ClaimId(0),
            groups,
            wake_ms,
            held_up,
        }
    }

    fn need(&self, item: ItemIndex, seams: &Seams) -> Need {
        let listing = self.world.catalog.listing(Line::Item(item));
        let scope = if let Owner::Site(site) = listing.owner { seams.sites[site.0] } else { seams.root };
        Need::count(scope, listing.item, 1)
    }

    fn serve(
        &mut self,
        counter: &mut Counter,
        kind: Kind,
        agenda: &mut Agenda,
        score: &mut Score,
        seams: &Seams,
    ) {
        let (catalog, [fewest, most]) = (&self.world.catalog, self.world.workload.traffic.basket);
        let (now, is_online) = (agenda.now(), counter.held_up.is_none());
        if is_online {
            counter.shelf.refill(catalog, &mut self.random);
        }
        let lines = match kind {
            Kind::Sale => self.random.random_range(fewest..=most),
            Kind::Upgrade => 1,
            Kind::Refund => return self.refund(counter, usize::MAX, agenda, score),
            _ => return,
        };
        let items = counter.shelf.basket(lines, catalog, &mut self.random).items;
        let (seats, items): (Vec<_>, Vec<_>) =
            items.into_iter().partition(|&item| catalog[item].seat.is_some());
        if is_online {
            seats.iter().for_each(|&seat| counter.shelf.withdraw(seat));
        }
        let is_stocked = seats.is_empty() && items.iter().all(|&item| counter.shelf.displays(item));
        let request = Request {
            kind,
            site: counter.stall.0,
            asked_ms: agenda.now_ms,
            is_online,
            is_stocked,
            items,
            seats,
        };
        if (!is_online && !request.seats.is_empty()) || !score.take_seats(&request) {
            return;
        }
        let needs: Vec<_> = request.items.iter().map(|&item| self.need(item, seams)).collect();
        needs.iter().for_each(|need| counter.till.demand.asked(now, &need.item_id(), 1));
        let deadline = if is_online { Ok(now + WAIT) } else { Err(Refusal::Offline) };
        let basket = counter
            .till
            .open_basket(now, &needs, crate::rights::Purpose::Customer, deadline)
            .expect("a till is not that busy");
        counter.baskets.insert(basket, request);
    }

    /// Gives back up to so many lines of one of the stall's sales. An offline till's refunds are left out.
    fn refund(&mut self, counter: &mut Counter, lines: usize, agenda: &mut Agenda, score: &mut Score) {
        let Some(sales) = self.sales.get_mut(&counter.stall).filter(|_| counter.held_up.is_none()) else {
            return;
        };
        let age = match self.random.random_bool(RECENT_SHARE) {
            true => (-RECENT_MEAN_AGE_SALES * (1.0 - self.random.random::<f64>()).ln()) as usize,
            false => self.random.random_range(0..sales.len()),
        };
        let index = sales.len() - 1 - age % sales.len();
        let lines = lines.min(sales[index].len());
        for Spend { grant, units, .. } in sales[index].drain(..lines) {
            score.sell(&grant.item, -1, agenda.now_ms);
            counter.write(vec![Return::new(grant, units, false).edit()], agenda);
        }
    }

    fn answer_customers(&mut self, counter: &mut Counter, agenda: &mut Agenda, score: &mut Score) {
        counter.till.expire(agenda.now(), counter.held_up.is_some());
        for basket in counter.till.take_decided() {
            let request = counter.baskets.remove(&basket).expect("it was opened");
            match counter.till.decision(basket).expect("it is decided") {
                Ok(spends) => {
                    counter.write(
                        counter.till.holdings.spend_edits(counter.home, spends.iter().flatten()),
                        agenda,
                    );
                    for Spend { grant, .. } in spends.iter().flatten() {
                        if counter.held_up.is_some() {
                            score.strand(counter.index, &grant.item, -1);
                        }
                        score.sell(&grant.item, 1, agenda.now_ms);
                    }
                    if request.kind == Kind::Upgrade {
                        self.refund(counter, 1, agenda, score);
                    }
                    self.sales.entry(counter.stall).or_default().push(spends.concat());
                    score.confirm(&request, agenda.now_ms);
                }
                Err(refused) => {
                    if refused.reason == Refusal::SoldOut {
                        counter.shelf.withdraw(request.items[refused.need]);
                    }
                    score.refuse(request, agenda.now_ms);
                }
            }
            counter.till.close_basket(basket);
        }
    }
}

impl Counter {
    fn await_customer(&mut self, agenda: &mut Agenda) {
        if let Some((at_s, kind)) = self.schedule.next() {
            agenda.after(
                clock_ms(at_s).saturating_sub(agenda.now_ms),
                Event::Till(self.index, Input::Customer(kind)),
            );
        }
    }

    fn go_offline(&mut self, score: &mut Score) {
        self.held_up = Some(Default::default());
        for holding in self.till.holdings.list() {
            score.strand(self.index, &holding.item, holding.units.len() as i64);
        }
    }

    fn take_right(&mut self, right: Right, agenda: &Agenda) {
        let key = right.grant.right_key();
        if let Some(left) = self.left.get(&key).cloned() {
            self.till.rights_changed(agenda.now(), vec![(key, Some((right, left)))]);
        }
    }

    /// Commits some edits, of which only returns go anywhere.
    fn write(&mut self, edits: Vec<Edit>, agenda: &mut Agenda) {
        for edit in edits {
            self.till.holdings.note_edit(&edit);
            if let Op::Spend(units) | Op::HandBack(units) = &edit.op {
                let left = self.left.remove(&edit.key).map(|left| &left - units);
                self.left.extend(left.filter(|left| !left.is_empty()).map(|left| (edit.key, left)));
            } else if let Some((_, outbox)) = &mut self.held_up {
                outbox.push(edit);
            } else {
                self.groups += 1;
                let writer = WriterId::of_run(DeviceId(self.index.0.into()), RunId(0));
                let delay_ms =
                    if edit.scope == self.home { RETURN_MS } else { TO_SITE_MS + BETWEEN_SEAMS_MS };
                agenda.after(delay_ms, Event::Row(Dot { writer, sequence: self.groups }, Box::new(edit)));
            }
        }
    }

    /// Hands back what is owed, and sends the claims that are due.
    fn speak(&mut self, agenda: &mut Agenda, seams: &Seams) {
        if self.held_up.is_some() {
            return;
        }
        for key in mem::take(&mut self.till.to_review) {
            let edits =
                self.till.holdings.hand_back_edits(self.home, &key).filter(|_| self.till.holdings.owes(&key));
            self.write(edits.into_iter().flatten().collect(), agenda);
        }
        self.till.restock(agenda.now());
        for claim in
            self.till.take_claims(agenda.now()).into_iter().filter(|claim| claim.id >= self.unsent_claim)
        {
            let is_near = claim.scope == self.home || seams.lets_lend(self.home, &claim.item);
            let (scope, delay_ms) = if is_near { (self.home, TO_SITE_MS) } else { (seams.root, TO_ROOT_MS) };
            agenda.after(delay_ms, Event::Claim(scope, self.index, Box::new(claim)));
        }
        self.unsent_claim = self.till.next_claim();
        let wake_ms = self.till.demand.rested_at().map(|at| at.0.as_millis() as u64 + 1);
        if let Some(wake_ms) = wake_ms.filter(|&wake_ms| wake_ms != self.wake_ms) {
            self.wake_ms = wake_ms;
            agenda.after(wake_ms.saturating_sub(agenda.now_ms), Event::Till(self.index, Input::Wake));
        }
    }
}
