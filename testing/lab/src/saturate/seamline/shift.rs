//! What the clients of one site are told to do in one step, and what they bring back.

use std::sync::atomic::AtomicUsize;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use foldhash::HashMap;
use seamline_core::Dot;
use seamline_tickets::Name;
use tokio::time::Instant;

use crate::saturate::step::Lag;

/// When a till begins its next sale.
#[derive(Debug, Clone, Copy)]
pub enum Pace {
    /// At random moments with this mean rate, whatever became of the earlier ones.
    PerSecond(f64),
    /// As soon as few enough are in flight.
    Flood,
    /// Likewise, for at most so many sales of a past day.
    Preload(u64),
}

/// Shared by a site's tills and its gate.
pub struct Shift {
    pub day: Name,
    /// Of each till.
    pub pace: Pace,
    pub start: Instant,
    pub end: Instant,
    /// Its end, once that has come or has been brought forward.
    pub closed_at: OnceLock<Instant>,
    /// How many of the tills may yet confirm a sale.
    pub tills_open: AtomicUsize,
    pub unseen: Unseen,
}

/// The sales that tills have confirmed and the gate has yet to show, each with when it was due.
#[derive(Default)]
pub struct Unseen(Mutex<HashMap<Dot, Instant>>);

/// One client's part of a step's figures.
#[derive(Default)]
pub struct Tally {
    pub lags: Vec<Lag>,
    /// When each sale was due that was refused, or never begun.
    pub missed: Vec<Instant>,
    pub claims: u64,
    pub reconnections: u64,
}

impl Unseen {
    pub fn lock(&self) -> MutexGuard<'_, HashMap<Dot, Instant>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
