//! The rules that need the whole history, and the test of whether there is enough of it.

mod causes;
mod codes;
mod counters;
mod days;
mod edits;
mod ending;
mod origins;
mod owners;
mod payments;
mod stock;
mod sweep;
mod takings;
mod views;

use std::collections::BTreeSet;
use std::path::PathBuf;

use rayon::join;
use rayon::prelude::*;

use self::causes::Causes;
use self::ending::Ending;
use self::origins::Sightings;
use self::owners::Claim;
use crate::findings::Findings;
use crate::history::{Act, Change, Fact, Fate, History, Shape};
use crate::{Rule, Verdict};

pub fn judge(history: &History, mut findings: Findings, files: &[PathBuf]) -> Verdict {
    let (ending, (sightings, claims)) = join(
        || Ending::gather(history, &mut findings),
        || join(|| Sightings::gather(history), || owners::claims_by_item(history)),
    );
    // Much of each of these is the work of one core, so they run side by side.
    let (mut of_edits, mut of_causes, mut of_stock) = Default::default();
    let mut figures = None;
    rayon::scope(|tasks| {
        tasks.spawn(|_| judge_edits(history, &sightings, &ending, &mut of_edits));
        tasks.spawn(|_| figures = stock::judge(history, &ending, &claims, &mut of_stock));
        judge_causes(history, &sightings, &ending, &claims, &mut of_causes);
    });
    [of_edits, of_causes, of_stock].into_iter().for_each(|more| findings.absorb(more));

    note_gaps(history, &mut findings);
    let convergence = findings.tally(Rule::Convergence);
    Verdict {
        tallies: findings.tallies(),
        violations: findings.violations(files),
        caveats: caveats(history),
        unrest: history.unrest.clone(),
        converged: (convergence.checked > 0).then_some(convergence.violated == 0),
        stranded_units: figures.map(|figures| figures.stranded_units),
        leaked_units: figures.map(|figures| figures.leaked_units),
        edits_lost_with_devices: edits_lost_with_devices(history, &ending),
        gaps: findings.gaps,
    }
}

fn judge_edits(history: &History, sightings: &Sightings, ending: &Ending, findings: &mut Findings) {
    let sales: Vec<_> = history.sales.iter().map(|(id, _)| id).collect();
    findings.absorb(in_parallel(&sales, |&sale, findings| {
        origins::judge(history, sightings, ending, sale, findings);
        edits::judge(history, ending, sale, findings);
        payments::judge(history, ending, sale, findings);
        days::judge(history, sale, findings);
    }));
    edits::judge_group_names(history, findings);
    counters::judge(history, findings);
    codes::judge(history, findings);
    takings::judge(history, findings);
}

/// Judges who owned each unit, and then every view and the final state against the causes that follow from that.
fn judge_causes(
    history: &History,
    sightings: &Sightings,
    ending: &Ending,
    claims: &[Claim],
    findings: &mut Findings,
) {
    let resales = owners::judge(history, ending, claims, findings);
    let causes = Causes::gather(history, sightings, &resales);
    let judge_views = || {
        let views: Vec<_> = history.views.iter().zip(sweep::suspects(history, &causes)).collect();
        in_parallel(&views, |&(view, is_suspect), findings| {
            views::judge(history, &causes, ending, view, is_suspect, findings)
        })
    };
    let mut of_ending = Findings::default();
    let (of_views, ()) = join(judge_views, || ending.judge_causes(&causes, &mut of_ending));
    findings.absorb(of_views.merge(of_ending));
}

/// Judges each of `subjects` on all cores. The findings are the same as if it had been done in order.
fn in_parallel<T: Sync>(subjects: &[T], judge: impl Fn(&T, &mut Findings) + Sync) -> Findings {
    let judge_one = |mut findings, subject| {
        judge(subject, &mut findings);
        findings
    };
    subjects.par_iter().fold(Findings::default, judge_one).reduce(Findings::default, Findings::merge)
}

/// Says what a record must have for its lack of violations to mean something.
fn note_gaps(history: &History, findings: &mut Findings) {
    let showed_sales_in_the_run = |is_of_kind: fn(&Shape) -> bool| {
        let mut views = history.views.iter().filter(|view| is_of_kind(&view.shape));
        let is_in_run = |at_us| history.quiet.is_none_or(|quiet| at_us < quiet.at_us);
        views.any(|view| view.looks.iter().any(|look| is_in_run(look.told.at_us) && !look.facts.is_empty()))
    };
    let has_receipt =
        history.acts.iter().any(|act| act.saved().is_some_and(|saved| saved.fate == Fate::Received));
    let has_audits = showed_sales_in_the_run(|shape| matches!(shape, Shape::Audit { .. }));
    let has_gates = showed_sales_in_the_run(|shape| matches!(shape, Shape::Gate(_)));
    let needs = [
        (history.quiet.is_some(), "no `quiet` remark, so no read is final"),
        (history.acts.iter().any(|act| act.made(Change::Sold)), "no sale was confirmed"),
        (has_receipt, "no edit got a receipt"),
        (has_audits, "no audit showed a sale during the run (a watch counts only with `initial`)"),
        (has_gates, "no gate showed a sale during the run (a watch counts only with `initial`)"),
        (findings.tally(Rule::Convergence).checked > 0, "no two final reads are of the same rows"),
    ];
    findings.gaps.extend(needs.into_iter().filter(|(met, _)| !met).map(|(_, gap)| gap.to_owned()));

    if history.quiet.is_none() {
        return;
    }
    let is_late =
        |act: &&Act| act.saved().is_some_and(|saved| history.is_final(act.device, saved.told.at_us));
    findings.gap_if_any(
        "edits saved after `quiet`",
        history.acts.iter().filter(is_late).map(|act| history.cite_act(act).1),
    );
    let unsynced = history
        .views
        .iter()
        .filter(|view| views::is_live_at_end(history, view) && !views::has_synced(history, view));
    findings.gap_if_any(
        "watches with no `sync` after `quiet`",
        unsynced.map(|view| format!("one on device {}", view.device.0)),
    );
}

fn caveats(history: &History) -> Vec<String> {
    let servers: BTreeSet<_> =
        history.finals(&history.digests).filter_map(|digest| digest.content.server).collect();
    let mut caveats = vec![format!("final digests were read through {} different servers", servers.len())];
    if history.two_disks_lost {
        caveats.push(
            "two servers were without their disks at once, and a receipt is only promised to outlive one"
                .to_owned(),
        );
    }
    caveats
}

fn edits_lost_with_devices(history: &History, ending: &Ending) -> u64 {
    let is_lost = |act: &&Act| {
        let mut changes = act.saved().into_iter().flat_map(|saved| &saved.changes);
        !act.is_promised() && changes.any(|&change| ending.lacks(Fact { sale: act.sale, change }))
    };
    history.acts.iter().filter(is_lost).count() as u64
}
