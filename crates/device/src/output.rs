//! What a replica asks of whoever drives it.

use seamline_core::protocol::{RequestId, ToServer};
use seamline_core::rights::Shortage;
use seamline_core::{Dot, ServerId};

use crate::{BasketId, ConnectionId, GroupNumber, QueryId, Witness};

/// Something to do, returned by [`crate::Replica::poll`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// Start to connect, then report `connected` or `disconnected`. The replica does the timing out.
    Connect {
        /// The name for it.
        connection: ConnectionId,
        /// Whom to expect there.
        server: ServerId,
        /// Where.
        address: String,
    },
    /// Send a message.
    Send(ConnectionId, ToServer),
    /// Drop a connection, or an attempt at one. Nothing need be reported.
    Close(ConnectionId),
    /// Make every write so far durable, *then* durably write this witness if there is one, then report
    /// [`crate::Replica::synced`]. Only one is under way at a time.
    Sync(Option<Witness>),
    /// Wake whoever waits for this.
    Signal(Signal),
    /// Tell the app.
    Event(Event),
}

/// A hint that asking the replica again may now get a different answer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Signal {
    /// This group and all before it are on this device's disk.
    Saved(GroupNumber),
    /// This group and all before it are on two servers.
    Received(GroupNumber),
    /// This group and all before it have come back in a cut, and left the outbox.
    Covered(GroupNumber),
    /// See [`crate::Replica::decision`].
    Decided(BasketId),
    /// See [`crate::Replica::take_reply`].
    Answered(RequestId),
    /// See [`crate::Replica::step_query`].
    Changed(QueryId),
    /// A shape has become held, has caught up, or has been dropped.
    Shapes,
    /// See [`crate::Replica::settle`].
    Settlement,
    /// See [`crate::Replica::check_reservations_saved`].
    Reservations,
    /// See [`crate::Replica::is_restocking`].
    Restocked,
    /// See [`crate::Replica::shortages`].
    Offers,
    /// See [`crate::Replica::is_ending_shift`].
    ShiftEnded,
    /// The declared tables may have something to take in.
    Tables,
    /// See [`crate::Replica::check_running`].
    Stopped,
}

/// News of a device's syncing, and of stock.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// This group, and every earlier one of its writer, is on two servers. It may be from an earlier run.
    Received(Dot),
    /// The device now syncs through this server, or through none.
    Server(Option<ServerId>),
    /// What a customer was refused is worth offering again. That is no promise: another till may be first.
    OfferAgain(Shortage),
}
