//! Keeping a second currency from the tills of format 35, which take every amount for money of one kind.
//!
//! The root lists each currency from the group that first names it, and no sale may name another. A cut has the causes of all its
//! rows, and the answer to a read follows a cut that includes it. So only a server whose own cut lists two currencies can show a
//! device both, and that server shows such a till nothing. The till goes on as if offline, by the one currency that it has seen.
//!
//! It is barred as an expired device is. No other bar that it knows lets it go on selling, and has its uploads merged.

use seamline_cluster::Current;
use seamline_core::rights::{CURRENCIES_PREFIX, is_currency_key};
use seamline_core::{Format, Identity, Negotiated};
use seamline_store::{Applied, disk};

/// Whether a device is such a till, and the latest cut lists two currencies.
pub(super) fn is_kept_out(identity: &Identity, link: Negotiated, current: &Current) -> disk::Result<bool> {
    let root = current.topology.root;
    // A server that lacks the root shows nobody anything.
    if link.offered >= Format::V36
        || !current.topology.permit(identity).may_trade()
        || !current.state.hosts(root)
    {
        return Ok(false);
    }
    let mut count = 0;
    let second = current.state.find(root, CURRENCIES_PREFIX, None, |stored| {
        count += usize::from(is_currency_key(stored.key) && !stored.decode()?.versions.is_empty());
        Ok((count > 1).then_some(()))
    })?;
    Ok(second.is_some())
}

/// Whether a step may have listed a currency. Ask before its rows are taken.
pub(crate) fn may_list_currency(applied: &Applied) -> bool {
    !applied.mended.is_empty()
        || (0..applied.encoded.count()).any(|index| is_currency_key(applied.encoded.place(index).1))
}
