//! Escrow: an item's units are numbered, and each is free, held by one device, or sold.
//!
//! All of it is kept in ordinary rows under system keys, so it replicates like any other data.
//!
//! | key | in the scope of | written by | value |
//! | --- | --- | --- | --- |
//! | `$item/<item>` | the item | the seam | [`Head`]: the [`Item`], but for its pages |
//! | `$page/<item> <part>` | the item | the seam | [`Page`]: a site's slice, or some runs of a large set |
//! | `$seats/<item>` | the item | the seam | [`SeatMap`] |
//! | `$overruled-seats/<item> <writer>` | the item | a forced seam | the [`SeatMap`] by which another epoch numbered its loans |
//! | `$open/<item> <holder>/<claim>` | the item | the seam | [`Loan`]: its holder may still sell |
//! | `$closed/<item> <number>/<incarnation>/<holder>/<claim>` | the item | the seam | [`Loan`]: all sold, kept for refunds |
//! | `$twice/<item>` | the item | the seam | the units that are out in two places, while there are any |
//! | `$once-twice/<item>` | the item | the seam | at least the units that ever were |
//! | `$lost-seats/<item> <device>/<hash>` | the item | the seam | a late sale of seats that the map lacks, until they are added |
//! | `$lost-seats/<item> <device>` | the item | the seam | how many seats that device's sales are waiting for |
//! | `$debt/<item> $right/<grant>` | the item | the seam | the late sales on that grant that have no unit, until free ones pay for them |
//! | `$spares/<item>` | the item | the seam | how many counted units must stay frozen, since late sales share numbers with others, and which do |
//! | `$counted/<grant>` | the item | the seam | the units of that grant's late sales that it has dealt with for good |
//! | `$return/<number>/<hash>` | the item | a device | [`Return`], until the seam has acted on it |
//! | `$return/<number>/~<hash>` | the item | a device | the same, if it closes the grant |
//! | `$return/+<number>/<hash>` | the item | a server | the same, if it tells of a sale whose right the seam may not know |
//! | `$return/refund/<number>/<hash>` | the item, then the holder | any device | the same, until a seam has checked it |
//! | `$return/sold/<number>/<hash>` | the item | the holder's seam | the same, once it has |
//! | `$return/release/<number>/~<hash>` | the item | a server | the same, for an operator's release |
//! | `$return/doubted/<number>/<hash>` | the holder | a forced lender | the same, to be vouched for if the right is retired |
//! | `$return/+retold/<number>/<hash>` | the item | the holder's seam | word of a sale that a seam may have dropped before format 35 |
//! | `$return/early/<grant>` | the holder, or after a restore the item | its seam | the same, until the sale has arrived |
//! | `$unmatched/<grant>` | the item | the seam | the units of refunds that found no loan, in case the grant was lost with a cut, or its item is lost |
//! | `$right/<grant>` | the holder | the seam | [`Right`], with the holder's [`crate::Usage`], until all its units are back |
//! | `$trusted/$right/<grant>` | the holder | a server | the [`crate::Usage`] that it took on trust, of a right that may be lost with a cut |
//! | `$released/$right/<grant>` | the holder | a server | the [`crate::Usage`] that it has made for a lost device, on an operator's word |
//! | `$unretired/$right/<grant>` | the item | the seam | true, if it has freed units of that right for a release |
//! | `$bookable/$right/<grant>` | the holder | the seam | true, if it did so at format 35 or later, and so has kept the refunds of their sales |
//! | `$unbooked/$right/<grant>` | the item | the holder's seam | a [`Return`]: released units that were sold before format 35, until they are frozen |
//! | `$restored/<incarnation>/<lender>` | a home | a restore | a count: the last of that seam's decisions that the backup had there |
//! | `$cancelled/<holder>` | the item | the seam | the [`ClaimId`] before which the holder has cancelled its claims |
//! | `$retired/<device>` | the holder | the seam | a count, above zero once any of its rights is gone |
//! | `$sealed/<device>` | the holder | a server | a count, above zero once it has sold on a link that has [seals](SealedRight) |
//! | `$sealer/<server>/<age>` | the root | that server | the print of a key with which it has sealed rights, and the day on which it began |
//! | `$speaks-from-35/<incarnation>/<server>` | the root | that server | a count, above zero once it takes no link of an earlier format |
//! | `$tag/<tag>/<device>` | the root | a server | a count, above zero once that device has greeted a server of format 35 |
//! | `$allowance/<incarnation>/$right/<device>` | the root | a server | a count: the share of its [`Allowance`] that the device has used |
//! | `$unproven/$right/<grant>` | the item | a server | a count, above zero if that right is from before a restore, and was sold from with no proof |
//! | `$notice/<item> <scope>/<sequence>` | the root or a site | the other's seam | [`Notice`], until the seam has acted on it |
//! | `$notice/<item> <scope>/<sequence>-frozen` | the item | a site's seam | the same, if the units that it gives back are to be frozen. Since format 36. |
//! | `$stocked/<device>/<request>`, `$stocked/key/<hash>` | the items | the seam | the [`StockOutcome`] of that request, or under that idempotency key |
//! | `$detour/<item>` | the root | the seam | the keeper and the sites of an item that is to pass over silent scopes, until it is created. Since format 36. |
//! | `$relisted/<item>` | the root | the seam | true, once the item's keeper may have deleted it, and so must judge its creation |
//! | `$unlimited/<item>` | the item | the seam | true, once the name is [an unlimited item's](StockChange::MakeUnlimited) |
//! | `$unreplaced/<incarnation>/<item>` | the item | the seam | the number of its first lost unit, if it was first added to after that restore at format 35 or later |
//! | `$skipped/<writer>/<item>` | the item | a forced seam | the numbers that its epoch has left for overruled voters' units |
//! | `$withdrawn/<writer>/<item>` | the item | a forced seam | the seats that an overruled epoch had withdrawn when it was last seen |
//! | `$added/<item> <outcome's key>` | the item | a forced seam | the units that it added for one request |
//! | `$backfilled/<prefix>` | any | the seam | true, once it has gone through those rows for what earlier formats did not record |
//! | `$leased/<item>` | the item | the seam | true, while routers may hold leases on the item. Since format 36. |
//! | `$silenced/<writer>` | any | a forced seam | true, once the voters that it has overruled can call nothing sold. Since format 36. |
//! | `$given-up/<incarnation>/<scope>` | the root | a force | nothing. That seam's voters were lost with their region. Since format 36. |
//! | `$frozen/<epoch>` | any | that seam | true, once it has frozen every item. Since format 36. |
//! | `$device/<device>` | the device | the seam | [`Enrolment`] |
//!
//! A `<grant>` is `<holder>/<lender>/<number>/<incarnation>/<claim>/<scope>/<item>`.
//!
//! A site's [`Slice`] of one of the root's items counts here as an item of that site. And an item that a stock
//! scope [keeps](Item::keeper) counts as an item of that scope.

