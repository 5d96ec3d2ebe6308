//! The entries of a role: which keys or items, in which scopes.
//!
//! Matching reads nothing but the key and the device's certificate, so a device and every server agree on it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::key::shortened;
use crate::{DeviceId, Identity, Scope, key};

const SEPARATOR: char = '/';
const WILDCARD: char = '*';
const DEVICE: &str = "{device}";

/// Some keys or items in some scopes. It is written `SCOPE:PREFIX` or `SCOPE:FORM`.
///
/// The scope is a name, `@home`, `@root`, `@sites` for all but the root, or `*`. As in a shape, an empty prefix leaves
/// out the system keys. A *form* is what has a `*` or a `{device}`, and it matches whole keys, part by part between
/// the slashes. A part may have one `*`, for any text, and may end with `{device}`, for [`DeviceId::tag`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Area {
    scopes: Scopes,
    /// Its prefix, or the parts of its form before the first with a wildcard. Most keys are ruled out by this.
    prefix: String,
    /// The rest of its form.
    form: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Scopes {
    All,
    Home,
    Root,
    Sites,
    Named(Scope),
}

/// Text that is not an [`Area`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum InvalidArea {
    #[error("{0:?} is not SCOPE:PREFIX, with a scope's name, @home, @root, @sites or * before the colon")]
    Scope(String),
    #[error(
        "{0:?} is not a form of key: each part between slashes may have one *, and may end with {DEVICE}"
    )]
    Form(String),
}

impl Area {
    pub(crate) fn anywhere(prefix: &str) -> Self {
        Self { scopes: Scopes::All, prefix: prefix.to_owned(), form: None }
    }

    /// What all its keys start with.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Whether it is in a device's home alone.
    pub fn is_at_home(&self) -> bool {
        self.scopes == Scopes::Home
    }

    pub(crate) fn is_form(&self) -> bool {
        self.form.is_some()
    }

    /// Whether a key is in it, for one device of a cluster with this root.
    pub(crate) fn has(&self, scope: Scope, key: &str, identity: &Identity, root: Scope) -> bool {
        let has_scope = match self.scopes {
            Scopes::All => true,
            Scopes::Home => scope == identity.home,
            Scopes::Root => scope == root,
            Scopes::Sites => scope != root,
            Scopes::Named(named) => scope == named,
        };
        has_scope
            && key::has_prefix(key, &self.prefix)
            && self
                .form
                .as_ref()
                .is_none_or(|form| has_form(&key[self.prefix.len()..], form, Some(identity.device)))
    }

    /// Whether a key has this form for a device, or with none for some device or other, in whatever scope.
    pub(crate) fn gives_to(&self, device: Option<DeviceId>, key: &str) -> bool {
        let form = self.form.as_ref().filter(|_| key::has_prefix(key, &self.prefix));
        form.is_some_and(|form| form.contains('{') && has_form(&key[self.prefix.len()..], form, device))
    }
}

/// With no device, any tag will do.
fn has_form(key: &str, form: &str, device: Option<DeviceId>) -> bool {
    // Parts are a few bytes long, so this is much quicker than a search of text.
    let is_separator = |&byte: &u8| char::from(byte) == SEPARATOR;
    let mut parts = key.as_bytes().split(is_separator);
    form.as_bytes()
        .split(is_separator)
        .all(|form| parts.next().is_some_and(|part| part_has_form(part, form, device)))
        && parts.next().is_none()
}

fn part_has_form(part: &[u8], form: &[u8], device: Option<DeviceId>) -> bool {
    if let Some(form) = form.strip_suffix(DEVICE.as_bytes()) {
        return part.split_last_chunk::<{ DeviceId::TAG_BYTES }>().is_some_and(|(part, tag)| {
            part_has_form(part, form, device) && device.is_none_or(|device| device.tag().as_bytes() == tag)
        });
    }
    match form.iter().position(|&byte| char::from(byte) == WILDCARD) {
        Some(star) => part.strip_prefix(&form[..star]).is_some_and(|rest| rest.ends_with(&form[star + 1..])),
        None => part == form,
    }
}

