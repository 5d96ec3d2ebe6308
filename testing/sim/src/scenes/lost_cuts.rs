//! Cuts that are lost from both their disks. No seed loses two at once, so these are played from [scripts](crate::script).

use crate::Script;
use crate::violation::{Rule, Verdict};

/// Takes any failure of the script for a breach of the rule that it is about.
fn play(script: &str, rule: Rule) -> Verdict {
    let trace = goldenscript::generate(&mut Script::default(), script);
    trace.map(drop).map_err(|error| rule.broken(error.to_string()))
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_gives_up_just_the_cut_that_is_lost() -> Verdict {
    play(include_str!("../../traces/replication/lost-cut-is-given-up.txt"), Rule::Durability)
}

#[cfg_attr(test, test)]
pub(crate) fn a_cut_that_comes_after_all_counts_once() -> Verdict {
    play(include_str!("../../traces/replication/lost-cut-comes-after-all.txt"), Rule::Exactness)
}

#[cfg_attr(test, test)]
pub(crate) fn a_row_that_was_removed_does_not_come_back_with_its_lost_cut() -> Verdict {
    play(include_str!("../../traces/replication/removal-outruns-its-version.txt"), Rule::Exactness)
}

#[cfg_attr(test, test)]
pub(crate) fn the_alarm_for_lost_history_outlasts_a_power_cut() -> Verdict {
    play(include_str!("../../traces/replication/lost-history-outlasts-a-restart.txt"), Rule::Alarm)
}

/// The cut is not lost, but only this server's peers have it.
#[cfg_attr(test, test)]
pub(crate) fn a_server_that_is_behind_takes_no_upload() -> Verdict {
    play(include_str!("../../traces/replication/upload-waits-for-its-causes.txt"), Rule::Causality)
}

#[cfg_attr(test, test)]
pub(crate) fn a_seat_that_an_outbox_sold_on_a_lost_grant_is_not_sold_again() -> Verdict {
    play(include_str!("../../traces/claims/lost-grant.txt"), Rule::NoOversell)
}

#[cfg_attr(test, test)]
pub(crate) fn a_till_that_sold_once_on_a_lost_grant_is_not_accused() -> Verdict {
    play(include_str!("../../traces/claims/lost-sales.txt"), Rule::Alarm)
}

/// As two scenes above, but the sale has left the outbox.
#[cfg_attr(test, test)]
pub(crate) fn a_seat_that_was_sold_in_a_lost_cut_is_not_sold_again() -> Verdict {
    let script = include_str!("../../traces/claims/lost-grant.txt").replace("route till\n", "");
    play(&script.replace("till saved", "till synced\nroute till"), Rule::NoOversell)
}

/// The same, but the till no longer knows which cut it saw, so nobody tells it to start over.
#[cfg_attr(test, test)]
pub(crate) fn nor_is_it_if_its_till_has_been_salvaged() -> Verdict {
    let script = include_str!("../../traces/claims/lost-grant.txt").replace("route till\n", "");
    let script = script.replace("await s1 heard till\naccept_selling_twice s1\n", "");
    // The sync of a later edit keeps the power cut from putting the sale back.
    let salvage =
        "till synced\nroute till\nput till later\nawait till saved\ncrash till\nsalvage till\nstart till";
    play(&script.replace("till saved", salvage), Rule::NoOversell)
}

#[cfg_attr(test, test)]
pub(crate) fn nothing_is_shown_until_an_operator_ends_a_doubt() -> Verdict {
    play(include_str!("../../traces/replication/doubt-shows-nothing.txt"), Rule::Causality)
}

#[cfg_attr(test, test)]
pub(crate) fn a_forked_seam_sells_nothing_whatever_the_flag() -> Verdict {
    play(include_str!("../../traces/claims/forked-seam.txt"), Rule::NoOversell)
}

#[cfg_attr(test, test)]
pub(crate) fn grants_wait_for_a_missed_cut_and_go_on_unaided() -> Verdict {
    play(include_str!("../../traces/claims/missed-cut-turns-up.txt"), Rule::NoOversell)
}

#[cfg_attr(test, test)]
pub(crate) fn a_leader_that_lags_lends_nothing_that_was_sold_in_lost_history() -> Verdict {
    play(include_str!("../../traces/claims/leader-lags-after-a-doubt.txt"), Rule::NoOversell)
}
