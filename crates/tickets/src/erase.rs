//! Erasing a person from an order. The sale stays whole: its lines, payments, stock and codes do not change.

use seamline_core::erasure::{BLANK, GROUP_ERASURES_MAX};
use seamline_core::lasting_erasure::LastingErasure;
use seamline_core::limits::{GROUP_BYTES_MAX, KEY_BYTES_MAX};
use seamline_core::{Dot, Op, Row, Units, codec, spelling};
use seamline_device::{Entry, Transaction};

use crate::books::{Book, Details, Landmark, Slot, parse};
use crate::dates::{date_of_erasure, leave_marker};
use crate::search::Words;
use crate::till::check_customer;
use crate::{Books, Customer, Error, OpenOrder, Order, SaleName, State, Till};

/// The most that an erasure's three edits take, besides two copies of its offsets.
const ERASURE_BYTES: usize = 4 * KEY_BYTES_MAX;

/// What an erasure has taken out of an order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Erased {
    /// The sale's whole name.
    pub sale: SaleName,
    /// How many buyers and holders. A repeat finds none.
    pub people: u64,
    /// How many notes.
    pub notes: u64,
    /// The last group that it wrote, if it wrote any.
    pub group: Option<Dot>,
}

/// Finds the people whom a search for some fields finds, but whom an erasure with those fields spares. Each may be that
/// person, or somebody else.
pub struct Namesakes<'a> {
    matching: &'a Customer,
    words: Option<Words>,
}

impl<'a> Namesakes<'a> {
    /// Those of somebody with these fields. With no fields there are none.
    pub fn of(matching: &'a Customer) -> Self {
        Self { matching, words: Words::new(&Vec::from_iter(matching.values().cloned()).join(" ")) }
    }

    /// The sale that a row of the order book is of, if the row names one.
    pub fn sale_in(&self, entry: &Entry) -> Option<SaleName> {
        let words = self.words.as_ref()?;
        sale_with(entry, |person| words.are_in(person) && !matches(person, self.matching))
    }
}

/// One version that is to be blanked.
struct Target {
    entry: Entry,
    slot: Slot,
    version: Dot,
    details: Details,
}

impl Till {
    /// Erases those of an order's buyer and holders who have all the fields in `matching`, whatever their case. With `None`,
    /// that is everybody. No fields, or a blank one, is an error. The order's notes go too, since any may name them.
    ///
    /// It needs no network, and a role with `"SCOPE:$erase/order/"` under `sell`. It cannot be undone. A pending sale must
    /// first settle or be abandoned. Hosts also erase what other devices wrote before now, and deliver later.
    ///
    /// Of an archived sale it erases the rows that came after the archive, and then fails, since the file has the rest. It
    /// also fails after erasing if a search for `matching` still finds somebody in the order.
    pub async fn erase(&self, order: &OpenOrder, matching: Option<&Customer>) -> Result<Erased, Error> {
        if matching.is_some_and(Customer::is_empty) {
            return Err(Error::MatchesNobody);
        }
        let mut entries = self.device.read_latest(|view| order.entries(view)).await?;
        let is_in_books = has_order(order.sale(), &entries);
        let matching = matching.cloned().unwrap_or_default();
        let erased = self.erase_from(order.sale(), &mut entries, &matching, is_in_books).await?;
        let namesakes = Namesakes::of(&matching);
        match self.device.read(|view| order.read(view)) {
            Err(archived @ Error::Archived(_)) => Err(archived),
            _ if entries.iter().any(|it| namesakes.sale_in(it).as_ref() == Some(order.sale())) => {
                Err(Error::Namesake(order.sale().clone()))
            }
            _ => Ok(erased),
        }
    }

    /// The same for a sale whose rows are among some that were copied, as to an archive. It blanks those too. Here no fields
    /// stand for everybody.
    pub async fn erase_rows(
        &self,
        sale: &SaleName,
        rows: &mut [Entry],
        matching: &Customer,
    ) -> Result<Erased, Error> {
        self.erase_from(sale, rows, matching, self.order(sale).await.is_ok()).await
    }

