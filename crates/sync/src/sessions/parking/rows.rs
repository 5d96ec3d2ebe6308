//! Where parked groups wait: as rows of their home, which the far host writes under dots of its own.
//!
//! | key in the home, since format 36 | value |
//! | --- | --- |
//! | `$parked/<device>/<run>/<sequence>` | a [`Parked`] |
//! | `$parked/-<device>` | the device. It is rewritten with each of its groups, so another server can remove it only from a cut that has them all. The one that parks waits. |

use std::ops::ControlFlow;

use seamline_core::protocol::{Bookmark, OwnGroup};
use seamline_core::{
    DeviceId, Dot, Edit, Identity, Incarnation, Issuance, Op, RunId, Scope, SealedEdition, codec, fail_point,
};
use seamline_store::disk::{Result, Volume};
use seamline_store::{PARKED_PREFIX, State};
use serde::{Deserialize, Serialize};

const PAGE_GROUPS_MAX: usize = 128;
const PAGE_BYTES: usize = 64 << 10;

/// A home, and one of its devices.
pub(super) type Origin = (Scope, DeviceId);

/// What a host needs in order to take a group as if its device had brought it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::sessions) struct Greeting {
    pub identity: Identity,
    pub issuance: Issuance,
    pub lost_editions: Vec<SealedEdition>,
    pub incarnation: Incarnation,
    /// The cut that has the group's causes, but for its device's earlier groups.
    pub shown: Option<Bookmark>,
}

/// One group as it was uploaded. Its rights are unchecked, since only its causes can show them.
#[derive(Serialize, Deserialize)]
pub(in crate::sessions) struct Parked {
    pub greeting: Greeting,
    pub name: OwnGroup,
    pub is_late: bool,
    /// The group that was uploaded just before it, if that is of another run.
    pub follows: Option<OwnGroup>,
    /// With the seals of the rights that the far host lacked.
    pub edits: Vec<Edit>,
}

/// Consecutive groups of one run, which came after one greeting.
#[derive(Default)]
pub(super) struct Page {
    pub groups: Vec<Parked>,
    /// The edits that remove their rows.
    pub removals: Vec<Edit>,
}

impl Parked {
    /// The edits that park it; none if it is parked already, or merged.
    ///
    /// A late copy replaces one from before its device started over, which may not know that earlier runs are to come.
    pub fn wrap(&self, state: &State) -> Result<Vec<Edit>> {
        let Identity { device, home, .. } = self.greeting.identity;
        let key = group_key(device, self.name);
        let row = state.row(home, &key)?;
        let earlier =
            row.value().map(|it| codec::decode::<Self>(it)).transpose().map_err(Volume::State.damaged())?;
        let is_news =
            |earlier: Self| self.is_late && !earlier.is_late && !fail_point!("late-run-overtakes-its-elder");
        if state.is_merged(home, self.name.dot(device))? || !earlier.is_none_or(is_news) {
            return Ok(Vec::new());
        }
        let write = |key, replaces, value: Vec<u8>| Edit {
            scope: home,
            key,
            op: Op::Write { replaces, value: value.into() },
        };
        Ok(vec![
            write(key, row.dots(), codec::encode(self)),
            write(device_key(device), Vec::new(), codec::encode(&device)),
        ])
    }

    /// Whether it names no cut that has its causes.
    pub fn may_lack_causes(&self) -> bool {
        self.is_late || self.greeting.shown.is_none()
    }

    /// The group that comes before it in its device's outbox, as far as the far host knew.
    pub fn predecessor(&self) -> Option<OwnGroup> {
        let earlier = OwnGroup { sequence: self.name.sequence.saturating_sub(1), ..self.name };
        self.follows.or((earlier.sequence > 0).then_some(earlier))
    }

    fn is_next_after(&self, last: &Self) -> bool {
        self.predecessor() == Some(last.name)
            && self.follows.is_none()
            && self.is_late == last.is_late
            && self.greeting == last.greeting
    }
}

/// The devices of a home that have parked groups, or had until just now. Each has the versions of its row in the list, which change
/// whenever it parks more.
pub(super) fn devices(home: Scope, state: &State) -> Result<Vec<(DeviceId, Vec<Dot>)>> {
    let rows = state.rows(home, &format!("{PARKED_PREFIX}-"), None, usize::MAX)?;
    let values = rows.iter().filter_map(|(_, row)| Some((row.value()?, row.dots())));
    values.map(|(value, dots)| Ok((codec::decode(value).map_err(Volume::State.damaged())?, dots))).collect()
}

