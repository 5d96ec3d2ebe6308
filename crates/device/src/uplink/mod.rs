//! The way to a server: choosing a host, talking to it, and knowing when to leave it.

mod dialer;
mod patience;
mod requests;
mod session;

pub use dialer::ConnectionId;
pub(crate) use dialer::Dialer;
pub(crate) use patience::Patience;
pub use requests::Reply;
pub(crate) use requests::Requests;
pub(crate) use session::Session;
