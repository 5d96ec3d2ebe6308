//! Catching a second use of a right, also once the right is gone.
//!
//! A seam retires a right when its last unit has come back, which is after every unit has been used once. So any use
//! that the retirement did not see is a second one. Merged before the retirement, it meets the first in the row, and
//! the alarm is all that the retirement leaves. Merged after, it finds no right, and leaves the same alarm. An old
//! outbox that repeats the *first* use never gets here, since its writer's mark is past it.
//!
//! A restore loses the rights that were granted after the backup, so their first uses find no right either. Grants
//! from before a restore are therefore never retired, and their uses are always merged as they are.
//!
//! The units of such a right are frozen, and seams see no spends. So the server that takes one adds word of it for the
//! lender to the same group. Nothing then depends on the device, which may be revoked, or a restored copy.
//!
//! A right can also be lost with a cut. Its [late](super::late) use then finds no right, and the row must take it for a
//! second one, since it would be if the right were retired. If the cut comes after all, the right finds that in its row. So does
//! one that a tampered device has used before it was granted. So a server that takes a use and has no right for it notes that
//! use in a row of its own, from which the right takes it over as if it had come first.
//!
//! If the right may be lost, that server also tells the lender of a sale, and it is the lender that finds any second buyer. And it
//! notes beside the right that it has taken the use [on trust](Right::used_on_trust), so that nobody calls it a double spend.
//! All three are groups of their own: the copy of the use that comes after its right has none.

use seamline_core::rights::{Grant, Head, Item, RETURN_PREFIX, RIGHT_PREFIX, Return, Right, SeatPrint};
use seamline_core::{
    Dot, Edit, Group, Incarnation, Op, Row, Scope, Units, Usage, WriterId, codec, fail_point,
};

use super::{State, StoredRow, late, layout};
use crate::disk::Result;

/// With a right's key after it, the row of the uses that servers took while they did not have that right.
pub(super) const LATE_USES_PREFIX: &str = "$late/";

/// Whether an edit brings a right that has been used already.
pub(super) fn is_used_before_granted(key: &str, row: &Row, op: &Op) -> bool {
    matches!(op, Op::Write { .. })
        && row.usage.is_some()
        && row.versions.is_empty()
        && key.starts_with(RIGHT_PREFIX)
}

/// The key of the row of a right's uses that were taken without it.
pub(super) fn late_uses_key(right_key: &str) -> String {
    [LATE_USES_PREFIX, right_key].concat()
}

/// Makes first uses of those that were taken for second ones, for lack of their right.
pub(super) fn take_over(row: &mut Row, noted: Option<Box<Usage>>) {
    if let Some((usage, noted)) = row.usage.as_mut().zip(noted) {
        // A note comes before its use.
        let [spent, handed_back, twice] =
            [noted.spent, noted.handed_back, noted.twice].map(|units| &units & &usage.twice);
        let unnoted = &usage.twice - &(&spent | &handed_back);
        **usage = Usage { spent, handed_back, twice: &twice | &unnoted };
    }
}

/// The group that *writes off* a right whose uses are too scattered to be kept, by using every unit twice.
///
/// That leaves each of its rows one run, which no other use changes, in whatever order they come. It has no units left, and
/// raises the alarm. Its loan stays as it is, so nothing goes on sale, and its sales can still be refunded.
///
/// A restore lets the row of a right that is gone [grow again](may_be_lost), so each incarnation has a write-off of its own.
pub fn write_off(home: Scope, right_key: &str, incarnation: Incarnation) -> Group {
    let keys = [late_uses_key(right_key), Right::trusted_key(right_key), right_key.to_owned()];
    let edits = keys.into_iter().flat_map(|key| {
        let ops = [Op::Spend(Usage::all_units(), Vec::new()), Op::HandBack(Usage::all_units())];
        ops.map(|op| Edit { scope: home, key: key.clone(), op })
    });
    let writer = WriterId::of_seam(home).derive("written off", &codec::encode(&(right_key, incarnation)));
    Group { dot: Dot { writer, sequence: 1 }, home, edits: edits.collect() }
}

