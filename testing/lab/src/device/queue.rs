//! The people who hold signed codes, and walk from a till to its site's gates whatever the network is doing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use rand::Rng;
use serde_json::{Value, json};

use crate::world::{ActionId, SiteIndex, TODAY};

const WAITING_MAX: usize = 64;
/// The rest stay in the queue, and are seen again at some gate.
const GOES_HOME_SHARE: f64 = 0.5;
const EXIT_ONE_IN: u32 = 5;
const FORGERY_ONE_IN: u32 = 10;

/// The codes that this host's tills have handed out, by site.
#[derive(Default)]
pub struct Queues(Mutex<BTreeMap<SiteIndex, VecDeque<(ActionId, String)>>>);

impl Queues {
    pub(super) fn join(&self, site: SiteIndex, sale: ActionId, code: &str) {
        let mut queues = self.0.lock().expect("no holder of the lock panics");
        let queue = queues.entry(site).or_default();
        if queue.len() == WAITING_MAX {
            queue.pop_front();
        }
        queue.push_back((sale, code.to_owned()));
    }

    /// The scan of someone's code, with its sale. None if nobody is waiting.
    pub(super) fn scan(
        &self,
        site: SiteIndex,
        id: ActionId,
        random: &mut impl Rng,
    ) -> Option<(Value, ActionId)> {
        let mut queues = self.0.lock().expect("no holder of the lock panics");
        let queue = queues.get_mut(&site).filter(|queue| !queue.is_empty())?;
        let index = random.random_range(0..queue.len());
        let (sale, mut code) =
            if random.random_bool(GOES_HOME_SHARE) { queue.remove(index)? } else { queue[index].clone() };
        if random.random_ratio(1, FORGERY_ONE_IN) {
            // The first half names the sale, which the record should still be able to tell.
            let at = random.random_range(code.len() / 2..code.len());
            code.replace_range(at..=at, if &code[at..=at] == "A" { "B" } else { "A" });
        }
        let exit = random.random_ratio(1, EXIT_ONE_IN);
        Some((json!({"op": "scan", "code": code, "day": TODAY, "scan": id.to_string(), "exit": exit}), sale))
    }
}
