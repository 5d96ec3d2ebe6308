//! What a leader needs of its books to lease out "sold": which items are leased, and what could make that word false.

use seamline_core::rights::{
    EARLY_REFUND_PREFIX, NOTICE_PREFIX, Notice, REFUND_PREFIX, Refusal, Return, Want,
};
use seamline_core::{Bytes, WriterId, codec};

use super::{Availability, Booked, Draft, Rows, Verdict};

const LEASED_PREFIX: &str = "$leased/";

/// The items on which an earlier leader may have given leases.
pub fn leased_items(cut: &dyn Rows) -> Vec<String> {
    cut.scan(LEASED_PREFIX).into_iter().map(|(key, _)| key[LEASED_PREFIX.len()..].to_owned()).collect()
}

/// Whether the voters that a forced writer has overruled are known to call nothing sold any more.
pub fn has_silenced_rivals(cut: &dyn Rows, writer: WriterId) -> bool {
    !cut.row(&silenced_key(writer)).is_empty()
}

fn silenced_key(writer: WriterId) -> String {
    format!("$silenced/{writer}")
}

impl Draft<'_> {
    /// Tells later leaders whether there may be leases on an item.
    pub fn record_lease(&mut self, name: &str, is_leased: bool) {
        let value = is_leased.then(|| codec::encode(&true).into());
        self.put(self.scope(), format!("{LEASED_PREFIX}{name}"), value);
    }

    /// See [`has_silenced_rivals`].
    pub fn record_silenced_rivals(&mut self) {
        self.write(silenced_key(self.writer()), &true);
    }

    /// The items of which [taking](Self::take_returns) a key could put sold units back on sale.
    pub fn items_restocked_by(&mut self, key: &str) -> Vec<String> {
        let values: Vec<Bytes> = if key.starts_with(EARLY_REFUND_PREFIX) {
            Vec::from_iter(self.value(key))
        } else {
            self.cut.row(key).versions.into_iter().map(|version| version.value).collect()
        };
        values.iter().filter_map(|value| self.item_restocked_by(key, value)).collect()
    }

    fn item_restocked_by(&mut self, key: &str, value: &Bytes) -> Option<String> {
        if key.starts_with(NOTICE_PREFIX) {
            return Notice::decode(value).map(|notice| notice.name);
        }
        let returned = codec::decode::<Return>(value).ok().filter(|returned| !returned.units.is_empty())?;
        // Nobody calls the units of an open loan sold. A refund may also name a loan that stands in for its own.
        let is_hand_back = !key.starts_with(REFUND_PREFIX)
            && !key.starts_with(EARLY_REFUND_PREFIX)
            && self.loan(&returned.grant).is_some_and(|(_, is_open)| is_open);
        (!is_hand_back).then(|| self.name_of(&returned.grant))
    }

    /// Whether any claim for an item could be refused as sold.
    pub fn may_look_sold(&mut self, name: &str) -> bool {
        self.item(name).is_some_and(|item| {
            item.seated
                || Availability::of(item).judge(&Want::Count(1), None) == Verdict::Refuse(Refusal::SoldOut)
        })
    }
}
