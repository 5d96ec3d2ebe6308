//! Where a browser finds each server, since it can open only WebSockets.
//!
//! A cluster has one pattern, which is filled in from a server's id and address. So the topology leads a browser to a server that
//! was added or has moved, as it does any device. Like an address, a URL is only a hint: the TLS inside proves who answers.

use std::fmt;
use std::str::FromStr;

use seamline_core::ServerId;
use serde::{Deserialize, Serialize};

/// It goes into tokens, which must fit a QR code.
const BYTES_MAX: usize = 256;

/// A pattern for the URLs of a cluster's WebSocket ports, such as `wss://tills.example.com/seamline/{id}`.
///
/// `{id}` stands for a server's id, and `{host}` and `{port}` for the parts of its address. `{port+N}` is N ports higher.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct WebUrl(String);

/// Text that is no such pattern.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "write the servers' URL as wss://HOST/PATH or ws://HOST:PORT, in at most {BYTES_MAX} ASCII characters with no space or '#'. \
    It may have {{id}}, {{host}}, {{port}} and {{port+N}}, which stand for each server's own"
)]
pub struct InvalidWebUrl;

impl WebUrl {
    /// The URL of the server that is at `address`. None if that is not `HOST:PORT`, or leaves no such port.
    pub fn of(&self, server: ServerId, address: &str) -> Option<String> {
        let (host, port) = address.rsplit_once(':')?;
        let port: u16 = port.parse().ok()?;
        let mut pieces = self.0.split('{');
        let mut url = pieces.next()?.to_owned();
        for piece in pieces {
            let (name, rest) = piece.split_once('}')?;
            url += &match name {
                "id" => server.to_string(),
                "host" => host.to_owned(),
                "port" => port.to_string(),
                _ => port.checked_add(name.strip_prefix("port+")?.parse().ok()?)?.to_string(),
            };
            url += rest;
        }
        Some(url)
    }
}

impl FromStr for WebUrl {
    type Err = InvalidWebUrl;

    fn from_str(text: &str) -> Result<Self, InvalidWebUrl> {
        let pattern = Self(text.to_owned());
        let sample = pattern.of(ServerId(1), "host:1").ok_or(InvalidWebUrl)?;
        let rest = sample.strip_prefix("wss://").or(sample.strip_prefix("ws://")).ok_or(InvalidWebUrl)?;
        let has_host = rest.starts_with(|first: char| first.is_ascii_alphanumeric() || first == '[');
        let is_plain = rest.bytes().all(|byte| byte.is_ascii_graphic() && !b"#}".contains(&byte));
        if has_host && is_plain && text.len() <= BYTES_MAX { Ok(pattern) } else { Err(InvalidWebUrl) }
    }
}

impl TryFrom<String> for WebUrl {
    type Error = InvalidWebUrl;

    fn try_from(text: String) -> Result<Self, InvalidWebUrl> {
        text.parse()
    }
}

impl From<WebUrl> for String {
    fn from(url: WebUrl) -> Self {
        url.0
    }
}

impl fmt::Display for WebUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_is_filled_in_from_a_server_s_id_and_address() {
        let url = |pattern: &str, address| pattern.parse::<WebUrl>().unwrap().of(ServerId(7), address);
        assert_eq!(url("wss://shop.example/s/{id}", "a:1").unwrap(), "wss://shop.example/s/7");
        assert_eq!(url("ws://{host}:{port+1}", "[::1]:7400").unwrap(), "ws://[::1]:7401");
        assert_eq!(url("wss://{host}/{port}?n={id}", "a.example:9").unwrap(), "wss://a.example/9?n=7");
        assert_eq!(url("ws://{host}:{port+1}", "a:65535"), None);
        assert_eq!(url("ws://{host}", "nowhere"), None);
    }

    #[test]
    fn what_a_browser_could_not_open_is_refused() {
        let long = format!("wss://{}", "a".repeat(BYTES_MAX));
        let bad = [
            "",
            "https://a",
            "wss://",
            "ws:///a",
            "ws://a b",
            "ws://a#b",
            "ws://{name}",
            "ws://{id",
            "ws://a}",
        ];
        for text in bad.into_iter().chain(["ws://a:{port+x}", "ws://a\nsuggested 1 b", &long]) {
            assert_eq!(text.parse::<WebUrl>(), Err(InvalidWebUrl), "{text}");
        }
    }
}
