//! How a sale stands, for every request that promises to act once under a name.
//!
//! A till's memos say what it sold, but only while they are complete. They are not after `forget_day`, a restore or a salvage,
//! and never for another device's sale. The books say what any till sold, but only once every receipt has been heard, and only
//! until the day is archived. A sale is [`Standing::Unsold`] only if a complete source lacks it. Otherwise it is in doubt, and
//! the app is told neither to keep a charge nor to reverse it.

use std::time::Duration;

use seamline_core::{Shape, codec};
use seamline_device::{Error as DeviceError, View, Whose};

use crate::archive::marker_of_day;
use crate::books::{Book, Slot, parse};
use crate::open::held_rows;
use crate::recall::recall_among;
use crate::till::memo_name;
use crate::{Error, Name, Order, Roster, Sale, SaleName, State, Till};

/// Before the name of a sale's memo, this makes that of the memo of its reservation. The till's holder id follows.
pub(crate) const RESERVED_MEMO_PREFIX: &str = "till/reserved/";

/// Before the name of a reservation's sale's memo, this names the forgotten sale that it turned out to repeat.
pub(crate) const REPEAT_MEMO_PREFIX: &str = "till/repeat/";

/// What has become of the sale that a name means.
pub(crate) enum Standing {
    Unsold,
    /// This till sold nothing, and can see another till's sale under the name.
    Taken(SaleName),
    Pending(SaleName),
    Declined(SaleName),
    /// It may have been refunded since.
    Confirmed(SaleName),
    /// It was never sold, and its reservation went with a disk.
    Lost,
    InDoubt(Error),
}

/// Why a device cannot say whether a sale was made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum Doubt {
    #[error("its day has been archived, so look in that archive")]
    Archived,
    #[error(
        "another device may have reserved it, and confirmed it unheard, so ask that device, or give the whole name"
    )]
    ReservedElsewhere,
    #[error("another sale has that id, so give the whole name, with its stamp")]
    Namesake,
    #[error("it has stopped or cannot save, so open it again, or make room on its disk, and ask again")]
    Unsaved,
    #[error(
        "it sold these lines under that name before it was restored, to somebody since erased, so use a new name for a new sale"
    )]
    Erased,
    #[error(
        "it sold these lines under that name before it was restored, perhaps to this customer with other details, so read that order"
    )]
    OtherCustomer,
    #[error("it was restored, and has yet to hear what it had sold, so repeat the request in a moment")]
    Recalling,
    #[error("the servers have not all answered, so ask again online")]
    Unheard,
}

/// What a request would do with the answer.
#[derive(Clone, Copy)]
pub(crate) enum Purpose<'a> {
    /// It sells unless the name is used. A till sells what it holds whatever the network does. The request has
    /// already `waited` for its turn.
    Selling { sale: &'a Sale, is_reservation: bool, waited: Duration },
    /// It tells the app whether to keep the charge for a reservation that is gone.
    Settling,
}

impl Standing {
    /// Fails unless nothing was sold under the name.
    pub fn check_unsold(self) -> Result<(), Error> {
        Err(match self {
            Self::Unsold | Self::Lost => return Ok(()),
            Self::Taken(sale) => Error::NameTaken(sale),
            Self::Pending(sale) => Error::NamePending(sale),
            Self::Declined(sale) => Error::NameDeclined(sale),
            Self::Confirmed(sale) => Error::NameInUse(sale),
            Self::InDoubt(error) => error,
        })
    }

    pub fn of(Order { sale, state, .. }: Order) -> Self {
        match state {
            State::Confirmed => Self::Confirmed(sale),
            State::Pending => Self::Pending(sale),
            State::Declined(_) => Self::Declined(sale),
        }
    }
}

impl Till {
    /// For a till whose app may ask it about a reservation that another device made, as a web shop asks its gateways. Each such
    /// device, this one too, has one row under `fellows`, which the device must watch.
    #[must_use]
    pub fn sharing_callers(self, fellows: Shape) -> Self {
        Self { fellows: Some(fellows), ..self }
    }

