//! A console's long read, made ready on the store's thread and carried out on another, so that no sale waits for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use seamline_core::protocol::Read;
use seamline_store::ScopeSnapshot;
use seamline_store::disk::Result;
use seamline_sync::read_page_in;

use crate::{Finding, Search};

/// One scope as of one cut, which a walk's steps may share.
pub(crate) struct SharedCut {
    pub rows: ScopeSnapshot,
    has_ended: AtomicBool,
}

impl SharedCut {
    pub fn new(rows: ScopeSnapshot) -> Arc<Self> {
        Arc::new(Self { rows, has_ended: AtomicBool::new(false) })
    }

    /// Whether a walk has read its last page, so that the cut need not be held.
    pub fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }
}

pub(crate) struct Reading {
    pub target: Target,
    pub cut: Arc<SharedCut>,
    pub page_bytes: usize,
}

pub(crate) enum Target {
    Step(Search),
    #[cfg_attr(not(feature = "shell"), expect(dead_code, reason = "only a shell has another thread"))]
    Rows(Read),
}

impl Reading {
    pub fn run(self) -> Result<Finding> {
        let SharedCut { rows, has_ended } = &*self.cut;
        match &self.target {
            Target::Step(search) => {
                let page = search.step_in(rows, self.page_bytes)?;
                has_ended.store(page.stopped_at.is_none(), Ordering::Relaxed);
                Ok(Finding::Stride(page, Some(rows.at)))
            }
            Target::Rows(read) => read_page_in(read, rows, self.page_bytes).map(Finding::Page),
        }
    }
}
