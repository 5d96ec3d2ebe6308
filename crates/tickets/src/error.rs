//! Why something could not be done to a sale. Being refused stock is an answer, not an error.

use seamline_core::Scope;

use crate::books::CUSTOMER_BYTES_MAX;
use crate::catalog::TITLE_BYTES_MAX;
use crate::code::CODES_MAX;
use crate::sale::{DAYS_MAX, ITEM_BYTES_MAX, LINES_MAX};
use crate::search::{FOUND_MAX, SEARCH_BYTES_MAX};
use crate::takings::DRAWER_BYTES_MAX;
use crate::transfer::TRANSFERS_MAX;
use crate::{Broken, Doubt, Money, Name, SaleName};

/// Why a call failed. It wrote nothing, unless the device's own error says otherwise.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Error {
    #[error(transparent)]
    Device(#[from] seamline_device::Error),
    #[error(transparent)]
    Broken(Box<Broken>),
    #[error("a sale needs 1 to {LINES_MAX} lines")]
    NoLines,
    #[error(
        "a line cannot come to more than {}, and its price can be negative only if it has no stock limit, admits nobody and is no upgrade",
        Money::LINE_MAX.0
    )]
    Price,
    #[error("the catalog has no price for {0:?}: give the line one")]
    NoPrice(String),
    #[error("the catalog says otherwise of `{field}` for {item:?}: leave that out of the line")]
    NotAsListed { item: String, field: &'static str },
    #[error(
        "this device's role may not sell {item:?} at {}: leave the price out, or ask an operator to add \"{scope}:{entry}\" \
         to the role's `sell`",
        price.0
    )]
    MayNotCharge { item: String, price: Money, scope: Scope, entry: String },
    #[error("{0} has no item {1:?}: create it first, or list it as unlimited")]
    NoSuchItem(Scope, String),
    #[error("{0:?} has a stock, or once had, so it cannot be unlimited: choose another name")]
    HasStock(String),
    #[error(
        "{0:?} is unlimited, and offline tills may still sell it so: close it, and give the stock another name"
    )]
    StaysUnlimited(String),
    #[error("an item's name has 1 to {ITEM_BYTES_MAX} bytes, and no spaces or control characters")]
    ItemName,
    #[error("a title has at most {TITLE_BYTES_MAX} bytes")]
    TitleTooLong,
    #[error("the customer's fields take more than {CUSTOMER_BYTES_MAX} bytes: put the rest in notes")]
    CustomerTooLarge,
    /// An erasure's `matching` has no field, or a blank one.
    #[error("`matching` has no field, or a blank one, so it names nobody: leave it out to erase everybody")]
    MatchesNobody,
    /// An erasure has spared somebody whom a search for its `matching` finds.
    #[error(
        "a search still finds such a person in {0}, whose fields are not just those in `matching`. If that is the same person, \
         erase again with the fields that the order shows"
    )]
    Namesake(SaleName),
    #[error("a cashier and a tender each have at most {DRAWER_BYTES_MAX} bytes")]
    DrawerTooLarge,
    #[error("a sale admits on at most {DAYS_MAX} days: sell the rest separately")]
    TooManyDays,
    #[error("that would make the order too large to refund at once: sell it separately")]
    TooLargeToRefund,
    #[error(
        "a line with no stock limit needs an item's name and a count of at least 1, and cannot have seats"
    )]
    Unlimited,
    #[error("this device's role may not sell {1:?} in {0}: ask an operator to widen it")]
    MayNotSell(Scope, String),
    #[error("that is more than {CODES_MAX} people's codes: sell to fewer at a time")]
    TooManyCodes,
    #[error("that is nobody: give at least one person, or leave it out to mean all")]
    NoPlaces,
    #[error("name some lines, or leave `lines` out to refund all")]
    NoLinesChosen,
    #[error("place {0} is in none of those lines, or has already been refunded")]
    PlaceEnded(u64),
    #[error("those places are in several lines: upgrade one `line` at a time")]
    PlacesOfSeveralLines,
    #[error(
        "line {line} has {valid} valid places, and the new line is for {count}: say which `places` to upgrade"
    )]
    PlacesUnsaid { line: Name, valid: u64, count: u64 },
    #[error("that would void {places} tickets and issue {count}: give a unit for each of the `places`")]
    FewerUnitsThanPlaces { places: u64, count: u64 },
    #[error(
        "line {line} admits on {days}, and the new line does not say so: give it `days`, or set `admits` to false \
         if it is not a ticket"
    )]
    DaysUnsaid { line: Name, days: String },
    #[error("a sale is named after its seller's home: start the name with {0}/")]
    OtherSite(Scope),
    #[error("there is already a sale named {0}: read its order, or choose another id")]
    NameInUse(SaleName),
    #[error("sale {0} is still pending, and may yet be declined: wait until it settles")]
    NamePending(SaleName),
    #[error("sale {0} was pending, and was declined: to try again, choose another id")]
    NameDeclined(SaleName),
    #[error("sale {0} is reserved: confirm or cancel that, or choose another id")]
    NameReserved(SaleName),
    #[error("another till has a sale named {0}, and this one has sold nothing: choose another id")]
    NameTaken(SaleName),
    #[error("this device cannot tell whether sale {0} was made, so keep any charge for now: {1}")]
    InDoubt(SaleName, Doubt),
    #[error("{0} could be {1} or {2}: give the whole name, with its stamp")]
    Ambiguous(String, String, String),
    #[error("there is no sale named {0}")]
    NoSuchSale(SaleName),
    #[error("sale {0} is not in the books, and its day has been archived: look in that archive")]
    Archived(SaleName),
    #[error("sale {0} is pending or was declined, so it has no lines")]
    NotConfirmed(SaleName),
    #[error("the sale has no line {0}")]
    NoSuchLine(Name),
    #[error("the sale already has a line {0}: choose another id")]
    LineInUse(Name),
    #[error("line {0} has already been refunded or upgraded")]
    LineEnded(Name),
    #[error(
        "a neighbour has upgraded sale {0}, and this till lacks the new line: name the `lines` to refund, or refund it at that \
         till, or once both have synced"
    )]
    UpgradeUnseen(SaleName),
    #[error("those tickets are in several lines: transfer one `line` at a time")]
    TicketsOfSeveralLines,
    #[error("only a valid line that admits can be transferred")]
    NotATicket,
    #[error("a sale can have {TRANSFERS_MAX} transfers: refund the ticket, and sell it again")]
    TooManyTransfers,
    #[error("{0} is not the last sale that this till made: refund it instead")]
    NotLastSale(SaleName),
    #[error("sale {0} has already been voided, or some of it refunded, upgraded or transferred")]
    ChangedSinceSale(SaleName),
    #[error("this device's role may not void a sale, as the shipped role `cashier` may ({0})")]
    MayNotVoid(seamline_device::Forbidden),
    #[error("a search needs a word, in at most {SEARCH_BYTES_MAX} bytes, and a limit of 1 to {FOUND_MAX}")]
    Search,
    #[error("sale {0} has already been refunded in full")]
    Refunded(SaleName),
    #[error(transparent)]
    Payment(#[from] crate::PaymentError),
}

impl From<Broken> for Error {
    fn from(broken: Broken) -> Self {
        Self::Broken(Box::new(broken))
    }
}
