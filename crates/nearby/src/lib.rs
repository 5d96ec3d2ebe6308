//! Signed hints between the devices of one site, for when they can reach each other and no server.
//!
//! A *hint* is a copy of some rows that a device has saved. It is never a row, and never a cause: an app may go by it, and
//! nothing waits for it. Apps use hints through `seamline_device`. `README.md` has the design.
//!
//! [`Mesh`] has all the logic, and no I/O, clock or randomness of its own.
//!
//! | module | owns |
//! | --- | --- |
//! | `page`, `writer` | how an author's hints are packed and signed |
//! | `pages` | the hints that a device holds, and their bounds |
//! | `feed` | what one neighbour lacks, and sending it fairly |
//! | `routes` | which neighbours are sent which hints |
//! | `links`, `contacts` | which neighbours to keep, and whom to call |
//! | `revocations` | the authority's revocations, as heard on site |
//! | `shell` | sockets, mDNS and the file |

mod contacts;
mod feed;
mod link;
mod links;
mod mesh;
mod page;
mod pages;
mod record;
mod revocations;
mod routes;
pub mod shell;
pub mod wire;
mod writer;

pub use links::{LINKS_MAX, LinkId};
pub use mesh::{CATCH_UP_INTERVAL, CHANNELS_MAX, Mesh, Output, Setup};
pub use page::{HINT_BYTES_MAX, Heard, Hint, Papers};
pub use pages::HELD_BYTES_MAX;
pub use record::Record;
pub use revocations::{BadRevocation, read_revocation_code, revocation_code};
pub use seamline_link::Neighbour;
