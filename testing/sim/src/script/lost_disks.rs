//! Random trade, in which two disks go back in time, once or twice, or every lane log rots after a power cut. No seed of the simulator does either.
//!
//! Every till comes back, so nothing that one has saved may be missing in the end, and nothing may count twice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seamline_core::ServerId;
use seamline_core::rights::Spend;

use super::app::Sale;
use super::cluster::Cluster;
use super::condition::Condition;
use super::handheld::LAST_CUT_KEY;
use super::network::{Node, Rule};
use super::{Result, parse_need, parse_supply};
use crate::dice::Dice;

const TILLS: [&str; 3] = ["a", "b", "c"];
const SEATS: [&str; 8] = ["A", "B", "C", "D", "E", "F", "G", "H"];
const COUNTED: [&str; 2] = ["beer", "cap@tour"];
const STOCK: u64 = 40;
const FILLER: &str = "filler";

/// Whether tills also write fillers, which nobody misses, and lose those to damage before the disks go back.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Damage {
    Never,
    /// While the third server is cut off the first time, and just before that the second.
    ThenEarly,
    /// While it is cut off, both times.
    WhileCutOff,
}

struct Play {
    cluster: Cluster,
    dice: Dice,
    names: usize,
    /// The tills that can reach a server, and those servers.
    online: BTreeSet<&'static str>,
    servers: Vec<ServerId>,
    counts: BTreeMap<&'static str, i64>,
    /// Whether each key must be there in the end.
    rows: BTreeMap<String, bool>,
    /// By customer. They are kept from the script's own check, since a unit can be sold again until its till is back.
    unrefunded: BTreeMap<String, Vec<Spend>>,
    /// The tills that have yet to upload what was lost.
    owing: BTreeSet<&'static str>,
    has_salvages: bool,
    damage: Damage,
    losses: usize,
    /// Until disks have gone back or rotted, no doubt is true, and no operator steps in.
    may_have_lost_history: bool,
}

impl Play {
    fn new(seed: u64) -> Result<Self> {
        let mut cluster = Cluster::found(1, false)?;
        for alarm in ["lost_history", "double_spend"] {
            cluster.expected.extend(["s1", "s2", "s3"].map(|server| [server, alarm].map(String::from)));
        }
        cluster.create_item("arena", parse_supply(&SEATS.map(String::from)))?;
        for item in COUNTED {
            cluster.create_item(item, parse_supply(&[STOCK.to_string()]))?;
        }
        for till in TILLS.into_iter().chain(["judge"]) {
            cluster.add_device(till, ServerId(1), &["order/", "row/", "count/"].map(String::from))?;
            // This syncs the first cut too, so that no power cut leaves the shapes unheld.
            cluster.with_app(till, |app| app.add("shift", 1))?;
        }
        cluster.run_for(Duration::from_secs(1))?;
        cluster.route("judge", Vec::new())?;
        let (counts, rows, unrefunded, owing) = Default::default();
        let (dice, online, servers) = (Dice::new(seed), TILLS.into(), (1..=3).map(ServerId).collect());
        Ok(Self {
            cluster,
            dice,
            names: 0,
            online,
            servers,
            counts,
            rows,
            unrefunded,
            owing,
            has_salvages: false,
            damage: Damage::Never,
            losses: 0,
            may_have_lost_history: false,
        })
    }

    /// Once history may be lost, the operator ends any doubt that keeps it waiting for five seconds, whoever is still away.
    fn wait(&mut self, condition: &str) -> Result {
        if !self.may_have_lost_history {
            return self.cluster.run_until(&Condition::parse(condition));
        }
        for tick in 1..=1200 {
            if self.holds(condition)? {
                break;
            }
            self.cluster.run_for(Duration::from_millis(100))?;
            if tick % 50 == 0 && self.holds("s1 in_doubt and s2 in_doubt and s3 in_doubt")? {
                self.cluster.accept_selling_twice(ServerId(1))?;
            }
        }
        Condition::parse(condition).require(&mut self.cluster)
    }

