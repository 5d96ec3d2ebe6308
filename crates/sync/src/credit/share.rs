//! The share of the store's time that claims cannot take from uploads.
//!
//! Customers' claims are live, and bulk gives way to live work. But on an overloaded server every till has a backlog, so all
//! uploads are bulk, and the claims alone keep the pressure up. The server would grant rights, and take in no sales.
//!
//! So the two take turns, as in *deficit round robin*. While uploads wait for a store that is overloaded, each claim that goes on to a seam earns them
//! credit which no pressure takes back. Once they have earned as much as may be under way, claims wait until some is spent.
//!
//! But they wait only once most devices are a whole window behind. A late upload costs no more than a prompt one, while a claim
//! that is not answered comes back as a pending sale, at several times the cost. Holding claims back in a passing overload
//! would make it last.

use std::time::Duration;

use seamline_core::fail_point;

use super::cost::DECISION;

/// What a claim earns uploads, in prices of a decision. A late claim also costs repeats, a cut and a hand-back, and one that is
/// granted only adds to a backlog. So claims keep about a fifth of the time.
const UPLOADS_PER_CLAIMS: u32 = 16;
/// One message of claims can take what is earned to this many times its limit, and no further. So one device's flood holds up
/// the others' claims only briefly.
const OVERDRAFT: u32 = 3;

#[derive(Default)]
pub(super) struct Share {
    earned: Duration,
}

impl Share {
    /// Claims wait once uploads have earned `limit`.
    pub fn note_claims(&mut self, count: usize, limit: Duration) {
        if !fail_point!("claims-crowd-out-uploads") {
            self.earned = (limit * OVERDRAFT).min(self.earned + DECISION * UPLOADS_PER_CLAIMS * count as u32);
        }
    }

    pub fn note_upload(&mut self, price: Duration) {
        self.earned = self.earned.saturating_sub(price);
    }

    /// By price.
    pub fn earned(&self) -> Duration {
        self.earned
    }
}