    async fn erase_from(
        &self,
        sale: &SaleName,
        rows: &mut [Entry],
        matching: &Customer,
        is_in_books: bool,
    ) -> Result<Erased, Error> {
        check_customer(matching)?;
        if matching.values().any(|text| spelling::is_same_in_any_case(text, "")) {
            return Err(Error::MatchesNobody);
        }
        let is_its = |entry: &&Entry| {
            entry.key.starts_with(Landmark::Pending.book_prefix())
                && Books::sale_of(entry).is_some_and(|owner| owner == *sale || owner == sale.unstamped())
        };
        let entries = Vec::from_iter(rows.iter().filter(is_its).cloned());
        let is_pending = Order::read_all(&entries).flatten().any(|order| order.state == State::Pending);
        let targets = targets(&entries, matching);
        if is_pending && !targets.is_empty() {
            return Err(Error::NamePending(sale.clone()));
        }
        let mut group = None;
        if matching.is_empty() || !targets.is_empty() {
            let has_buyer = matching.is_empty() || targets.iter().any(|it| it.slot == Slot::Sale);
            group =
                self.bind_later_rows((sale, &entries, is_in_books), has_buyer, matching.is_empty()).await?;
        }
        for part in in_groups(&targets) {
            let erase = |transaction: &mut Transaction<'_>| {
                part.iter()
                    .try_for_each(|it| transaction.erase(&it.entry, it.version, it.details.bytes.clone()))
            };
            group = self.amend(erase).await?.dot();
        }
        for Target { entry, version, details, .. } in &targets {
            let copies = rows.iter_mut().filter(|copy| copy.key == entry.key);
            copies.for_each(|copy| copy.row.merge(*version, &Op::Erase(*version, details.bytes.clone())));
        }
        Ok(Erased {
            sale: sale.clone(),
            people: targets.iter().filter(|it| !it.details.person.is_empty()).count() as u64,
            notes: targets.iter().filter(|it| matches!(it.slot, Slot::Note(_))).count() as u64,
            group,
        })
    }

    async fn bind_later_rows(
        &self,
        (sale, rows, is_in_books): (&SaleName, &[Entry], bool),
        has_buyer: bool,
        has_holders: bool,
    ) -> Result<Option<Dot>, Error> {
        let (scope, key) = Book::Orders.place(sale, &Slot::Sale);
        let bind = |transaction: &mut Transaction<'_>| {
            let clock_ms = date_of_erasure(transaction, sale, rows)?;
            let lasting = LastingErasure { scope, key: key.clone(), clock_ms, has_buyer, has_holders };
            let record = |transaction: &mut Transaction<'_>, key, version| {
                transaction.erase(&Entry { scope, key, row: Row::default() }, version, Units::default())
            };
            // An archived day gets no new row, and costs tills none.
            if is_in_books {
                leave_marker(transaction, self.device.identity().device, sale, clock_ms)?;
                let dateline = lasting.dateline();
                record(transaction, dateline.key, dateline.version)?;
            }
            record(transaction, key, lasting.version())
        };
        Ok(self.amend(bind).await?.dot())
    }
}

/// Splits targets so that each part's erasures fit one group, by number and by size.
fn in_groups(targets: &[Target]) -> Vec<&[Target]> {
    let (mut parts, mut first, mut part_bytes) = (Vec::new(), 0, 0);
    for (index, target) in targets.iter().enumerate() {
        let bytes = ERASURE_BYTES + 2 * codec::encoded_len(&target.details.bytes);
        if index - first == GROUP_ERASURES_MAX || part_bytes + bytes > GROUP_BYTES_MAX {
            parts.push(&targets[first..index]);
            first = index;
            part_bytes = 0;
        }
        part_bytes += bytes;
    }
    parts.push(&targets[first..]);
    parts.retain(|part| !part.is_empty());
    parts
}