    fn holds(&mut self, condition: &str) -> Result<bool> {
        Condition::parse(condition).holds(&mut self.cluster)
    }

    fn name(&mut self) -> String {
        self.names += 1;
        format!("n{}", self.names)
    }

    fn sell(&mut self, till: &str, item: &str, want: &str) -> Result<bool> {
        let customer = self.name();
        self.cluster.with_app(till, |app| app.sell(&customer, parse_need(item, want, app.home())?))?;
        self.wait(&format!("{customer} answered"))?;
        let Some(Sale::Confirmed(spends)) = self.cluster.sales.remove(&customer) else { return Ok(false) };
        if till == "judge" {
            for (earlier, theirs) in &self.unrefunded {
                let clash = |one: &Spend, other: &Spend| {
                    one.grant.item == other.grant.item && !(&one.units & &other.units).is_empty()
                };
                if theirs.iter().any(|one| spends.iter().any(|other| clash(one, other))) {
                    return Err(format!("{spends:?} was sold although {earlier} has {theirs:?}").into());
                }
            }
        }
        self.rows.insert(format!("order/{customer}"), true);
        self.unrefunded.insert(customer, spends);
        Ok(true)
    }

    fn step(&mut self) -> Result {
        let till = self.dice.one_of(TILLS);
        self.cluster.forbidden.retain(|it| !it.to_string().starts_with(&format!("not {till} ")));
        match self.dice.within(0..14) {
            0 | 1 => {
                self.cluster.with_app(till, |app| app.add(&format!("count/{till}"), 1))?;
                *self.counts.entry(till).or_default() += 1;
            }
            2 | 3 => {
                let key = format!("row/{}", self.name());
                self.cluster.with_app(till, |app| app.put(std::slice::from_ref(&key)))?;
                self.rows.insert(key, true);
            }
            4 | 5 => {
                let keys = Vec::from_iter(self.rows.keys().filter(|key| key.starts_with("row/")).cloned());
                if let Some(key) = self.dice.pick(&keys)
                    && self.holds(&format!("{till} shows {key}"))?
                {
                    self.cluster.with_app(till, |app| app.remove(&key))?;
                    self.rows.insert(key, false);
                }
            }
            6 | 7 => {
                let seat = self.dice.one_of(SEATS);
                self.sell(till, "arena", seat)?;
            }
            8 => {
                let (item, count) = (self.dice.one_of(COUNTED), self.dice.within(1..4u64));
                self.sell(till, item, &count.to_string())?;
            }
            9 | 10 => {
                if let Some(customer) = self.dice.pick(&Vec::from_iter(self.unrefunded.keys().cloned())) {
                    let spends = self.unrefunded.remove(&customer).expect("just picked");
                    self.cluster.sales.insert(customer.clone(), Sale::Confirmed(spends));
                    self.cluster.with_app(till, |app| app.refund(&customer))?;
                }
            }
            11 => {
                let (item, units) = (self.dice.one_of(COUNTED), self.dice.within(0..6));
                self.cluster.with_app(till, |app| match units {
                    0 | 1 => app.hand_back(item),
                    _ => app.prepare(item, units),
                })?;
            }
            12 => {
                self.wait(&format!("{till} saved"))?;
                self.cluster.crash(&Node::Device(till.into()))?;
                self.cluster.start(&Node::Device(till.into()))?;
            }
            _ if self.owing.contains(till) => {}
            _ => self.connect(till, !self.online.contains(till))?,
        }
        while self.damage != Damage::Never && self.dice.percent(40) {
            self.cluster.with_app(till, |app| app.put(&[FILLER.into()]))?;
        }
        self.wait(&format!("{till} saved"))?;
        let count = self.counts.get(till).copied().unwrap_or(0);
        self.cluster.forbid(Condition::parse(&format!("not {till} counts count/{till} {count}")))?;
        let pause = self.dice.millis(1..=300);
        self.cluster.run_for(pause)
    }

