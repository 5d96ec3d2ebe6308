//! The first seeds of each theme. `seamline-sim --seed N` replays one.

use rayon::prelude::*;
use seamline_sim::{Coverage, Theme, run};

/// What the first seeds must reach between them. If one of these stops happening, the simulator has gone blind.
const RARE_PATHS: &[&str] = &[
    "backup: interrupted",
    "backup: restored",
    "change: scope added",
    "change: scope moved",
    "change: seam forced",
    "change: server lost for good",
    "change: server removed alive",
    "device: found itself restored",
    "device: lost unsynced writes",
    "device: resumed a catch-up",
    "famines",
    "fault: damaged state set aside",
    "fault: server and device destroyed at a receipt",
    "fault: server rolled back",
    "sale: from a site's slice",
    "sale: made offline",
    "sale: of a refunded unit",
    "sale: pending, then sold",
    "sale: refunded again",
    "server: copied a scope",
    "server: kept a device waiting for its causes",
    "server: lane log files deleted",
    "server: lost or tore unsynced log records",
    "server: told a device of the lead host",
    "standoffs",
    "stock: slice gathered",
    "stock: slice topped up",
];

fn assert_clean(seeds: Vec<u64>) -> Coverage {
    let mut coverage = Coverage::default();
    for outcome in seeds.into_par_iter().map(run).collect::<Vec<_>>() {
        assert_eq!(outcome.violation, None, "in seed {}", outcome.seed);
        coverage.merge(&outcome.coverage);
    }
    coverage
}

/// A theme's first seeds must be clean, and reach these paths between them.
fn assert_theme(theme: Theme, seeds: u64, paths: &[&str]) {
    let coverage = assert_clean((theme.first_seed()..theme.first_seed() + seeds).collect());
    for path in paths {
        assert!(coverage.times(path) > 0, "no seed reached {path:?}");
    }
}

#[test]
fn the_first_seeds_are_clean_and_reach_the_rare_paths() {
    assert_theme(Theme::General, 300, RARE_PATHS);
}

#[test]
fn seeds_with_role_changes_and_revocations_are_clean() {
    let paths = ["access: accepted from quarantine", "access: taken under an earlier edition"];
    assert_theme(Theme::Access, 100, &paths);
}

#[test]
fn seeds_whose_root_items_are_kept_by_stock_scopes_are_clean() {
    let paths = [
        "sale: from a stock scope",
        "change: stock scope added",
        "backup: restored",
        "stock: slice gathered",
    ];
    assert_theme(Theme::StockScopes, 80, &paths);
}

#[test]
fn devices_that_change_host_in_the_middle_of_catching_up_show_no_stale_row() {
    assert_theme(Theme::Chase, 40, &["device: lost its server between two pieces"]);
}

#[test]
fn a_forced_voter_that_was_removed_meanwhile_hands_its_seam_over() {
    assert_theme(
        Theme::Ousting,
        40,
        &["change: a seam's only voter was removed", "sale: twice, by a forced seam"],
    );
}

#[test]
fn hosts_and_devices_agree_again_after_one_name_is_given_to_two_groups() {
    let paths = ["server: differed from another host", "fault: an outvoted host lost the others"];
    assert_theme(Theme::Forgery, 40, &paths);
}

#[test]
fn hosts_agree_when_an_old_copy_of_a_device_brings_what_a_restore_lost() {
    assert_theme(Theme::Twins, 40, &["device: restored after the cluster was"]);
}

#[test]
fn the_floor_passes_dead_lanes_and_one_may_still_grow() {
    assert_theme(Theme::Churn, 30, &["fault: a mislaid disk came back"]);
}

#[test]
fn no_edit_is_lost_when_several_old_disks_come_back_at_once() {
    let paths =
        ["fault: most disks went back at once", "fault: a mislaid disk came back beside an empty one"];
    assert_theme(Theme::Revival, 40, &paths);
}

