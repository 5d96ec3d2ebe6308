//! Finding an order, so as to refund or upgrade it.
//!
//! A till decides by the order as it stands *inside* the transaction, whether its rows are in the view or came from a
//! server. Both show all that this device has committed, and transactions take turns. So one till never ends a line twice.
//! Nor does it end one whose ending its server or a neighbour can tell it of.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use seamline_core::{Shape, Units};
use seamline_device::{DetachedRows, Device, Entry, View};
use seamline_platform::timer::timeout;

use crate::archive::{is_marked, marker_of_day};
use crate::books::hints::{end_as_hinted, with_hints};
use crate::books::{Book, EntriesSeen, Slot, parse};
use crate::later_rows::LaterRows;
use crate::order_of_calls::{asking, asking_in_turn};
use crate::void::{note_archived, note_shown};
use crate::{Books, Error, GateList, Line, Name, Order, Purchase, SaleName, Scan, State, Verdict};

/// How long a change to an order that the device watches waits for its server's news of that order.
const NEWS_TIME: Duration = Duration::from_millis(500);
/// How many of a sale's admissions an ending takes note of.
const ENTRIES_SEEN_MAX: usize = 256;

/// Whose tickets a request is about. That decides what a neighbour's transfer means to it, since no hint has the new line.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Whose {
    /// Those that some lines still have. What was transferred has left them.
    Lines,
    /// Those at some places, whoever holds them. An ending there reaches the new holder's line too.
    Places,
}

/// An order that [`crate::Till::open`] has found.
#[derive(Debug)]
pub struct OpenOrder {
    device: Device,
    sale: SaleName,
    /// None if the device watches the order.
    detached: Option<DetachedRows>,
    later: Arc<LaterRows>,
    /// Whether the order has no row of its own, and its day has been archived.
    is_archived: bool,
    /// What a server had of the sale on some gate lists, if the order was opened for an exchange.
    at_gates: Vec<(GateList, Vec<Entry>)>,
}

impl OpenOrder {
    /// It sees unsaved groups too, so what it finds must not be told until those are saved.
    pub(crate) async fn find(device: &Device, name: &SaleName) -> Result<Self, Error> {
        let held = device.peek(|view| held_rows(view, name))?;
        let (entries, detached) = match held {
            Some(entries) => (entries, None),
            None => {
                let Shape { scope, prefix } = Book::Orders.shape(&name.unstamped());
                let rows = device.fetch_for_update(scope, &prefix).await?;
                (device.peek(|view| Ok::<_, Error>(rows.entries_in(view)))?, Some(rows))
            }
        };
        note_shown(device, &entries)?;
        let sale = once_saved(device, only_sale(name, &entries)).await?;
        let is_there = Order::read_all(&entries).flatten().any(|order| Some(order.sale) == sale);
        let is_archived = !is_there && is_day_archived(device, name, detached.is_some()).await?;
        if is_archived {
            note_archived(device, name)?;
        }
        let missing = if is_archived { Error::Archived } else { Error::NoSuchSale };
        let sale = sale.ok_or_else(|| missing(name.clone()))?;
        let later = LaterRows::follow(device, Book::Orders.shape(&sale));
        Ok(Self { device: device.clone(), sale, detached, later, is_archived, at_gates: Vec::new() })
    }

    /// Like [`Self::find`], with the changes that a server is still gathering for a watch with an interval.
    pub(crate) async fn find_to_change(device: &Device, name: &SaleName) -> Result<Self, Error> {
        let Shape { scope, prefix } = Book::Orders.shape(name);
        let is_held = device.peek(|view| Ok::<_, Error>(view.holds(scope, &prefix)))?;
        if is_held && device.may_have_server_soon()? {
            // The answer to any read follows a cut that is at least as new.
            asking_in_turn(NEWS_TIME, device.peek_at_server(scope, &[])).await;
        }
        Self::find(device, name).await
    }

    /// Like [`Self::find_to_change`], for an upgrade or a transfer that follows at once. Their two questions go together.
    pub(crate) async fn find_to_exchange(device: &Device, name: &SaleName) -> Result<Self, Error> {
        let rows = device.peek(|view| held_rows(view, name))?.unwrap_or_default();
        let sale = only_sale(name, &rows).ok().flatten();
        let Some(held) = Order::read_all(&rows).flatten().find(|order| Some(&order.sale) == sale.as_ref())
        else {
            return Self::find_to_change(device, name).await;
        };
        let asking = ask_about_gates(device, &held.sale, held.gate_lists());
        let (order, at_gates) = join(Self::find_to_change(device, name), asking).await;
        order.map(|order| if order.sale == held.sale { Self { at_gates, ..order } } else { order })
    }

    /// The sale's whole name.
    pub fn sale(&self) -> &SaleName {
        &self.sale
    }

    /// The order as it stands now.
    pub fn read(&self, view: &View<'_>) -> Result<Order, Error> {
        self.order_in(&self.entries(view)?)
    }

