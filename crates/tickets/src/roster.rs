//! Who wrote a payment that has no [byline](seamline_core::byline), as a tampered till may leave it out. The tag in its key
//! is checked by servers too, and a site's enrolments say whose that is.

use std::collections::BTreeMap;

use seamline_core::rights::Enrolment;
use seamline_core::{Scope, codec};
use seamline_device::Device;

use crate::Error;
use crate::name::STAMP_SIGN;

/// The names of one site's devices.
#[derive(Debug, Default)]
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
        for entry in device.fetch(site, &[], &[Enrolment::PREFIX]).await?.entries {
            if let Some(Ok(Enrolment { identity, .. })) = entry.value().map(codec::decode) {
                roster.by_tag.entry(identity.device.tag()).or_default().push(identity.name.clone());
                *roster.names.entry(identity.name).or_default() += 1;
            }
        }
        Ok(roster)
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