/// The edit that takes a device off that list, if it is on it.
pub(super) fn removal_of_device((home, device): (Scope, DeviceId), state: &State) -> Result<Option<Edit>> {
    let key = device_key(device);
    let replaces: Vec<Dot> = state.row(home, &key)?.dots();
    Ok((!replaces.is_empty()).then_some(Edit { scope: home, key, op: Op::Remove { replaces } }))
}

pub(in crate::sessions) fn has_parked(origin: (Scope, DeviceId), state: &State) -> Result<bool> {
    Ok(first(origin, None, state)?.is_some())
}

pub(in crate::sessions) fn is_parked(
    (home, device): (Scope, DeviceId),
    name: OwnGroup,
    state: &State,
) -> Result<bool> {
    Ok(!state.dots(home, &group_key(device, name), 1)?.is_empty())
}

pub(super) fn get((home, device): Origin, name: OwnGroup, state: &State) -> Result<Option<Parked>> {
    let row = state.row(home, &group_key(device, name))?;
    row.value().map(|value| codec::decode(value)).transpose().map_err(Volume::State.damaged())
}

/// The name of a device's next parked group, in the order of their keys.
pub(super) fn name_after(
    (home, device): Origin,
    after: Option<OwnGroup>,
    state: &State,
) -> Result<Option<OwnGroup>> {
    // Mostly that is the run's next. Looking it up reads one of the state's files, where a search reads them all.
    let next = after.and_then(|name| Some(OwnGroup { sequence: name.sequence.checked_add(1)?, ..name }));
    if let Some(next) = next
        && is_parked((home, device), next, state)?
    {
        return Ok(Some(next));
    }
    let after = after.map(|name| group_key(device, name));
    Ok(find(home, &device_prefix(device), after.as_deref(), state)?.map(|parked| parked.name))
}

/// A device's first parked group, of one run or of any.
pub(super) fn first(
    (home, device): (Scope, DeviceId),
    run: Option<RunId>,
    state: &State,
) -> Result<Option<Parked>> {
    find(home, &run.map_or_else(|| device_prefix(device), |run| run_prefix(device, run)), None, state)
}

fn find(home: Scope, prefix: &str, after: Option<&str>, state: &State) -> Result<Option<Parked>> {
    state.find(home, prefix, after, |stored| {
        stored
            .decode()?
            .value()
            .map(|value| codec::decode(value))
            .transpose()
            .map_err(Volume::State.damaged())
    })
}

/// The page that begins with a group, and has at most so many. It is empty if that group is not parked.
pub(super) fn page(
    (home, device): (Scope, DeviceId),
    first: OwnGroup,
    groups_max: usize,
    state: &State,
) -> Result<Page> {
    let (mut page, mut bytes) = (Page::default(), 0);
    let before = group_key(device, OwnGroup { sequence: first.sequence - 1, ..first });
    state.scan(home, &run_prefix(device, first.run), Some(&before), |stored| {
        let row = stored.decode()?;
        let Some(value) = row.value() else { return Ok(ControlFlow::Continue(())) };
        let parked: Parked = codec::decode(value).map_err(Volume::State.damaged())?;
        bytes += value.len();
        let belongs = match page.groups.last() {
            Some(last) => parked.is_next_after(last) && bytes <= PAGE_BYTES,
            None => parked.name == first,
        };
        if belongs {
            let op = Op::Remove { replaces: row.dots() };
            page.removals.push(Edit { scope: home, key: stored.key.to_owned(), op });
            page.groups.push(parked);
        }
        let goes_on = belongs && page.groups.len() < groups_max.min(PAGE_GROUPS_MAX);
        Ok(if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(page)
}

fn device_key(device: DeviceId) -> String {
    format!("{PARKED_PREFIX}-{device}")
}

fn device_prefix(device: DeviceId) -> String {
    format!("{PARKED_PREFIX}{device}/")
}

fn run_prefix(device: DeviceId, run: RunId) -> String {
    format!("{PARKED_PREFIX}{device}/{:016x}/", run.0)
}

fn group_key(device: DeviceId, OwnGroup { run, sequence }: OwnGroup) -> String {
    format!("{}{sequence:016x}", run_prefix(device, run))
}
