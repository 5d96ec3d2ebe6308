//! Long reads, which the store hands to a part of their own: copying a scope out, and scrubbing it.
//!
//! Each job reads one page of a snapshot, which nothing changes. So it may be done at any time, on any thread, and a
//! cold disk holds up nothing live. Whoever asks has one job under way at a time, and that bounds the queue.

use std::sync::Arc;

use bytes::Bytes;
use seamline_core::{Scope, ServerId};
use seamline_store::disk::Result;
use seamline_store::{Recount, ScopeSnapshot};

use crate::retention::Page;

/// From the store to the bulk part.
pub struct BulkJob(pub(crate) Job);

/// And back.
pub struct BulkResult(pub(crate) Done);

pub(crate) enum Job {
    Copy { to: ServerId, scope: Scope, snapshot: Arc<ScopeSnapshot>, after: Bytes, bytes_max: usize },
    Scrub { recount: Box<Recount>, bytes_max: usize },
}

pub(crate) enum Done {
    Copy {
        to: ServerId,
        scope: Scope,
        page: Box<Page>,
    },
    /// With what is left to do of the scope, if anything.
    Scrub(Option<Box<Recount>>),
}

impl BulkJob {
    /// Damage that it finds is an error like that of any other read.
    pub fn run(self) -> Result<BulkResult> {
        Ok(BulkResult(match self.0 {
            Job::Copy { to, scope, snapshot, after, bytes_max } => {
                let (entries, through) = snapshot.page(&after, bytes_max)?;
                let frontier = if through.is_none() { snapshot.frontier.clone() } else { Default::default() };
                let page =
                    Page { at: snapshot.at, digest: snapshot.digest, after, entries, through, frontier };
                Done::Copy { to, scope, page: page.into() }
            }
            Job::Scrub { mut recount, bytes_max } => {
                Done::Scrub((!recount.step(bytes_max)?).then_some(recount))
            }
        }))
    }
}
