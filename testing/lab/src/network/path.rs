//! What the network between two nodes does to the bytes that cross it.

use std::time::Duration;

use rand::Rng;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Impairments;
use crate::workload::Harm;
use crate::world::Node;

/// The payload of one packet on an ordinary network.
const SEGMENT_BYTES: usize = 1448;
/// How many later segments must arrive for TCP to notice a loss without waiting for its timer.
const DUPLICATE_ACKNOWLEDGEMENTS: usize = 3;
/// Linux waits this much longer than a round trip before it sends a segment again.
const RETRANSMISSION_WAIT: Duration = Duration::from_millis(200);
/// The wait doubles with each loss of the same segment. This many doublings outlast any run's patience.
const RETRANSMISSIONS_MAX: u32 = 8;

/// Follows the conditions between two nodes, as faults come and go.
#[derive(Clone)]
pub(super) struct Path {
    ends: [Node; 2],
    healthy_round_trip: Duration,
    impairments: watch::Receiver<Impairments>,
    conditions: Conditions,
    /// When it was last found to be no longer cut.
    pub opened_at: Instant,
    /// Whether an end has lost its disk while the path was cut. Nobody is then left to send the bytes again.
    pub is_severed: bool,
}

/// The state of a path at one moment.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Conditions {
    pub is_cut: bool,
    pub round_trip: Duration,
    loss: f64,
}

impl Path {
    pub fn new(ends: [Node; 2], round_trip: Duration, mut impairments: watch::Receiver<Impairments>) -> Self {
        impairments.mark_changed();
        Self {
            ends,
            healthy_round_trip: round_trip,
            impairments,
            conditions: Conditions::default(),
            opened_at: Instant::now(),
            is_severed: false,
        }
    }

    /// The conditions now. This is asked for every chunk, and costs one atomic load unless they changed.
    pub fn now(&mut self) -> Conditions {
        if self.impairments.has_changed().unwrap_or(false) {
            let mut conditions = Conditions { round_trip: self.healthy_round_trip, ..Conditions::default() };
            let mut has_lost_an_end = false;
            for (harm, nodes) in self.impairments.borrow_and_update().values() {
                let [one, other] = self.ends.map(|end| nodes.contains(&end));
                match *harm {
                    Harm::Isolate => conditions.is_cut |= one || other,
                    Harm::Uplink => conditions.is_cut |= one != other,
                    Harm::Split => {
                        conditions.is_cut |= one != other && self.ends.iter().all(|end| end.is_server())
                    }
                    Harm::SlowLink { delay_ms, loss } if one || other => {
                        conditions.round_trip += Duration::from_secs_f64(delay_ms / 1e3);
                        conditions.loss = 1.0 - (1.0 - conditions.loss) * (1.0 - loss);
                    }
                    Harm::Wipe | Harm::Rollback { .. } => has_lost_an_end |= one || other,
                    _ => {}
                }
            }
            conditions.is_cut |= conditions.loss >= 1.0;
            self.is_severed |= has_lost_an_end && (conditions.is_cut || self.conditions.is_cut);
            if self.conditions.is_cut && !conditions.is_cut {
                self.opened_at = Instant::now();
            }
            self.conditions = conditions;
        }
        self.conditions
    }

    /// Returns once the path is not cut.
    pub async fn open(&mut self) {
        while self.now().is_cut {
            if self.impairments.changed().await.is_err() {
                return std::future::pending().await;
            }
            self.impairments.mark_changed();
        }
    }
}

impl Conditions {
    /// How long a chunk takes to arrive whole. Over TCP a lost packet is not missing data, but a stall.
    pub fn crossing_time(&self, bytes: usize) -> Duration {
        let one_way = self.round_trip / 2;
        if self.loss == 0.0 {
            return one_way;
        }
        let random = &mut rand::rng();
        let stalls = (0..bytes.div_ceil(SEGMENT_BYTES)).map(|followers| self.stall(followers, random));
        one_way + stalls.max().unwrap_or_default()
    }

    /// How long losses hold up a segment that has so many others right behind it.
    fn stall(&self, followers: usize, random: &mut impl Rng) -> Duration {
        let losses = (0..RETRANSMISSIONS_MAX).take_while(|_| random.random_bool(self.loss));
        let wait = |attempt| match attempt {
            0 if followers >= DUPLICATE_ACKNOWLEDGEMENTS => self.round_trip,
            _ => (self.round_trip + RETRANSMISSION_WAIT) * (1 << attempt),
        };
        losses.map(wait).sum()
    }
}