mod allowance;
mod claim;
mod lease;
mod ledger;
mod pages;
mod parties;
mod right;
mod scatter;
mod seal;
mod slice;
mod stock;
mod switch;
mod top_up;

pub use allowance::Allowance;
pub use claim::{Claim, ClaimId, Refusal, Shortage, Want, is_settlement};
pub use lease::{Lease, LeaseAsk, LeasedStock};
pub use ledger::{
    CLOSED_PREFIX, DEBT_PREFIX, Enrolment, ITEM_PREFIX, Item, LOST_SEATS_PREFIX, Lent, Loan, OPEN_PREFIX,
    SeatMap, TWICE_PREFIX, Terms, key_of_freezing, key_of_loss,
};
pub use pages::{Head, PAGE_PREFIX, Page, Set};
pub use parties::Parties;
pub use right::{
    BOOKABLE_PREFIX, CHECKED_REFUND_PREFIX, COUNTED_PREFIX, DOUBTED_RETURN_PREFIX, DUE_AUDIT_PREFIX,
    EARLY_REFUND_PREFIX, Grant, GrantedRuns, REFUND_PREFIX, RELAYED_REFUND_PREFIX, RELEASE_PREFIX,
    RELEASED_PREFIX, RETOLD_SALE_PREFIX, RETURN_PREFIX, RIGHT_PREFIX, Return, Right, SALE_PREFIX, SeatPrint,
    Spend, TRUSTED_PREFIX,
};
pub use scatter::Scatter;
pub use seal::{Seal, SealedRight, SealedRoot, ShownSeals, TreeHash};
pub use slice::{Call, Deal, FirstDeal, Mode, NOTICE_PREFIX, Notice, Reply, Report, Slice, Totals};
pub use stock::{StockChange, StockError, StockOutcome, StockRequest, Supply};
pub use switch::{CATALOG_PREFIX, CURRENCIES_PREFIX, Switch, catalog_prefix_of, is_currency_key};
pub use top_up::{Demand, Level, TopUp, Trim};
