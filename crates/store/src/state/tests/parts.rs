//! A step must leave the same bytes, and tell of the same changes in the same order, however many parts and threads merge it.

use seamline_core::rights::TWICE_PREFIX;
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::Crew;

const WRITERS: u64 = 9;

/// Groups of all kinds over two scopes and a few keys, with repeats, forgeries and late ones among them.
struct Traffic {
    random: u64,
    sequences: [u64; WRITERS as usize],
    made: Vec<Group>,
}

fn south() -> Scope {
    "south".parse().unwrap()
}

impl Traffic {
    fn below(&mut self, bound: u64) -> u64 {
        self.random = xxh3_64(&self.random.to_le_bytes());
        self.random % bound
    }

    /// Mostly one that exists, and sometimes one that is yet to come.
    fn version(&mut self) -> Dot {
        let writer = self.below(WRITERS);
        let sequence = (self.sequences[writer as usize] + 1).saturating_sub(self.below(12));
        seen(&[dot(writer as u8, sequence)])[0]
    }

    fn edit(&mut self) -> Edit {
        let right = format!("{RIGHT_PREFIX}{}", self.below(60));
        let (unit, length) = (self.below(6), [3, 3, 3, 300, 3000][self.below(5) as usize]);
        let (units, value) = (Units::from(unit..unit + 1), vec![self.below(3) as u8; length].into());
        let replaces = (0..self.below(4)).map(|_| self.version()).collect();
        let row = format!("book-{}/{}", self.below(5), self.below(20));
        let (key, op) = match self.below(16) {
            0 | 1 => (format!("new/{}", self.below(2000)), Op::Write { replaces: Vec::new(), value }),
            2..=4 => (row, Op::Write { replaces, value }),
            5 => (row, Op::Remove { replaces }),
            6 => (row, Op::Add(1)),
            7 => (row, Op::Erase(self.version(), units)),
            8 => (right, Op::Write { replaces, value }),
            9 => (right, Op::Spend(units, Vec::new())),
            10 => (right, Op::Retire),
            11 => (Right::released_key(&right), Op::HandBack(units)),
            12 => (uses::late_uses_key(&right), Op::Spend(units, Vec::new())),
            13 => (Right::released_key(&uses::late_uses_key(&right)), Op::HandBack(units)),
            14 => (Right::trusted_key(&right), Op::Spend(units, Vec::new())),
            _ if unit == 0 => (MENDED_KEY.into(), Op::Add(1)),
            _ => (
                format!("{TWICE_PREFIX}{right}"),
                Op::Write { replaces, value: codec::encode(&units).into() },
            ),
        };
        Edit { scope: if self.below(4) == 0 { south() } else { north() }, key, op }
    }

    fn group(&mut self) -> Group {
        let (kind, writer) = (self.below(40), self.below(WRITERS));
        if kind == 0 && !self.made.is_empty() {
            let earlier = self.below(self.made.len() as u64);
            return self.made[earlier as usize].clone();
        }
        let is_forged = kind == 1;
        self.sequences[writer as usize] += u64::from(!is_forged);
        let dot = dot(writer as u8, self.sequences[writer as usize]);
        let edits = (0..self.below(8)).map(|_| self.edit()).collect();
        let group = taken_as(Group { dot, home: north(), edits }, vec![0, 1, 2]);
        self.made.push(group.clone());
        if kind == 2 { late(group) } else { group }
    }
}

/// Each list in full, by its name.
fn told(applied: &Applied) -> Vec<(&'static str, String)> {
    let encoded =
        (0..applied.encoded.count()).map(|it| (applied.encoded.place(it).0, applied.encoded.decode(it)));
    let surcharges = applied.surcharges.iter().map(|it| (it.writer, it.entries, it.bytes));
    vec![
        ("rows", format!("{:?}", applied.rows)),
        ("encoded", format!("{:?}", Vec::from_iter(encoded))),
        ("surcharges", format!("{:?}", Vec::from_iter(surcharges))),
        ("marks", format!("{:?}", applied.marks)),
        ("late", format!("{:?}", applied.late)),
        ("mended", format!("{:?}", applied.mended)),
        ("forged", format!("{:?}", applied.forged)),
        ("recreated", format!("{:?}", applied.recreated)),
        ("out twice", format!("{:?}", applied.out_twice)),
        ("counts", format!("{:?}", [applied.groups, applied.double_spends])),
    ]
}

fn stored(host: &Host) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut entries = Vec::new();
    let mut visit = |key: &[u8], value: &[u8]| {
        entries.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    };
    host.state.store.scan(&[], &[0xff], &mut visit).unwrap();
    entries
}

fn compare(seed: u64, crew: &Crew, met: &mut BTreeMap<&'static str, bool>) {
    let host = |(part_edits, crew)| {
        let mut host = Host::new(if seed.is_multiple_of(3) { RESTORED } else { Incarnation::FIRST });
        host.state.start_scope(south(), Readiness::Hosted).unwrap();
        host.state.step_dots = if seed.is_multiple_of(2) { 16 } else { doomed::STEP_DOTS };
        host.state.set_part_edits(part_edits);
        host.state.employ(crew);
        host
    };
    let mut hosts = [(usize::MAX, Crew::default()), (50, Crew::default()), (1, crew.clone())].map(host);
    let mut traffic = Traffic { random: seed, sequences: Default::default(), made: Vec::new() };
    for count in [1, 300, 3, 10, 0, 40, 2, 300, 5, 5] {
        let groups = Vec::from_iter((0..count).map(|_| traffic.group()));
        let [whole, split, shared] = hosts.each_mut().map(|host| told(&host.merge(&groups)));
        for ((whole, split), shared) in whole.iter().zip(&split).zip(&shared) {
            assert!(whole == split && whole == shared, "seed {seed}: the {} differ", whole.0);
            *met.entry(whole.0).or_default() |= whole.1 != "[]";
        }
        let [whole, split, shared] = hosts.each_ref().map(stored);
        assert!(whole == split && whole == shared, "seed {seed}: the stores differ");
    }
    let mut recount = Recount::of(hosts[2].state.snapshot(north()).unwrap());
    while !recount.step(1 << 20).unwrap() {}
}

#[test]
fn one_part_on_one_thread_and_many_on_several_merge_alike() {
    let ((crew, shift), mut met) = (Crew::hire(), BTreeMap::new());
    std::thread::scope(|threads| {
        let _shift = shift;
        (0..3).for_each(|_| drop(threads.spawn(|| crew.work())));
        (0..12).for_each(|seed| compare(seed, &crew, &mut met));
    });
    assert!(met.values().all(|&is_met| is_met), "the traffic must reach every list: {met:?}");
}
