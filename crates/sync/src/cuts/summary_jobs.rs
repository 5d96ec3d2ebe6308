//! Devices' [questions](seamline_core::summary), on their way to the thread that answers them.
//!
//! A question travels as a detached read does, and is answered from the same cut. One that cannot be taken, because its
//! summary is unknown here or too many are waiting, gets the plain rows.

use std::sync::Arc;

use seamline_cluster::SessionId;
use seamline_core::protocol::{Read, RequestId};
use seamline_core::summary::{Question, Summary};
use seamline_core::{Bytes, DeviceId, ServerId, Shape};
use seamline_store::ScopeSnapshot;

use super::reads::ReadId;

/// Each pins a cut.
const UNDER_WAY_MAX: usize = 256;

#[derive(Default)]
pub struct SummaryJobs {
    /// Empty unless there is a thread to work them out.
    pub known: Vec<Summary>,
    untaken: Vec<(Arc<ScopeSnapshot>, SummaryJob)>,
    under_way: usize,
}

/// One page of an answer, to be worked out.
pub struct SummaryJob {
    pub summary: Summary,
    pub shape: Shape,
    pub after: Option<String>,
    pub detail: Bytes,
    pub device: DeviceId,
    pub(super) recipient: Recipient,
    /// The name under which its cut is held, if it is.
    pub(super) hold: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) enum Recipient {
    Device(SessionId, RequestId),
    Peer(ServerId, ReadId),
}

impl SummaryJobs {
    /// None if the question cannot be taken.
    pub(super) fn job(
        &self,
        (device, question): &(DeviceId, Question),
        read: &Read,
        recipient: Recipient,
    ) -> Option<SummaryJob> {
        let summary = *self.known.iter().find(|summary| summary.name == question.summary)?;
        let ([], [prefix]) = (&read.keys[..], &read.prefixes[..]) else { return None };
        (!prefix.is_empty() && self.under_way < UNDER_WAY_MAX).then(|| SummaryJob {
            summary,
            shape: Shape::new(read.scope, prefix),
            after: read.after.clone(),
            detail: question.detail.clone(),
            device: *device,
            recipient,
            hold: None,
        })
    }

    pub(super) fn begin(&mut self, cut: Arc<ScopeSnapshot>, job: SummaryJob) {
        self.under_way += 1;
        self.untaken.push((cut, job));
    }

    pub fn take(&mut self) -> Vec<(Arc<ScopeSnapshot>, SummaryJob)> {
        std::mem::take(&mut self.untaken)
    }

    /// A job may outlast the run of the server that began it.
    pub(super) fn end(&mut self) {
        self.under_way = self.under_way.saturating_sub(1);
    }
}
