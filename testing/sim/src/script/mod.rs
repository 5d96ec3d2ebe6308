//! Runs the scripts in `traces/` against real servers and devices, and prints what those say to each other.
//!
//! `traces/README.md` describes the language. Nothing here is left to chance: delays and seeds are fixed, and only the
//! script makes anything go wrong. It uses the public interfaces of `Server` and `Replica` and nothing else, so that
//! the scripts outlive any change behind those.

mod app;
mod cluster;
mod condition;
mod handheld;
mod host;
#[cfg(test)]
mod lost_disks;
mod network;
mod transcript;

use std::error::Error;
use std::time::Duration;

use goldenscript::{Block, Context, Runner};
use seamline_core::rights::{SeatMap, Supply, Want};
use seamline_core::{Scope, ServerId};
use seamline_device::Need;

use self::cluster::Cluster;
use self::condition::Condition;
use self::network::{Fate, Node, Rule};
use self::transcript::Pattern;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

/// One line of a script.
#[derive(goldenscript::Command)]
pub enum Command {
    Cluster {
        #[arg(key)]
        sites: Option<usize>,
        #[arg(key, optional)]
        short_logs: bool,
    },
    Device {
        name: String,
        #[arg(optional)]
        watches: Vec<String>,
        #[arg(key)]
        via: Option<String>,
    },
    Stock(String, Vec<String>),

    Put(String, Vec<String>),
    Remove(String, String),
    Add(String, String, i64),
    Traffic(String, usize),
    Fetch(String, String),
    Sell(String, String, String, String),
    Refund(String, String),
    Hold(String, String, String),
    Prepare(String, String, u64),
    HandBack(String, String),

