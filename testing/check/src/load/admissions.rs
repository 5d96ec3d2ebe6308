//! What must hold among the scans of one ticket, in any one read.

use crate::history::{Units, units, unstamped};
use crate::record::traffic::{Gate, Scan};

/// Replays the scans in the order in which they are listed, and says which is the first with a wrong flag.
pub fn wrong_flags(gate: &Gate) -> Option<String> {
    if gate.scans.iter().any(|scan| scan.places.is_none()) {
        let is_of_older_build = unstamped(&gate.sale) == gate.sale;
        return if is_of_older_build {
            wrong_flags_by_sale(gate)
        } else {
            Some("a scan that lists no places".to_owned())
        };
    }
    let admitting = || gate.lines.iter().filter(|line| line.admits != Some(false));
    let sold = units(admitting().flat_map(|line| &line.places));
    let valid: Units = admitting()
        .flat_map(|line| (units(&line.places) - units(&line.ended_places)).into_ranges())
        .collect();
    let mut inside = Units::new();
    for scan @ Scan { verdict, flagged, on_trust, unbacked, .. } in &gate.scans {
        let places = units(scan.places.iter().flatten());
        let is_due = match verdict.as_str() {
            "admitted" => !inside.is_disjoint(&places) || !(*unbacked || places.is_subset(&valid)),
            "left" | "wrong_item" => false,
            _ => true,
        };
        // Such an entry is flagged if it came after the upgrade, which no read shows.
        let is_on_old_code = verdict == "admitted"
            && admitting().any(|line| {
                Some(&line.line) == scan.line.as_ref() && places.is_subset(&units(&line.ended_places))
            });
        let flaw = match verdict.as_str() {
            _ if *unbacked && !on_trust => "a scan that lacks its sale, though it showed no code",
            "admitted" if places.is_empty() => "an admission of nobody",
            "admitted" if !unbacked && !places.is_subset(&sold) => {
                "an admission of someone who has no ticket"
            }
            _ if is_due && !flagged => {
                "a scan of someone who was inside or has no valid ticket, and no flag on it"
            }
            _ if !is_due && *flagged && !is_on_old_code => "a flag on a scan that is in order",
            "admitted" => {
                inside |= places;
                continue;
            }
            "left" => {
                inside = inside - places;
                continue;
            }
            _ => continue,
        };
        return Some(format!("{flaw}: {scan:?} of {:?}", gate.scans));
    }
    None
}

/// For builds from before stamps, which admit a whole sale at once.
fn wrong_flags_by_sale(gate: &Gate) -> Option<String> {
    let is_valid = gate.lines.iter().any(|line| !line.ended && line.admits != Some(false));
    // The documents leave open whether a scan that was turned away as void counts as the first.
    let any_void = gate.scans.iter().any(|scan| scan.verdict == "void");
    let unflagged: Vec<_> =
        gate.scans.iter().filter(|scan| !scan.flagged && scan.verdict != "void").collect();
    let flaw = match unflagged[..] {
        [] if is_valid && !any_void => "its first scan flagged, though it is valid",
        [] => return None,
        [_] if !is_valid => "an admission that is not flagged, though no line is valid",
        [only] if only.verdict != "admitted" && !any_void => "a duplicate scan that is not flagged",
        [_] => return None,
        _ => "a second scan that is not flagged",
    };
    Some(format!("{flaw}: {:?}", gate.scans))
}
