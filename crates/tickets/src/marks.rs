//! Telling a retry from another sale under the same name, by a record that is small and names nobody.
//!
//! A *mark* is a short digest of one fact, such as a line's price. A sale may repeat an order that has all its marks, since
//! it can leave much to the catalog.

use std::collections::BTreeSet;

use seamline_core::codec;
use seamline_core::rights::Want;
use seamline_core::spelling::composed;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Customer, GateList, Line, Offer, Purchase, Sale};

/// No erasure reaches a memo, so the mark of a customer's field is too short to single anybody out.
const CUSTOMER_MARK_BITS: u32 = 16;
const ERASED: &str = "erased";

/// The marks of one sale or order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Marks(BTreeSet<u32>);

impl Marks {
    /// Those of a reservation leave room for more of the customer's fields, which its confirmation may add.
    pub fn of_sale(sale: &Sale, is_reservation: bool) -> Self {
        let mut marks = Self::of_head(&sale.gate, sale.lines.len(), &sale.customer, !is_reservation);
        for (index, Offer { need, price, admits, days, .. }) in sale.lines.iter().enumerate() {
            marks.insert(mark((index, "item", Some((need.scope, composed(&need.item))), need.want.count())));
            marks.extend(price.map(|price| mark((index, "price", price))));
            marks.extend(admits.map(|admits| mark((index, "admits", admits))));
            marks.extend((!days.is_empty()).then(|| mark((index, "days", BTreeSet::from_iter(days)))));
            if let Want::Seats(seats) = &need.want {
                marks.extend(seats.iter().map(|seat| mark((index, "seat", composed(seat)))));
            }
        }
        Self(marks)
    }

    /// There is no customer if that has been erased.
    pub fn of_order(gate: &GateList, lines: &[Line<Purchase>], customer: Option<&Customer>) -> Self {
        let basket = lines.iter().filter(|line| line.id.is_of_basket());
        let basket = Vec::from_iter(basket.map(|line| &line.detail));
        // A repeat has the lines as they were rung up, before a discount split one.
        let rung_up = Vec::from_iter(basket.chunk_by(|_, next| next.share.is_split_off));
        let mut marks =
            Self::of_head(gate, rung_up.len(), customer.unwrap_or(&Customer::new()), customer.is_some());
        marks.extend(customer.is_none().then(|| mark(ERASED)));
        for (index, parts) in rung_up.into_iter().enumerate() {
            let sold = parts[0];
            let item = sold.item().map(|(scope, item)| (scope, composed(item)));
            let count = parts.iter().map(|part| part.count()).fold(0, u64::saturating_add);
            marks.insert(mark((index, "item", item, count)));
            marks.insert(mark((index, "price", sold.full_price())));
            marks.insert(mark((index, "admits", sold.admits)));
            marks.insert(mark((index, "days", BTreeSet::from_iter(sold.days_at(gate)))));
            let seats = parts.iter().flat_map(|part| part.seats());
            marks.extend(seats.map(|seat| mark((index, "seat", composed(&seat)))));
        }
        Self(marks)
    }

    pub fn may_repeat(&self, order: &Self) -> bool {
        self.0.is_subset(&order.0)
    }

    /// Whether it has a customer, and may repeat an order but for that, since the order's has been erased.
    pub fn may_repeat_erased(&self, order: &Self) -> bool {
        let (fields, rest) = self.fields_and_rest();
        let fits = |it: &u32| order.0.contains(it) || *it == mark(("fields", fields.len()));
        order.0.contains(&mark(ERASED)) && !fields.is_empty() && rest.iter().all(fits)
    }

    /// Whether a reservation may repeat an order whose customer was corrected as it was confirmed.
    pub fn may_repeat_corrected(&self, order: &Self) -> bool {
        self.fields_and_rest().1.iter().all(|it| order.0.contains(it))
    }

    /// The marks of the customer's fields, and the others.
    fn fields_and_rest(&self) -> (Vec<u32>, Vec<u32>) {
        self.0.iter().partition(|it| **it < 1 << CUSTOMER_MARK_BITS)
    }

    fn of_head(gate: &GateList, lines: usize, customer: &Customer, is_whole: bool) -> BTreeSet<u32> {
        let fields = customer.iter().filter(|(_, text)| !text.trim().is_empty());
        let mut marks = BTreeSet::from_iter(fields.map(|field| mark(field) % (1 << CUSTOMER_MARK_BITS)));
        if is_whole {
            marks.insert(mark(("fields", marks.len())));
        }
        marks.insert(mark(("gate", gate, lines)));
        marks
    }
}

fn mark(fact: impl Serialize) -> u32 {
    let [a, b, c, d, ..]: [u8; 32] = Sha256::digest(codec::encode(&fact)).into();
    u32::from_be_bytes([a, b, c, d])
}
