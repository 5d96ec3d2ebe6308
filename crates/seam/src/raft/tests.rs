//! Three real voters on a network that loses, repeats and reorders, with disks that forget.

use std::collections::BTreeMap;
use std::convert::Infallible;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seamline_core::ServerId;

use super::log::Entry;
use super::{Change, Memory, Node, RaftMessage, Recollection, Restart, StartId};

const VOTERS: [ServerId; 3] = [ServerId(0), ServerId(1), ServerId(2)];

struct Machine {
    node: Node,
    disk: Memory,
    unsynced: Vec<Change>,
    writes: u64,
}

struct Cluster {
    dice: ChaCha8Rng,
    machines: Vec<Machine>,
    network: Vec<(ServerId, ServerId, RaftMessage)>,
    backups: Vec<Option<Memory>>,
    committed: BTreeMap<u64, Entry>,
    /// Stands for the cuts: the last decision that they include.
    mark: u64,
}

impl Machine {
    fn start(me: usize, memory: Memory, start: u64) -> Self {
        let mut node = Node::new((VOTERS[me], StartId(start)), &VOTERS, memory.clone(), 0, 1 + 2 * me);
        node.set_may_lead(true);
        assert!(!node.has_rejoined());
        node.synced(0, &mut Vec::new());
        assert!(node.has_rejoined());
        Self { node, disk: memory, unsynced: Vec::new(), writes: 0 }
    }

    fn run(&mut self, sync: bool) -> Vec<(ServerId, RaftMessage)> {
        let mut outbox = Vec::new();
        if sync {
            self.unsynced.drain(..).for_each(|change| assert!(self.disk.apply(change)));
            self.node.synced(self.writes, &mut outbox);
        }
        let write = |change: &Change| {
            self.unsynced.push(change.clone());
            self.writes += 1;
            Ok::<_, Infallible>(self.writes)
        };
        let Ok(()) = self.node.flush(write, &mut outbox);
        outbox
    }
}

impl Cluster {
    fn new(seed: u64) -> Self {
        Self {
            dice: ChaCha8Rng::seed_from_u64(seed),
            machines: (0..3).map(|me| Machine::start(me, Memory::default(), 0)).collect(),
            network: Vec::new(),
            backups: vec![None; 3],
            committed: BTreeMap::new(),
            mark: 0,
        }
    }

    fn step(&mut self, is_stormy: bool) {
        let me = self.dice.random_range(0..3);
        match self.dice.random_range(0..1000) {
            0..5 if is_stormy => self.restart(me),
            5..10 => self.backups[me] = Some(self.machines[me].disk.clone()),
            10..100 => self.machines[me].node.tick(1),
            100..140 => self.propose(me),
            140..160 => self.machines[me].node.compact(self.mark),
            _ => self.deliver(is_stormy),
        }
        let outbox = self.machines[me].run(self.dice.random());
        self.network.extend(outbox.into_iter().map(|(to, message)| (VOTERS[me], to, message)));
        self.check(me);
    }

    fn propose(&mut self, me: usize) {
        let node = &mut self.machines[me].node;
        if node.leading_term().is_some() {
            let sequence = node.memory().log.sequence_at(u64::MAX) + 1;
            node.propose(sequence, &self.dice.random::<u64>());
        }
    }

    fn deliver(&mut self, is_stormy: bool) {
        if self.network.is_empty() {
            return;
        }
        let index = self.dice.random_range(0..self.network.len());
        let (from, to, message) = self.network.swap_remove(index);
        if is_stormy && self.dice.random_bool(0.2) {
            self.network.push((from, to, message.clone()));
        }
        if !(is_stormy && self.dice.random_bool(0.4)) {
            self.machines[usize::from(to.0)].node.receive(from, message);
        }
    }

    fn restart(&mut self, me: usize) {
        let disks = [Some(self.machines[me].disk.clone()), self.backups[me].clone(), None];
        let memory = disks[self.dice.random_range(0..3)].clone();
        let mut restart = Restart::new(VOTERS[me], found(memory), VOTERS);
        for other in restart.unheard() {
            restart.hear(other, found(Some(self.machines[usize::from(other.0)].node.memory().clone())));
        }
        self.machines[me] = Machine::start(me, restart.outcome().unwrap(), self.dice.random());
    }

