//! What a device keeps for its next run.

use std::time::Duration;

use seamline_core::nearby::Contact;
use seamline_core::{DeviceId, Revocation};
use seamline_link::Neighbour;
use serde::{Deserialize, Serialize};

use crate::wire::{PageName, Piece};

/// One thing to keep. Any first part of a run's records gives a sound state, and a record that is repeated does no harm.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// For how long the device has been in step with a server, in all its runs together.
    RunningTime(Duration),
    /// A channel that the app has joined.
    Channel(String),
    /// A piece that has been checked.
    Piece {
        /// The piece.
        piece: Piece,
        /// If it begins its page, whose pen that has, and the pen's key.
        pen: Option<Box<(Neighbour, [u8; 32])>>,
        /// That time when it came.
        at: Duration,
    },
    /// This page has gone for good, with its author's earlier ones.
    Floor(PageName),
    /// A true revocation.
    Revoked(Revocation),
    /// A reinstatement has answered a device's revocation of this number.
    Lifted(DeviceId, u32),
    /// Whom to call.
    Contacts(Vec<Contact>),
}