impl FromStr for Area {
    type Err = InvalidArea;

    fn from_str(text: &str) -> Result<Self, InvalidArea> {
        let invalid = || InvalidArea::Scope(shortened(text));
        let (scopes, keys) = text.split_once(':').ok_or_else(invalid)?;
        let scopes = match scopes {
            "*" => Scopes::All,
            "@home" => Scopes::Home,
            "@root" => Scopes::Root,
            "@sites" => Scopes::Sites,
            name => Scopes::Named(name.parse().map_err(|_| invalid())?),
        };
        let Some(special) = keys.find([WILDCARD, '{']) else {
            return Ok(Self { scopes, prefix: keys.to_owned(), form: None });
        };
        let (prefix, form) = keys.split_at(keys[..special].rfind(SEPARATOR).map_or(0, |slash| slash + 1));
        let is_valid = |part: &str| {
            !part.strip_suffix(DEVICE).unwrap_or(part).contains('{') && part.matches(WILDCARD).count() <= 1
        };
        if !form.split(SEPARATOR).all(is_valid) {
            return Err(InvalidArea::Form(shortened(text)));
        }
        Ok(Self { scopes, prefix: prefix.to_owned(), form: Some(form.to_owned()) })
    }
}

impl fmt::Display for Area {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scopes = match &self.scopes {
            Scopes::All => "*",
            Scopes::Home => "@home",
            Scopes::Root => "@root",
            Scopes::Sites => "@sites",
            Scopes::Named(scope) => scope.as_str(),
        };
        write!(f, "{scopes}:{}{}", self.prefix, self.form.as_deref().unwrap_or_default())
    }
}

impl TryFrom<String> for Area {
    type Error = InvalidArea;

    fn try_from(text: String) -> Result<Self, InvalidArea> {
        text.parse()
    }
}

impl From<Area> for String {
    fn from(area: Area) -> Self {
        area.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[test]
    fn a_prefix_has_all_that_follows_it_and_a_form_only_whole_keys() {
        let [home, other, root] = ["leeds", "york", "tour"].map(|name| name.parse().unwrap());
        let identity = Identity { device: DeviceId(7), name: "till".into(), home, role: Role::Member };
        let cases = [
            ("@home:order/", home, "order/a/b", true),
            ("@home:order/", other, "order/a/b", false),
            ("@sites:order/", other, "order/a/b", true),
            ("@sites:order/", root, "order/a/b", false),
            ("*:order/*/", root, "order/a/", true),
            ("*:order/*/", root, "order/a", false),
            ("*:order/*/", root, "order/a/end", false),
            ("*:order/*/", root, "order/a/b/", false),
            ("*:ord*/a", root, "order/a", true),
            ("*:ab*ba", root, "aba", false),
            ("*:*", root, "$late", false),
            ("*:*/scan/*~{device}", root, "t/scan/1~MINE", true),
            ("*:*/scan/*~{device}", root, "t/scan/1~THEIRS", false),
            ("*:*/scan/*~{device}", root, "t/scan/1MINE", false),
            ("*:*/scan/*{device}", root, "t/scan/MINE~THEIRS", false),
            ("*:*/scan/*{device}", root, "t/end/MINE", false),
            ("*:{device}/*", root, "MINE/x", true),
            ("*:{device}/*", root, "xMINE/x", false),
        ];
        for (text, scope, key, is_in) in cases {
            let area: Area = text.parse().unwrap();
            let key = key.replace("MINE", &identity.device.tag()).replace("THEIRS", &DeviceId(8).tag());
            assert_eq!(area.has(scope, &key, &identity, root), is_in, "{key} in {text}");
            assert_eq!(area.to_string(), text);
        }
    }

    #[test]
    fn a_mistyped_form_is_refused() {
        for text in ["*:a/**", "*:a/{devise}", "*:a/{device}x", "*:{device}{device}"] {
            assert_eq!(text.parse::<Area>(), Err(InvalidArea::Form(text.into())));
        }
    }
}
