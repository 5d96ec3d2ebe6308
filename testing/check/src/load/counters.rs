//! Takes in additions to counters, and reads of them.

use super::{Loader, Origin};
use crate::history::{Addition, Counter, Counts};
use crate::record::reader::Moment;
use crate::record::traffic::{Answer, Edit, Failure, Row, RowRead};

impl Loader {
    pub(super) fn commit(&mut self, origin: Origin, edits: &[Edit], reply: Option<&Result<Answer, Failure>>) {
        let group = match reply {
            Some(Ok(Answer::Written(written))) => {
                written.group.as_deref().and_then(|group| self.group(group))
            }
            Some(Err(Failure { code, .. })) if code != "failed" => return,
            _ => None,
        };
        for edit in edits {
            let Some(key) = &edit.add else { continue };
            let scope = edit.scope.as_deref().map_or(origin.home, |scope| self.name(scope));
            let counter = Counter { scope, key: self.name(key) };
            let addition = Addition { amount: edit.amount, sent: origin.moment, group, has_receipt: false };
            self.history.additions.entry(counter).or_default().push(addition);
        }
    }

    pub(super) fn counts(&mut self, origin: Origin, read: &RowRead, told: Moment, rows: &[Row]) {
        let counts = Counts {
            scope: read.scope.as_deref().map_or(origin.home, |scope| self.name(scope)),
            prefixes: read.prefixes.iter().filter_map(|prefix| prefix.as_str()).map(str::to_owned).collect(),
            counts: rows.iter().filter_map(|row| Some((self.name(&row.key), row.count?))).collect(),
        };
        self.history.counts.push(origin.reading(told, counts));
    }
}
