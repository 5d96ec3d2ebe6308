//! The figures of a flash sale whose crowd came through gateways.

use super::{Report, Run, percentile_ms, share_of};
use crate::timings::{Answer, Reason};
use crate::world::Job;

pub(super) fn add_figures(run: &Run, report: &mut Report) {
    let fleet = &run.world.fleet;
    for (index, flash) in
        run.world.workload.flashes.iter().enumerate().filter(|(_, flash)| flash.gateways > 0)
    {
        let is_its = |job| matches!(job, Job::Gateway { flash, .. } if flash == index);
        let gateways = || run.devices.iter().filter(|timings| is_its(fleet[timings.device].job));
        let customers = || gateways().flat_map(|timings| &timings.actions);
        let sales = customers().filter(|action| action.is_confirmed());
        let reservations_s = gateways().flat_map(|timings| timings.reservations_s.iter().copied());
        let was_busy = |answer| answer == Answer::Refused(Reason::Busy);
        let answers = customers().filter(|action| action.answer != Answer::None && !was_busy(action.answer));
        let (answers, cpu_s) = (answers.count() as f64, gateways().map(|timings| timings.cpu_s).sum::<f64>());
        let figures = [
            ("reserved_p99_ms", percentile_ms(reservations_s, 0.99)),
            ("confirmed_p99_ms", percentile_ms(sales.map(|sale| sale.answered_s - sale.scheduled_s), 0.99)),
            ("busy_share", share_of(customers().map(|action| was_busy(action.answer)))),
            ("answers_per_gateway_s", Some(answers / flash.for_s / flash.gateways as f64)),
            ("answers_per_gateway_cpu_s", Some(answers / cpu_s)),
        ];
        for (name, figure) in figures {
            report.note_figure(&format!("flash_{}_{name}", index + 1), figure);
        }
    }
}