    fn has_fellows(&self) -> Result<bool, DeviceError> {
        let Some(Shape { scope, prefix }) = &self.fellows else { return Ok(false) };
        self.device.peek(|view| Ok(view.scan_after(*scope, prefix, None, 2)?.len() > 1))
    }

    /// How the sale of a name stands, if that name has no live reservation. What it tells of is saved.
    pub(crate) async fn standing(&self, name: &SaleName, purpose: Purpose<'_>) -> Result<Standing, Error> {
        match (self.remembered(name).await?, purpose) {
            (Standing::Unsold, Purpose::Selling { sale, is_reservation, waited }) => {
                self.standing_before_restore(name, sale, is_reservation, waited).await
            }
            (Standing::Confirmed(seen), Purpose::Selling { sale, is_reservation, waited })
                if self.was_taken_by_restore(&seen)? =>
            {
                recall_among(
                    &self.device,
                    &self.device.peek(|view| held_rows(view, name))?.unwrap_or_default(),
                )?;
                self.standing_before_restore(name, sale, is_reservation, waited).await
            }
            (standing, Purpose::Selling { .. }) => Ok(standing),
            (standing, Purpose::Settling) => self.standing_of_reservation(name, standing).await,
        }
    }

    /// Whether the till knows one of its own sales only from the books, although its app has not forgotten that day.
    fn was_taken_by_restore(&self, sale: &SaleName) -> Result<bool, Error> {
        Ok(self.device.may_have_forgotten_groups()?
            && !self.has_forgotten(&sale.day)?
            && !self.device.peek(|view| view.has_memo(&memo_name(sale)))?)
    }

    /// What the memos and the view say.
    async fn remembered(&self, name: &SaleName) -> Result<Standing, Error> {
        let tag = self.device.identity().device.tag();
        let Some((sale, state)) = self.device.peek(|view| sold_as(view, name, &tag))? else {
            return Ok(Standing::Unsold);
        };
        // The sale may not be saved yet.
        self.device.all_saved().await?;
        let key = Book::Orders.place(&sale, &Slot::Pending).1;
        Ok(match state {
            _ if !self.has_stamped(&sale) => Standing::Taken(sale),
            Some(State::Confirmed) => Standing::Confirmed(sale),
            Some(State::Pending) => Standing::Pending(sale),
            Some(State::Declined(_)) => Standing::Declined(sale),
            None if self.device.pendings()?.iter().any(|pending| pending.key == key) => {
                Standing::Pending(sale)
            }
            // It has settled, perhaps only since it was first read.
            None => match &self.device.read(|view| view.memos(&memo_name(&sale), 2))?[..] {
                [(_, payment), ..] if !payment.is_empty() => Standing::Confirmed(sale),
                [_, (declined, _)] if *declined == key => Standing::Declined(sale),
                // A restored till does not remember what its lost future did.
                _ => Standing::of(self.order(&sale).await?),
            },
        })
    }

