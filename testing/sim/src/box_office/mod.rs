//! The Tickets theme: one site's devices are all tills and gates, through every kind of fault.
//!
//! They sell passes for one day or two, refund some of their places, and let people in and out. They mostly act on the
//! latest few sales, so that devices which are out of contact often refund or admit the same person. What each was told
//! is written down, and the [`judge`] holds every view that is used, and at last the servers' books, against that.

mod judge;

use std::collections::BTreeMap;
use std::time::Duration;

use seamline_core::{Shape, Units, WriterId};
use seamline_device::{Committed, Entry, Need, View};
use seamline_tickets::{Direction, Error, Money, Name, Offer, Order, Refund, Sale, SaleName, Scribe};

use self::judge::{Refunded, Sold, Told, ToldScan};
use crate::disaster;
use crate::oracle::agreed_scopes;
use crate::steps::{FOR_GOOD, copies, finish_changes, heal};
use crate::theme::Theme;
use crate::violation::{Rule, Verdict};
use crate::workload::App;
use crate::world::World;

/// Sales are made on the first.
const DAYS: [&str; 2] = ["fri", "sat"];
const BOOKS: [&str; 4] = ["order/", "stock/", "ledger/", "gate/"];
const PRICE: i64 = 7;
const RECENT_SALES: usize = 3;

#[derive(Default)]
struct BoxOffice {
    scribes: BTreeMap<WriterId, Scribe>,
    told: Told,
    names_made: u64,
}

pub(crate) fn trade(world: &mut World) -> Verdict {
    let (mut office, time) = (BoxOffice::default(), world.plan.turmoil_time);
    office.work_in_turmoil(world, time)?;
    if world.plan.has_disaster && world.plan.theme == Theme::Festival {
        // Some of this is in both the backup and an outbox, and what is done offline is only in an outbox.
        office.work(world, time / 4)?;
        (0..world.handhelds.len()).for_each(|device| world.take_offline(device, FOR_GOOD));
        office.work(world, time / 4)?;
        disaster::lose_nothing(world)?;
        disaster::restore(world, true)?;
        for handheld in &mut world.handhelds {
            handheld.offline_until = world.now + world.dice.up_to(time / 4);
        }
        office.work(world, time / 4)?;
        disaster::restock(world)?;
        office.work_in_turmoil(world, time / 2)?;
    }

    let (scopes, home) = (agreed_scopes(copies(world)?)?, world.plan.homes[0]);
    let rows = scopes[&home].iter().filter(|(key, _)| BOOKS.iter().any(|book| key.starts_with(book)));
    let entries =
        Vec::from_iter(rows.map(|(key, row)| Entry { scope: home, key: key.clone(), row: row.clone() }));
    let valid_units = office.told.judge_books(home, &entries, &mut world.coverage)?;
    let runs = world.handhelds.iter().filter_map(|handheld| handheld.run.as_ref());
    office.told.require_kept(home, &entries, &Vec::from_iter(runs.map(|run| run.replica.writer())))?;
    let account = world.plan.stock[0].account(&scopes)?;
    let unsold = account.free.values().fold(account.frozen, |all, free| &all | free);
    Rule::NoOversell.require((&unsold & &valid_units).is_empty(), || {
        format!("units {valid_units:?} have valid tickets, and {unsold:?} are on sale or frozen")
    })?;
    let check = |app: &mut App<'_>| BOOKS.iter().try_for_each(|book| app.check_prefix_is_of(book, &scopes));
    world.running_devices().into_iter().try_for_each(|device| world.with_app(device, check))
}

impl BoxOffice {
    fn work_in_turmoil(&mut self, world: &mut World, time: Duration) -> Verdict {
        world.begin_turmoil();
        self.work(world, time)?;
        world.has_faults = false;
        if !world.plan.changes.is_empty() {
            finish_changes(world)?;
        }
        heal(world)
    }

    fn work(&mut self, world: &mut World, time: Duration) -> Verdict {
        let until = world.now + time;
        while world.now < until {
            if let Some(device) = world.dice.pick(&world.running_devices()) {
                world.with_app(device, |app| self.act(app))?;
            }
            let gap = world.dice.millis(1..=200);
            world.run_for(gap)?;
        }
        Ok(())
    }

    fn act(&mut self, app: &mut App<'_>) -> Verdict {
        let home = app.run.replica.identity().home;
        let Some(entries) = read_books(&app.run.replica.latest_view(), home) else {
            return BOOKS.iter().try_for_each(|book| app.watch(Shape::new(home, *book)));
        };
        self.told.judge_books(home, &entries, &mut Default::default())?;
        let mut orders = Vec::from_iter(Order::read_all(&judge::book(&entries, BOOKS[0])).flatten());
        orders.sort_by_key(|order| self.told.sales[&order.sale].number);
        let order = app.dice.pick(&orders[orders.len().saturating_sub(RECENT_SALES)..]);
        match (app.dice.within(0..10), order) {
            (0..2, Some(order)) => self.refund(app, &order),
            (2..6, Some(order)) => self.scan(app, &order.sale),
            _ => self.sell(app),
        }
    }

