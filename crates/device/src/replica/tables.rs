//! The declared tables, as the replica sees them: which there are, and what their file must take in next.
//!
//! The file itself is the shell's, and is written with the replica unlocked. A device with no tables does no work for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use seamline_core::Shape;
use seamline_core::limits::KEY_BYTES_MAX;
use seamline_tables::{Derive, Recipe, Source, Step};
use serde::{Deserialize, Serialize};

use super::Replica;
use super::follower::Follower;
use super::trail::{Mark, Stamp, Trail};
use crate::storage::{self, Storage, Table, WriteBatch};
use crate::{Error, Signal};

const SOURCES_MAX: usize = 64;
const SHAPES_MAX: usize = 64;

type Provided = &'static (dyn Derive + Sync);

#[derive(Default)]
pub(super) struct Tables {
    sources: Vec<Followed>,
    /// By their [`Recipe::Library`].
    provided: BTreeMap<&'static str, Provided>,
    trail: Trail,
    /// Whether the followers have been told what the file had. Until then their queries keep all that changes.
    has_resumed: bool,
    /// The tag that the last run gave the file as it closed, until that file is opened.
    closing_tag: Option<u64>,
    /// What the file has, once it is known.
    filed: Option<Label>,
    /// Counts the steps, and whatever else may change an answer.
    changes: u64,
}

struct Followed {
    source: Arc<Source>,
    follower: Follower,
    /// The count of changes as of its last.
    changed_at: u64,
}

/// What a file of tables has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Label {
    mark: Option<Mark>,
    pub built: Vec<Arc<Source>>,
    /// Only the last commit before a close has one, and every other page is in the file by then. No other file is opened again:
    /// a backup tool may have copied its parts, or its log, at different moments.
    closing_tag: Option<u64>,
}

/// A step, and what it is of.
pub(crate) struct Work {
    pub source: Arc<Source>,
    provided: Option<Provided>,
    pub step: Step,
}

impl Work {
    pub fn take(self, writer: &mut seamline_tables::Writer) -> Result<(), seamline_tables::Error> {
        writer.take(&self.source, derive(&self.source, self.provided), self.step)
    }
}

impl<S: Storage> Replica<S> {
    /// Call it once the view is shown, and before anything can change that.
    pub(super) fn load_tables(&mut self) -> Result<(), Error> {
        let sources: Vec<Arc<Source>> = storage::load(self.io.storage(), &sources_key())?.unwrap_or_default();
        for source in sources {
            let followed = self.follow(source);
            self.view.take_stale(followed.follower.query());
            self.tables.sources.push(followed);
        }
        self.tables.closing_tag = storage::load(self.io.storage(), &closing_key())?;
        if self.tables.closing_tag.is_some() {
            let mut batch = WriteBatch::default();
            batch.delete(closing_key());
            self.tables.closing_tag.take_if(|_| self.io.write(&batch).is_err());
        }
        // A backup may have begun while the device was closed, and have reached the tables once it was open.
        let stamp = (!self.restores.is_restored_copy()).then(|| self.stamp());
        self.tables.trail = Trail::load(self.io.storage(), stamp)?;
        Ok(())
    }

    /// Call it just before each sync begins.
    pub(super) fn extend_trail(&mut self) {
        if self.tables.sources.is_empty() && !self.tables.trail.has_keys() {
            return;
        }
        let keys = self.followed_shapes().try_fold(Vec::new(), |mut keys, shape| {
            keys.extend(self.view.unsynced_keys(shape)?.map(|key| (shape.scope, key.clone())));
            Some(keys)
        });
        let (run, change) = (self.writer(), (self.stamp(), keys));
        let filed = self.tables.filed.as_ref().and_then(|label| label.mark);
        self.tables.trail.extend(&mut self.io, run, change, filed);
    }

    pub(crate) fn declared_tables(&self) -> impl Iterator<Item = &Arc<Source>> {
        self.tables.sources.iter().map(|followed| &followed.source)
    }

