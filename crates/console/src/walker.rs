//! Going through all the rows with a prefix, in steps, and coming to an end.
//!
//! A device can write rows ahead of a walk faster than the walk reads them. So a walk that proves long asks its host to
//! hold the cut that it has reached, and reads the rest from that. What is written later is left to the next pass.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use seamline_core::protocol::KeyedRow;
use seamline_core::receipts::Whose;
use seamline_core::{Position, Scope};
use seamline_server::{Finding, Inquiry, Search, Stride};
use tokio::time::{sleep, timeout};

use crate::{Console, Error};

/// How many steps read the latest cut. A held cut costs its host memory, and most walks end sooner.
const LIVE_STEPS_MAX: usize = 16;
/// How long the hosts have to catch up with the cuts that a walk must include.
const PATIENCE: Duration = Duration::from_secs(3);
const ASK_INTERVAL: Duration = Duration::from_millis(100);
/// A page is drawn without a census that takes longer.
const CENSUS_PATIENCE: Duration = Duration::from_secs(1);

pub(crate) struct Walker {
    /// None at the end.
    next: Option<Stride>,
    steps: usize,
    /// The cuts that its rows were read from.
    pub cuts: Cuts,
}

/// Some cuts: of each lane, only the latest, which includes the others.
#[derive(Clone, Default)]
pub(crate) struct Cuts(Vec<Position>);

impl Console {
    /// How many rows its searches have gone through so far.
    pub fn rows_walked(&self) -> u64 {
        self.rows_walked.load(Ordering::Relaxed)
    }

    /// A cut with all that a home's devices have receipts for, if one of its hosts soon has one.
    pub(crate) async fn cut_with_all_receipts(&self, home: Scope) -> Result<Option<Cuts>, Error> {
        let (name, hosts) = (RandomState::new().hash_one(()), self.roll_call().await?.hosts(home)?);
        let census = async {
            for host in hosts {
                let ask = || self.lines.inquire(host, Inquiry::Receipts(name, Whose::DevicesOf(home)));
                while let Ok(Finding::Receipts(verdict)) = ask().await {
                    match verdict {
                        Some(verdict) => return verdict.ok(),
                        None => sleep(ASK_INTERVAL / 2).await,
                    }
                }
            }
            None
        };
        Ok(timeout(CENSUS_PATIENCE, census).await.ok().flatten().map(|cut| Cuts(vec![cut])))
    }
}

impl Walker {
    pub fn new(search: Search) -> Self {
        Self::after(search, &Cuts::default())
    }

    /// One that reads only from cuts which include all of these.
    pub fn after(search: Search, cuts: &Cuts) -> Self {
        let next = Some(Stride { search, includes: cuts.0.clone(), hold: None });
        Self { next, steps: 0, cuts: Cuts::default() }
    }

    pub fn is_done(&self) -> bool {
        self.next.is_none()
    }

    /// The next rows, which may be none although more follow.
    pub async fn step(&mut self, console: &Console) -> Result<Vec<KeyedRow>, Error> {
        let Some(stride) = &mut self.next else { return Ok(Vec::new()) };
        if self.steps == LIVE_STEPS_MAX {
            stride.hold = Some(RandomState::new().hash_one(()));
        }
        let (scope, began_at) = (stride.search.scope, Instant::now());
        loop {
            let is_last_try = stride.includes.is_empty() || began_at.elapsed() >= PATIENCE;
            for host in console.roll_call().await?.hosts(scope)? {
                let answer = console.lines.inquire(host, Inquiry::Stride(stride.clone())).await;
                if let Ok(Finding::Stride(page, at)) = answer {
                    stride.search.after = page.stopped_at;
                    self.next.take_if(|stride| stride.search.after.is_none());
                    self.steps += 1;
                    console.rows_walked.fetch_add(page.rows.len() as u64, Ordering::Relaxed);
                    at.into_iter().for_each(|at| self.cuts.add(at));
                    return Ok(page.rows);
                }
            }
            if is_last_try {
                return Err(Error::Unserved(scope));
            }
            sleep(ASK_INTERVAL).await;
        }
    }
}

impl Cuts {
    fn add(&mut self, cut: Position) {
        match self.0.iter_mut().find(|known| known.lane == cut.lane) {
            Some(known) => known.number = known.number.max(cut.number),
            None => self.0.push(cut),
        }
    }

    pub fn join(&mut self, other: &Self) {
        other.0.iter().for_each(|&cut| self.add(cut));
    }
}
