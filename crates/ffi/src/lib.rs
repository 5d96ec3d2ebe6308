//! The device library and tickets, for Kotlin, Swift and Python. Nothing is decided here: every call goes
//! to `seamline-device` or `seamline-tickets`, so an app in any language keeps the same promises.
//!
//! Records and enums reach apps as UniFFI generates them. That is why counts are signed, since Kotlin's unsigned
//! numbers are awkward, and why their comments speak to app developers. Objects are named `Raw…`, and `sdk/`
//! wraps each in what its language expects. `docs/sdks.md` has the builds.
//!
//! | file | what is in it |
//! | --- | --- |
//! | `loan` | how a foreign closure borrows a transaction: the one subtle part |
//! | `device`, `rows`, `queries`, `sql` | the store |
//! | `limited` | limited transactions, rights and stock |
//! | `tickets`, `orders`, `payments`, `catalog`, `reservations` | tills and gates, and what they read |

mod catalog;
mod device;
mod error;
mod gates;
mod limited;
mod loan;
mod orders;
mod payments;
mod queries;
mod reservations;
mod rows;
mod sql;
mod tickets;

uniffi::setup_scaffolding!("seamline");

/// Lets a type cross as text. Text that does not parse fails the call with `InvalidArgument`.
macro_rules! crosses_as_text {
    ($name:ident) => {
        uniffi::custom_type!($name, String, {
            remote,
            lower: |value| value.to_string(),
            try_lift: |text| Ok(crate::error::parse::<$name>(&text)?),
        });
    };
}
use crosses_as_text;
