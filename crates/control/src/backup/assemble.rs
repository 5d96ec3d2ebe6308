//! From the pieces of one or more backups to one state, which has every scope at one cut.

use std::collections::{BTreeMap, BTreeSet};

use seamline_core::{DeviceId, FingerprintKey, Group, Scope};
use seamline_store::disk::{self, Store};
use seamline_store::{Entries, Frontier, Readiness, State};

use super::contents::{Content, damaged};
use super::plan::Plan;
use super::restore::open_state;
use super::roll::silenced;
use super::{Backup, BackupError, Label, Piece};

type Result<T> = std::result::Result<T, BackupError>;

/// Some backups that add up to one cut. `open` gives the pieces of one of them, each time from the first.
pub(super) struct Assembly<'a, Open> {
    labels: &'a [Label],
    open: Open,
    plan: Plan,
    /// The groups that bring each scope's rows to the cut of their own backup. They are a moment's worth.
    tails: Vec<(Scope, Vec<Group>)>,
    contacts: BTreeMap<DeviceId, u64>,
}

impl Backup {
    /// Puts backups together in an empty store. `open` takes the place of a label, and gives that backup's pieces. They must fail
    /// before their end if their checksum does not hold.
    pub fn assemble<Pieces: Iterator<Item = Result<Piece>>>(
        labels: &[Label],
        open: impl Fn(usize) -> Result<Pieces>,
        key: FingerprintKey,
        scratch: Box<dyn Store>,
    ) -> Result<Self> {
        let mut assembly = Assembly::new(labels, open)?;
        let mut state = open_state(scratch)?;
        let loading = || Readiness::Replaying(Frontier::default());
        assembly.scopes().try_for_each(|scope| state.start_scope(scope, loading()))?;
        assembly.read_rows(|scope, entries| state.copy_in(scope, entries, loading()))?;
        assembly.merge_groups(state, key)
    }
}

impl<'a, Pieces: Iterator<Item = Result<Piece>>, Open: Fn(usize) -> Result<Pieces>> Assembly<'a, Open> {
    pub fn new(labels: &'a [Label], open: Open) -> Result<Self> {
        Ok(Self { labels, open, plan: Plan::new(labels)?, tails: Vec::new(), contacts: BTreeMap::new() })
    }

    pub fn scopes(&self) -> impl Iterator<Item = Scope> {
        self.plan.routes.keys().copied()
    }

    /// Reads every backup to its end, and so verifies its checksum. No group is merged before that, since merging takes its
    /// input on trust.
    pub fn read_rows(&mut self, mut store: impl FnMut(Scope, Entries) -> disk::Result<()>) -> Result<()> {
        for (place, label) in self.labels.iter().enumerate() {
            let is_wanted = |scope| match self.plan.routes.get(&scope) {
                Some(route) if label.digests.contains_key(&scope) => Ok(route.rows == place),
                _ => Err(damaged(format!("scope {scope} is not on its label"))),
            };
            visit((self.open)(place)?, |content| {
                match content {
                    Content::Rows(scope, entries) if is_wanted(scope)? => store(scope, entries)?,
                    Content::Groups(scope, groups) if is_wanted(scope)? => self.tails.push((scope, groups)),
                    Content::Contacts(contacts) => {
                        for (device, unix_s) in contacts {
                            let latest = self.contacts.entry(device).or_default();
                            *latest = unix_s.max(*latest);
                        }
                    }
                    _ => {}
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Brings a state that has all the rows to the one cut.
    pub fn merge_groups(self, mut state: State, key: FingerprintKey) -> Result<Backup> {
        let Self { labels, open, plan: Plan { latest, routes }, tails, contacts } = self;
        let mut label = labels[latest].clone();
        labels.iter().for_each(|other| label.topology.distrust_mut().take_in(&other.topology.distrust));
        state.set_fingerprint_key(key);
        state.expect_orphans(label.topology.incarnation);
        for (&scope, route) in &routes {
            if state.whole_digest(scope) != Some(labels[route.rows].digests[&scope]) {
                return Err(damaged(format!("scope {scope} does not add up to its digest")));
            }
            state.replay(scope, Vec::new(), Frontier::default())?;
        }
        for (scope, groups) in tails {
            state.replay(scope, groups, Frontier::default())?;
        }
        let readings = routes.values().flat_map(|route| route.logs.iter().copied().enumerate());
        for (turn, place) in BTreeSet::from_iter(readings) {
            let due = routes.iter().filter(|(_, route)| route.logs.get(turn) == Some(&place));
            visit(open(place)?, |content| {
                let Content::Log(groups) = content else { return Ok(()) };
                for (&scope, _) in due.clone() {
                    // The scope's marks skip the groups that it has already.
                    let own = groups.iter().filter(|group| group.scopes().contains(&scope));
                    state.replay(scope, own.cloned().collect(), Frontier::default())?;
                }
                Ok(())
            })?;
        }
        let frontier = labels.iter().flat_map(|it| it.extent.frontier.positions().chain([it.cut])).collect();
        let mut backup = Backup::new(label, state, frontier, silenced(labels));
        backup.contacts = contacts;
        Ok(backup)
    }
}

fn visit(
    pieces: impl Iterator<Item = Result<Piece>>,
    mut take: impl FnMut(Content) -> Result<()>,
) -> Result<()> {
    for piece in pieces {
        match piece?.0 {
            Content::End => return Ok(()),
            content => take(content)?,
        }
    }
    Err(damaged("it has no end"))
}
