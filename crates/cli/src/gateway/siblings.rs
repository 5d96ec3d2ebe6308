//! The other gateways of a site, one of which may have had the first try of a request.
//!
//! Each gateway keeps its answers under its own name, and watches those of all. Before it acts under a key that is new to it,
//! it hears every receipt, and so finds every answer that a sibling gave with 200. A gateway that is cut off must go on
//! selling what it holds, so it goes by the answers that it has.

use std::time::Duration;

use seamline_device::{Device, Error, Shape, View, Whose};
use tokio::time::timeout;

const PREFIX: &str = "gateway/";
/// Long enough for the device to leave a server that has failed.
const HEARING_TIME: Duration = Duration::from_secs(5);

/// The answers of all the home's gateways, unless the role may not read those.
pub fn shape(device: &Device) -> Result<Option<Shape>, Error> {
    let may_watch = device.topology()?.permit(device.identity()).check_watch(device.home(), PREFIX).is_ok();
    Ok(may_watch.then(|| Shape::new(device.home(), PREFIX)))
}

/// The prefixes of the siblings' answers, which it first brings up to date. With no sibling it waits for nothing.
pub async fn prefixes(device: &Device, own: &Shape) -> Result<Vec<String>, Error> {
    let known = || device.peek(|view| prefixes_in(view, own));
    if !known()?.is_empty() {
        timeout(HEARING_TIME, device.hear_all_receipts(Whose::DevicesOf(own.scope))).await.ok();
    }
    known()
}

/// Every gateway has a row from its first start.
fn prefixes_in(view: &View<'_>, own: &Shape) -> Result<Vec<String>, Error> {
    let (mut prefixes, mut after) = (Vec::new(), None);
    while view.holds(own.scope, PREFIX)
        && let Some(entry) = view.scan_after(own.scope, PREFIX, after.as_deref(), 1)?.pop()
    {
        let prefix = entry.key[PREFIX.len()..].split_once('/').map(|(name, _)| format!("{PREFIX}{name}/"));
        let end = prefix.as_ref().map(|prefix| format!("{prefix}{}", char::MAX));
        after = end.max(Some(entry.key));
        prefixes.extend(prefix.filter(|prefix| *prefix != own.prefix));
    }
    Ok(prefixes)
}