/// The sale that a name means, among those of some rows. It is an error if a name without its stamp fits several.
pub fn sale_meant(name: &SaleName, rows: &[Entry]) -> Result<Option<SaleName>, Error> {
    crate::open::only_sale(name, rows)
}

/// Whether some rows of the order book have a sale itself, and not only what happened to it later.
pub fn has_order(sale: &SaleName, rows: &[Entry]) -> bool {
    Order::read_all(rows).flatten().any(|order| order.sale == *sale)
}

/// Whether a row is a note that has not been erased.
pub fn has_note(entry: &Entry) -> bool {
    let slot = parse(entry.scope, &entry.key).map(|(_, slot)| slot).filter(|it| matches!(it, Slot::Note(_)));
    slot.is_some_and(|slot| {
        entry.row.versions.iter().any(|it| Details::of((&entry.key, &slot), &it.value).is_some())
    })
}

/// Whether a row is the one that says that a pending sale was declined.
pub fn is_declined(entry: &Entry) -> bool {
    entry.key.ends_with(Landmark::Pending.key_part())
        && Order::read_all(std::slice::from_ref(entry))
            .flatten()
            .any(|it| matches!(it.state, State::Declined(_)))
}

/// The sale that a row of the order book is of, if the row names somebody who has all the fields in `matching`.
pub fn sale_naming(entry: &Entry, matching: &Customer) -> Option<SaleName> {
    sale_with(entry, |person| matches(person, matching))
}

fn sale_with(entry: &Entry, is_meant: impl Fn(&Customer) -> bool) -> Option<SaleName> {
    let is_of_order = entry.key.starts_with(Landmark::Pending.book_prefix());
    let (sale, slot) = parse(entry.scope, &entry.key).filter(|_| is_of_order)?;
    let mut details =
        entry.row.versions.iter().filter_map(|version| Details::of((&entry.key, &slot), &version.value));
    details.any(|details| is_meant(&details.person)).then_some(sale)
}

/// Whether an earlier value of a row may have had details that are gone now. Whoever copies rows should then purge its files.
pub fn may_be_erased(entry: &Entry) -> bool {
    entry.key.starts_with(Landmark::Pending.book_prefix())
        && (entry.is_removed()
            || entry.key.ends_with(Landmark::Pending.key_part())
            || entry.values().any(|value| memchr::memmem::find(value, &[BLANK; 2]).is_some()))
}

/// Those that name a person come last, so that a repeat still finds the person if only some of the groups were saved.
fn targets(entries: &[Entry], matching: &Customer) -> Vec<Target> {
    let mut targets = Vec::new();
    for entry in entries {
        let Some((_, slot)) = parse(entry.scope, &entry.key) else { continue };
        for version in &entry.row.versions {
            let Some(details) = Details::of((&entry.key, &slot), &version.value) else { continue };
            let is_meant = match slot {
                // The row has been replaced, but its till keeps the group that made the sale pending.
                Slot::Pending => true,
                Slot::Note(_) => !details.bytes.is_empty(),
                _ => matches(&details.person, matching),
            };
            if is_meant {
                targets.push(Target {
                    entry: entry.clone(),
                    slot: slot.clone(),
                    version: version.dot,
                    details,
                });
            }
        }
    }
    targets.sort_by_key(|target| !target.details.person.is_empty());
    let has_found = matching.is_empty() || targets.iter().any(|it| matches(&it.details.person, matching));
    if has_found { targets } else { Vec::new() }
}

fn matches(person: &Customer, matching: &Customer) -> bool {
    let has = |(name, text): (&String, &String)| {
        person.get(name).is_some_and(|own| spelling::is_same_in_any_case(own, text))
    };
    !person.is_empty() && matching.iter().all(has)
}
