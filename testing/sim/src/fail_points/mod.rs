//! Shows that the simulator can still fail: turns on each [fail point](seamline_core::fail_points), and looks for a
//! run that it ruins.
//!
//! A failure counts only if it breaks a promise that the [table](table::GUARDS) lists for that fail point, and if the
//! same run passes with the fail point off. Otherwise a side effect, or some other bug, could pass for a catch.

mod table;

use std::fmt;

use rayon::prelude::*;
use seamline_core::fail_points;

use crate::story::{run, survive};
use crate::theme::Theme;
use crate::violation::{Rule, Verdict, Violation};

/// A fail point, and what must catch it.
pub struct Guard {
    /// As in its `fail_point!`.
    pub name: &'static str,
    catcher: Catcher,
    /// The promises whose breach counts as catching it.
    rules: &'static [Rule],
}

#[derive(Clone, Copy)]
enum Catcher {
    /// The first seeds of a theme. No one seed is named, since any change of timing would make it another run.
    Seeds(Theme),
    /// For a bug that seeds meet seldom or never.
    Scene(fn() -> Verdict),
}

/// The run that caught a fail point.
pub struct Catch {
    seed: Option<u64>,
    violation: Violation,
}

/// Why a fail point does not count as caught.
#[derive(Debug, thiserror::Error)]
pub enum Miss {
    /// No run broke one of the fail point's rules.
    #[error("SURVIVED; teach the simulator to reach it, with a theme or a scene")]
    Survived,
    /// Its scene failed, but in some other way.
    #[error("NOT SHOWN, since its scene only {0}")]
    OtherRule(Violation),
    /// The run that caught it has a bug of its own.
    #[error("NOT SHOWN, since it fails without the fail point too: {0}")]
    FailsAnyway(String),
}

impl Guard {
    /// One for each fail point.
    pub const ALL: &[Self] = table::GUARDS;

    const fn seeds(name: &'static str, theme: Theme, rules: &'static [Rule]) -> Self {
        Self { name, catcher: Catcher::Seeds(theme), rules }
    }

    const fn scene(name: &'static str, scene: fn() -> Verdict, rules: &'static [Rule]) -> Self {
        Self { name, catcher: Catcher::Scene(scene), rules }
    }

    /// Looks for a run that the fail point ruins, among at most so many seeds.
    pub fn check(&self, seeds_max: u64) -> Result<Catch, Miss> {
        let (catch, control) = match self.catcher {
            Catcher::Seeds(theme) => {
                let (seed, violation) = self.search(theme, seeds_max).ok_or(Miss::Survived)?;
                (Catch { seed: Some(seed), violation }, run(seed).violation)
            }
            Catcher::Scene(scene) => {
                let violation =
                    fail_points::with(self.name, || survive(scene).err()).ok_or(Miss::Survived)?;
                if !self.rules.contains(&violation.rule) {
                    return Err(Miss::OtherRule(violation));
                }
                (Catch { seed: None, violation }, survive(scene).err())
            }
        };
        match control {
            None => Ok(catch),
            Some(violation) => Err(Miss::FailsAnyway(Catch { violation, ..catch }.to_string())),
        }
    }

    /// The lowest seed that catches it. The lots start small: most fail points fall at once, and a run that never
    /// ends its wait is slow.
    fn search(&self, theme: Theme, seeds_max: u64) -> Option<(u64, Violation)> {
        let try_seed = |seed| {
            let violation = fail_points::with(self.name, || run(seed).violation)?;
            self.rules.contains(&violation.rule).then_some((seed, violation))
        };
        let (mut tried, mut caught) = (0, None);
        while tried < seeds_max && caught.is_none() {
            let (first, lot) = (theme.first_seed() + tried, (tried / 4).clamp(1, seeds_max - tried));
            caught = (first..first + lot).into_par_iter().find_map_first(try_seed);
            tried += lot;
        }
        caught
    }
}

impl fmt::Display for Catch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.seed {
            Some(seed) => write!(formatter, "seed {seed} {}", self.violation),
            None => write!(formatter, "its scene {}", self.violation),
        }
    }
}
