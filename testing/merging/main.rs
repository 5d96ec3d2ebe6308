//! How many groups a second one state merges, in one process: `cargo bench -p seamline-store --bench merging -- SITES SALES_PER_STEP HANDS`.
//!
//! Each sale writes four new rows and spends of a right. Every fifth renews its right, by a seam's group that retires the old one
//! and rewrites a loan and an item. A quarter of those are the root's. The first site has half of the sales, as in a busy region.

#![allow(clippy::disallowed_methods, reason = "it measures time, and starts threads")]

use std::time::{Duration, Instant};

use seamline_core::{
    DeviceId, Dot, Edit, Format, Group, LaneId, Op, Position, RunId, Salt, Scope, ServerId, WriterId,
};
use seamline_store::storage::Database;
use seamline_store::{Crew, Readiness, Remarks, State, Step};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SALES: usize = 300_000;
/// So many steps are made, and then merged without a break, as a backlog is.
const STEPS_TOGETHER: usize = 100;
const TILLS: u64 = 400;
const RIGHTS_PER_TILL: u64 = 20;
const SALES_PER_RIGHT: u64 = 5;

struct Site {
    scope: Scope,
    /// The last sequence number of each till, and of the site's seam.
    sequences: Vec<u64>,
    seam_sequence: u64,
    /// How often each right's place has been sold from.
    uses: Vec<u64>,
}

fn write(scope: Scope, key: String, bytes: usize) -> Edit {
    let value = Vec::from_iter(key.bytes().cycle().take(bytes)).into();
    Edit { scope, key, op: Op::Write { replaces: Vec::new(), value } }
}

impl Site {
    fn new(number: usize) -> Self {
        let scope = format!("site-{number}").parse().expect("it is a name");
        let uses = vec![0; (TILLS * RIGHTS_PER_TILL) as usize];
        Self { scope, sequences: vec![0; TILLS as usize], seam_sequence: 0, uses }
    }

    fn sell(&mut self, root: Scope, random: u64, groups: &mut Vec<Group>) {
        let (scope, till, item) = (self.scope, random % TILLS, (random >> 20) % RIGHTS_PER_TILL);
        let uses = &mut self.uses[(till * RIGHTS_PER_TILL + item) as usize];
        let (loan, unit) = (*uses / SALES_PER_RIGHT, *uses % SALES_PER_RIGHT);
        *uses += 1;
        let item = format!("item-{}", till / 8 * RIGHTS_PER_TILL + item);
        let right = |loan: u64| format!("$right/{till:016x}/{scope}/{loan:x}/0/{till:x}/{scope}/{item}");
        if unit == 0 {
            let lender = if random >> 62 == 0 { root } else { scope };
            let mut edits = vec![
                write(scope, right(loan), 40),
                write(lender, format!("$item/{scope}{item}"), 120),
                write(lender, format!("$open/{scope}{item}/{till:x}"), 60),
            ];
            edits.extend(loan.checked_sub(1).map(|old| Edit { scope, key: right(old), op: Op::Retire }));
            self.seam_sequence += 1;
            let dot = Dot { writer: WriterId::of_seam(scope), sequence: self.seam_sequence };
            groups.push(Group { dot, home: scope, edits });
        }
        self.sequences[till as usize] += 1;
        let sequence = self.sequences[till as usize];
        let writer = WriterId::of_seam(scope).derive("till", &till.to_le_bytes());
        let sale = format!("2027-07-09/stall-{}/{:06x}.{sequence:x}.{till:06x}", till / 8, random >> 40);
        let books = [("orders", 60), ("stock", 30), ("ledger", 20), ("gate", 20)];
        let mut edits =
            Vec::from_iter(books.map(|(book, bytes)| write(scope, format!("{book}/{sale}/"), bytes)));
        edits.push(Edit { scope, key: right(loan), op: Op::Spend((unit..unit + 1).into(), Vec::new()) });
        let salt = Salt::of(RunId(till), sequence);
        edits.push(Remarks { device: DeviceId(till), creations: vec![0, 1, 2, 3], salt }.edit(scope));
        groups.push(Group { dot: Dot { writer, sequence }, home: scope, edits });
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut numbers = std::env::args().filter_map(|word| word.parse::<usize>().ok());
    let [sites, sales_per_step, hands] = [4, 150, 3].map(|default| numbers.next().unwrap_or(default));
    let directory = tempfile::tempdir()?;
    let mut state = State::open(Box::new(Database::open_at(directory.path(), Format::LATEST)?), 10_000)?;
    let (root, mut sites) = ("tour".parse()?, Vec::from_iter((0..sites).map(Site::new)));
    for scope in sites.iter().map(|site| site.scope).chain([root]) {
        state.start_scope(scope, Readiness::Hosted)?;
    }
    let (crew, _shift) = Crew::hire();
    for crew in std::iter::repeat_n(crew, hands) {
        state.employ(crew.clone());
        std::thread::spawn(move || crew.work());
    }
    let (mut took, mut merged) = (Vec::new(), 0);
    let fingerprinter = state.fingerprinter();
    let mut steps = (1..=SALES / sales_per_step).map(|number| {
        let mut groups = Vec::new();
        for sale in 0..sales_per_step {
            let random = xxh3_64(&(number * sales_per_step + sale).to_le_bytes());
            let site = if sale % 2 == 0 { 0 } else { (random >> 32) as usize % sites.len() };
            sites[site].sell(root, random, &mut groups);
        }
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: number as u64 };
        // A server's hands work these out as they open the batches.
        (fingerprinter.of_all(&groups), Step { position, causes: Vec::new(), groups })
    });
    while let Some(backlog) =
        Some(Vec::from_iter(steps.by_ref().take(STEPS_TOGETHER))).filter(|it| !it.is_empty())
    {
        for (fingerprints, step) in backlog {
            let began_at = Instant::now();
            let applied = if hands > 0 {
                state.apply_showing(step, fingerprints, |_, _| {})?
            } else {
                state.apply(step)?
            };
            merged += applied.groups;
            state.discard(applied);
            took.push(began_at.elapsed());
        }
    }
    let in_all: Duration = took.iter().sum();
    took.sort();
    println!(
        "hands={hands} groups_per_s={:.0} step_p50={:?} step_p99={:?} digest={:x}",
        merged as f64 / in_all.as_secs_f64(),
        took[took.len() / 2],
        took[took.len() * 99 / 100],
        xxh3_64(format!("{:?}", state.whole_digest(sites[0].scope)).as_bytes()),
    );
    Ok(())
}
