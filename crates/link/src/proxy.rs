//! Reaching an address directly, or through a SOCKS5 proxy.

use std::fmt;
use std::str::FromStr;

use percent_encoding::percent_decode_str;
use seamline_platform::net::{TcpStream, lookup_host};

use crate::LinkError;
use crate::race::connect_to_any;

/// A SOCKS5 proxy, written `socks5://[USER:PASSWORD@]HOST:PORT`. TLS runs through it, end to end.
#[derive(Clone, PartialEq, Eq)]
pub struct Proxy {
    address: String,
    login: Option<(String, String)>,
}

/// Text that does not name a proxy.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("write a proxy as socks5://HOST:PORT or socks5://USER:PASSWORD@HOST:PORT")]
pub struct InvalidProxy;

impl FromStr for Proxy {
    type Err = InvalidProxy;

    fn from_str(url: &str) -> Result<Self, InvalidProxy> {
        let rest = url.strip_prefix("socks5://").ok_or(InvalidProxy)?;
        let (login, address) = match rest.rsplit_once('@') {
            Some((login, address)) => (Some(login.split_once(':').ok_or(InvalidProxy)?), address),
            None => (None, rest),
        };
        if !address
            .rsplit_once(':')
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
        {
            return Err(InvalidProxy);
        }
        let login = login.map(|(user, password)| Ok((decode(user)?, decode(password)?))).transpose()?;
        Ok(Self { address: address.to_owned(), login })
    }
}

/// A URL writes `@` as `%40`, and `%` as `%25`.
fn decode(text: &str) -> Result<String, InvalidProxy> {
    percent_decode_str(text).decode_utf8().map(String::from).map_err(|_| InvalidProxy)
}

impl fmt::Debug for Proxy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Proxy").field("address", &self.address).finish_non_exhaustive()
    }
}

pub(crate) async fn dial(address: &str, proxy: Option<&Proxy>) -> Result<TcpStream, LinkError> {
    let stream =
        connect_to_any(lookup_host(proxy.map_or(address, |proxy| &proxy.address)).await?.collect()).await?;
    match proxy {
        Some(proxy) => tunnel(stream, address, proxy).await,
        None => Ok(stream),
    }
}

#[cfg(target_family = "wasm")]
async fn tunnel(_: TcpStream, _: &str, _: &Proxy) -> Result<TcpStream, LinkError> {
    Err(LinkError::Proxy("a browser uses its own proxy settings".into()))
}

#[cfg(not(target_family = "wasm"))]
async fn tunnel(stream: TcpStream, address: &str, proxy: &Proxy) -> Result<TcpStream, LinkError> {
    use tokio_socks::tcp::Socks5Stream;

    let tunnel = match &proxy.login {
        None => Socks5Stream::connect_with_socket(stream, address).await,
        Some((user, password)) => {
            Socks5Stream::connect_with_password_and_socket(stream, address, user, password).await
        }
    };
    tunnel.map(Socks5Stream::into_inner).map_err(|error| LinkError::Proxy(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_login_is_decoded_as_in_any_url() {
        let proxy: Proxy = "socks5://t%3Ail:p%40ss%25@proxy:1080".parse().unwrap();
        assert_eq!(proxy.login, Some(("t:il".to_owned(), "p@ss%".to_owned())));
    }
}