/// Whether a key is that of a right which was granted before the cluster's last restore.
pub fn may_be_lost(key: &str, incarnation: Incarnation) -> bool {
    !fail_point!("lost-right-taken-for-retired")
        && incarnation.is_restored()
        && Grant::of_right_key(key).is_some_and(|grant| grant.is_from_before(incarnation))
}

/// A device's edits, with word for the lender after each spend of a right from before the last restore.
///
/// Every host makes the same of them, however often, so the group's dot keeps one meaning.
pub fn with_late_sales(edits: Vec<Edit>, incarnation: Incarnation) -> Vec<Edit> {
    if !incarnation.is_restored() || fail_point!("late-sale-stays-frozen") {
        return edits;
    }
    let (mut told, mut edits) = (Vec::new(), edits.into_iter().peekable());
    while let Some(edit) = edits.next() {
        let word = match &edit.op {
            Op::Spend(units, seats) => Grant::of_right_key(&edit.key)
                .filter(|grant| grant.is_from_before(incarnation))
                .map(|grant| Return::late_sale(grant, units.clone()).of_seats(seats).edit()),
            _ => None,
        };
        told.push(edit);
        told.extend(word.filter(|word| edits.peek() != Some(word)));
    }
    told
}

/// Why a server lacks a right that a device has used.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Absence {
    /// All its units had come back, so this is a second use.
    Retired,
    /// The same, and its lender is to take the units that it sells off sale, as if they had been handed back.
    Returned,
    /// It was lost, as a seal or an operator says.
    Lost,
    /// The device says that it was lost, and has no seal for it.
    Unproven,
}

impl State {
    /// The same as [`Self::after_word_of_absent_rights`], for a group that an operator has accepted. Its rights count as lost
    /// if it is late, or if it `is_salvaged`, since its device may then have forgotten its last cut.
    pub fn after_word_of_lost_grants(&self, group: Group, is_salvaged: bool) -> Result<Vec<Group>> {
        let absence = if is_salvaged || late::is_late(&group) { Absence::Lost } else { Absence::Returned };
        self.after_word_of_absent_rights(group, |_| absence)
    }

    /// A group for the lane, after a note of each of its uses whose right is not here, and word of those whose right was lost
    /// with a cut. `absence_of` says which those are, by their keys.
    ///
    /// The dot of a word or a note comes of what it says, so it is merged once, however many servers send it.
    pub fn after_word_of_absent_rights(
        &self,
        group: Group,
        absence_of: impl Fn(&str) -> Absence,
    ) -> Result<Vec<Group>> {
        let mut groups = Vec::new();
        let dot = |kind, said: Vec<u8>| Dot { writer: group.dot.writer.derive(kind, &said), sequence: 1 };
        for Edit { key, op, .. } in &group.edits {
            let (Op::Spend(units, _) | Op::HandBack(units)) = op else { continue };
            if let Op::Spend(_, seats) = op
                && let Some((seam, word)) =
                    self.word_for_seam((group.home, key), (units, seats), absence_of(key))?
            {
                let edit = Edit { scope: seam, ..word.edit() };
                groups.push(Group { dot: dot("sale", codec::encode(&edit)), home: seam, edits: vec![edit] });
            }
            if self.has_right(group.home, key)? || may_be_lost(key, self.incarnation) {
                continue;
            }
            let note = |key| {
                let note = Edit { scope: group.home, key, op: op.clone() };
                let dot = dot("note of a use", codec::encode(&(group.dot.sequence, &note)));
                Group { dot, home: group.home, edits: vec![note] }
            };
            groups.push(note(late_uses_key(key)));
            let absence = absence_of(key);
            if let Some(grant) = Grant::of_right_key(key).filter(|it| {
                matches!(absence, Absence::Lost | Absence::Unproven) && !it.is_from_before(self.incarnation)
            }) {
                if let Op::Spend(_, seats) = op
                    && !fail_point!("lost-grant-stays-on-sale")
                {
                    let word = Return::late_sale(grant, units.clone()).of_seats(seats);
                    let word = Return { closes: absence == Absence::Unproven, ..word };
                    let dot = dot("sale", codec::encode(&word));
                    groups.push(Group { dot, home: word.grant.lender, edits: vec![word.edit()] });
                }
                groups.push(note(Right::trusted_key(key)));
            }
        }
        groups.push(group);
        Ok(groups)
    }

