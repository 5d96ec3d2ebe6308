//! Whether each region's customers win their share of the seats that are sold again in a flash sale.

use foldhash::HashSet;

use super::{Report, Run, ratio};
use crate::world::{Kind, Node};

pub(super) fn add_figures(run: &Run, report: &mut Report) {
    for index in 0..run.world.workload.flashes.len() as u16 {
        let mut requests =
            Vec::from_iter(run.actions().filter(|(_, action)| action.kind == Kind::Flash(index)));
        requests.sort_by(|one, other| one.1.answered_s.total_cmp(&other.1.answered_s));
        let mut sold = HashSet::default();
        // For each region, its requests and the resold seats that they won.
        let mut regions = Vec::<(f64, f64)>::new();
        for (id, action) in requests {
            let region = run.world.fleet.region_of(Node::Device(id.device));
            regions.resize(regions.len().max(region + 1), (0.0, 0.0));
            regions[region].0 += 1.0;
            regions[region].1 += action.taken.iter().filter(|&&unit| !sold.insert(unit)).count() as f64;
        }
        let (asked, resold) = regions.iter().fold((0.0, 0.0), |all, own| (all.0 + own.0, all.1 + own.1));
        let shares = regions.iter().filter_map(|(own_asked, won)| ratio(won * asked, resold * own_asked));
        report.note(&format!("flash_{}_resold", index + 1), resold as u64);
        report.note_figure(&format!("flash_{}_resold_share_min", index + 1), shares.reduce(f64::min));
    }
}
