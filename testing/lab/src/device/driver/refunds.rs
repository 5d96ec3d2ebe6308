//! What a till's app does when it cannot refund a whole order, since a neighbour's upgrade is known to it only by a hint.
//!
//! It refunds the lines that it holds, by name. Its order still shows the upgraded one as valid, and a refusal says which that is.

use anyhow::Result;
use seamline_check::record::UPGRADE_UNSEEN;
use serde_json::json;
use serde_json::value::RawValue;

use super::{Driver, Purpose};
use crate::device::output::{Failure, FoundOrder};
use crate::world::ActionId;

impl Driver {
    /// Follows up an action's failure if that is called for, and says whether it has. The action had named these `lines`.
    pub(super) fn refund_again(
        &mut self,
        number: u32,
        sale: ActionId,
        mut lines: Vec<String>,
        failure: &Failure,
    ) -> bool {
        if lines.is_empty() && failure.message.starts_with(UPGRADE_UNSEEN) {
            let request = json!({"op": "order", "sale": self.venue.world.sale_name(sale)});
            self.send(request, Purpose::LinesToRefund { number, sale }, false);
            return true;
        }
        let named = lines.len();
        lines.retain(|line| !failure.message.starts_with(&format!("line {line} has already been")));
        let is_worth_it = (1..named).contains(&lines.len());
        if is_worth_it {
            self.refund_lines(number, sale, lines);
        }
        is_worth_it
    }

    pub(super) fn refund_lines_of(&mut self, number: u32, sale: ActionId, answer: &RawValue) -> Result<()> {
        let FoundOrder { order } = serde_json::from_str(answer.get())?;
        let lines = order.lines.iter().filter_map(|line| line.line.map(str::to_owned));
        self.refund_lines(number, sale, lines.collect());
        Ok(())
    }

    fn refund_lines(&mut self, number: u32, sale: ActionId, lines: Vec<String>) {
        let request = json!({"op": "refund", "sale": self.venue.world.sale_name(sale), "lines": lines});
        self.send(request, Purpose::Action { number, sale, lines }, true);
    }
}
