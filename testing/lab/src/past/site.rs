//! One site's past days, a stall and a day at a time.
//!
//! Each book's keys go by the sale's name. So if sales are made in the order of their names, their
//! rows can leave memory at once, for the end of their book's file. Only the seam's rows and the rights stay to the end.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use seamline_core::rights::{RIGHT_PREFIX, Right, SealedRight};
use seamline_core::{Op, Scope, codec};
use seamline_escrow::Outcome;
use seamline_store::disk::Store;
use seamline_store::storage::{RunWriter, keys_of_rows};
use seamline_tickets::Money;

use super::history::History;
use super::lots::Lot;
use super::till::{Shift, Till, Unit};
use super::{Past, Written};
use crate::random::{Stream, seeded};
use crate::world::{Line, Owner, SiteIndex, SoldUnits, TILLS_PER_STALL, World};

/// A grant is of one unit up to so many, which makes two grants for nine sales.
const GRANT_UNITS_MAX: u64 = 8;
/// So many grants are made, and then sold in any order.
const ROUND_GRANTS: usize = 32;
const DAY_MS: u64 = 24 * 3_600_000;
const TRADING_MS: u64 = DAY_MS / 2;

/// By the first part of their keys.
type Books = BTreeMap<String, RunWriter>;

pub(super) struct Site<'a> {
    past: &'a Past<'a>,
    pub index: SiteIndex,
    scope: Scope,
    /// For its files.
    folder: &'a Path,
    random: ChaCha8Rng,
    pub sold: SoldUnits,
}

impl<'a> Site<'a> {
    pub fn new(past: &'a Past<'a>, index: SiteIndex, folder: &'a Path) -> Self {
        let random = seeded(past.world.workload.seed, Stream::PastTrade, index.0);
        Self {
            past,
            index,
            scope: past.scope_of(Owner::Site(index)),
            folder,
            random,
            sold: SoldUnits::default(),
        }
    }

    /// Sells what other scopes lend, on the first day, at a till that sells nothing else.
    pub fn sell_from_afar(&mut self, history: &mut History, lots: &[Lot]) -> Result<()> {
        let grants = self.split(lots);
        let till = Till::new(self.scope, 0, &mut self.random);
        self.work_shift(history, (0, &World::stall_name(0)), &mut [till], &grants, None)
    }

    /// Creates the site's items, sells what its own seam lends, and writes the whole scope.
    pub fn sell_season(&mut self, mut history: History, lots: Vec<Lot>) -> Result<Written> {
        let (world, scope) = (self.past.world, self.scope);
        history.create_items(Owner::Site(self.index))?;
        let mut stalls = BTreeMap::new();
        for stall in 0..world.fleet[self.index].stalls {
            let numbers = (1..=TILLS_PER_STALL).map(|place| stall * TILLS_PER_STALL + place);
            let tills = Vec::from_iter(numbers.map(|number| Till::new(scope, number, &mut self.random)));
            stalls.insert(World::stall_name(stall), tills);
        }
        let grants = self.split(&lots);
        let days = world.workload.catalog.preload_days;
        let (mut unsold, mut shifts_left) = (&grants[..], days as usize * stalls.len());
        let mut books = Books::new();
        for day in 0..days {
            for (stall, tills) in &mut stalls {
                let grants;
                (grants, unsold) = unsold.split_at(unsold.len().div_ceil(shifts_left));
                shifts_left -= 1;
                self.work_shift(&mut history, (day, stall), tills, grants, Some(&mut books))?;
            }
        }
        let runs = books.into_values().map(RunWriter::finish).collect::<Result<_, _>>()?;
        history.write_rest(scope, runs, self.folder)
    }

    /// Into one lot for each grant, in a random order.
    fn split(&mut self, lots: &[Lot]) -> Vec<Lot> {
        let mut grants = Vec::new();
        for lot in lots {
            let mut left = lot.units;
            while left > 0 {
                let units = self.random.random_range(1..=GRANT_UNITS_MAX).min(left);
                grants.push(Lot { units, ..*lot });
                left -= units;
            }
        }
        grants.shuffle(&mut self.random);
        grants
    }