    /// Puts a source in place of any with its name.
    pub(crate) fn declare_tables(&mut self, source: Source) -> Result<(), Error> {
        if self.declared_tables().any(|declared| **declared == source) {
            return Ok(());
        }
        let mut sources = Vec::from_iter(self.declared_tables().cloned());
        sources.retain(|it| !(it.name().eq_ignore_ascii_case(source.name()) && is_alike(it, &source)));
        let is_taken = |name: &&String| sources.iter().any(|other| other.has_table(name));
        let refusal = if let Some(name) = source.tables.iter().map(|table| &table.name).find(is_taken) {
            format!("there is already another kind of table named {name}: drop that, or choose another name")
        } else if sources.len() >= SOURCES_MAX || source.shapes.len() > SHAPES_MAX {
            format!("a device has at most {SOURCES_MAX} tables, each of {SHAPES_MAX} prefixes: drop some")
        } else if source.shapes.iter().any(|shape| shape.prefix.len() > KEY_BYTES_MAX) {
            format!("a prefix has at most {KEY_BYTES_MAX} bytes")
        } else {
            let cannot_watch = |shape: &&Shape| !self.topology.can_watch(self.identity.home, shape.scope);
            if let Some(shape) = source.shapes.iter().find(cannot_watch) {
                return Err(Error::CannotWatch(shape.scope));
            }
            sources.push(source.into());
            return self.set_sources(sources);
        };
        Err(Error::InvalidArgument(refusal))
    }

    /// Drops the source that has a table, if any has.
    pub(crate) fn drop_tables(&mut self, table: &str) -> Result<(), Error> {
        let rest = Vec::from_iter(self.declared_tables().filter(|it| !it.has_table(table)).cloned());
        if rest.len() < self.tables.sources.len() { self.set_sources(rest) } else { Ok(()) }
    }

    pub(crate) fn provide_recipe(&mut self, recipe: &'static str, derive: Provided) {
        if self.tables.provided.insert(recipe, derive).is_none() && !self.tables.sources.is_empty() {
            self.io.signal(Signal::Tables);
        }
    }

    pub(crate) fn lacks_a_recipe(&self) -> bool {
        self.declared_tables().any(|it| derive(it, provided_for(it, &self.tables.provided)).is_none())
    }

    /// Goes on from a file that has just been opened. Returns whether any of it is of use.
    pub(crate) fn resume_tables(&mut self, label: Label) -> bool {
        let was_closed = self.tables.closing_tag.take().is_some_and(|tag| label.closing_tag == Some(tag));
        let stale = self.tables.trail.take_inherited(label.mark.filter(|_| was_closed));
        let mut is_of_use = false;
        self.tables.has_resumed = true;
        for Followed { source, follower, .. } in &mut self.tables.sources {
            follower.forget();
            if let Some(stale) = stale.as_ref().filter(|_| label.built.contains(source)) {
                follower.resume(
                    stale.iter().filter(|(scope, key)| source.covers(*scope, key)).cloned().collect(),
                );
                is_of_use = true;
            }
        }
        self.tables.filed = is_of_use.then_some(label);
        is_of_use
    }

    /// The label for the file's last commit, by which the next run knows it.
    pub(crate) fn close_tables(&mut self) -> Result<Option<Label>, Error> {
        let (mut batch, tag) = (WriteBatch::default(), self.random.random::<u64>());
        batch.put(closing_key(), &tag);
        self.io.save(&batch)?;
        Ok(self.tables.filed.clone().map(|label| Label { closing_tag: Some(tag), ..label }))
    }

    /// Whether the file lacks anything that a query could tell.
    pub(crate) fn are_tables_behind(&mut self) -> bool {
        self.next_source().is_some()
            || self.tables.filed.as_ref().is_none_or(|it| !it.built.iter().eq(self.built()))
    }

    /// Whether the file lacks anything at all, even its place on the trail.
    pub(crate) fn is_label_behind(&mut self) -> bool {
        self.are_tables_behind() || self.label().ok() != self.tables.filed
    }

    /// The next step, if there is one. If no more follow it, also the label for a commit that ends with it.
    pub(crate) fn step_tables(&mut self) -> Result<(Option<Work>, Option<Label>), Error> {
        let mut work = None;
        if let Some(index) = self.next_source() {
            let Tables { sources, provided, changes, .. } = &mut self.tables;
            let Followed { source, follower, changed_at } = &mut sources[index];
            let provided = provided_for(source, provided);
            let view = self.view.read_shown(&self.io);
            let step = derive(source, provided).map(|derive| follower.step(&view, derive)).transpose()?;
            if let Some(Step::Add(units)) = &step {
                self.view.note_rows_built(units.iter().map(|(_, rows)| rows.len()).sum());
            }
            work = step.map(|step| Work { source: source.clone(), provided, step });
            *changes += 1;
            *changed_at = *changes;
        }
        if self.next_source().is_some() {
            return Ok((work, None));
        }
        self.view.note_tables_caught_up();
        Ok((work, Some(self.label()?)))
    }

    pub(crate) fn note_tables_filed(&mut self, label: Option<Label>) {
        self.tables.filed = label;
    }

    pub(crate) fn table_changes(&self) -> u64 {
        self.tables.changes
    }