    fn order_in(&self, entries: &[Entry]) -> Result<Order, Error> {
        if self.is_archived {
            return Err(Error::Archived(self.sale.clone()));
        }
        Ok(Order::read_all(entries).next().ok_or_else(|| Error::NoSuchSale(self.sale.clone()))??)
    }

    /// The order with all that the device has been shown of it, for a transaction that ends some of its places.
    pub(crate) fn read_to_change(&self, view: &View<'_>, whose: Whose) -> Result<Order, Error> {
        let entries = self.later.added_to(self.entries(view)?);
        let entries = crate::memory::with_endings(view, &Book::Orders.shape(&self.sale), entries)?;
        let mut order = self.order_in(&entries)?;
        let first_valid = order.valid_lines().next().map(|line| line.id.clone());
        let mut hinted = hinted_endings(&self.device, &order.sale, &order.gate_lists());
        hinted.retain(|hint| entries.binary_search_by(|entry| entry.key.cmp(&hint.key)).is_err());
        end_as_hinted(&mut order, &hinted, whose == Whose::Lines);
        // It need not be refunded in full: no hint brings the line that an upgrade or a transfer added.
        match first_valid.filter(|_| order.valid_lines().next().is_none()) {
            Some(line) => Err(Error::LineEnded(line)),
            None => Ok(order),
        }
    }

    /// The same for an upgrade. If that names nothing, it takes the first valid line, which is a new holder's only if the
    /// buyer has kept nothing.
    pub(crate) fn read_to_upgrade(&self, view: &View<'_>, named: Option<Whose>) -> Result<Order, Error> {
        let read = |whose| self.read_to_change(view, whose);
        named.map_or_else(|| read(Whose::Lines).or_else(|_| read(Whose::Places)), read)
    }

    /// Who has come in on each of the order's gate lists, as far as the view, the neighbours or a prompt server can tell.
    pub(crate) async fn entries_seen(&self) -> Vec<(GateList, EntriesSeen)> {
        let lists =
            self.device.peek(|view| self.read(view)).map(|order| order.gate_lists()).unwrap_or_default();
        let mut unasked = lists.clone();
        unasked.retain(|list| self.at_gates.iter().all(|(asked, _)| asked != list));
        let at_other_gates = ask_about_gates(&self.device, &self.sale, unasked).await;
        let of_list = |list: GateList| {
            let shape = Book::Gate(&list).shape(&self.sale);
            let mut entries = self.device.peek(|view| scan(view, &shape)).unwrap_or_default();
            let fetched = self.at_gates.iter().chain(&at_other_gates).filter(|(asked, _)| *asked == list);
            entries.extend(fetched.flat_map(|(_, entries)| entries.clone()));
            let scans = Scan::read_all(&with_hints(&list, &entries, &[], &self.device.hints(&shape.prefix)));
            let admissions = scans.into_iter().filter(|scan| scan.verdict == Verdict::Admitted);
            let seen = admissions
                .take(ENTRIES_SEEN_MAX)
                .map(|it| (it.stamped_id.device_tag().to_owned(), it.clock_ms));
            (list, seen.collect())
        };
        lists.into_iter().map(of_list).collect()
    }

    /// The order's rows as they stand now.
    pub(crate) fn entries(&self, view: &View<'_>) -> Result<Vec<Entry>, Error> {
        let mut entries = match (held_rows(view, &self.sale)?, &self.detached) {
            (Some(entries), _) => entries,
            (None, Some(rows)) => rows.entries_in(view),
            // It is no longer watched, which this reports.
            (None, None) => scan(view, &Book::Orders.shape(&self.sale))?,
        };
        let is_its = |owner: SaleName| owner == self.sale || owner == self.sale.unstamped();
        entries.retain(|entry| Books::sale_of(entry).is_some_and(is_its));
        Ok(entries)
    }
}

/// A sale's rows on each of some gate lists, as far as a prompt server tells.
async fn ask_about_gates(
    device: &Device,
    sale: &SaleName,
    lists: Vec<GateList>,
) -> Vec<(GateList, Vec<Entry>)> {
    let of_list = async |list: GateList| {
        let Shape { scope, prefix } = Book::Gate(&list).shape(sale);
        if device.may_have_server_soon() == Ok(true)
            && let Ok(Ok(entries)) = timeout(NEWS_TIME, device.peek_at_server(scope, &[&prefix])).await
        {
            return (list, entries);
        }
        (list, Vec::new())
    };
    asking(NEWS_TIME, join_all(lists.into_iter().map(of_list))).await
}

/// The endings of a sale that neighbours have told of, as the rows that they are in the order book.
pub(crate) fn hinted_endings(device: &Device, sale: &SaleName, lists: &[GateList]) -> Vec<Entry> {
    let hinted = |list| with_hints(list, &[], &[], &device.hints(&Book::Gate(list).shape(sale).prefix));
    let as_ending = |Entry { scope, key, row }| {
        let (_, slot) = parse(scope, &key).filter(|(_, slot)| matches!(slot, Slot::Ended { .. }))?;
        let (scope, key) = Book::Orders.place(sale, &slot);
        Some(Entry { scope, key, row })
    };
    lists.iter().flat_map(hinted).filter_map(as_ending).collect()
}

