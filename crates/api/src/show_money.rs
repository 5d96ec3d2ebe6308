//! How discounts, tax, tenders and takings look in JSON. What a plain sale does not use is left out.

use seamline_tickets::{
    Breakdown, Charge, Corrected, Currency, Drawer, Money, Purchase, Sum, Takings, Tax, Tendered,
};
use serde_json::{Value, json};

use crate::show::{group, list, merged};

/// The fields of a line that say what it came to.
pub(crate) fn charge(purchase: &Purchase, charge: Charge) -> Value {
    let mut fields = json!({ "price": purchase.full_price(), "total": charge.total });
    put_amount(&mut fields, "discount", purchase.discount);
    if let Some(rate) = purchase.tax_rate {
        fields["tax_rate"] = json!(rate);
        fields["tax"] = json!(charge.tax);
    }
    fields
}

/// The fields of an order, a receipt or a reservation that are about all of it.
pub(crate) fn terms(currency: Option<Currency>, discount: Money, tip: Money) -> Value {
    let mut fields = currency.map_or_else(|| json!({}), |currency| json!({ "currency": currency }));
    put_amount(&mut fields, "discount", discount);
    put_amount(&mut fields, "tip", tip);
    fields
}

/// The fields of a payment besides its amount. A refund's answer has them `directed` the other way, as its total is.
pub(crate) fn breakdown(breakdown: &Breakdown, directed: fn(Money) -> Money) -> Value {
    let tendered = |Tendered { tender, amount, tip }: &Tendered| json!({ "tender": tender, "amount": directed(*amount), "tip": directed(*tip) });
    let mut fields = terms(breakdown.currency, Money(0), directed(breakdown.tip()));
    fields["tenders"] = list(&breakdown.tenders, tendered);
    if let Some(correction) = breakdown.correction {
        fields["correction"] = json!(correction);
    }
    let taxes =
        breakdown.taxes.iter().map(|it| Tax { total: directed(it.total), tax: directed(it.tax), ..*it });
    merged(fields, self::taxes(&Vec::from_iter(taxes)))
}

pub(crate) fn taxes(taxes: &[Tax]) -> Value {
    if taxes.is_empty() { json!({}) } else { json!({ "tax": Tax::sum(taxes), "taxes": taxes }) }
}

pub fn corrected(corrected: &Corrected) -> Value {
    let answer = json!({ "sale": corrected.sale, "group": group(corrected.group), "total": corrected.total });
    merged(answer, breakdown(&corrected.breakdown, |amount| amount))
}

pub fn takings(takings: &Takings) -> Value {
    let sum = |((till, drawer), sum): (&(String, Drawer), &Sum)| {
        json!({
            "till": till, "cashier": drawer.cashier, "tender": drawer.tender, "payments": sum.payments,
            "taken": sum.taken, "paid_out": sum.paid_out, "total": sum.total(), "tips": sum.tips, "drawer": sum.drawer(),
        })
    };
    json!({
        "currency": takings.currency, "total": takings.total(), "tips": takings.tips(), "tax": takings.tax(),
        "taxes": takings.taxes, "takings": list(&takings.sums, sum), "unreadable": takings.unreadable,
        "short": takings.is_short,
    })
}

fn put_amount(fields: &mut Value, name: &str, amount: Money) {
    if amount.0 != 0 {
        fields[name] = json!(amount);
    }
}
