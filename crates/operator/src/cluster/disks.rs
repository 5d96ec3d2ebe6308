//! What shows that a server has lost writes. That rules out a vouch for it, a force that counts on it, and shutting a silent server out.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use seamline_core::receipts::list;
use seamline_core::{Position, ServerId};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{DeviceAhead, Order, Overview, Start, Testimony};

use crate::config::read_list;
use crate::operator::{Operator, POLL_INTERVAL};

/// In the cluster's directory. Each line has a server's id, and when it was added, in milliseconds since 1970.
const NEWCOMERS_FILE: &str = "newcomers";
/// A member is not repaired while a seam that was just handed over finds its feet.
const REJOINING_TIME: Duration = Duration::from_secs(5);

/// What the members in reach say of their own disks, of each other's, and of what devices have seen.
pub struct Evidence(BTreeMap<ServerId, Testimony>);

impl Evidence {
    pub async fn gather(operator: &Operator<'_>) -> Self {
        let answers = operator.ask_present_members(&OperatorCall::Provenance).await;
        let testimony = |(server, answer)| match answer {
            OperatorAnswer::Provenance(testimony) => Some((server, testimony)),
            _ => None,
        };
        Self(answers.into_iter().filter_map(testimony).collect())
    }

    /// What shows that a server's disk is an old one.
    pub fn against(&self, server: ServerId) -> Option<String> {
        let all = &self.0;
        let own = all.get(&server)?;
        let starts = own.starts.get(&server).map_or(&[][..], Vec::as_slice);
        let has_heard_another = |testimony: &Testimony| {
            testimony.starts.get(&server).is_some_and(|heard| has_stranger_since_repair(heard, starts))
        };
        if let Some((witness, _)) = all.iter().find(|(_, testimony)| has_heard_another(testimony)) {
            return Some(format!("server {witness} has since heard it run on another data directory"));
        }
        let is_lost =
            |cut: &Position| own.found.iter().any(|it| it.lane == cut.lane && it.number < cut.number);
        let (witness, _) = all.iter().find(|(_, testimony)| testimony.announced.iter().any(is_lost))?;
        Some(format!("it started without writes which it had told server {witness} were on its disk"))
    }

    /// Whether a server has run on another directory, and has not been repaired on this one. If it cannot be asked, any
    /// restart may have been such a move.
    fn may_have_lost_a_disk(&self, server: ServerId) -> bool {
        let mut heard = self.0.values().filter_map(|it| it.starts.get(&server));
        match self.0.get(&server).and_then(|it| it.starts.get(&server)) {
            Some(own) => {
                let was_repaired = own.split_first().is_some_and(|(first, rest)| rest.contains(first));
                !was_repaired && heard.flatten().any(|start| !own.contains(start))
            }
            None => heard.any(|starts| starts.len() > 1),
        }
    }

    /// Whether no other start has run on a server's directory, which is then no old copy.
    fn is_first_start(&self, server: ServerId, start: Start) -> bool {
        let own = self.0.get(&server).and_then(|it| it.starts.get(&server));
        own.is_some_and(|own| own.iter().all(|it| *it == start))
    }

    /// Fails if an order that most members took may now be only on the disks of absent ones. A force of the root would lose it.
    ///
    /// Nothing shows that a disk is not an old copy. So a member that has restarted may have forgotten such an order, until it has
    /// heard from enough others, or an operator has vouched for it.
    pub fn ensure_force_loses_no_order(&self, overview: &Overview) -> Result<()> {
        let members = &overview.placement.topology.servers;
        let (mut absent, mut forgetful, mut restarted) = (Vec::new(), Vec::new(), Vec::new());
        for &member in members.keys() {
            match overview.present.get(&member) {
                None => absent.push(member),
                Some(_) if self.may_have_lost_a_disk(member) => forgetful.push(member),
                Some(it) if it.is_unsure && !self.is_first_start(member, it.start) => restarted.push(member),
                Some(_) => {}
            }
        }
        let could_hide_an_order = |others| !absent.is_empty() && 2 * (absent.len() + others) > members.len();
        ensure!(
            !could_hide_an_order(forgetful.len()),
            "a force could lose an agreed order, since most members are absent ({}) or may have lost a disk ({}). Start the absent \
             ones: with their own disks if those still exist, or else with empty ones",
            list(&absent),
            list(&forgetful)
        );
        ensure!(
            !could_hide_an_order(forgetful.len() + restarted.len()),
            "a force could lose an agreed order that only absent members have ({}), since some others have restarted, and may have \
             old disks. Start the absent ones: with their own disks if those still exist, or else with empty ones. Or if no disk was \
             put back, first run `seamline cluster vouch {} --accept-selling-twice`",
            list(&absent),
            Vec::from_iter(restarted.iter().map(ServerId::to_string)).join(",")
        );
        Ok(())
    }

