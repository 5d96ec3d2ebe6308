//! Which scopes are down, as a server sees it that hears most members. One that does not may itself be what is cut off.

use seamline_cluster::{Charter, Current, is_majority};
use seamline_core::{Format, Scope, ServerId};
use seamline_log::Health;

/// The scopes that get no part of a new item: those with no majority of voters. A leader of format 35 knows no detours.
pub(super) fn to_pass_over(health: &Health, current: &Current) -> Vec<Scope> {
    let has_detours = current.format() >= Format::V36;
    scopes_where(|charter, heard| has_detours && 2 * heard <= charter.voters.len(), health, current)
}

/// The scopes that are *dark*: none of their voters is heard. That is no election, and may last for hours.
pub(super) fn dark(health: &Health, current: &Current) -> Vec<Scope> {
    scopes_where(|_, heard| heard == 0, health, current)
}

/// The test is given how many of a scope's voters are heard.
fn scopes_where(test: impl Fn(&Charter, usize) -> bool, health: &Health, current: &Current) -> Vec<Scope> {
    let is_heard = |server: ServerId| server == current.me || health.is_present(server);
    if !is_majority(current.topology, is_heard) {
        return Vec::new();
    }
    let heard = |charter: &Charter| charter.voters.iter().filter(|&&voter| is_heard(voter)).count();
    let charters = current.cluster_map.charters.iter();
    charters.filter(|(_, charter)| test(charter, heard(charter))).map(|(&scope, _)| scope).collect()
}