    /// With no `books`, the sales' rows stay in memory, and come before the stall's others.
    fn work_shift(
        &mut self,
        history: &mut History,
        (day, stall): (u32, &str),
        tills: &mut [Till],
        grants: &[Lot],
        mut books: Option<&mut Books>,
    ) -> Result<()> {
        let past = self.past;
        let busy = tills.len().min(grants.len());
        let tills = &mut tills[..busy];
        let enrolments =
            Vec::from_iter(tills.iter_mut().filter_map(|till| till.switch_on(past, &mut self.random)));
        history.merge(enrolments.iter().map(|it| SealedRight::note_of_first_use(&it.identity)).collect())?;
        history.decide(self.scope, enrolments, |draft, enrolment| {
            ensure!(draft.enrol(&enrolment), "two past tills have one tag: choose another seed");
            Ok(())
        })?;
        let days_ago = u64::from(past.world.workload.catalog.preload_days - day);
        let mut shift = Shift {
            day: World::past_day_name(day).parse()?,
            stall: stall.parse()?,
            series: if books.is_some() { 'b' } else { 'a' },
            sales: 0,
            clock_ms: (past.end_unix_s * 1000).saturating_sub(days_ago * DAY_MS),
            ms_per_sale: TRADING_MS / grants.iter().map(|lot| lot.units).sum::<u64>().max(1),
        };
        let shift_in_keys = format!("/{}/{stall}/", shift.day);
        for lots in grants.chunks(ROUND_GRANTS) {
            let rights = self.borrow(history, tills, lots)?;
            let mut unsold = Vec::from_iter(rights.iter().map(|right| right.units.iter().peekable()));
            let sales = lots.iter().enumerate().flat_map(|(index, lot)| (0..lot.units).map(move |_| index));
            let mut sales = Vec::from_iter(sales);
            sales.shuffle(&mut self.random);
            let mut groups = Vec::with_capacity(sales.len());
            for index in sales {
                let number = unsold[index].next().context("a seam lent fewer units than were claimed")?;
                let price = Money(past.world.catalog.listing(Line::Item(lots[index].item)).price.try_into()?);
                let unit =
                    Unit { right: &rights[index], number, price, is_last: unsold[index].peek().is_none() };
                groups.push(tills[index % busy].sell(past, &mut shift, unit, &mut self.random)?);
            }
            let keys = groups[0].edits.iter().filter_map(|edit| edit.key.split_once(&shift_in_keys));
            let prefixes = BTreeSet::from_iter(keys.map(|(book, _)| [book, &shift_in_keys].concat()));
            (past.on_progress)(groups.len())?;
            history.merge(groups)?;
            if let Some(books) = &mut books {
                prefixes.iter().try_for_each(|prefix| self.move_out(history, prefix, books))?;
            }
        }
        Ok(())
    }

    /// Moves some rows from memory to the end of their book's file.
    fn move_out(&self, history: &mut History, prefix: &str, books: &mut Books) -> Result<()> {
        let book = prefix.split('/').next().unwrap_or_default().to_owned();
        let start =
            |book: &String| RunWriter::new(self.scope, self.folder.join(format!("{}-{book}", self.scope)));
        let keys = keys_of_rows(self.scope, prefix);
        history.store.write_to(&keys, books.entry(book).or_insert_with_key(start))?;
        Ok(history.store.clear(&keys.start, &keys.end)?)
    }

    /// Has the tills claim some lots in turn, and returns the right to each.
    fn borrow(&mut self, history: &mut History, tills: &mut [Till], lots: &[Lot]) -> Result<Vec<Right>> {
        let (mut claims, mut asked) = (BTreeMap::<Scope, Vec<_>>::new(), Vec::new());
        for (index, lot) in lots.iter().enumerate() {
            let (claimant, claim) = tills[index % tills.len()].claim(self.past, lot);
            asked.push((claimant.holder, claim.id));
            claims.entry(lot.lender).or_default().push((claimant, claim));
        }
        let mut rights = HashMap::default();
        for (lender, claims) in claims {
            let decisions = history.decide(lender, claims, |draft, (claimant, claim)| {
                let outcome = draft.claim(claimant, &claim);
                ensure!(outcome == Outcome::Granted, "a past claim for {} got {outcome:?}", claim.item);
                Ok(())
            })?;
            for edit in decisions.iter().flat_map(|decision| &decision.edits) {
                if let (true, Op::Write { value, .. }) = (edit.key.starts_with(RIGHT_PREFIX), &edit.op) {
                    let right: Right = codec::decode(value)?;
                    let grant = &right.grant;
                    right
                        .units
                        .ranges()
                        .for_each(|units| self.sold.add(grant.scope.as_str(), &grant.item, units));
                    rights.insert((grant.holder, grant.claim), right);
                }
            }
        }
        asked.iter().map(|claim| rights.remove(claim).context("a granted claim has no right")).collect()
    }
}