    fn trade(&mut self, steps_max: usize) -> Result {
        (0..self.dice.within(0..=steps_max)).try_for_each(|_| self.step())
    }

    fn connect(&mut self, till: &'static str, is_online: bool) -> Result {
        let server = self.dice.pick(&self.servers).filter(|_| is_online);
        if is_online {
            self.online.insert(till);
        } else {
            self.online.remove(till);
        }
        self.cluster.route(till, server.into_iter().collect())
    }

    fn restart(&mut self, pair: &[ServerId], goes_back: bool) -> Result {
        pair.iter().try_for_each(|&server| self.cluster.crash(&Node::Server(server)))?;
        for &server in pair {
            let host = self.cluster.host(server)?;
            if goes_back { host.restore() } else { host.back_up() }?;
        }
        self.cluster.network.heal();
        pair.iter().try_for_each(|&server| self.cluster.start(&Node::Server(server)))?;
        self.wait("s1 whole and s2 whole and s3 whole")
    }

    /// No group is lost, but the name of the till's last cut may be, and the numbers of its recent groups.
    fn salvage_and_sync(&mut self, till: &'static str) -> Result {
        self.cluster.forbidden.retain(|it| !it.to_string().starts_with(&format!("not {till} ")));
        let lost = Vec::from_iter([LAST_CUT_KEY, b"r"].into_iter().filter(|_| self.dice.percent(50)));
        self.cluster.crash(&Node::Device(till.into()))?;
        self.cluster.handheld(till)?.salvage(&lost)?;
        self.cluster.start(&Node::Device(till.into()))?;
        self.connect(till, true)?;
        self.wait(&format!("{till} synced"))
    }

    /// A second salvage stands in again for what a lost cut has left out. While the till waits to upload that, it has no rows.
    fn may_wait_for_every_host(&self) -> bool {
        self.damage == Damage::WhileCutOff && self.losses > 1
    }

    /// The groups that are lost have been in a cut.
    fn damage_and_sync(&mut self, till: &'static str) -> Result {
        self.connect(till, true)?;
        self.wait(&format!("{till} synced"))?;
        self.cluster.forbidden.retain(|it| !it.to_string().starts_with(&format!("not {till} ")));
        self.cluster.crash(&Node::Device(till.into()))?;
        let handheld = self.cluster.handheld(till)?;
        let lost = handheld.groups_with(FILLER.as_bytes());
        handheld.salvage(&Vec::from_iter(lost.iter().map(Vec::as_slice)))?;
        self.cluster.start(&Node::Device(till.into()))?;
        if self.may_wait_for_every_host() {
            return self.cluster.run_for(Duration::from_secs(5));
        }
        self.wait(&format!("{till} synced"))
    }

    /// Some tills may still owe what the last loss took.
    fn lose_two_disks(&mut self) -> Result {
        let all = self.dice.shuffled(self.servers.clone());
        let (third, pair) = all.split_first().expect("there are three");
        if self.has_salvages {
            let till = self.dice.one_of(TILLS);
            self.salvage_and_sync(till)?;
        }
        let is_damaged_early = self.damage == Damage::ThenEarly && self.losses > 0;
        if is_damaged_early {
            TILLS.into_iter().try_for_each(|till| self.damage_and_sync(till))?;
        } else if self.damage != Damage::Never && self.losses > 0 {
            // A till is told that its cut is lost only while every server serves, and cannot sync until then.
            TILLS.into_iter().try_for_each(|till| self.connect(till, true))?;
            self.wait("a synced and b synced and c synced")?;
        }
        self.losses += 1;
        self.restart(pair, false)?;
        self.cluster.run_for(Duration::from_secs(2))?;
        self.cluster.add_rule(Rule::Partition(vec![*third]))?;
        self.servers = pair.to_vec();
        self.cluster.run_for(Duration::from_secs(3))?;
        self.online.clone().into_iter().try_for_each(|till| self.connect(till, true))?;
        self.trade(40)?;
        if self.damage != Damage::Never && !is_damaged_early {
            TILLS.into_iter().try_for_each(|till| self.damage_and_sync(till))?;
            self.trade(if self.may_wait_for_every_host() { 0 } else { 10 })?;
        }
        TILLS.into_iter().try_for_each(|till| self.connect(till, false))?;
        (self.owing, self.servers) = (TILLS.into(), all.clone());
        self.restart(pair, true)?;
        self.may_have_lost_history = true;
        for till in self.dice.shuffled(TILLS) {
            self.trade(if self.may_wait_for_every_host() { 0 } else { 4 })?;
            self.owing.remove(till);
            if self.has_salvages && self.dice.percent(70) {
                self.salvage_and_sync(till)?;
            }
            self.connect(till, true)?;
            if self.dice.percent(70) {
                self.wait(&format!("{till} synced"))?;
            }
        }
        Ok(())
    }