    /// Whether any table that is `wanted` has changed, or will at its next step, since there had been so many changes.
    pub(crate) fn have_tables_changed(&mut self, since: u64, wanted: impl Fn(&Source) -> bool) -> bool {
        let count = self.tables.sources.len();
        (0..count).any(|index| {
            wanted(&self.tables.sources[index].source)
                && (self.is_source_behind(index) || self.tables.sources[index].changed_at > since)
        })
    }

    /// Why the file lacks a table, if that is declared.
    pub(crate) fn why_unbuilt(&self, table: &str) -> Option<Error> {
        let (source, view) = (self.declared_tables().find(|source| source.has_table(table))?, self.view());
        if let Some(shape) = source.shapes.iter().find(|it| !view.holds(it.scope, &it.prefix)) {
            return Some(Error::NotHeld { scope: shape.scope, key: shape.prefix.clone() });
        }
        Some(match derive(source, provided_for(source, &self.tables.provided)) {
            // It has become held since the file was brought up to date.
            Some(_) => Error::Busy,
            None => Error::InvalidArgument(format!("the table {table} is a library's: declare it again")),
        })
    }

    fn next_source(&mut self) -> Option<usize> {
        (0..self.tables.sources.len()).find(|index| self.is_source_behind(*index))
    }

    fn is_source_behind(&mut self, index: usize) -> bool {
        if !self.tables.has_resumed {
            return true;
        }
        let Tables { sources, provided, changes, .. } = &mut self.tables;
        let Followed { source, follower, changed_at } = &mut sources[index];
        let (was_built, can_derive) =
            (follower.is_built(), derive(source, provided_for(source, provided)).is_some());
        let is_behind = follower.is_behind(&mut self.view, &self.io, can_derive);
        if was_built && !follower.is_built() {
            *changes += 1;
            *changed_at = *changes;
        }
        is_behind
    }

    fn built(&self) -> impl Iterator<Item = &Arc<Source>> {
        self.tables.sources.iter().filter(|it| it.follower.is_built()).map(|it| &it.source)
    }

    fn label(&self) -> Result<Label, Error> {
        Ok(Label {
            mark: Trail::shown_mark(&self.io)?,
            built: self.built().cloned().collect(),
            closing_tag: None,
        })
    }

    fn set_sources(&mut self, sources: Vec<Arc<Source>>) -> Result<(), Error> {
        let mut batch = WriteBatch::default();
        batch.put(sources_key(), &sources);
        self.io.save(&batch)?;
        self.tables.trail.cut();
        for dropped in self.tables.sources.extract_if(.., |it| !sources.contains(&it.source)) {
            self.view.remove_query(dropped.follower.query());
        }
        for source in sources.into_iter().skip(self.tables.sources.len()) {
            let followed = self.follow(source);
            self.tables.sources.push(followed);
        }
        self.io.signal(Signal::Tables);
        Ok(())
    }

    fn follow(&mut self, source: Arc<Source>) -> Followed {
        self.tables.changes += 1;
        let query = self.view.add_passive_query(source.shapes.clone());
        Followed {
            follower: Follower::new(query, source.shapes.clone()),
            source,
            changed_at: self.tables.changes,
        }
    }

    fn followed_shapes(&self) -> impl Iterator<Item = &Shape> {
        self.declared_tables().flat_map(|source| &source.shapes)
    }

    fn stamp(&self) -> Stamp {
        let holder = |shape: &Shape| {
            let mut stacks = self.view.stacks().iter();
            stacks
                .find(|(_, it)| it.is_held() && it.shape.covers(shape.scope, &shape.prefix))
                .map(|(id, _)| id)
        };
        let groups =
            [self.outbox.covered(), self.view.repeated().unwrap_or_default(), self.outbox.committed()];
        Stamp {
            cut: self.view.resume_token().cloned(),
            groups: groups.map(|number| number.0),
            holders: self.followed_shapes().map(holder).collect(),
        }
    }
}

/// An app's table does not replace a library's unasked, nor the other way round.
fn is_alike(one: &Source, other: &Source) -> bool {
    std::mem::discriminant(&one.recipe) == std::mem::discriminant(&other.recipe)
}

fn provided_for(source: &Source, provided: &BTreeMap<&'static str, Provided>) -> Option<Provided> {
    if let Recipe::Library(name) = &source.recipe { provided.get(name.as_str()).copied() } else { None }
}

fn derive(source: &Source, provided: Option<Provided>) -> Option<&dyn Derive> {
    if let Recipe::Fields(fields) = &source.recipe {
        Some(fields)
    } else {
        provided.map(|it| it as &dyn Derive)
    }
}

fn sources_key() -> Vec<u8> {
    Table::Trail.key_at(0, "sources")
}

fn closing_key() -> Vec<u8> {
    Table::Trail.key_at(0, "closing")
}
