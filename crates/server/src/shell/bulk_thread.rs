//! The thread that does long reads. It gives way to every other, so copies, backups and the scrub use what is spare.

use std::io;
use std::sync::mpsc;
use std::thread::{self, Scope};

use seamline_control::{BulkJob, RowsPage};
use seamline_store::disk::Result;
use tokio::sync::oneshot;

use super::inbox::{Inbox, Input};
use super::log_thread::AbortOnPanic;
use crate::OperatorAnswer;
use crate::reading::Reading;

/// It then gets a tenth of a core that it shares with a busy thread. With none, a rebuild under load would never end.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

pub(super) enum BulkInput {
    Job(BulkJob),
    Backup(RowsPage, oneshot::Sender<OperatorAnswer>),
    Reading(Reading, oneshot::Sender<OperatorAnswer>),
}

/// It ends when the sender is dropped, or at a disk error, with which it stops the store.
pub(super) fn start<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    inbox: &'scope Inbox,
) -> io::Result<mpsc::Sender<BulkInput>> {
    let (sender, inputs) = mpsc::channel();
    thread::Builder::new().name(name.into()).spawn_scoped(scope, move || {
        let _guard = AbortOnPanic;
        give_way();
        if let Err(failure) = inputs.into_iter().try_for_each(|input| carry_out(input, inbox)) {
            inbox.post(Input::Stop(Err(failure)));
        }
    })?;
    Ok(sender)
}

/// Has the calling thread run after all others.
pub(super) fn give_way() {
    // Only Linux gives each thread a niceness of its own.
    #[cfg(target_os = "linux")]
    rustix::process::nice(NICENESS).ok();
}

fn carry_out(input: BulkInput, inbox: &Inbox) -> Result<()> {
    match input {
        BulkInput::Job(job) => inbox.post(Input::Bulk(job.run()?)),
        BulkInput::Backup(page, reply) => drop(reply.send(OperatorAnswer::Backup(page.read()?))),
        BulkInput::Reading(reading, reply) => drop(reply.send(OperatorAnswer::Inquiry(reading.run()?))),
    }
    Ok(())
}
