//! Measures the grant policy: the seam's real decisions, for one popular item and a few hundred model tills.
//!
//! `cargo run --release -p seamline-server --example grant_policy`
//!
//! Time moves in rounds of 100 ms, each one decision and one trip to the seam. The tills get ready as the device
//! library would, a quarter of them are offline for a while, and a few vanish for good.

use std::collections::BTreeMap;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::protocol::RequestId;
use seamline_core::rights::{Claim, ClaimId, Return, Right, StockChange, StockRequest, Supply, Want};
use seamline_core::{DeviceId, Dot, HolderId, LifeId, Op, Row, RunId, Scope, Units, WriterId, codec};
use seamline_server::decide::{Book, Claimant, Draft, Outcome};

const ITEM: &str = "shirt";
const TILLS: usize = 400;
const SEEDS: u64 = 5;
/// Half an hour, with one customer in each round.
const ROUNDS: u64 = 18_000;
const OUTAGE: std::ops::Range<u64> = 3_000..9_000;
const VANISHING_SHARE: f64 = 0.03;
/// As in the leader and in the device library.
const RECALL_WAIT_ROUNDS: u64 = 15;
const REST_ROUNDS: u64 = 150;

/// A name, the stock, and how many rounds offline the tills get ready for.
const SCENARIOS: [(&str, u64, u64); 5] = [
    ("plenty", 100_000, 6_000),
    ("enough", 30_000, 6_000),
    ("tills ask for 4 h", 60_000, 144_000),
    ("just sells out", 17_000, 6_000),
    ("sells out early", 8_000, 6_000),
];

#[derive(Default)]
struct Till {
    /// It asks for more when it has less than this.
    low: u64,
    /// What is left of each right, by grant number.
    rights: BTreeMap<u64, (Right, Units)>,
    unsent: Vec<Return>,
    customers: Vec<ClaimId>,
    rest_until: u64,
    shortages: u32,
    has_outage: bool,
    vanishes_at: u64,
}

#[derive(Default)]
struct Totals {
    offline_sales: u64,
    offline_misses: u64,
    online_requests: u64,
    false_refusals: u64,
    waited: u64,
    stranded: u64,
    entries: u64,
}

struct Festival {
    scope: Scope,
    round: u64,
    tills: Vec<Till>,
    book: Book,
    rows: BTreeMap<String, Row>,
    /// For the next decision: the till, the claim, and the round in which it was made.
    claims: Vec<(usize, Claim, u64)>,
    recall_ends_at: u64,
    next_id: u64,
    unsold: u64,
    /// The rounds in which online customers were lately refused although there were units within reach.
    refusals: Vec<u64>,
}

impl Till {
    fn is_online(&self, round: u64) -> bool {
        round < self.vanishes_at && !(self.has_outage && OUTAGE.contains(&round))
    }

    fn held(&self) -> u64 {
        self.rights.values().map(|(_, left)| left.len()).sum()
    }

    fn sell(&mut self) -> bool {
        let Some((_, left)) = self.rights.values_mut().find(|(_, left)| !left.is_empty()) else {
            return false;
        };
        *left = &*left - &left.lowest(1);
        true
    }

    fn rest(&mut self, round: u64) {
        if self.rest_until <= round {
            self.rest_until = round + (REST_ROUNDS << self.shortages.min(5));
            self.shortages += 1;
        }
    }

    /// Closes the rights that are used up, and hands back those that are recalled.
    fn tidy(&mut self, round: u64) {
        let done = self.rights.iter().filter(|(_, (right, left))| left.is_empty() || right.recalled);
        for (right, units) in done.map(|(_, held)| held.clone()).collect::<Vec<_>>() {
            self.rights.remove(&right.grant.number);
            if right.recalled {
                self.rest(round);
            }
            self.unsent.push(Return::new(right.grant, units, true));
        }
    }
}