    async fn standing_of_reservation(&self, asked: &SaleName, seen: Standing) -> Result<Standing, Error> {
        let is_day_forgotten = self.has_forgotten(&asked.day)?;
        let has_gaps = self.has_gaps(&asked.day)?;
        let last = self.last_reserved(asked)?;
        let is_remembered = last.as_ref().is_some_and(|(_, is_of_this_life)| *is_of_this_life);
        let last = last.map(|(sale, _)| sale);
        let meant = if asked.id.is_stamped() { Some(asked) } else { last.as_ref() };
        if let Some(meant) = meant
            && let Some((_, first_try)) = self.device.peek(|view| view.memos(&repeat_memo(meant), 1))?.pop()
        {
            return Ok(Standing::Confirmed(codec::decode(&first_try).map_err(DeviceError::from)?));
        }
        // A name with no stamp means the last reservation. Since a restore there may have been a later one.
        let name = last.as_ref().filter(|_| is_remembered && has_gaps).unwrap_or(asked);
        if let Standing::Confirmed(sale) | Standing::Pending(sale) | Standing::Declined(sale) = &seen
            && (sale == name || !has_gaps || self.device.peek(|view| view.has_memo(&memo_name(sale)))?)
        {
            return Ok(seen);
        }
        let is_anothers = name.id.is_stamped() && !self.has_stamped(name);
        let reservation = self.device.reservation(&asked.unstamped().to_string()).await;
        let has_lost_rights = matches!(reservation, Err(DeviceError::ReservationLost(_)));
        let look = async || self.standing_in_books(name, last.as_ref(), is_day_forgotten).await;
        // With neither a stamp nor a memo, the reservation may have been another device's too.
        let is_unknown = last.is_none() && !asked.id.is_stamped();
        if is_anothers || is_unknown || has_lost_rights || (has_gaps && !is_remembered) {
            let is_lost = has_lost_rights || self.device.status()?.restored;
            let asking = async {
                if let Some(found) = look().await? {
                    return Ok(found);
                }
                self.device.hear_all_receipts(Whose::DevicesOf(name.site)).await?;
                // A sale that has reached only one host has no receipt, and stands all the same.
                for host in self.device.topology()?.hosts(name.site) {
                    self.device.catch_up_with(host).await?;
                }
                match look().await? {
                    Some(found) => Ok(found),
                    None => self.standing_outside_books(name, is_lost).await,
                }
            };
            // Any other error would tell the app to reverse the charge.
            let doubt = match asking.await {
                Ok(standing) => return Ok(standing),
                Err(Error::Device(DeviceError::Forbidden(_))) => Doubt::ReservedElsewhere,
                Err(_) => Doubt::Unheard,
            };
            return Ok(Standing::InDoubt(Error::InDoubt(name.clone(), doubt)));
        }
        let is_of_this_run = last.as_ref().unwrap_or(asked).id.was_stamped_by(self.device.writer());
        if is_of_this_run || !self.device.may_have_server_soon()? {
            return Ok(Standing::Unsold);
        }
        // Nothing says that the memos are incomplete, but a snapshot of a whole disk goes unnoticed.
        Ok(look().await.ok().flatten().unwrap_or(Standing::Unsold))
    }

    /// What a server's order book says, if it has a confirmed sale that fits. `last` is the till's last known reservation.
    async fn standing_in_books(
        &self,
        name: &SaleName,
        last: Option<&SaleName>,
        is_day_forgotten: bool,
    ) -> Result<Option<Standing>, Error> {
        let Shape { scope, prefix } = Book::Orders.shape(name);
        let entries = self.device.fetch_unordered(scope, &[], &[&prefix]).await?.entries;
        let confirmed = Order::read_all(&entries).flatten().filter(|order| order.state == State::Confirmed);
        let sales = Vec::from_iter(confirmed.map(|order| order.sale));
        if let Some(sale) = sales.iter().find(|sale| *sale == name || Some(*sale) == last) {
            return Ok(Some(Standing::Confirmed(sale.clone())));
        }
        let namesake = Standing::InDoubt(Error::InDoubt(name.clone(), Doubt::Namesake));
        if let Some(own) = sales.iter().find(|sale| self.has_stamped(sale)) {
            let may_be_older = is_day_forgotten && last.is_some();
            return Ok(Some(if may_be_older { namesake } else { Standing::Confirmed(own.clone()) }));
        }
        if sales.is_empty() || last.is_some() {
            return Ok(None);
        }
        // The till knows of no reservation of its own, so the app may mean another device's.
        let roster = Roster::fetch(&self.device, self.device.home()).await?;
        let inherited = sales
            .into_iter()
            .find(|sale| roster.has_named(sale.id.device_tag(), &self.device.identity().name));
        Ok(Some(inherited.map_or(namesake, Standing::Confirmed)))
    }

