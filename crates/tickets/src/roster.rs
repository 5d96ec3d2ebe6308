//! Who wrote a payment that has no [byline](seamline_core::byline), as a tampered till may leave it out. The tag in its key
//! is checked by servers too, and a site's enrolments say whose that is.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use seamline_core::rights::Enrolment;
use seamline_core::{Scope, codec};
use seamline_device::{Device, Entry};

use crate::books::{payment_of_day, writer_of};
use crate::name::STAMP_SIGN;
use crate::{Account, Books, Broken, Error};

/// The names of one site's devices.
#[derive(Debug, Clone, Default)]
pub struct Roster {
    /// Two devices may share a tag.
    by_tag: BTreeMap<String, Vec<String>>,
    /// How many devices have each name.
    names: BTreeMap<String, usize>,
}

impl Roster {
    /// Asks a server. It has the writers of all the payments that were read before, or nobody if the device's role may not
    /// read the site's `$device/`.
    pub async fn fetch(device: &Device, site: Scope) -> Result<Self, Error> {
        let mut roster = Self::default();
        if device.topology()?.permit(device.identity()).check_watch(site, Enrolment::PREFIX).is_err() {
            return Ok(roster);
        }
        for entry in device.fetch_unordered(site, &[], &[Enrolment::PREFIX]).await?.entries {
            if let Some(Ok(Enrolment { identity, .. })) = entry.value().map(codec::decode) {
                roster.add(identity.device.tag(), identity.name);
            }
        }
        Ok(roster)
    }

    /// Adds a device.
    pub fn add(&mut self, tag: String, name: String) {
        self.by_tag.entry(tag).or_default().push(name.clone());
        *self.names.entry(name).or_default() += 1;
    }

    /// Each device's tag and name.
    pub fn devices(&self) -> impl Iterator<Item = (&str, &str)> {
        self.by_tag.iter().flat_map(|(tag, names)| names.iter().map(move |name| (&tag[..], &name[..])))
    }

    /// The tag and the name of the site's till that wrote a row, if the row is a payment with a byline.
    pub fn till_of(entry: &Entry) -> Option<(String, String)> {
        let is_in_ledger = entry.key.starts_with(&Books { site: entry.scope, day: None }.ledger().prefix);
        let (_, name) = is_in_ledger.then(|| payment_of_day(entry))??.ok()?;
        (!name.contains(STAMP_SIGN)).then(|| (writer_of(&entry.key).to_owned(), name))
    }

    /// [Names](Self::name) the tills in the account of a sale that was made at this roster's `site`.
    pub fn name_tills(&self, site: Scope, account: &mut Result<Account, Broken>) {
        let payments = match account {
            Ok(Account { sale, later }) => Vec::from_iter(later.iter_mut().chain([sale])),
            Err(broken) => Vec::from_iter(Arc::make_mut(&mut broken.payments)),
        };
        // Another site's till may share a name with one of these.
        for payment in payments.into_iter().filter(|it| it.site == site || self.has(&it.tag)) {
            payment.till = self.name(&payment.tag, mem::take(&mut payment.till));
        }
    }

    /// Whether a device of the site has this tag and this name.
    pub fn has_named(&self, tag: &str, name: &str) -> bool {
        self.by_tag.get(tag).is_some_and(|names| names.iter().any(|known| known == name))
    }

    /// Whether a device of the site has this tag.
    pub fn has(&self, tag: &str) -> bool {
        self.by_tag.contains_key(tag)
    }

    /// What to call the device with a tag, whose payment says `claimed`. One that is not on the roster, as after a
    /// restore, keeps its name. A name that another device of the site has too is followed by the tag.
    pub fn name(&self, tag: &str, claimed: String) -> String {
        let (name, own) = match self.by_tag.get(tag) {
            Some(names) if !names.contains(&claimed) => (names[0].clone(), 1),
            Some(_) => (claimed, 1),
            None => (claimed, 0),
        };
        if self.names.get(&name).is_some_and(|&count| count > own) { tagged(&name, tag) } else { name }
    }
}

/// Tells a device from its namesakes.
pub(crate) fn tagged(name: &str, tag: &str) -> String {
    format!("{name}{STAMP_SIGN}{tag}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_device_passes_for_another_on_the_roster() {
        let names = ["bar", "tent"].map(String::from);
        let by_tag = [("shared".into(), names.to_vec())].into();
        let roster = Roster { by_tag, names: names.map(|name| (name, 1)).into() };
        let name = |tag, claimed: &str| roster.name(tag, claimed.into());
        assert_eq!([name("shared", "tent"), name("shared", "gate")], ["tent", "bar"]);
        assert_eq!([name("absent", "gate"), name("absent", "bar")], ["gate", "bar~absent"]);
    }
}
