//! The rules: the six promises, spelt out as things that a record can show to be false.

use serde::Serialize;
use strum::{Display, EnumCount, EnumIter};

/// One thing that must hold of every record.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Display, EnumCount, EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Rule {
    /// An edit with a receipt is in the final state, whatever failed.
    ReceivedSurvives,
    /// So is a saved one, unless its device lost it to a wipe or a rollback, or is still away.
    SavedSurvives,
    /// A device's view has its own saved edits.
    ReadYourWrites,
    /// No edit is in a read twice, and no two edits share a group's name.
    ExactlyOnce,
    /// Whatever is shown was asked for by someone, beforehand.
    NothingInvented,
    /// Answers match their requests, and reads match the answers.
    Unaltered,
    /// Every read and event has all of a group or none of it.
    WholeGroups,
    /// Nothing is shown without its causes, however indirect.
    CausalOrder,
    /// In the end, every replica and every live query shows the same.
    Convergence,
    /// A line that a device has seen ended stays ended.
    RemovalsStay,
    /// A line is charged once and credited at most once.
    LedgerBalances,
    /// In the end a counter has each addition with a receipt once, and no addition twice.
    CountersAddUp,
    /// A scan is flagged just if its holder was inside already, or has no valid ticket.
    SecondScansFlagged,
    /// A unit is sold again only after the line that had it was ended.
    OneOwner,
    /// No more units of an item are ever sold than it has.
    WithinStock,
    /// A confirmed line ends only by a refund or an upgrade.
    NeverRevoked,
    /// What was refused is shown nowhere.
    RefusalLeavesNoTrace,
    /// A pending sale settles, once.
    PendingEndsOnce,
    /// Unless it is confirmed, a pending sale has only its order, and no gate admits it.
    PendingIsNotValid,
    /// For each item stock = free + held + sold, and those agree with the catalog and the sales.
    StockAddsUp,
    /// In the end every unsold unit is free, spendable, or stranded with a lost device.
    NoLeak,
    /// Notes, scans, and refunds of what a device holds, never fail for want of a server.
    NeverRefused,
    /// A device's view never goes back, across restarts too.
    MonotonicViews,
    /// What any device was shown of another's edits is in the final state.
    ShownSurvives,
    /// Every edit is answered, unless its process dies.
    Answered,
}

impl Rule {
    /// The number of the promise that it follows from.
    pub fn promise(self) -> u8 {
        use Rule::*;
        match self {
            ReceivedSurvives | SavedSurvives | ReadYourWrites | ExactlyOnce | NothingInvented | Unaltered => {
                1
            }
            WholeGroups | CausalOrder => 2,
            Convergence | RemovalsStay | LedgerBalances | CountersAddUp | SecondScansFlagged => 3,
            OneOwner | WithinStock | NeverRevoked | RefusalLeavesNoTrace => 4,
            PendingEndsOnce | PendingIsNotValid | StockAddsUp | NoLeak => 4,
            NeverRefused => 5,
            MonotonicViews | ShownSurvives | Answered => 6,
        }
    }
}
