//! Integers beyond 64 bits, which JSON allows and a [`Value`] would round.

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::failure::Failure;

#[derive(Deserialize)]
struct RawRequest<'a> {
    #[serde(borrow)]
    edits: Vec<RawEdit<'a>>,
}

#[derive(Deserialize)]
struct RawEdit<'a> {
    #[serde(borrow)]
    json: Option<&'a RawValue>,
}

/// Parses a request. If an edit's `json` has such an integer, its text becomes the edit's `value`, just as it was sent.
pub fn parse_request(text: &str) -> Result<Map<String, Value>, Failure> {
    let mut request: Map<_, _> = serde_json::from_str(text)
        .map_err(|error| Failure::bad_request(format!("not a JSON object: {error}")))?;
    if let Some(Value::Array(edits)) = request.get_mut("edits")
        && let Ok(raw) = serde_json::from_str::<RawRequest<'_>>(text)
    {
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
