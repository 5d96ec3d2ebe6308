//! What a console can ask a server. No question changes any row, and each costs about one page of a catch-up.
//!
//! Nothing but tills' timings is kept in advance, so a server does no work for this until it is asked.

use std::ops::ControlFlow;

use seamline_control::Overview;
use seamline_core::protocol::{KeyedRow, Page, Read};
use seamline_core::receipts::{Shortfall, Whose};
use seamline_core::register::value_of;
use seamline_core::rights::CATALOG_PREFIX;
use seamline_core::{Position, Row, Scope, Shape, key};
use seamline_store::disk::Result;
use seamline_store::{ScopeSnapshot, State, StoredRow};
use seamline_sync::{Contact, Span, TimingSlot};
use serde::{Deserialize, Serialize};

/// How many rows one [`Search`] looks at, which takes a millisecond or two.
pub const SEARCH_ROWS_MAX: usize = 4096;

/// A question that any server can be asked. One about a scope is answered only by a host that serves it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inquiry {
    /// How does the cluster look from there?
    Overview,
    /// Which devices has it heard from since it started?
    Contacts,
    /// What is in these rows of its latest cut?
    Read(Read),
    /// Which of the next rows with a prefix are of interest?
    Search(Search),
    /// The same, as a step of a walk that must come to an end.
    Stride(Stride),
    /// What have tills told it of their sales' speed?
    Timings(Span),
    /// What is its latest cut, and which of these other servers' cuts does that include? It is to include them soon.
    Cut(Vec<Position>),
    /// What is the last batch of each lane that it has, in its cut or only in its log?
    Held,
    /// A [`Self::Read`] whose cut is to be held, under this name, for its further pages. Each page says which cut it is of.
    ReadHeld(Read, u64),
    /// Which rows have changed since one of its cuts? Since format 34.
    Changes(Changes),
    /// Which cut has all that had a receipt when this name was first asked under? Since format 35.
    Receipts(u64, Whose),
}

/// The answer to the [`Inquiry`] of the same name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is documented with its inquiry")]
pub enum Finding {
    Overview(Box<Overview>),
    Contacts(Vec<Contact>),
    /// To a read or a search.
    Page(Page),
    /// With the cut that it is from.
    Stride(Page, Option<Position>),
    /// To any of those, from a server that does not serve the scope, or lacks a cut that the stride must include.
    NotAHost,
    Timings(Vec<TimingSlot>),
    Cut {
        at: Option<Position>,
        includes: Vec<Position>,
    },
    /// Empty if it does not know yet.
    Held(Vec<Position>),
    Changes(Changed),
    /// None if it does not know yet.
    Receipts(Option<std::result::Result<Position, Shortfall>>),
    /// To one that [reads apps' rows](Inquiry::reads_app_rows), while the cluster recovers from a restore. Since format 35.
    Recovering,
}

/// One step of a walk over the rows of a shape that have changed. It reads the latest cut.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The shape.
    pub shape: Shape,
    /// Only keys after this one.
    pub after: Option<String>,
    /// Only rows that have changed after this cut of the server that is asked. With none, all.
    pub since: Option<Position>,
    /// The cut that the next walk will go on from.
    pub until: Position,
}

/// The answer to [`Changes`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    /// Each with whether it has changed after [`Changes::until`], so that the next walk has it too. A removed row is empty.
    pub rows: Vec<(KeyedRow, bool)>,
    /// The [`Changes::after`] of the next step, unless this was the last.
    pub stopped_at: Option<String>,
    /// Whether the server may have forgotten rows that were removed.
    pub has_lost_removals: bool,
}

/// One step of a walk over a prefix. The page says where to go on, even if it has no rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// The scope.
    pub scope: Scope,
    /// The prefix.
    pub prefix: String,
    /// Only keys after this one.
    pub after: Option<String>,
    /// Which rows to send.
    pub sieve: Sieve,
    /// How many to send at most.
    pub rows_max: usize,
}

/// A [`Search`], and which cut it is to read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stride {
    /// The search.
    pub search: Search,
    /// Only a cut that includes these. They are the same at each step of a walk.
    pub includes: Vec<Position>,
    /// A name under which to hold the cut for the walk's further steps. With none, each reads the latest.
    pub hold: Option<u64>,
}