    /// Sells what the device holds, or else gets some more.
    fn sell(&mut self, app: &mut App<'_>) -> Verdict {
        let Some(held) = app.run.replica.latest_holdings().pop() else {
            return (1..=app.dice.within(1..=4)).try_for_each(|count| app.hold_count(0, count));
        };
        let need = Need::count(held.scope, &held.item, held.units.len().min(4));
        let outcome = app.run.replica.reserve(app.now, std::slice::from_ref(&need), Duration::ZERO);
        let Some(basket) = app.tolerate(outcome)? else { return Ok(()) };
        if app.run.replica.decision(basket) != Some(Ok(())) {
            // A hold that is under way has some of them.
            app.run.replica.release(basket);
            return Ok(());
        }
        let days = app.dice.one_of([&DAYS[..1], &DAYS[1..], &DAYS[..]]);
        let name = format!("{}/{}/main/{}", app.run.replica.identity().home, DAYS[0], self.fresh_name());
        let offer = Offer::pass(need, Money(PRICE)).on(days.iter().map(|day| name_of(day)));
        let (sale, scribe) = (Sale::new(name.parse().expect("a sale's name"), [offer]), self.scribe(app));
        let outcome = app
            .run
            .replica
            .confirm(app.now, basket, |transaction, spends| scribe.sell(transaction, sale, spends));
        if let Some(receipt) = tolerate(app, outcome)? {
            app.coverage.note("tickets: sold");
            let units = receipt.sold[0].detail.units();
            self.told.sales.insert(receipt.sale, Sold::new(self.names_made, receipt.group, units, days));
        }
        Ok(())
    }

    fn refund(&mut self, app: &mut App<'_>, order: &Order) -> Verdict {
        let valid = order.lines[0].valid_places();
        let places = Vec::from_iter(valid.iter().filter(|_| app.dice.percent(40)));
        if valid.is_empty() || (places.is_empty() && app.dice.percent(70)) {
            return Ok(());
        }
        let asked = if places.is_empty() { valid } else { Units::from_iter(places.iter().copied()) };
        let refund = Refund { places: (!places.is_empty()).then_some(places), ..Refund::default() };
        let scribe = self.scribe(app);
        let outcome =
            app.run.replica.commit(app.now, |transaction| scribe.refund(transaction, order, &refund));
        let Some(receipt) = tolerate(app, outcome)? else { return Ok(()) };
        let refunded = Refunded { group: receipt.group, places: asked, amount: receipt.total() };
        self.told.sales.get_mut(&order.sale).expect("views show only what was sold").add_refund(refunded)
    }

    fn scan(&mut self, app: &mut App<'_>, sale: &SaleName) -> Verdict {
        let (day, count) = (app.dice.one_of(DAYS), app.dice.one_of([None, Some(1), Some(1)]));
        let direction = if app.dice.percent(85) { Direction::In } else { Direction::Out };
        let (id, scribe) = (self.fresh_name(), self.scribe(app));
        let outcome = app.run.replica.commit(app.now, |transaction| {
            scribe.scan_sale(transaction, name_of(day), sale, count, direction, &id)
        });
        let Some(scanned) = tolerate(app, outcome)? else { return Ok(()) };
        let sold = self.told.sales.get_mut(sale).expect("views show only what was sold");
        match scanned {
            Some(scanned) => sold.add_scan(id, ToldScan { day, scanned }),
            None => {
                Rule::Admission.require(!sold.is_listed_on(day), || format!("{sale} is unknown on {day}"))
            }
        }
    }

    fn scribe(&mut self, app: &App<'_>) -> &mut Scribe {
        let replica = &app.run.replica;
        self.scribes.entry(replica.writer()).or_insert_with(|| Scribe::new(replica.identity().clone()))
    }

    fn fresh_name(&mut self) -> Name {
        self.names_made += 1;
        name_of(&self.names_made.to_string())
    }
}

/// None unless the view holds all four.
fn read_books(view: &View<'_>, home: seamline_core::Scope) -> Option<Vec<Entry>> {
    Some(BOOKS.iter().map(|book| view.scan(home, book).ok()).collect::<Option<Vec<_>>>()?.concat())
}

fn name_of(text: &str) -> Name {
    text.parse().expect("the simulator's names are valid")
}

fn tolerate<T>(app: &mut App<'_>, outcome: Result<Committed<T>, Error>) -> Verdict<Option<T>> {
    match outcome {
        Ok(committed) => Ok(Some(committed.value)),
        Err(Error::Device(error)) => app.tolerate(Err(error)),
        Err(error) => Err(Rule::NeverRefused.broken(error.to_string())),
    }
}
