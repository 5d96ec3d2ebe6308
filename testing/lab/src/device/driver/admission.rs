//! Which token a device is started with.
//!
//! One that has enrolled gets none. So if it loses its credentials it fails, and cannot quietly enrol again.

use std::collections::BTreeSet;

use crate::workload::{Cause, Harm};

#[derive(Default)]
pub(super) struct Admission {
    /// The token that it is enrolling with, which must stay the same over a kill.
    pub token: Option<String>,
    is_enrolled: bool,
    /// The rollbacks whose copy was taken after it had enrolled.
    enrolled_copies: BTreeSet<Cause>,
}

impl Admission {
    pub fn needs_token(&self) -> bool {
        !self.is_enrolled && self.token.is_none()
    }

    pub fn on_ready(&mut self) {
        (self.is_enrolled, self.token) = (true, None);
    }

    pub fn on_copy(&mut self, cause: Cause) {
        self.enrolled_copies.extend(self.is_enrolled.then_some(cause));
    }

    pub fn on_harm(&mut self, cause: Cause, harm: Harm) {
        if harm.loses_data() {
            (self.is_enrolled, self.token) = (self.enrolled_copies.contains(&cause), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wipe_or_a_copy_from_before_it_enrolled_gets_a_device_another_token() {
        let (early, late, other) = (Cause::Fault(0), Cause::Fault(1), Cause::Fault(2));
        let rollback = Harm::Rollback { age_s: 1.0 };
        let mut admission = Admission::default();
        admission.on_copy(early);
        admission.on_ready();
        admission.on_copy(late);
        for (cause, harm, needs_token) in [
            (other, Harm::Kill, false),
            (other, Harm::Wipe, true),
            (late, rollback, false),
            (early, rollback, true),
        ] {
            admission.on_harm(cause, harm);
            assert_eq!(admission.needs_token(), needs_token, "{cause:?}, {harm:?}");
        }
    }
}