#[test]
fn seams_go_on_at_a_vouch_after_power_cuts_and_rotten_logs_are_mended() {
    let paths = [
        "change: vouched for a voter that was waiting",
        "change: server lost for good",
        "fault: one bad bit in each log",
        "server: went on from its state, past a lost batch",
    ];
    assert_theme(Theme::Outage, 40, &paths);
}

#[test]
fn a_seed_replays_exactly() {
    let first: Vec<_> = (0..12).into_par_iter().map(run).collect();
    assert_eq!(first, (0..12).into_par_iter().map(run).collect::<Vec<_>>());
    assert!(first.windows(2).all(|pair| pair[0].trace_hash != pair[1].trace_hash));
}

#[test]
fn seeds_with_tills_and_gates_are_clean() {
    let paths = ["tickets: refunded in part", "tickets: a place refunded twice", "tickets: admitted twice"];
    assert_theme(Theme::Tickets, 40, &paths);
}

#[test]
fn books_come_right_after_the_seams_that_keep_items_are_forced_in_a_partition() {
    assert_theme(Theme::Usurping, 40, &["sale: twice, by a forced seam", "sale: from a stock scope"]);
}

#[test]
fn a_restored_cluster_is_changed_forced_and_restored_again() {
    assert_theme(Theme::Afterlife, 20, &["backup: restored again", "change: seam forced"]);
}

#[test]
fn servers_come_back_from_long_and_one_way_faults_under_bursts_of_load() {
    let paths =
        ["fault: one that outlasts every timeout", "fault: device confined to one server, or set free"];
    assert_theme(Theme::Siege, 80, &paths);
}

#[test]
fn seeds_with_fifteen_servers_are_clean() {
    assert_theme(Theme::Crowd, 12, &["fault: one that outlasts every timeout"]);
}

#[test]
fn seeds_with_limited_roles_and_the_rarer_calls_are_clean() {
    let paths = [
        "fault: device salvaged",
        "sale: pending, then abandoned",
        "sale: refused by the role's limits",
        "stock: a dry run",
        "stock: two changes at once",
    ];
    assert_theme(Theme::Sundry, 60, &paths);
}

#[test]
fn a_cluster_is_changed_while_it_is_backed_up_and_restored_onto_other_hosts() {
    assert_theme(
        Theme::Upheaval,
        40,
        &["backup: lost nothing", "change: scope moved", "change: server lost for good"],
    );
}

#[test]
fn roles_change_and_devices_are_revoked_around_a_restore() {
    assert_theme(Theme::Purge, 30, &["backup: lost nothing", "access: accepted from quarantine"]);
}

#[test]
fn devices_expire_move_and_are_discarded_amid_faults() {
    let paths =
        ["device: delivered while expired", "device: moved", "access: discarded", "access: accepted in part"];
    assert_theme(Theme::Parting, 30, &paths);
}

#[test]
fn the_ticket_books_outlast_changes_to_the_cluster_and_a_restore() {
    assert_theme(
        Theme::Festival,
        16,
        &["backup: lost nothing", "change: scope moved", "tickets: refunded in part"],
    );
}

#[test]
fn nothing_starts_again_for_good_on_a_thin_link() {
    let paths = ["thin: a large group got through", "thin: a large row got through", "thin: under 8 kbit/s"];
    assert_theme(Theme::Thin, 24, &paths);
}

#[test]
fn devices_get_receipts_while_their_region_is_down_and_none_is_lost() {
    let paths = [
        "region: a far host gave a receipt",
        "region: a till died with its groups parked",
        "region: an item was created",
        "fault: a region flaps",
    ];
    assert_theme(Theme::Regions, 24, &paths);
}

#[test]
fn copies_of_a_device_whose_rights_end_with_the_run_sell_nothing_twice() {
    assert_theme(Theme::Browsers, 40, &["fault: device copied", "sale: made offline"]);
}