impl Festival {
    fn customer(&mut self, index: usize, totals: &mut Totals) {
        let till = &mut self.tills[index];
        if self.round >= till.vanishes_at {
            return;
        }
        let (is_online, is_sold) = (till.is_online(self.round), till.sell());
        self.unsold -= u64::from(is_sold);
        if is_online {
            totals.online_requests += 1;
            if !is_sold {
                self.claim(index, 1);
            }
        } else if is_sold {
            totals.offline_sales += 1;
        } else if self.unsold > 0 {
            totals.offline_misses += 1;
        }
    }

    fn claim(&mut self, index: usize, want: u64) {
        let till = &mut self.tills[index];
        let is_short = till.rest_until <= self.round && till.held() < till.low;
        let extra = if is_short { till.low + till.low.div_ceil(4) - till.held() } else { 0 };
        if want + extra > 0 {
            self.next_id += 1;
            let (id, scope) = (ClaimId(self.next_id), self.scope);
            till.customers.extend((want > 0).then_some(id));
            let claim =
                Claim { id, scope, item: ITEM.into(), want: Want::Count(want), extra, for_later: want == 0 };
            self.claims.push((index, claim, self.round));
        }
    }

    /// Gathers what the tills that are online have to say, and returns the keys of their returns.
    fn upload(&mut self) -> Vec<String> {
        let mut keys = Vec::new();
        for index in 0..TILLS {
            if !self.tills[index].is_online(self.round) {
                continue;
            }
            self.tills[index].tidy(self.round);
            for edit in self.tills[index].unsent.drain(..).map(|returned| returned.edit()) {
                let dot = Dot { writer: WriterId::of_run(DeviceId(0), RunId(0)), sequence: self.round };
                self.rows.entry(edit.key.clone()).or_default().merge(dot, &edit.op);
                keys.push(edit.key);
            }
            // They come on duty over the first 40 seconds.
            if self.tills[index].customers.is_empty() && self.round >= (index * 7 % TILLS) as u64 {
                self.claim(index, 0);
            }
        }
        keys
    }

    fn decide(&mut self, totals: &mut Totals) {
        let returns = self.upload();
        let (round, home, claims) = (self.round, self.scope, std::mem::take(&mut self.claims));
        let mut recall_ends_at = self.recall_ends_at;
        let mut outcomes = Vec::new();
        self.apply(totals, |draft| {
            returns.iter().for_each(|key| draft.take_returns(key));
            if round == recall_ends_at {
                draft.end_recall(ITEM);
            }
            let mut awaited = 0;
            for (index, claim, _) in &claims {
                let device = DeviceId(*index as u64);
                let claimant = Claimant { device, holder: HolderId::of_life(device, LifeId(0)), home };
                outcomes.push(draft.claim(claimant, claim, awaited));
                awaited += u64::from(outcomes.last() == Some(&Outcome::Waiting));
            }
            if draft.recalled_items().next().is_some() {
                recall_ends_at = round + RECALL_WAIT_ROUNDS;
            }
        });
        self.recall_ends_at = recall_ends_at;
        let mut refused = 0;
        for ((index, claim, made_at), outcome) in claims.into_iter().zip(outcomes) {
            let till = &mut self.tills[index];
            if outcome == Outcome::Waiting && round < made_at + RECALL_WAIT_ROUNDS {
                totals.waited += u64::from(made_at == round);
                self.claims.push((index, claim, made_at));
                continue;
            }
            till.customers.retain(|&id| id != claim.id);
            match outcome {
                _ if claim.for_later => {}
                Outcome::Granted => self.unsold -= u64::from(till.sell()),
                _ => refused += 1,
            }
            if claim.extra > 0 && till.held() < till.low {
                till.rest(round);
            } else if claim.extra > 0 {
                till.shortages = 0;
            }
        }
        if refused > 0 && self.unsold > self.stranded() {
            self.refusals.extend([round].repeat(refused));
        }
    }

