//! The sizes that no honest device's message exceeds. A server checks them before it does anything else with one.
//!
//! A frame's limit is not enough, since some parts of a message multiply others: a bookmark is kept for every shape,
//! and a changed row is sent for every shape that covers it. A group has [checks of its own](crate::check_edits).

use crate::Shape;
use crate::limits::{
    CLAIMS_MAX, KEY_BYTES_MAX, LOST_EDITIONS_MAX, LOST_SCOPES_MAX, READ_TARGETS_MAX, RUNS_MAX,
    SEALS_ASKED_MAX, SEATS_MAX, SHAPES_MAX, SHAPES_NESTED_MAX, UPLOAD_WINDOW_GROUPS,
};
use crate::nearby::{ADDRESSES_MAX, CHECK_IN_REVOCATIONS_MAX};
use crate::protocol::{Bookmark, Hello, Read, ToServer};
use crate::roll::{REPORTED_REQUESTS_MAX, REPORTED_UNDOINGS_MAX};
use crate::summary::QUESTION_BYTES_MAX;

/// A message with too much of something.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{count} {what} are over the limit of {count_max}")]
pub struct OverLimit {
    what: &'static str,
    count: usize,
    count_max: usize,
}

fn at_most(count_max: usize, what: &'static str, count: usize) -> Result<(), OverLimit> {
    if count <= count_max { Ok(()) } else { Err(OverLimit { what, count, count_max }) }
}

fn check_key(key: &str) -> Result<(), OverLimit> {
    at_most(KEY_BYTES_MAX, "bytes in a key or prefix", key.len())
}

/// Checks that no key is in too many of a device's shapes. A shape that is listed twice counts twice.
pub fn check_nesting<'a>(shapes: impl IntoIterator<Item = &'a Shape>) -> Result<(), OverLimit> {
    let mut shapes = Vec::from_iter(shapes);
    shapes.sort_unstable();
    let mut around: Vec<&Shape> = Vec::new();
    shapes.into_iter().try_for_each(|shape| {
        around.retain(|outer| outer.scope == shape.scope && shape.prefix.starts_with(&outer.prefix));
        around.push(shape);
        at_most(SHAPES_NESTED_MAX, "shapes inside one another", around.len())
    })
}

impl ToServer {
    /// Checks the message's sizes.
    pub fn check(&self) -> Result<(), OverLimit> {
        match self {
            Self::Hello(hello) => hello.check(),
            Self::Upload(upload) => at_most(UPLOAD_WINDOW_GROUPS, "groups in an upload", upload.groups.len()),
            Self::Watch(_, shape, _) => check_key(&shape.prefix),
            Self::Read(_, read) | Self::ReadHeld(_, read, _) => read.check(),
            Self::Summarize(_, read, _, question) => {
                at_most(
                    QUESTION_BYTES_MAX,
                    "bytes in a question",
                    question.summary.len() + question.detail.len(),
                )?;
                read.check()
            }
            Self::ReadSettlement(_, key) => check_key(key),
            Self::ReadErasures(_, runs, after) => {
                at_most(READ_TARGETS_MAX, "runs in a read", runs.len())?;
                after.iter().try_for_each(|key| check_key(key))
            }
            Self::Scrub(_, scrub) => check_key(&scrub.erasure.key),
            Self::Claims(claims) => at_most(CLAIMS_MAX, "claims in a message", claims.len()),
            Self::TopUps(top_ups) => at_most(CLAIMS_MAX, "top-ups in a message", top_ups.len()),
            Self::AskLease(ask) => {
                at_most(SEATS_MAX, "shortages in a request for a lease", ask.shortages.len())?;
                ask.shortages.iter().flatten().chain([&ask.item]).try_for_each(|name| check_key(name))
            }
            Self::AskForSeals(keys) => {
                at_most(SEALS_ASKED_MAX, "rights to be sealed", keys.len())?;
                keys.iter().try_for_each(|key| check_key(key))
            }
            Self::Lost(lost) => {
                at_most(LOST_EDITIONS_MAX, "lost editions", lost.editions.len())?;
                at_most(LOST_SCOPES_MAX, "lost scopes", lost.scopes.len())
            }
            Self::CheckIn(check_in) => {
                at_most(ADDRESSES_MAX, "addresses of a device", check_in.addresses.len())?;
                at_most(CHECK_IN_REVOCATIONS_MAX, "revocations in a message", check_in.revocations.len())
            }
            Self::Report(report) => {
                at_most(REPORTED_REQUESTS_MAX, "stock requests in a report", report.stock_requests.len())?;
                at_most(REPORTED_UNDOINGS_MAX, "undone groups in a report", report.blanks.undone.len())?;
                report
                    .stock_requests
                    .iter()
                    .try_for_each(|it| check_key(&it.outcome_key).and(check_key(&it.items)))
            }
            // A seam answers a stock request that is too large.
            Self::Stock(_)
            | Self::Unwatch(_)
            | Self::Applied(_)
            | Self::Heartbeat
            | Self::Insist
            | Self::MoreRuns
            | Self::Canvass
            | Self::Delivered(_)
            | Self::Ping
            | Self::Past(_)
            | Self::IsBackedUp(_)
            | Self::Backlog(_)
            | Self::Timings(_)
            | Self::Clock(_)
            | Self::Consult(..)
            | Self::HearAll(..)
            | Self::HearAllOrFail(..)
            | Self::LeasesEnded(_)
            | Self::Piece(_)
            | Self::Cancel(..) => Ok(()),
        }
    }
}