    /// Whether [`Self::after_word_of_absent_rights`] may add anything for a use of the right in `row`.
    pub fn may_need_word(&self, row: &Row, units: &Units) -> bool {
        self.incarnation.is_restored()
            || row.versions.is_empty()
            || Return::sale_of_returned(row, units).is_some()
    }

    /// Word of a sale that a seam would not hear of in time otherwise, and that seam.
    ///
    /// The lender must hear if it has taken the units back. And after a restore it is the item's keeper that has them, frozen.
    /// The word in the sale's own group goes by way of the lender, whose seam may have no leader.
    fn word_for_seam(
        &self,
        (home, key): (Scope, &str),
        (units, seats): (&Units, &[SeatPrint]),
        absence: Absence,
    ) -> Result<Option<(Scope, Return)>> {
        let grant = self.incarnation.is_restored().then(|| Grant::of_right_key(key)).flatten();
        let Some(grant) = grant.filter(|grant| grant.is_from_before(self.incarnation)) else {
            let word = if absence == Absence::Returned && !self.has_right(home, key)? {
                // A host that still has the right tells of the same sale under the stand-in too, so it is booked once.
                let sale = |grant: Grant| Return::late_sale(grant.stand_in(), units.clone()).of_seats(seats);
                Grant::of_right_key(key).map(|grant| Return { closes: true, ..sale(grant) })
            } else {
                Return::sale_of_returned(&self.row(home, key)?, units)
            };
            return Ok(word.map(|word| (word.grant.lender, word)));
        };
        if !self.hosts(grant.scope) || fail_point!("late-sale-stays-frozen") {
            return Ok(None);
        }
        let listing = self.row(grant.scope, &Item::key(&grant.item))?;
        let head = listing.decided().and_then(|version| codec::decode::<Head>(&version.value).ok());
        let keeper = head.and_then(|head| head.outline.keeper).unwrap_or(grant.scope);
        let word = Return::late_sale(grant, units.clone()).of_seats(seats);
        let word = Return { closes: absence == Absence::Unproven, ..word };
        Ok((keeper != word.grant.lender).then_some((keeper, word)))
    }

    /// What the notes of a right's uses add up to. While the right is not here, each use rewrites these too.
    pub fn noted_uses(&self, home: Scope, right_key: &str) -> Result<Vec<Usage>> {
        let [late, trusted] =
            [late_uses_key(right_key), Right::trusted_key(right_key)].map(|key| self.row(home, &key));
        Ok([late?, trusted?].into_iter().filter_map(|row| row.usage).map(|usage| *usage).collect())
    }

    fn has_right(&self, home: Scope, key: &str) -> Result<bool> {
        let Some(value) = self.store.get(&layout::row(home, key))? else { return Ok(false) };
        Ok(StoredRow::parse(&*self.store, home, key.as_bytes(), &value)?.has_own_versions())
    }
}

/// Whether an edit is word of a sale. No device may write one.
pub(super) fn is_word_of_late_sale(edit: &Edit) -> bool {
    let Op::Write { value, .. } = &edit.op else { return false };
    edit.key.starts_with(RETURN_PREFIX) && codec::decode::<Return>(value).is_ok_and(|it| !it.sold.is_empty())
}

/// Whether an edit adds to a seam's list of the units that are out in two places.
pub(super) fn lists_more_twice(row: &Row, op: &Op) -> bool {
    let units = |value: &[u8]| codec::decode::<Units>(value).unwrap_or_default();
    let listed = || row.value().map(|value| units(value)).unwrap_or_default();
    matches!(op, Op::Write { value, .. } if !units(value).is_subset(&listed()))
}