/// Which rows a [`Search`] finds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sieve {
    /// Those that have this in their keys. All have the empty string.
    KeyContains(String),
    /// Rights of which a unit was used twice.
    UsedTwice,
    /// Those whose keys have the letters and digits of each of these words together after the prefix, whatever their case, their accents and the signs between. Since format 34.
    NameResembles(String),
    /// Of a catalog: the rows that give an item no stock limit, if its name resembles this as in [`Self::NameResembles`], and
    /// the titles that do. No title resembles the empty string. Since format 35.
    ListingResembles(String),
}

impl Inquiry {
    /// Whether its answer can have any row that an app edits.
    pub fn reads_app_rows(&self) -> bool {
        match self {
            Self::Read(read) | Self::ReadHeld(read, _) => read.has_app_rows(),
            Self::Search(search) | Self::Stride(Stride { search, .. }) => !key::is_system(&search.prefix),
            Self::Changes(changes) => !key::is_system(&changes.shape.prefix),
            Self::Overview
            | Self::Contacts
            | Self::Timings(_)
            | Self::Cut(_)
            | Self::Held
            | Self::Receipts(..) => false,
        }
    }
}

type Visit<'a> = &'a mut dyn FnMut(StoredRow) -> Result<ControlFlow<()>>;

fn plain(text: &str) -> String {
    seamline_core::spelling::searchable(text).chars().filter(|it| it.is_alphanumeric()).collect()
}

fn resembles(name: &str, text: &str) -> bool {
    let name = plain(name);
    text.split_whitespace().all(|word| name.contains(&plain(word)))
}

fn listing_if_resembling(stored: &StoredRow, text: &str) -> Result<Option<Row>> {
    let place = stored.key.strip_prefix(CATALOG_PREFIX).and_then(|rest| rest.split_once(' '));
    Ok(match place {
        Some((item, "unlimited")) if resembles(item, text) => {
            Some(stored.decode()?).filter(|row| row.value().is_some_and(|value| value_of(value) == b"true"))
        }
        Some((_, "title")) if !text.is_empty() => Some(stored.decode()?).filter(|row| {
            let title = row.value().and_then(|value| serde_json::from_slice::<String>(value_of(value)).ok());
            title.is_some_and(|title| resembles(&title, text))
        }),
        _ => None,
    })
}

impl Search {
    pub(crate) fn step(&self, state: &State, page_bytes: usize) -> Result<Page> {
        self.sift(page_bytes, |visit| state.scan(self.scope, &self.prefix, self.after.as_deref(), visit))
    }

    pub(crate) fn step_in(&self, cut: &ScopeSnapshot, page_bytes: usize) -> Result<Page> {
        self.sift(page_bytes, |visit| cut.scan(&self.prefix, self.after.as_deref(), visit))
    }

    fn sift(&self, page_bytes: usize, scan: impl FnOnce(Visit<'_>) -> Result<()>) -> Result<Page> {
        let mut page = Page::default();
        let (mut seen, mut bytes) = (0, 0);
        scan(&mut |stored| {
            let found = match &self.sieve {
                Sieve::KeyContains(text) if !stored.key.contains(text) => None,
                Sieve::NameResembles(text) if !resembles(&stored.key[self.prefix.len()..], text) => None,
                Sieve::KeyContains(_) | Sieve::NameResembles(_) => {
                    Some(stored.decode()?).filter(|row| !row.is_empty())
                }
                Sieve::ListingResembles(text) => listing_if_resembling(&stored, text)?,
                Sieve::UsedTwice => Some(stored.decode()?).filter(Row::was_used_twice),
            };
            if let Some(row) = found {
                bytes += stored.bytes();
                page.rows.push((stored.key.to_owned(), row).into());
            }
            seen += 1;
            if seen < SEARCH_ROWS_MAX && page.rows.len() < self.rows_max && bytes < page_bytes {
                return Ok(ControlFlow::Continue(()));
            }
            page.stopped_at = Some(stored.key.to_owned());
            Ok(ControlFlow::Break(()))
        })?;
        Ok(page)
    }
}
