//! Holding a sale that has waited to what the catalog has come to say since it was rung up.

use seamline_core::rights::catalog_prefix_of;
use seamline_core::{Scope, Shape};
use seamline_device::{Error, Pending, PendingRules, Spends, View, Want};

use super::{Listing, held};
use crate::archive::marker_for;
use crate::books::row::Nested;
use crate::books::{Book, Intent, Slot, Unlimited};
use crate::{Name, Offer};

pub(super) const RULES: PendingRules =
    PendingRules { listings, closed_need, without_need, archive_marker: marker_for };

/// None if the transaction is not a sale.
pub(crate) fn intent_of(pending: &Pending) -> Option<Intent> {
    let is_ours = |intent: &Intent| Book::Orders.place(&intent.sale, &Slot::Pending).1 == pending.key;
    Intent::decode(&pending.intent).ok().filter(is_ours)
}

/// Gives the lines that were rung up with no listing what the catalog says, now that their rights have come, of whether they admit
/// and of their tax. Neither changes the total.
pub(crate) fn completed(view: &View<'_>, intent: &Intent, spends: &Spends) -> Result<Intent, Error> {
    let mut intent = intent.clone();
    let mut spends = spends.iter();
    for (index, Nested(terms)) in intent.lines.iter_mut().enumerate() {
        let item = match &terms.unlimited {
            Some(Unlimited { scope, item, .. }) => Some((*scope, item)),
            None => spends.next().and_then(|it| it.first()).map(|it| (it.grant.scope, &it.grant.item)),
        };
        let is_listed = terms.is_listed.unwrap_or(terms.admits.is_some());
        // A line that pays out admits nobody.
        if let Some((scope, item)) = item.filter(|_| !is_listed && terms.price.0 >= 0) {
            let listing = last_known(view, scope, item)?;
            if let Some(rate) = listing.tax_rate {
                intent.bill.lines.entry(index).or_default().tax_rate.get_or_insert(rate);
            }
            listing.complete_kind(&mut terms.admits, &mut terms.days);
        }
    }
    Ok(intent)
}

/// The same for an upgrade's line that was rung up with no listing.
pub(crate) fn complete_offer(view: &View<'_>, offer: &mut Offer) -> Result<(), Error> {
    if offer.price.unwrap_or_default().0 >= 0 {
        let listing = last_known(view, offer.need.scope, &offer.need.item)?;
        offer.tax_rate = offer.tax_rate.or(listing.tax_rate);
        listing.complete_kind(&mut offer.admits, &mut offer.days);
    }
    Ok(())
}

/// The scope and the name of the item of each line: first those of the needs, in order.
fn items(pending: &Pending) -> Vec<(Scope, String)> {
    let Some(Intent { lines, .. }) = intent_of(pending) else { return Vec::new() };
    let unlimited = lines.into_iter().filter_map(|terms| terms.0.unlimited).map(|it| (it.scope, it.item));
    pending.needs.iter().map(|need| (need.scope, need.item.clone())).chain(unlimited).collect()
}

fn listings(pending: &Pending) -> Vec<Shape> {
    items(pending).into_iter().map(|(scope, item)| Shape::new(scope, catalog_prefix_of(&item))).collect()
}

/// No seam is asked for units that the till holds, or for a line with no stock limit.
fn closed_need(view: &View<'_>, pending: &Pending) -> Result<Option<usize>, Error> {
    for (index, (scope, item)) in items(pending).into_iter().enumerate() {
        if last_known(view, scope, &item)?.closed == Some(true) {
            return Ok(Some(if index < pending.needs.len() { index } else { 0 }));
        }
    }
    Ok(None)
}

/// A line that was rung up with no listing counts as limited, until the listing says that it is not.
fn without_need(view: &View<'_>, pending: &Pending, index: usize) -> Result<Option<Pending>, Error> {
    let Some(mut intent) = intent_of(pending) else { return Ok(None) };
    let mut needs = pending.needs.clone();
    let need = needs.remove(index);
    let listing = last_known(view, need.scope, &need.item)?;
    let is_on_sale = listing.unlimited == Some(true) && listing.closed != Some(true);
    let mut limited = intent.lines.iter_mut().filter(|terms| terms.0.unlimited.is_none());
    let Some(Nested(terms)) = limited.nth(index).filter(|_| is_on_sale) else { return Ok(None) };
    let Want::Count(count) = need.want else { return Ok(None) };
    terms.unlimited = Some(Unlimited { scope: need.scope, item: need.item, count });
    listing.complete_kind(&mut terms.admits, &mut terms.days);
    Ok(Some(Pending { key: pending.key.clone(), needs, intent: intent.encode().into() }))
}

pub(super) fn last_known(view: &View<'_>, scope: Scope, item: &str) -> Result<Listing, Error> {
    let saved = view.saved_listing(scope, item)?.as_deref().map(Listing::read_all);
    let listings = held(view, scope, &catalog_prefix_of(item))?.or(saved);
    Ok(listings.unwrap_or_default().into_values().next().unwrap_or_default())
}

impl Listing {
    fn complete_kind(self, admits: &mut Option<bool>, days: &mut Vec<Name>) {
        if *admits != Some(false) && days.is_empty() {
            *admits = admits.or(self.admits);
            *days = self.days.unwrap_or_default();
        }
    }
}