    fn check(&mut self, me: usize) {
        let node = &self.machines[me].node;
        let log = &node.memory().log;
        for (index, entry) in (log.base.index + 1..).zip(log.through(node.committed_index())) {
            assert_eq!(self.committed.entry(index).or_insert_with(|| entry.clone()), entry);
        }
        self.mark = self.mark.max(log.sequence_at(node.committed_index()));
    }
}

fn found(memory: Option<Memory>) -> Recollection {
    Recollection { memory, founding: false, is_unemptied: false, is_leading: false }
}

fn storm_then_calm(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    (0..10_000).for_each(|_| cluster.step(true));
    let mark = cluster.mark;
    (0..5_000).for_each(|_| cluster.step(false));
    assert!(cluster.mark > mark, "seed {seed} made no progress once the faults had stopped");
    cluster
}

#[test]
fn voters_agree_through_lost_messages_and_lost_disks_and_their_logs_stay_short() {
    for seed in 0..300 {
        let cluster = storm_then_calm(seed);
        assert!(cluster.machines.iter().all(|machine| machine.node.memory().log.entries.len() < 50));
    }
}

#[test]
fn a_seed_replays_exactly() {
    let (one, other) = (storm_then_calm(7), storm_then_calm(7));
    assert_eq!((one.committed, one.network), (other.committed, other.network));
}

#[test]
fn a_voter_that_may_not_lead_leaves_it_to_another() {
    let mut cluster = Cluster::new(1);
    cluster.machines[0].node.set_may_lead(false);
    for _ in 0..5_000 {
        cluster.step(false);
        assert_eq!(cluster.machines[0].node.leading_term(), None);
    }
    assert!(cluster.mark > 0);
}

#[test]
fn a_leader_is_elected_on_disks_that_are_slower_than_the_election_timeout() {
    const SYNC_TICKS: usize = 40;
    let mut cluster = Cluster::new(1);
    for tick in 0..100 * SYNC_TICKS {
        for (me, &voter) in VOTERS.iter().enumerate() {
            cluster.machines[me].node.tick(1);
            let outbox = cluster.machines[me].run(tick % SYNC_TICKS == 0);
            cluster.network.extend(outbox.into_iter().map(|(to, message)| (voter, to, message)));
        }
        while !cluster.network.is_empty() {
            cluster.deliver(false);
        }
    }
    assert!(cluster.machines.iter().all(|machine| machine.node.committed_index() > 0));
}

#[test]
fn two_voters_that_are_equally_patient_elect_a_leader() {
    let start = |me: ServerId| {
        let mut node = Node::new((me, StartId(me.0.into())), &VOTERS[..2], Memory::default(), 0, 1);
        node.set_may_lead(true);
        Machine { node, disk: Memory::default(), unsynced: Vec::new(), writes: 0 }
    };
    let mut machines = [VOTERS[0], VOTERS[1]].map(start);
    let is_elected = (0..1000).any(|_| {
        let outboxes = machines.each_mut().map(|machine| {
            machine.node.tick(1);
            machine.run(true)
        });
        for (from, outbox) in VOTERS.into_iter().zip(outboxes) {
            outbox
                .into_iter()
                .for_each(|(to, message)| machines[usize::from(to.0)].node.receive(from, message));
        }
        machines.iter().any(|machine| machine.node.leading_term().is_some())
    });
    assert!(is_elected);
}

