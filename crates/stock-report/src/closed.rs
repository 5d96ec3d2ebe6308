//! Finding the closed loans that may raise an alarm, without reading them all.
//!
//! A closed loan counts for nothing else, and there is one for every few sales that were ever made. It raises an alarm only
//! if its right shows a second use, or its item has units out twice. Both are rare, so the search starts from those.

use std::collections::BTreeSet;

use seamline_core::protocol::Read;
use seamline_core::rights::{CLOSED_PREFIX, Grant, Loan, RIGHT_PREFIX, Slice};
use seamline_core::{Scope, Shape};

use crate::summaries::{BORROWERS, USED_TWICE};
use crate::{RowSource, Stocktaking, decode, take_each};

/// Where some seams keep the closed loans of one of a scope's items, or with none named of them all.
pub(crate) fn closed_shapes(scope: Scope, seams: &BTreeSet<Scope>, item: Option<&str>) -> Vec<Shape> {
    let prefix = |start: &str| match item {
        Some(item) => Loan::closed_prefix(&format!("{start}{item}")),
        None => format!("{CLOSED_PREFIX}{start}"),
    };
    // A restore moves the loans of an item's slices to its own scope.
    let slicers = seams.iter().copied().chain(item.map(|_| scope));
    let of_slices = slicers.map(|seam| Shape::new(seam, prefix(&Slice::name(scope, ""))));
    of_slices.chain([Shape::new(scope, prefix(""))]).collect()
}

impl<S: RowSource> Stocktaking<'_, S> {
    /// At least those of the loans in some shapes whose rights show a second use.
    pub(crate) async fn closed_and_used_twice(&self, shapes: &[Shape]) -> Result<Vec<Loan>, S::Error> {
        if !self.0.has_summaries() {
            return self.all_loans(shapes).await;
        }
        let (mut homes, mut rights) = (BTreeSet::<Scope>::new(), Vec::<String>::new());
        let borrowers = shapes.iter().map(|shape| self.0.summarize_all(shape.clone(), &BORROWERS));
        take_each(borrowers.collect(), |found| homes.extend::<Vec<Scope>>(found)).await?;
        let used_twice =
            homes.iter().map(|&home| self.0.summarize_all(Shape::new(home, RIGHT_PREFIX), &USED_TWICE));
        take_each(used_twice.collect(), |found| rights.extend::<Vec<String>>(found)).await?;
        let mut places = BTreeSet::new();
        for grant in rights.iter().filter_map(|key| Grant::of_right_key(key)) {
            let keys = shapes.iter().map(|shape| (shape, Loan::closed_key_in(shape.scope, &grant)));
            let wanted = keys.filter(|(shape, key)| key.starts_with(&shape.prefix));
            places.extend(wanted.map(|(shape, key)| (shape.scope, key)));
        }
        Ok(self.fetch_keys(places).await?.values().filter_map(decode).collect())
    }

    pub(crate) async fn all_loans(&self, shapes: &[Shape]) -> Result<Vec<Loan>, S::Error> {
        let (reads, mut loans) = (shapes.iter().map(|it| self.0.read_all(Read::of(it.clone()))), Vec::new());
        take_each(reads.collect(), |rows| loans.extend(rows.iter().filter_map(|it| decode::<Loan>(&it.row))))
            .await?;
        Ok(loans)
    }
}