    /// What shows that one of the servers in reach has an old disk, although nothing says which.
    ///
    /// All that a device is shown is on two disks. If two members are out of reach, those may be the two.
    pub fn against_all(&self, member_count: usize) -> Option<String> {
        let all = Some(&self.0).filter(|all| all.len() + 2 > member_count)?;
        let DeviceAhead { name, cut } = all.values().find_map(|it| it.device_ahead.as_ref())?;
        Some(format!(
            "device {name:?} was shown cut {cut}, which was on two disks, and no server in reach has it"
        ))
    }
}

/// Whether a witness has `heard` a start that is not among a directory's `own`, and that may have come after its last repair.
///
/// The repaired start may have ended before the witness noted it. Whatever came before an earlier one is older still.
fn has_stranger_since_repair(heard: &[Start], own: &[Start]) -> bool {
    let covered = own.iter().rposition(|start| *start == own[0]).map_or(own, |repaired| &own[..=repaired]);
    heard.iter().rev().take_while(|start| !covered.contains(start)).any(|start| !own.contains(start))
}

/// The other members' starts, if each member has all that it ever received from `leaver`.
///
/// Ask before the removal. After it, a member that has lost its disk is repaired without hearing from the leaver.
pub async fn starts_that_kept_all(
    operator: &Operator<'_>,
    leaver: ServerId,
) -> Option<BTreeMap<ServerId, Start>> {
    let overview = operator.overview();
    if !overview.placement.topology.servers.contains_key(&leaver) {
        return None;
    }
    let silence_in = |overview: &Overview| overview.absent.get(&leaver).copied().unwrap_or_default();
    let shown = operator.ask_present_members(&OperatorCall::Order(Order::Show)).await;
    let is_newcomer = |member: &ServerId| {
        // The overview may be the newcomer's own, which counts only from its start.
        let of_others = shown.iter().filter(|(other, _)| *other != member).map(|(_, answer)| match answer {
            OperatorAnswer::Order(_, overview) => silence_in(overview),
            _ => Duration::ZERO,
        });
        let silence = silence_in(overview).max(of_others.min().unwrap_or_default());
        time_since_added(operator, *member).is_some_and(|time| time < silence)
    };
    // Judged once, since those silences do not grow while this waits.
    let newcomers = Vec::from_iter(overview.placement.topology.servers.keys().copied().filter(is_newcomer));
    let began_at = Instant::now();
    loop {
        let health = operator.ask_present_members(&OperatorCall::Health).await;
        let start_of = |&member: &ServerId| {
            let Some(OperatorAnswer::Health(status, _)) = health.get(&member) else { return None };
            (status.repaired || newcomers.contains(&member))
                .then(|| (member, overview.present[&member].start))
        };
        let members = overview.placement.topology.servers.keys().filter(|&&member| member != leaver);
        let starts: Option<_> = members.map(start_of).collect();
        if starts.is_some() || began_at.elapsed() > REJOINING_TIME {
            return starts;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Notes that a server is being added now, so that its empty disk is not taken for a lost one.
pub fn note_newcomer(operator: &Operator<'_>, server: ServerId) -> Result<()> {
    if !operator.overview().placement.topology.servers.contains_key(&server) {
        let path = operator.directory().0.join(NEWCOMERS_FILE);
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis();
        writeln!(File::options().append(true).create(true).open(path)?, "{server} {now_ms}")?;
    }
    Ok(())
}

fn time_since_added(operator: &Operator<'_>, server: ServerId) -> Option<Duration> {
    let list = read_list(&operator.directory().0.join(NEWCOMERS_FILE)).ok()??;
    let added_ms = list.lines().rev().find_map(|line| line.strip_prefix(&format!("{server} ")))?;
    SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(Duration::from_millis(added_ms.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Start 9 ran on another directory.
    fn is_doubted(heard: &[u64], own: &[u64]) -> bool {
        let starts = |numbers: &[u64]| Vec::from_iter(numbers.iter().copied().map(Start));
        has_stranger_since_repair(&starts(heard), &starts(own))
    }

    #[test]
    fn a_witness_may_miss_the_start_that_was_repaired() {
        assert!(!is_doubted(&[9, 1, 3], &[2, 1, 2, 3]));
    }

    #[test]
    fn a_start_on_another_directory_counts_until_a_repair() {
        assert!(is_doubted(&[1, 9, 3], &[2, 1, 2, 3]));
        assert!(is_doubted(&[2, 9, 3, 4], &[2, 1, 2, 3, 4]));
        assert!(is_doubted(&[2, 9, 3], &[2, 3]), "as format 34's release lists them");
    }

    #[test]
    #[should_panic(expected = "a true vouch is refused")]
    fn a_witness_may_miss_the_first_start_on_a_new_directory() {
        assert!(!is_doubted(&[9, 2], &[1, 1, 2]), "a true vouch is refused");
    }
}