    /// The power fails, perhaps in the middle of a decision. The tills stay away while the judge buys what it can.
    fn lose_all_logs(&mut self) -> Result {
        let (till, item) = (self.dice.one_of(TILLS), self.dice.one_of(COUNTED));
        self.cluster.with_app(till, |app| app.prepare(item, 6))?;
        let pause = self.dice.millis(0..=60);
        self.cluster.run_for(pause)?;
        TILLS.into_iter().try_for_each(|till| self.connect(till, false))?;
        let servers = self.servers.clone();
        for _ in 0..self.dice.within(1..=2) {
            for &server in &servers {
                self.cluster.crash(&Node::Server(server))?;
                self.cluster.host(server)?.rot_log(&mut self.dice);
            }
            servers.iter().try_for_each(|&server| self.cluster.start(&Node::Server(server)))?;
            self.wait("s1 whole and s2 whole and s3 whole")?;
        }
        // A device may have seen a batch that is now bad in every log.
        self.may_have_lost_history = true;
        self.cluster.route("judge", servers)?;
        self.wait("judge synced")?;
        let mut has_sold = false;
        for (item, want) in SEATS[..4].iter().map(|&seat| ("arena", seat)).chain(COUNTED.map(|it| (it, "1")))
        {
            has_sold |= self.sell("judge", item, want)?;
        }
        if !has_sold {
            return Err("no seam sells anything".into());
        }
        self.wait("judge synced")?;
        self.cluster.route("judge", Vec::new())?;
        for till in TILLS {
            self.connect(till, true)?;
            self.wait(&format!("{till} synced"))?;
        }
        Ok(())
    }

    fn judge(&mut self) -> Result {
        for till in TILLS {
            self.connect(till, true)?;
        }
        self.cluster.route("judge", self.servers.clone())?;
        for _ in 0..2 {
            self.wait("a synced and b synced and c synced and judge synced")?;
            self.cluster.run_for(Duration::from_secs(3))?;
        }
        for device in TILLS.into_iter().chain(["judge"]) {
            let counts =
                self.counts.iter().map(|(till, count)| format!("{device} counts count/{till} {count}"));
            let not = |is_there: bool| if is_there { "" } else { "not " };
            let rows =
                self.rows.iter().map(|(key, is_there)| format!("{}{device} shows {key}", not(*is_there)));
            for condition in Vec::from_iter(counts.chain(rows)) {
                Condition::parse(&condition).require(&mut self.cluster)?;
            }
        }
        for (place, seat) in (0..).zip(SEATS) {
            let mut sold = self.unrefunded.values().flatten();
            let is_sold = sold.any(|spend| spend.grant.item == "arena" && spend.units.contains(place));
            if !self.sell("judge", "arena", seat)? && !is_sold {
                return Err(format!("nobody has a ticket for {seat}, and it is off sale").into());
            }
        }
        for item in COUNTED {
            for count in ["16", "4", "1"] {
                while self.sell("judge", item, count)? {}
            }
        }
        self.cluster.check_alarms()
    }
}