    /// For a sale that is not among all that servers have received.
    async fn standing_outside_books(&self, name: &SaleName, is_lost: bool) -> Result<Standing, Error> {
        let in_doubt = |doubt| Standing::InDoubt(Error::InDoubt(name.clone(), doubt));
        let Shape { scope, prefix: marker } = marker_of_day(name);
        if !self.device.fetch_unordered(scope, &[&marker], &[]).await?.entries.is_empty() {
            return Ok(in_doubt(Doubt::Archived));
        }
        let unsold = if is_lost { Standing::Lost } else { Standing::Unsold };
        if self.has_stamped(name) || (!name.id.is_stamped() && self.last_reserved(name)?.is_some()) {
            return Ok(unsold);
        }
        // Nothing tells a namesake that was replaced from one that is offline, and has confirmed the sale.
        let identity = self.device.identity();
        let is_namesake = |(tag, name)| name == identity.name && tag != identity.device.tag();
        let may_be_anothers = name.id.is_stamped() || self.has_fellows()? || {
            // It is empty for a role that may not read it, which therefore cannot rule a namesake out.
            let roster = Roster::fetch(&self.device, self.device.home()).await?;
            roster.devices().next().is_none() || roster.devices().any(is_namesake)
        };
        Ok(if may_be_anothers { in_doubt(Doubt::ReservedElsewhere) } else { unsold })
    }

    pub(crate) fn has_stamped(&self, sale: &SaleName) -> bool {
        sale.id.device_tag() == self.device.identity().device.tag()
    }

    /// Whether the memos may lack some of the till's own sales of a day.
    pub(crate) fn has_gaps(&self, day: &Name) -> Result<bool, Error> {
        Ok(self.has_forgotten(day)? || self.device.may_have_forgotten_groups()?)
    }

    pub(crate) fn has_forgotten(&self, day: &Name) -> Result<bool, Error> {
        Ok(self.device.peek(|view| view.has_memo(&forgotten_day_memo(day)))?)
    }

    /// The last reservation that the till remembers under a name, and whether the till has kept its holder id since.
    fn last_reserved(&self, name: &SaleName) -> Result<Option<(SaleName, bool)>, Error> {
        let memo = self.device.peek(|view| view.first_memo(&reserved_memos(name)))?;
        if memo.is_none()
            && self.refused_names.as_ref().is_some_and(|refused| refused.contains(name))
            && !self.has_gaps(&name.day)?
        {
            let stamp = Name::stamp(self.device.identity().device, self.device.writer());
            return Ok(Some((name.stamped(&stamp), true)));
        }
        Ok(memo.and_then(|memo| {
            let (key, holder) = memo[RESERVED_MEMO_PREFIX.len()..].split_once(' ')?;
            Some((parse(name.site, key)?.0, holder == self.device.holder().to_string()))
        }))
    }

    /// The name of the memo which says that a sale is the last that this till reserved under its id.
    pub(crate) fn reserved_memo(&self, sale: &SaleName) -> String {
        format!("{} {}", reserved_memos(sale), self.device.holder())
    }
}

pub(crate) fn repeat_memo(sale: &SaleName) -> String {
    format!("{REPEAT_MEMO_PREFIX}{}", memo_name(sale))
}

/// What the memos of the reservations that fit a name begin with.
pub(crate) fn reserved_memos(name: &SaleName) -> String {
    format!("{RESERVED_MEMO_PREFIX}{}", memo_name(name))
}

/// The name of the memo which says that the app has had this till forget a day's sales.
pub(crate) fn forgotten_day_memo(day: &Name) -> String {
    format!("till/forgotten/{day}")
}

/// A sale that was asked for under this name, if the device made one or can see one, with its state. That is none for
/// the device's own sale if it is pending or was declined, since its memo is then empty either way.
pub(crate) fn sold_as(
    view: &View<'_>,
    name: &SaleName,
    own_tag: &str,
) -> Result<Option<(SaleName, Option<State>)>, Error> {
    let Shape { scope, prefix } = Book::Orders.shape(name);
    if let Some((key, payment)) = view.memos(&prefix, 1)?.pop() {
        let state = (!payment.is_empty()).then_some(State::Confirmed);
        return Ok(parse(scope, &key).map(|(sale, _)| (sale, state)));
    }
    let entries = if view.holds(scope, &prefix) { view.scan(scope, &prefix)? } else { Vec::new() };
    // Rows with no sale of their own prove nothing: any till can write a note under any name and stamp.
    let sales = Order::read_all(&entries).flatten().map(|order| (order.sale, order.state));
    Ok(sales
        .min_by_key(|(sale, state)| (sale.id.device_tag() != own_tag, *state != State::Confirmed))
        .map(|(sale, state)| (sale, Some(state))))
}