#[test]
fn empty_disks_found_a_seam_only_when_told_to() {
    let outcome = |own: Recollection, one: Recollection, other: Recollection| {
        let mut restart = Restart::new(VOTERS[0], own, VOTERS);
        restart.hear(VOTERS[1], one);
        assert_eq!(restart.outcome(), None, "one answer is never enough");
        restart.hear(VOTERS[2], other);
        restart.outcome()
    };
    let (empty, founder) = (|| found(None), || Recollection { founding: true, ..found(None) });
    let used = storm_then_calm(3).machines.remove(0).disk;
    // Two voters then have those entries.
    let copy = Memory { shared: used.log.last_index(), ..used.clone() };

    assert_eq!(outcome(empty(), empty(), empty()), None);
    let alone = Memory { unmet: VOTERS[1..].to_vec(), ..Memory::default() };
    assert_eq!(outcome(empty(), founder(), empty()), Some(alone.clone()));
    assert_eq!(outcome(found(Some(alone)), empty(), empty()), None, "the others may have gone on without it");
    assert_eq!(outcome(empty(), found(Some(Memory::default())), empty()), Some(Memory::default()));
    assert_eq!(outcome(empty(), found(Some(used.clone())), empty()), None);
    assert_eq!(outcome(founder(), found(Some(used)), empty()), Some(copy));
}

#[test]
fn a_voter_with_no_memory_learns_from_the_others_whether_it_can_have_lost_one() {
    let judge = |answers: &[Option<&Memory>]| {
        let mut restart = Restart::new(VOTERS[0], found(None), VOTERS);
        VOTERS[1..]
            .iter()
            .zip(answers)
            .for_each(|(&voter, memory)| restart.hear(voter, found(memory.cloned())));
        (restart.others_are_new(), restart.has_begun())
    };
    let (new, used) = (Memory::default(), storm_then_calm(3).machines.remove(0).disk);

    assert_eq!(judge(&[Some(&new), Some(&new)]), (true, false));
    assert_eq!(judge(&[Some(&new)]), (false, false));
    assert_eq!(judge(&[Some(&new), None]), (false, false));
    assert_eq!(judge(&[Some(&used)]), (false, true));
}

/// Has the leader propose, and delivers all that follows, but none of it to `absent`. Returns who was in no hurry.
fn replicate(cluster: &mut Cluster, leader: usize, absent: Option<ServerId>) -> Vec<ServerId> {
    cluster.propose(leader);
    let mut spares = Vec::new();
    assert!(cluster.machines[leader].run(false).is_empty(), "a decision waits for its leader's sync");
    for (to, message) in cluster.machines[leader].run(true).into_iter().filter(|(to, _)| Some(*to) != absent)
    {
        let (can_wait, follower) = (message.can_wait, &mut cluster.machines[usize::from(to.0)]);
        follower.node.receive(VOTERS[leader], message);
        assert!(follower.run(false).is_empty(), "an answer waits for the sync, even a spare's");
        assert_eq!(follower.node.awaits_sync(), !can_wait);
        spares.extend(can_wait.then_some(to));
        for (_, answer) in follower.run(true) {
            assert_eq!(answer.can_wait, can_wait);
            cluster.machines[leader].node.receive(to, answer);
        }
    }
    assert!(cluster.machines[leader].run(true).is_empty());
    assert!(cluster.machines[leader].node.is_all_committed());
    spares
}

#[test]
fn only_the_heir_is_hurried_until_it_falls_behind() {
    let mut cluster = Cluster::new(0);
    while cluster.machines[0].node.leading_term().is_none() || !cluster.network.is_empty() {
        match cluster.network.is_empty() {
            true => cluster.machines[0].node.tick(1),
            false => cluster.deliver(false),
        }
        for (machine, me) in cluster.machines.iter_mut().zip(VOTERS) {
            let sent = [machine.run(false), machine.run(true)].concat();
            cluster.network.extend(sent.into_iter().map(|(to, message)| (me, to, message)));
        }
    }
    assert_eq!(replicate(&mut cluster, 0, None), []);
    cluster.machines[0].node.heir = Some(VOTERS[1]);
    assert_eq!(replicate(&mut cluster, 0, None), [VOTERS[2]]);
    assert_eq!(replicate(&mut cluster, 0, Some(VOTERS[1])), [VOTERS[2]]);
    assert_eq!(replicate(&mut cluster, 0, Some(VOTERS[1])), []);
}
