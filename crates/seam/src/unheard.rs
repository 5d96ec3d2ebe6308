//! Whether silent servers may have news that would make "sold out" false.
//!
//! That does not end when they are heard again, since their batches come later than their gossip. It ends once the cut has all that
//! was in reach by then.

use seamline_store::{Frontier, State};

use super::outbox::Outbox;

#[derive(Default)]
pub(super) enum Unheard {
    #[default]
    Nothing,
    Silent,
    /// They are back, and the cut has yet to include this.
    Awaited(Frontier),
}

impl Unheard {
    pub fn may_be_any(&self) -> bool {
        !matches!(self, Self::Nothing)
    }

    /// Call it at every tick. `reach` is all that the servers who are present hold.
    pub fn judge(&mut self, are_silent: bool, reach: &Frontier, state: &State, outbox: &mut Outbox) {
        let awaited = match self {
            _ if are_silent => return *self = Self::Silent,
            Self::Nothing => return,
            Self::Silent => reach.clone(),
            // What has gone out of reach again may never come.
            Self::Awaited(awaited) => awaited.meet(reach),
        };
        let lacking = awaited.positions().filter(|&last| !outbox.await_position(last, state)).count();
        *self = if lacking == 0 { Self::Nothing } else { Self::Awaited(awaited) };
    }
}