fn play(seed: u64, has_salvages: bool, damage: Damage) -> Result {
    let mut play = Play { has_salvages, damage, ..Play::new(seed)? };
    for _ in 0..=seed % 2 {
        play.trade(20)?;
        play.lose_two_disks()?;
    }
    play.judge()
}

#[test]
fn all_that_tills_have_saved_counts_once_after_two_disks_have_gone_back() {
    play_all(false, Damage::Never);
}

#[test]
fn so_it_does_if_they_are_salvaged_before_and_after() {
    play_all(true, Damage::Never);
}

#[test]
fn and_if_a_salvage_has_found_damage_between_the_groups_that_the_disks_then_lose() {
    play_all(false, Damage::ThenEarly);
}

#[test]
fn and_if_a_second_salvage_does_so_while_the_third_server_is_cut_off() {
    play_all(false, Damage::WhileCutOff);
}

#[test]
fn seams_go_on_and_sell_nothing_twice_after_every_lane_log_has_rotted() {
    let play = |seed| {
        let mut play = Play::new(seed)?;
        for _ in 0..=seed % 2 {
            play.trade(120)?;
            play.lose_all_logs()?;
        }
        play.judge()
    };
    let failures = (0..48).filter_map(|seed| play(seed).err().map(|error| format!("seed {seed}: {error}")));
    assert_eq!(Vec::from_iter(failures), [""; 0]);
}

/// The refund's batch is bad in every log, and a decision that is intact has freed its seat.
#[test]
#[should_panic(expected = "the seam is still stuck")]
fn a_seam_whose_decision_took_a_lost_refund_goes_on_once_that_till_is_back() {
    lose_a_refund_and_bring_its_till_back().unwrap();
}

fn lose_a_refund_and_bring_its_till_back() -> Result {
    let mut play = Play::new(0)?;
    let servers = play.servers.clone();
    assert!(play.sell("a", "arena", "A")?);
    play.cluster.run_for(2 * seamline_server::Tuning::default().checkpoint_interval)?;
    let disks: Vec<_> = servers.iter().map(|&it| play.cluster.host(it).unwrap().volumes.copy()).collect();
    let (customer, spends) = play.unrefunded.pop_first().unwrap();
    play.rows.clear();
    play.cluster.sales.insert(customer.clone(), Sale::Confirmed(spends));
    play.cluster.with_app("a", |app| app.refund(&customer))?;
    play.cluster.run_for(Duration::from_secs(1))?;
    assert!(play.sell("b", "arena", "B")?);
    play.cluster.run_for(Duration::from_secs(1))?;
    TILLS.into_iter().try_for_each(|till| play.connect(till, false))?;
    for (&server, disk) in servers.iter().zip(disks) {
        play.cluster.crash(&Node::Server(server))?;
        let host = play.cluster.host(server)?;
        host.rot_log(&mut play.dice);
        let next_record: usize = disk.seams.borrow().contents().map(<[u8]>::len).sum();
        host.volumes.seams.borrow_mut().flip_bit_at(next_record + 40);
        host.volumes.state = disk.state;
    }
    servers.iter().try_for_each(|&server| play.cluster.start(&Node::Server(server)))?;
    play.cluster.route("judge", servers)?;
    play.cluster.run_for(Duration::from_secs(30))?;
    assert!(!play.sell("judge", "arena", "A")?, "the seat sells while its first order stands");
    play.connect("a", true)?;
    play.cluster.run_for(Duration::from_secs(40))?;
    assert!(play.sell("judge", "arena", "A")?, "the seam is still stuck");
    assert!(!play.sell("judge", "arena", "B")?);
    play.judge()
}

fn play_all(has_salvages: bool, damage: Damage) {
    let failure = |seed| play(seed, has_salvages, damage).err().map(|error| format!("seed {seed}: {error}"));
    let failures = Vec::from_iter((0..48).filter_map(failure));
    assert!(failures.is_empty(), "{failures:#?}");
}
