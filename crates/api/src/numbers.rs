//! What JSON allows and a [`Value`] would change: integers beyond 64 bits, and a key that comes twice.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::failure::Failure;

#[derive(Deserialize)]
struct RawRequest<'a> {
    #[serde(borrow)]
    id: Option<&'a RawValue>,
    #[serde(borrow, default)]
    edits: Vec<RawEdit<'a>>,
}

#[derive(Deserialize)]
#[serde(expecting = "an edit")]
struct RawEdit<'a> {
    #[serde(borrow)]
    json: Option<&'a RawValue>,
}

/// Any JSON in which no object has a key twice.
struct Unambiguous;

/// Parses a request. If an edit's `json` has such an integer, its text becomes the edit's `value`, just as it was sent.
pub fn parse_request(text: &str) -> Result<Map<String, Value>, Failure> {
    let mut request: Map<_, _> = serde_json::from_str(text).map_err(|error| unreadable(text, &error))?;
    serde_json::from_str::<Unambiguous>(text).map_err(Failure::bad_request)?;
    let raw: RawRequest<'_> = serde_json::from_str(text).map_err(Failure::bad_request)?;
    if raw.id.is_some_and(|id| has_huge_integer(id.get().as_bytes())) {
        return Err(Failure::bad_request("the id does not fit in 64 bits: send it as a string"));
    }
    if let Some(Value::Array(edits)) = request.get_mut("edits") {
        for (edit, RawEdit { json }) in edits.iter_mut().zip(raw.edits) {
            if let Some(json) = json.map(RawValue::get).filter(|json| has_huge_integer(json.as_bytes()))
                && let Some(edit) =
                    edit.as_object_mut().filter(|edit| edit.get("value").is_none_or(Value::is_null))
            {
                edit.remove("json");
                edit.insert("value".to_owned(), json.into());
            }
        }
    }
    Ok(request)
}

/// Names the field at fault if the request is an object, as it is when a string was cut in the middle of an emoji.
fn unreadable(text: &str, error: &serde_json::Error) -> Failure {
    let fields: BTreeMap<String, &RawValue> = serde_json::from_str(text).unwrap_or_default();
    let at_fault = fields.iter().find(|(_, json)| serde_json::from_str::<Value>(json.get()).is_err());
    Failure::bad_request(match at_fault {
        Some((name, _)) => {
            format!("`{name}` has half a character, or a number or a depth out of range: {error}")
        }
        None => format!("not a JSON object: {error}"),
    })
}

/// The id of a request that could not be parsed, or null if that cannot be read either.
pub fn id_of(text: &str) -> Value {
    #[derive(Deserialize)]
    struct Named {
        id: Box<RawValue>,
    }
    let id = serde_json::from_str(text).ok().map(|Named { id }| id);
    let id = id.filter(|id| text.trim_start().starts_with('{') && !has_huge_integer(id.get().as_bytes()));
    id.and_then(|id| serde_json::from_str(id.get()).ok()).unwrap_or_default()
}

/// Whether some valid JSON has such an integer.
pub(crate) fn has_huge_integer(json: &[u8]) -> bool {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let ends_a_number = |&byte: &u8| {
        is_in_string ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_in_string || !(byte.is_ascii_digit() || b"+-.eE".contains(&byte))
    };
    json.split(ends_a_number).filter_map(|token| str::from_utf8(token).ok()).any(|token| {
        let digits = token.strip_prefix('-').unwrap_or(token);
        let is_integer = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
        is_integer && token.parse::<i64>().is_err() && token.parse::<u64>().is_err()
    })
}

impl<'de> Deserialize<'de> for Unambiguous {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

impl<'de> Visitor<'de> for Unambiguous {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self, A::Error> {
        let mut keys = BTreeSet::new();
        while let Some((key, Self)) = map.next_entry::<String, Self>()? {
            if let Some(key) = keys.replace(key) {
                return Err(A::Error::custom(format!("give {key:?} only once: it comes again")));
            }
        }
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self, A::Error> {
        while list.next_element::<Self>()?.is_some() {}
        Ok(self)
    }

    fn visit_unit<E>(self) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_i64<E>(self, _: i64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }
}