impl Read {
    /// Checks the read's sizes.
    pub fn check(&self) -> Result<(), OverLimit> {
        at_most(READ_TARGETS_MAX, "keys and prefixes in a read", self.keys.len() + self.prefixes.len())?;
        self.keys.iter().chain(&self.prefixes).chain(&self.after).try_for_each(|key| check_key(key))
    }
}

impl Hello {
    fn check(&self) -> Result<(), OverLimit> {
        at_most(RUNS_MAX, "runs on a connection", self.runs.len())?;
        at_most(RUNS_MAX, "late runs on a connection", self.late_runs.len())?;
        at_most(RUNS_MAX, "ends of runs on a connection", self.run_ends.len())?;
        at_most(SHAPES_MAX, "shapes", self.shapes.len())?;
        for watched in &self.shapes {
            check_key(&watched.shape.prefix)?;
            watched.staged.iter().try_for_each(|progress| check_key(&progress.through))?;
        }
        check_nesting(self.shapes.iter().map(|watched| &watched.shape))
    }

    /// Leaves each bookmark one position for each of so many servers. That is always safe: the less a bookmark is
    /// known to include, the more rows its device is sent.
    pub fn trim_bookmarks(&mut self, servers: usize) {
        let staged = self.shapes.iter_mut().filter_map(|watched| watched.staged.as_mut());
        let staged = staged.flat_map(|progress| progress.since.iter_mut().chain([&mut progress.began]));
        for Bookmark { includes, .. } in self.shown.iter_mut().chain(staged) {
            includes.truncate(servers);
            includes.shrink_to_fit();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_shapes_that_share_a_key_are_nested() {
        let shapes = |prefix: fn(usize) -> String, count| {
            Vec::from_iter((0..count).map(|index| Shape::new("north".parse().unwrap(), prefix(index))))
        };
        assert!(check_nesting(&shapes(|index| format!("gate/{index}/"), SHAPES_MAX)).is_ok());
        assert!(check_nesting(&shapes(|index| "x".repeat(index), SHAPES_NESTED_MAX)).is_ok());
        assert!(check_nesting(&shapes(|index| "x".repeat(index), SHAPES_NESTED_MAX + 1)).is_err());
        assert!(check_nesting(&shapes(|_| "x".into(), SHAPES_NESTED_MAX + 1)).is_err());
    }
}