/// Merges any edit, and returns whether it used a unit of a right for a second time.
pub(super) fn merge(row: &mut Row, dot: Dot, op: &Op, may_be_lost: bool) -> bool {
    let mut is_second = false;
    if let Op::Spend(units, _) | Op::HandBack(units) = op {
        if row.versions.is_empty() && !may_be_lost && !fail_point!("no-alarm-after-retirement") {
            if !units.is_empty() {
                let usage = row.usage.get_or_insert_default();
                usage.twice = &usage.twice | units;
            }
            return !units.is_empty();
        }
        is_second = row.usage.as_ref().is_some_and(|usage| !(&usage.used() & units).is_empty());
    }
    if let Op::ConfirmHandBack(units) = op {
        is_second = !row.not_handed_back(units).is_empty();
    }
    row.merge(dot, op);
    is_second
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use seamline_core::rights::ClaimId;
    use seamline_core::{HolderId, Units, Usage, WriterId};

    use super::*;

    fn merged(ops: &[Op], may_be_lost: bool) -> Row {
        let mut row = Row::default();
        for (op, writer) in ops.iter().zip(0..) {
            merge(&mut row, Dot { writer: WriterId([writer; 10]), sequence: 1 }, op, may_be_lost);
        }
        row
    }

    /// A retirement, among all that can be concurrent with it: second uses, and a forced seam's other voters.
    fn ends() -> impl Strategy<Value = Vec<Op>> {
        let units = || (0..4u64, 0..3u64).prop_map(|(first, count)| Units::from(first..first + count));
        let other = prop_oneof![
            units().prop_map(|units| Op::Spend(units, Vec::new())),
            units().prop_map(Op::HandBack),
            Just(Op::Revise("recalled".into())),
            Just(Op::Retire),
        ];
        prop::collection::vec(other, 0..5).prop_map(|ops| [ops, vec![Op::Retire]].concat()).prop_shuffle()
    }

    proptest! {
        #[test]
        fn just_the_second_uses_outlast_a_retirement_in_any_order(end in ends()) {
            let grant = Op::Write { replaces: Vec::new(), value: "granted".into() };
            let life = [grant, Op::Spend((0..3).into(), Vec::new()), Op::HandBack((3..6).into())];
            let uses = end.iter().filter_map(|op| match op {
                Op::Spend(units, _) | Op::HandBack(units) => Some(units),
                _ => None,
            });
            let twice: Units = uses.flat_map(Units::ranges).collect();
            let usage = (!twice.is_empty()).then(|| Box::new(Usage { twice, ..Usage::default() }));
            prop_assert_eq!(merged(&[&life, &end[..]].concat(), false), Row { usage, ..Row::default() });
        }
    }

    fn grant(number: u64, incarnation: Incarnation) -> Grant {
        let (scope, lender) = ("tour".parse().unwrap(), "north".parse().unwrap());
        let (holder, claim) = (HolderId([7; 10]), ClaimId(3));
        Grant { scope, item: "caps/red".into(), lender, number, holder, claim, incarnation }
    }

    #[test]
    fn a_lender_is_told_once_of_each_spend_of_a_right_from_an_earlier_incarnation() {
        let (units, grants) = (Units::from(2..5), [8, 9].map(|it| grant(1, Incarnation(it))));
        let spend = |grant: &Grant| Edit {
            scope: grant.lender,
            key: grant.right_key(),
            op: Op::Spend(units.clone(), Vec::new()),
        };
        let [first, second] = grants.each_ref().map(spend);
        let [word, next_word] = grants.map(|grant| Return::late_sale(grant, units.clone()).edit());
        let told = with_late_sales(vec![first.clone(), second.clone()], Incarnation(9));
        assert_eq!(told, [first.clone(), word.clone(), second.clone()]);
        assert_eq!(with_late_sales(told, Incarnation(10)), [first, word, second, next_word]);
    }

    #[test]
    fn only_a_second_use_of_a_right_that_a_restore_lost_is_an_alarm() {
        let restored = Incarnation(9);
        assert!(may_be_lost(&grant(u64::MAX, Incarnation(8)).right_key(), restored));
        assert!(!may_be_lost(&grant(1, restored).right_key(), restored));
        let row = merged(&[Op::Spend((0..2).into(), Vec::new()), Op::Spend((1..3).into(), Vec::new())], true);
        assert_eq!(row.usage.unwrap().twice, (1..2).into());
    }
}
