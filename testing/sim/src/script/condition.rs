//! What a script can await, expect or forbid. These are a script's point: regenerating its trace changes none of them.

use std::fmt;

use seamline_core::{Scope, ServerId};
use seamline_device::Refusal;
use seamline_server::{Condition as ServerCondition, SeamCondition};

use super::app::Sale;
use super::cluster::Cluster;
use super::network::Node;
use super::transcript::Pattern;
use super::{Result, parse_name};
use crate::plan::scope;

/// A subject and what is said of it. Clauses can be joined with `and`, and turned round with `not`.
#[derive(Clone)]
pub(super) struct Condition(Vec<String>);

impl Condition {
    pub fn new(words: &[String]) -> Self {
        Self(words.to_vec())
    }

    pub fn parse(text: &str) -> Self {
        Self(text.split(' ').map(str::to_owned).collect())
    }

    /// The subject and the word of each clause that has just those, and so no `not`.
    pub fn asserted(&self) -> Vec<[String; 2]> {
        self.0.split(|word| word == "and").filter_map(|clause| clause.to_vec().try_into().ok()).collect()
    }

    pub fn require(&self, cluster: &mut Cluster) -> Result {
        if self.holds(cluster)? { Ok(()) } else { Err(format!("\"{self}\" is not true").into()) }
    }

    /// Every clause is looked at, so that a misspelt one is an error even if it would not matter yet.
    pub fn holds(&self, cluster: &mut Cluster) -> Result<bool> {
        let words: Vec<_> = self.0.iter().map(String::as_str).collect();
        let mut all_hold = true;
        for clause in words.split(|word| *word == "and") {
            all_hold &= clause_holds(clause, cluster)?;
        }
        Ok(all_hold)
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.join(" "))
    }
}

fn clause_holds(clause: &[&str], cluster: &mut Cluster) -> Result<bool> {
    match clause {
        ["not", rest @ ..] => Ok(!clause_holds(rest, cluster)?),
        ["sent", pattern] => Ok(cluster.transcript.has(&Pattern::new(pattern))),
        [customer, rest @ ..] if cluster.sales.contains_key(*customer) => {
            of_sale(&cluster.sales[*customer], rest)
        }
        [subject, rest @ ..] => match cluster.node(subject)? {
            Node::Server(server) => of_server(server, rest, cluster),
            Node::Device(name) => of_device(&name, rest, cluster),
        },
        [] => Err(unknown(clause)),
    }
}

fn of_sale(sale: &Sale, words: &[&str]) -> Result<bool> {
    let is_sold_out = matches!(sale, Sale::Refused(Refusal::SoldOut | Refusal::SeatTaken));
    match words {
        ["confirmed"] => Ok(matches!(sale, Sale::Confirmed(_))),
        ["refused"] => Ok(matches!(sale, Sale::Refused(_))),
        ["refused", "sold_out"] => Ok(is_sold_out),
        ["answered"] => Ok(!matches!(sale, Sale::Waiting)),
        _ => Err(unknown(words)),
    }
}

fn of_server(server: ServerId, words: &[&str], cluster: &mut Cluster) -> Result<bool> {
    let now = cluster.network.now;
    if let ["heard", name] = words {
        let (device, topology) = (cluster.handheld(name)?.identity.device, cluster.network.topology.clone());
        let host = cluster.host(server)?;
        let key = host.doubt(&topology, now)?.key_of_device(device);
        return host.has_row(topology.root, &key, now);
    }
    if let [word @ ("misses_a_cut" | "in_doubt" | "forked")] = words {
        let topology = cluster.network.topology.clone();
        let doubt = cluster.host(server)?.doubt(&topology, now)?;
        return Ok(match *word {
            "misses_a_cut" => !doubt.missed.is_empty(),
            "in_doubt" => doubt.is_open(),
            _ => doubt.is_forked,
        });
    }
    let host = cluster.host(server)?;
    let status = host.status(now);
    match words {
        ["serving"] => Ok(status.is_some_and(|status| status.condition == ServerCondition::Serving)),
        ["whole"] => {
            Ok(status.is_some_and(|status| status.repaired && status.condition == ServerCondition::Serving))
        }
        ["lost_history"] => Ok(status.is_some_and(|status| status.counters.lost_cuts > 0)),
        ["double_spend"] => Ok(status.is_some_and(|status| status.counters.double_spends > 0)),
        ["leads", name] => {
            let scope: Scope = name.parse()?;
            let mut seams = status.into_iter().flat_map(|status| status.seams);
            Ok(seams.any(|seam| seam.scope == scope && seam.condition == SeamCondition::Leading))
        }
        ["shows", key] => {
            let (scope, key) = parse_name(key, scope("north"))?;
            host.has_row(scope, key, now)
        }
        _ => Err(unknown(words)),
    }
}

fn of_device(name: &str, words: &[&str], cluster: &mut Cluster) -> Result<bool> {
    let now = cluster.network.now;
    let handheld = cluster.handheld(name)?;
    let Some(replica) = &handheld.replica else { return Ok(false) };
    let home = handheld.identity.home;
    match words {
        ["synced"] => Ok(replica.status(now).is_synced() && handheld.waits.is_empty()),
        ["saved"] => Ok(replica.saved_through() >= replica.committed_through()),
        ["received"] => Ok(replica.received_through() >= replica.committed_through()),
        ["offline"] => Ok(replica.is_offline(now)),
        ["shows", key] => {
            let (scope, key) = parse_name(key, home)?;
            Ok(replica.view().get(scope, key)?.is_some())
        }
        ["counts", key, count] => {
            let (scope, key) = parse_name(key, home)?;
            Ok(replica.view().count(scope, key)? == count.parse::<i64>()?)
        }
        ["holds", item, count @ ..] if count.len() <= 1 => {
            let (scope, item) = parse_name(item, home)?;
            let holdings =
                replica.latest_holdings().into_iter().filter(|held| held.scope == scope && held.item == item);
            let units: u64 = holdings.map(|held| held.units.len()).sum();
            Ok(if count.is_empty() { units > 0 } else { units == count[0].parse::<u64>()? })
        }
        _ => Err(unknown(words)),
    }
}

fn unknown(words: &[&str]) -> Box<dyn std::error::Error> {
    format!("\"{}\" is no condition: traces/README.md lists them", words.join(" ")).into()
}