/// A device that watches only some stalls, and may be offline, cannot tell.
async fn is_day_archived(device: &Device, sale: &SaleName, may_ask: bool) -> Result<bool, Error> {
    let Shape { scope, prefix: key } = marker_of_day(sale);
    if may_ask {
        return Ok(match device.fetch_unordered(scope, &[&key], &[]).await {
            Err(seamline_device::Error::Forbidden(_)) => false,
            fetched => !fetched?.entries.is_empty(),
        });
    }
    device.read(|view| Ok(is_marked(view, &Book::Orders.shape(sale))?))
}

/// Holds back an error that came of [`Device::peek`], until a power cut could no longer undo the groups that it tells of.
pub(crate) async fn once_saved<T>(device: &Device, outcome: Result<T, Error>) -> Result<T, Error> {
    if outcome.is_err() {
        device.all_saved().await?;
    }
    outcome
}

/// A sale's rows in the order book, if the device watches them. With them come its loose notes and its namesakes.
pub(crate) fn held_rows(view: &View<'_>, sale: &SaleName) -> Result<Option<Vec<Entry>>, Error> {
    let shapes = [Book::Orders.shape(&sale.unstamped()), Book::Orders.shape(sale)];
    shapes
        .iter()
        .find(|shape| view.holds(shape.scope, &shape.prefix))
        .map(|shape| scan(view, shape))
        .transpose()
}

fn scan(view: &View<'_>, shape: &Shape) -> Result<Vec<Entry>, Error> {
    Ok(view.scan(shape.scope, &shape.prefix)?)
}

/// The sale that a name means, among those of some rows. A name without its stamp may fit several.
///
/// Any till can write a note under any stamp, so notes count only if there is nothing else.
pub(crate) fn only_sale(name: &SaleName, entries: &[Entry]) -> Result<Option<SaleName>, Error> {
    match only_sale_with_rows(name, entries)? {
        None => only(name, rows_named(name, entries).map(|(sale, _)| sale)),
        found => Ok(found),
    }
}

/// The same, among the sales that have more than notes.
pub(crate) fn only_sale_with_rows(name: &SaleName, entries: &[Entry]) -> Result<Option<SaleName>, Error> {
    let rows = rows_named(name, entries).filter(|(_, slot)| !matches!(slot, Slot::Note(_)));
    only(name, rows.map(|(sale, _)| sale))
}

fn rows_named(name: &SaleName, entries: &[Entry]) -> impl Iterator<Item = (SaleName, Slot)> {
    let rows = entries.iter().filter_map(|entry| parse(entry.scope, &entry.key));
    rows.filter(move |(sale, _)| sale.id.is_stamped() && (sale == name || sale.unstamped() == *name))
}

/// The lines with these ids, or with no ids all that are valid. Never none.
pub(crate) fn valid_lines<'a>(order: &'a Order, ids: &[Name]) -> Result<Vec<&'a Line<Purchase>>, Error> {
    if order.state != State::Confirmed {
        return Err(Error::NotConfirmed(order.sale.clone()));
    }
    let mut named = Vec::new();
    for id in ids {
        let all = order.lines.iter().map(|line| &line.id);
        let found = only(id, all.filter(|other| *other == id || other.unstamped() == *id))?;
        let found = found.ok_or_else(|| Error::NoSuchLine(id.clone()))?;
        if !order.valid_lines().any(|line| line.id == *found) {
            return Err(Error::LineEnded(id.clone()));
        }
        named.push(found);
    }
    let lines: Vec<_> =
        order.valid_lines().filter(|line| ids.is_empty() || named.contains(&&line.id)).collect();
    if lines.is_empty() { Err(Error::Refunded(order.sale.clone())) } else { Ok(lines) }
}

/// The same, each with its valid places, or with just those among `places`. Every one of those must be valid.
pub(crate) fn valid_places<'a>(
    order: &'a Order,
    ids: &[Name],
    places: Option<&[u64]>,
) -> Result<Vec<(&'a Line<Purchase>, Units)>, Error> {
    let mut lines: Vec<_> =
        valid_lines(order, ids)?.into_iter().map(|line| (line, line.valid_places())).collect();
    let Some(places) = places else { return Ok(lines) };
    if let Some(&place) = places.iter().find(|&&place| !lines.iter().any(|(_, valid)| valid.contains(place)))
    {
        return Err(Error::PlaceEnded(place));
    }
    let places: Units = places.iter().copied().collect();
    lines.iter_mut().for_each(|(_, valid)| *valid = &*valid & &places);
    lines.retain(|(_, valid)| !valid.is_empty());
    if lines.is_empty() { Err(Error::NoPlaces) } else { Ok(lines) }
}

fn only<T: PartialEq + ToString>(
    name: &impl ToString,
    mut found: impl Iterator<Item = T>,
) -> Result<Option<T>, Error> {
    let Some(first) = found.next() else { return Ok(None) };
    match found.find(|other| *other != first) {
        Some(other) => Err(Error::Ambiguous(name.to_string(), first.to_string(), other.to_string())),
        None => Ok(Some(first)),
    }
}