    Route(String, #[arg(optional)] Vec<String>),
    Partition(Vec<String>),
    Lose(String),
    Delay(String),
    Stall(Vec<String>),
    Heal,
    Crash(Vec<String>),
    Start(Vec<String>),
    Wipe(String),
    BackUp(String),
    Restore(String),
    Swap(String),
    Salvage(String),
    AcceptSellingTwice(String),

    Trace(#[arg(optional)] Vec<String>),
    Advance(String),
    Await(Vec<String>),
    Expect(Vec<String>),
    Never(Vec<String>),
    Allow,
}

/// Plays one script. Give it to [`goldenscript::run`].
#[derive(Default)]
pub struct Script {
    cluster: Option<Cluster>,
    expectations: usize,
}

impl Runner for Script {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String> {
        if let Command::Cluster { sites, short_logs } = command {
            self.cluster = Some(Cluster::found(sites.unwrap_or(1), *short_logs)?);
            return Ok(String::new());
        }
        self.expectations += usize::from(matches!(command, Command::Await(_) | Command::Expect(_)));
        let cluster = self.cluster.as_mut().ok_or("a script begins with `cluster`")?;
        if let Command::Await(words) | Command::Expect(words) = command {
            cluster.expected.extend(Condition::new(words).asserted());
        }
        match carry_out(command, cluster) {
            Ok(()) => Ok(String::new()),
            Err(error) => Err(format!("{error}, after this:\n{}", cluster.transcript.take_block()).into()),
        }
    }

    fn end_block(&mut self, _: &Block) -> Result<String> {
        Ok(self.cluster.as_mut().map(|cluster| cluster.transcript.take_block()).unwrap_or_default())
    }

    fn end_script(&mut self) -> Result {
        match &self.cluster {
            Some(cluster) if self.expectations > 0 => cluster.check_alarms(),
            _ => {
                Err("a trace alone proves nothing: state the script's point with `await` or `expect`".into())
            }
        }
    }
}

fn carry_out(command: &Command, cluster: &mut Cluster) -> Result {
    match command {
        Command::Cluster { .. } => unreachable!("the runner founds the cluster"),
        Command::Device { name, watches, via } => {
            cluster.add_device(name, via.as_deref().map_or(Ok(ServerId(1)), parse_server)?, watches)
        }
        Command::Stock(item, supply) => cluster.create_item(item, parse_supply(supply)),

        Command::Put(device, keys) => cluster.with_app(device, |app| app.put(keys)),
        Command::Remove(device, key) => cluster.with_app(device, |app| app.remove(key)),
        Command::Add(device, key, amount) => cluster.with_app(device, |app| app.add(key, *amount)),
        Command::Traffic(device, groups) => (0..*groups).try_for_each(|_| {
            cluster.with_app(device, |app| app.add("traffic", 1))?;
            cluster.run_until(&Condition::parse(&format!("{device} synced")))
        }),
        Command::Fetch(device, key) => cluster.with_app(device, |app| app.fetch(key)),
        Command::Sell(device, customer, item, want) => {
            cluster.with_app(device, |app| app.sell(customer, parse_need(item, want, app.home())?))
        }
        Command::Refund(device, customer) => cluster.with_app(device, |app| app.refund(customer)),
        Command::Hold(device, item, want) => {
            cluster.with_app(device, |app| app.hold(parse_need(item, want, app.home())?))
        }
        Command::Prepare(device, item, units) => cluster.with_app(device, |app| app.prepare(item, *units)),
        Command::HandBack(device, item) => cluster.with_app(device, |app| app.hand_back(item)),

        Command::Route(device, servers) => cluster.route(device, parse_servers(servers)?),
        Command::Partition(side) => cluster.add_rule(Rule::Partition(parse_servers(side)?)),
        Command::Stall(servers) => cluster.add_rule(Rule::Stall(parse_servers(servers)?)),
        Command::Lose(pattern) => cluster.add_rule(Rule::Message(Pattern::new(pattern), Fate::Lost)),
        Command::Delay(pattern) => cluster.add_rule(Rule::Message(Pattern::new(pattern), Fate::Delayed)),
        Command::Heal => cluster.heal(),
        Command::Crash(names) => names.iter().try_for_each(|name| cluster.crash(&cluster.node(name)?)),
        Command::Start(names) => names.iter().try_for_each(|name| cluster.start(&cluster.node(name)?)),
        Command::Wipe(name) => cluster.host(parse_server(name)?)?.wipe(),
        Command::Swap(name) => cluster.host(parse_server(name)?)?.swap(),
        Command::Salvage(device) => cluster.handheld(device)?.salvage(&[handheld::LAST_CUT_KEY]),
        Command::AcceptSellingTwice(name) => cluster.accept_selling_twice(parse_server(name)?),
        Command::BackUp(name) => match cluster.node(name)? {
            Node::Server(server) => cluster.host(server)?.back_up(),
            Node::Device(device) => cluster.handheld(&device)?.back_up(),
        },
        Command::Restore(name) => match cluster.node(name)? {
            Node::Server(server) => cluster.host(server)?.restore(),
            Node::Device(device) => cluster.handheld(&device)?.restore(),
        },

        Command::Trace(patterns) => {
            cluster.transcript.shown = patterns.iter().map(|pattern| Pattern::new(pattern)).collect();
            Ok(())
        }
        Command::Advance(time) => cluster.run_for(parse_time(time)?),
        Command::Await(words) => cluster.run_until(&Condition::new(words)),
        Command::Expect(words) => Condition::new(words).require(cluster),
        Command::Never(words) => cluster.forbid(Condition::new(words)),
        Command::Allow => {
            cluster.forbidden.clear();
            Ok(())
        }
    }
}

/// `s2`
fn parse_server(name: &str) -> Result<ServerId> {
    let number = name.strip_prefix('s').and_then(|number| number.parse().ok());
    Ok(ServerId(number.ok_or_else(|| format!("{name} is not a server, such as s2"))?))
}

fn parse_servers(names: &[String]) -> Result<Vec<ServerId>> {
    names.iter().map(|name| parse_server(name)).collect()
}

/// `beer@tour`, or just `beer` for the key or item of that name in `home`.
fn parse_name(name: &str, home: Scope) -> Result<(Scope, &str)> {
    match name.split_once('@') {
        Some((name, scope)) => Ok((scope.parse()?, name)),
        None => Ok((home, name)),
    }
}

/// A count, or the labels of one row of seats.
fn parse_supply(words: &[String]) -> Supply {
    words[0].parse().map_or_else(|_| Supply::Seats(SeatMap(vec![words.to_vec()])), Supply::Count)
}

/// `want` is a count, or the label of a seat.
fn parse_need(item: &str, want: &str, home: Scope) -> Result<Need> {
    let (scope, item) = parse_name(item, home)?;
    let want = want.parse().map_or_else(|_| Want::Seats(vec![want.to_owned()]), Want::Count);
    Ok(Need { scope, item: item.to_owned(), want })
}

/// `300ms` or `5s`
fn parse_time(text: &str) -> Result<Duration> {
    match (text.strip_suffix("ms"), text.strip_suffix('s')) {
        (Some(count), _) => Ok(Duration::from_millis(count.parse()?)),
        (None, Some(count)) => Ok(Duration::from_secs(count.parse()?)),
        (None, None) => Err(format!("{text} is not a time, such as 300ms or 5s").into()),
    }
}