    /// Makes one decision. A right reaches its till's books at once, but an offline till does not act on it.
    fn apply(&mut self, totals: &mut Totals, requests: impl FnOnce(&mut Draft<'_>)) {
        let mut draft = self.book.draft(&self.rows);
        requests(&mut draft);
        let Some(group) = draft.finish() else { return };
        totals.entries += 1;
        for edit in group.edits {
            if let (Op::Write { value, .. } | Op::Revise(value), true) =
                (&edit.op, edit.key.starts_with("$right/"))
            {
                let right: Right = codec::decode(value).expect("the seam wrote it");
                let rights = &mut self.tills[right.device.0 as usize].rights;
                match rights.get_mut(&right.grant.number) {
                    Some(held) => held.0 = right,
                    None => drop(rights.insert(right.grant.number, (right.clone(), right.units))),
                }
            } else {
                let mut row = self.rows.remove(&edit.key).unwrap_or_default();
                row.merge(group.dot, &edit.op);
                self.rows.extend((!row.is_empty()).then_some((edit.key, row)));
            }
        }
        self.book.settle(group.dot.sequence);
    }

    fn stranded(&self) -> u64 {
        self.tills.iter().filter(|till| !till.is_online(self.round)).map(Till::held).sum()
    }

    /// A refusal was false if units that could be reached were still unsold five seconds later.
    fn judge_refusals(&mut self, totals: &mut Totals) {
        let due = self.refusals.extract_if(.., |at| *at + 50 <= self.round).count() as u64;
        if due > 0 && self.unsold > self.stranded() {
            totals.false_refusals += due;
        }
    }
}

fn run(seed: u64, stock: u64, ready_rounds: u64, totals: &mut Totals) {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let weights: Vec<f64> = (1..=TILLS).map(|rank| (rank as f64).powf(-0.3)).collect();
    let till = |weight: &f64| {
        let mean = ready_rounds as f64 * weight / weights.iter().sum::<f64>();
        let vanishes_at =
            if dice.random_bool(VANISHING_SHARE) { dice.random_range(0..ROUNDS) } else { u64::MAX };
        let low = (mean + 3.0 * mean.sqrt()).ceil() as u64;
        Till { low, has_outage: dice.random_bool(0.25), vanishes_at, ..Till::default() }
    };
    let scope = "site".parse().expect("a valid name");
    let (tills, book) = (weights.iter().map(till).collect(), Book::new(scope, 0));
    let (rows, claims, refusals) = Default::default();
    let mut festival = Festival {
        scope,
        round: 0,
        tills,
        book,
        rows,
        claims,
        recall_ends_at: 0,
        next_id: 0,
        unsold: stock,
        refusals,
    };
    let changes = vec![(ITEM.into(), StockChange::Create(Supply::Count(stock)))];
    let request = StockRequest { id: RequestId(0), scope, changes, dry_run: false };
    festival.apply(totals, |draft| draft.change_stock(DeviceId(0), &request).expect("a valid item"));

    let popularity = WeightedIndex::new(&weights).expect("positive weights");
    for round in 0..ROUNDS {
        festival.round = round;
        festival.customer(popularity.sample(&mut dice), totals);
        festival.decide(totals);
        festival.judge_refusals(totals);
    }
    totals.stranded += festival.stranded();
}

fn main() {
    println!(
        "| scenario | offline fill | false refusals | waited for a recall | stranded units | seam entries |"
    );
    println!("| --- | --- | --- | --- | --- | --- |");
    for (name, stock, ready_rounds) in SCENARIOS {
        let mut totals = Totals::default();
        (0..SEEDS).for_each(|seed| run(seed, stock, ready_rounds, &mut totals));
        let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole as f64;
        println!(
            "| {name} | {:.1}% | {:.2}% | {} | {} | {} |",
            percent(totals.offline_sales, totals.offline_sales + totals.offline_misses),
            percent(totals.false_refusals, totals.online_requests),
            totals.waited / SEEDS,
            totals.stranded / SEEDS,
            totals.entries / SEEDS,
        );
    }
}
