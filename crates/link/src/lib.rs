//! Who is who in a cluster, and the authenticated connections between them.
//!
//! ```text
//! Authority (the operator's)  ──signs──▶  each ServerIdentity
//!                             ──signs──▶  each server's device issuer  ──signs──▶  devices' keys
//!                             ──signs──▶  each Token, and a warrant for the device that it names
//!                             ──signs──▶  each token's secret key  ──signs──▶  its device's badge
//!                             ──signs──▶  each later scope, each edition of a role, and each revocation
//!                             ──signs──▶  each Deputy  ──signs──▶  tokens and warrants, for as long as servers take it
//! ```
//!
//! A device makes a [`DeviceKey`], saves it, and trades a [`Token`] for [`Credentials`] with [`enrol`].
//! From then on it connects with a [`Dialer`], as servers do to each other. The server's [`Acceptor`] says
//! who the [`Caller`] is, from its certificate and never from its address. Both ends then have a
//! [`Sender`] and a [`Receiver`] of typed frames. With no connection at all, a [`Notary`] signs and checks statements.

mod activity;
mod addresses;
mod authority;
mod certificate;
mod countersignature;
mod credentials;
mod deputy;
mod enrolment;
mod error;
mod frame;
mod legacy;
mod neighbour;
mod notary;
mod proxy;
mod race;
mod seals;
mod signature;
mod spare;
#[cfg(test)]
mod tests;
mod tls;
mod token;
mod transport;
mod web_url;

pub use activity::Activity;
pub use addresses::AddressBook;
pub use authority::{Authority, ServerIdentity};
pub use certificate::{Caller, DeviceCertificate};
pub use countersignature::{COUNTERSIGNING_SERVERS_MIN, Challenge, Standing};
pub use credentials::{Credentials, DeviceKey, InvalidCredentials};
pub use deputy::{Deputy, Power, Terms};
pub use enrolment::{Admission, Application, EnrolError, EnrolRefusal, Enrolled, enrol};
pub use error::LinkError;
pub use frame::{Link, Receiver, Sender};
pub use neighbour::{Doorway, Neighbour, Passport};
pub use notary::{Endorsement, Notary, Signatory, Unproven};
pub use proxy::{InvalidProxy, Proxy};
pub use spare::Spare;
pub use tls::{Acceptor, Dialer, HANDSHAKE_TIME_MAX, protocol, provider};
pub use token::{InvalidToken, ShownToken, Token, unix_seconds};
pub use transport::{Transport, Tunnel};
pub use web_url::{InvalidWebUrl, WebUrl};
