//! Reports that do without the scopes whose hosts are silent, and say so.
//!
//! A silent scope reads as empty. By itself that would show all that was dealt to a silent site as free, and all that a silent
//! keeper has as never sold. So those units are moved from free to *unknown*. A silent home needs no correction: its devices'
//! units stay held, as any do until their sale is heard of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};

use futures::TryFutureExt;
use seamline_core::limits::READ_TARGETS_MAX;
use seamline_core::protocol::Read;
use seamline_core::rights::{ITEM_PREFIX, Item, Page, Slice};
use seamline_core::summary::Summary;
use seamline_core::{Bytes, Entry, Row, Scope, Units};

use crate::{Extent, ItemReport, RowSource, Select, Stocktaking, take_each};

/// What a report does when no host of a scope that it needs answers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IfSilent {
    /// It fails, so every figure that is given is whole.
    Fail,
    /// It goes on, and names the scope in [`ItemReport::missing`]. Only the items' own scope must answer.
    Name,
}

impl IfSilent {
    /// For an interface with a flag that asks for a partial report.
    pub fn from_flag(is_partial: bool) -> Self {
        if is_partial { Self::Name } else { Self::Fail }
    }
}

/// A source in which a scope reads as empty, and at once, from its first silence on.
struct Lenient<'a, S> {
    source: &'a S,
    owner: Scope,
    silent: Mutex<BTreeSet<Scope>>,
}

pub(crate) async fn report<S: RowSource>(
    source: &S,
    (scope, read): (Scope, Select<'_>),
    extent: Extent<'_>,
    if_silent: IfSilent,
) -> Result<Vec<ItemReport>, S::Error> {
    if if_silent == IfSilent::Fail {
        return Stocktaking(source).run(scope, read, extent).await;
    }
    let lenient = Lenient { source, owner: scope, silent: Mutex::default() };
    // A scope that fell silent midway has left half of its rows, so the report is made again. The set only grows.
    loop {
        let silent = lenient.silent().clone();
        // An item that looks untouched may not be.
        let is_widened = extent == Extent::Touched && !silent.is_empty();
        let mut reports =
            Stocktaking(&lenient).run(scope, read, if is_widened { Extent::All } else { extent }).await?;
        if !silent.is_empty() {
            lenient.mark(&mut reports, &silent).await?;
        }
        if *lenient.silent() == silent {
            reports.retain(|report| !is_widened || report.free != report.stock);
            return Ok(reports);
        }
    }
}

impl<S: RowSource> Lenient<'_, S> {
    fn silent(&self) -> MutexGuard<'_, BTreeSet<Scope>> {
        self.silent.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn or_empty<T: Default>(
        &self,
        scope: Scope,
        read: impl Future<Output = Result<T, S::Error>>,
    ) -> Result<T, S::Error> {
        if self.silent().contains(&scope) {
            return Ok(T::default());
        }
        match read.await {
            Err(error) if scope != self.owner && S::is_silence(&error) => {
                self.silent().insert(scope);
                Ok(T::default())
            }
            outcome => outcome,
        }
    }

    /// Has each report say what it lacks.
    async fn mark(&self, reports: &mut [ItemReport], silent: &BTreeSet<Scope>) -> Result<(), S::Error> {
        // Only counted items are dealt out. A keeper that has not opened an item's books leaves the listing's deal in force.
        let dealt = Vec::from_iter(reports.iter().filter(|it| !it.seated && !silent.contains(&it.keeper)));
        let listed = dealt.iter().map(|it| (it.scope, it.item.clone()));
        let kept = dealt
            .iter()
            .filter(|it| it.keeper != it.scope)
            .map(|it| (it.keeper, Slice::name(it.scope, &it.item)));
        let away = self.units_at(silent, listed.chain(kept).collect()).await?;
        for report in reports {
            let places = [
                (report.keeper, Slice::name(report.scope, &report.item)),
                (report.scope, report.item.clone()),
            ];
            let mut slices = places.iter().find_map(|place| away.get(place)).cloned().unwrap_or_default();
            if silent.contains(&report.keeper) {
                slices.insert(report.keeper, report.free_units.clone());
            }
            let free = slices.values().fold(report.free_units.clone(), |free, units| &free - units);
            report.unknown = report.free - free.len();
            report.free = free.len();
            report.free_units = free;
            let homes = report.holders.iter().map(|holder| holder.home).filter(|home| silent.contains(home));
            report.missing = slices.into_keys().chain(homes).collect();
        }
        Ok(())
    }

    /// For each of some items' books that exists, the units that it has dealt to each of some sites.
    async fn units_at(
        &self,
        sites: &BTreeSet<Scope>,
        books: BTreeSet<(Scope, String)>,
    ) -> Result<BTreeMap<(Scope, String), BTreeMap<Scope, Units>>, S::Error> {
        let books = Vec::from_iter(books);
        let by_scope = books.chunk_by(|one, other| one.0 == other.0);
        let chunks: Vec<_> =
            by_scope.flat_map(|same_scope| same_scope.chunks(READ_TARGETS_MAX / 2)).collect();
        let reads = chunks.iter().map(|chunk| {
            let (keys, prefixes) =
                chunk.iter().map(|(_, name)| (Item::key(name), Page::prefix(name))).unzip();
            self.read_all(Read { scope: chunk[0].0, keys, prefixes, after: None })
        });
        let mut away = BTreeMap::new();
        let take = |entries: Vec<Entry>| {
            let mut pages = BTreeMap::<&str, Vec<&Row>>::new();
            for Entry { key, row, .. } in &entries {
                Page::parse_key(key).inspect(|name| pages.entry(name).or_default().push(row));
            }
            for Entry { scope, key, row } in &entries {
                let Some(name) = key.strip_prefix(ITEM_PREFIX) else { continue };
                let Some(item) = Item::from_rows(row, pages.remove(name).unwrap_or_default()) else {
                    continue;
                };
                let slices = sites.iter().map(|&site| (site, item.deal.slice(site).units()));
                away.insert(
                    (*scope, name.to_owned()),
                    slices.filter(|(_, units)| !units.is_empty()).collect(),
                );
            }
        };
        take_each(reads.collect(), take).await?;
        Ok(away)
    }
}

impl<S: RowSource> RowSource for Lenient<'_, S> {
    type Error = S::Error;

    async fn fetch_page(&self, read: &Read) -> Result<(Vec<Entry>, Option<String>), S::Error> {
        self.or_empty(read.scope, self.source.fetch_page(read)).await
    }

    async fn fetch_from_one_cut(&self, read: Read) -> Result<Vec<Entry>, S::Error> {
        self.or_empty(read.scope, self.source.fetch_from_one_cut(read)).await
    }

    fn is_forbidden(error: &S::Error) -> bool {
        S::is_forbidden(error)
    }

    fn has_summaries(&self) -> bool {
        self.source.has_summaries()
    }

    async fn summarize_page(
        &self,
        read: &Read,
        summary: &Summary,
    ) -> Result<(Bytes, Option<String>), S::Error> {
        let page = self.or_empty(read.scope, self.source.summarize_page(read, summary).map_ok(Some)).await?;
        Ok(page.unwrap_or_else(|| (summary.answer_from(&[], &[]), None)))
    }
}
