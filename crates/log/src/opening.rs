//! Turning a safe batch into groups with their fingerprints. That needs no state, so the crew may do it before the store asks.
//!
//! Only the store knows which scopes it will host by then. So a batch is opened for those that it last said, and the store opens
//! it again if they have changed.

use std::cell::RefCell;
use std::sync::Arc;

use seamline_core::codec::Malformed;
use seamline_core::{Bytes, Fingerprint, Group, Scope};
use seamline_store::{Crew, Fingerprinter, State, Task};

use crate::Batch;
use crate::batch::{ScopeMask, Unpacker};

/// Less takes about as long to open as a hand takes to wake.
const OFFERED_BYTES_MIN: usize = 16 << 10;

thread_local! {
    static UNPACKER: RefCell<Unpacker> = RefCell::default();
}

pub(crate) type Opened = (Vec<Group>, Vec<Fingerprint>);

/// What it takes of a state to open batches for it.
#[derive(Debug, Clone)]
pub(crate) struct Opener {
    crew: Crew,
    fingerprinter: Fingerprinter,
}

/// A batch of another lane, which may have been opened.
pub(crate) struct Opening {
    pub batch: Arc<Batch>,
    /// Its body, decompressed, if that takes its chain and the store may need it.
    plain: Option<Bytes>,
    /// With the scopes that it is for.
    ahead: Option<(ScopeMask, Task<Result<Opened, Malformed>>)>,
}

impl Opener {
    pub fn of(state: &State) -> Self {
        Self { crew: state.crew().clone(), fingerprinter: state.fingerprinter() }
    }

    /// For an own batch, whose groups were never put away, and take so many bytes.
    pub fn start_own(&self, groups: Vec<Group>, bytes: usize) -> Task<Opened> {
        let fingerprinter = self.fingerprinter;
        let task = Task::new(move || with_fingerprints(groups, fingerprinter));
        if bytes >= OFFERED_BYTES_MIN {
            self.crew.offer(&task);
        }
        task
    }

    pub fn start(
        &self,
        batch: Arc<Batch>,
        plain: Option<Bytes>,
        is_hosted: impl Fn(Scope) -> bool,
    ) -> Opening {
        let ahead = (batch.contents.bytes_for(&is_hosted) >= OFFERED_BYTES_MIN).then(|| {
            let (batch, plain, fingerprinter) = (batch.clone(), plain.clone(), self.fingerprinter);
            let wanted = batch.contents.mask_of(is_hosted);
            let task = Task::new(move || open((&batch, plain), wanted, fingerprinter));
            self.crew.offer(&task);
            (wanted, task)
        });
        Opening { batch, plain, ahead }
    }
}

impl Opening {
    /// Its groups that touch a scope which the state hosts now, and perhaps some others.
    pub fn finish(self, state: &State) -> Result<Opened, Malformed> {
        let wanted = self.batch.contents.mask_of(|scope| state.hosts(scope));
        match self.ahead {
            Some((mask, task)) if mask == wanted => task.finish(),
            _ => open((&self.batch, self.plain), wanted, state.fingerprinter()),
        }
    }
}

fn open(
    (batch, plain): (&Batch, Option<Bytes>),
    wanted: ScopeMask,
    fingerprinter: Fingerprinter,
) -> Result<Opened, Malformed> {
    let groups =
        UNPACKER.with_borrow_mut(|unpacker| unpacker.unpack_masked(&batch.contents, plain, wanted))?;
    Ok(with_fingerprints(groups, fingerprinter))
}

fn with_fingerprints(groups: Vec<Group>, fingerprinter: Fingerprinter) -> Opened {
    let fingerprints = fingerprinter.of_all(&groups);
    (groups, fingerprints)
}
