//! The ways in which a connection ends.

use std::io;

use rustls::AlertDescription;
use seamline_core::codec::Malformed;

/// Why a connection could not be made, or is over.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum LinkError {
    #[error("the other end closed the connection")]
    Closed,
    #[error("the other end did not answer in time")]
    TimedOut,
    #[error("the other end is another release, which speaks no format that this one may: upgrade the older")]
    Version,
    #[error("the other end is not who it should be, or belongs to another cluster ({0})")]
    Untrusted(String),
    #[error("the other end refused our certificate: it may belong to another cluster")]
    Refused,
    #[error("no second server vouches for it: it reaches no other server, or has been shut out")]
    Alone(Vec<(seamline_core::ServerId, String)>),
    #[error("a frame of {bytes} bytes is over the limit of {bytes_max}")]
    FrameTooLarge { bytes: usize, bytes_max: usize },
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("through the proxy: {0}")]
    Proxy(String),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for LinkError {
    fn from(error: io::Error) -> Self {
        use AlertDescription::{
            BadCertificate, CertificateUnknown, DecryptError, NoApplicationProtocol, UnknownCA,
        };
        use rustls::Error as Tls;

        match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(Tls::NoApplicationProtocol | Tls::AlertReceived(NoApplicationProtocol)) => Self::Version,
            Some(Tls::InvalidCertificate(reason)) => Self::Untrusted(reason.to_string()),
            Some(Tls::AlertReceived(BadCertificate | CertificateUnknown | DecryptError | UnknownCA)) => {
                Self::Refused
            }
            // Frames carry their length, so a connection that ends without TLS's farewell hides nothing.
            _ if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

impl From<seamline_platform::timer::error::Elapsed> for LinkError {
    fn from(_: seamline_platform::timer::error::Elapsed) -> Self {
        Self::TimedOut
    }
}
