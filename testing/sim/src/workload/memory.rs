//! A device's disk, together with what the device knew at each write to it.
//!
//! A power cut may take back what was never shown, and a restore takes back much more. Neither breaks a promise.
//! The oracle has to follow, or it would hold a device to what it can no longer know.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use seamline_core::{Dot, WriterId};
use seamline_device::{Backing, salvage_records};

use crate::dice::Dice;
use crate::machine::{Map, OpenMap};
use crate::oracle::Knowledge;

#[derive(Default)]
pub(crate) struct Memory {
    pub disk: Rc<RefCell<Map>>,
    pub known: Knowledge,
    /// The groups that were confirmed as saved on this disk.
    pub saved: Vec<Dot>,
    /// Every writer that the device has been, on any disk.
    pub writers: BTreeSet<WriterId>,
    /// Whether a run has begun that may not confirm the pending sales of the one before.
    pub was_restored: bool,
    /// What was known after so many writes, oldest first.
    timeline: Vec<(u64, Knowledge)>,
    backup: Option<Backup>,
}

#[derive(Clone, Default)]
struct Backup {
    disk: Map,
    known: Knowledge,
    saved: Vec<Dot>,
}

impl Memory {
    pub fn writes(&self) -> u64 {
        self.disk.borrow().writes()
    }

    /// Ties what is known now to the disk as it is now.
    pub fn keep(&mut self) {
        self.timeline.push((self.writes(), self.known.clone()));
    }

    /// Returns whether any write was lost.
    pub fn lose_power(&mut self, dice: &mut Dice) -> bool {
        let is_harmed = self.disk.borrow_mut().fall_back(dice);
        let writes = self.writes();
        self.timeline.retain(|(written, _)| *written <= writes);
        let mut kept = self.timeline.last().map(|(_, known)| known.clone()).unwrap_or_default();
        for past in [&mut kept.all, &mut kept.from_servers, &mut kept.shown] {
            past.join(&self.known.shown);
        }
        self.known = kept;
        is_harmed
    }

    pub fn has_backup(&self) -> bool {
        self.backup.is_some()
    }

    pub fn back_up(&mut self) {
        self.backup = Some(self.snapshot());
    }

    pub fn copy(&self) -> Self {
        let mut copy =
            Self { writers: self.writers.clone(), backup: Some(self.snapshot()), ..Self::default() };
        copy.restore();
        copy
    }

    fn snapshot(&self) -> Backup {
        let mut disk = self.disk.borrow().clone();
        disk.sync();
        Backup { disk, known: self.known.clone(), saved: self.saved.clone() }
    }

    pub fn restore(&mut self) {
        self.was_restored = true;
        self.replace(self.backup.clone().unwrap_or_default());
    }

    /// The outbox stays, and the rows and the rights go.
    pub fn salvage(&mut self) {
        let mut records = self.disk.borrow().records().clone();
        // A simulated device has no credentials, but a salvage insists on them.
        records.insert(b"a".to_vec(), Vec::new());
        let batch = salvage_records(records.into_iter().collect()).expect("the records are sound");
        self.was_restored = true;
        self.replace(Backup { disk: Map::default(), known: self.known.clone(), saved: self.saved.clone() });
        OpenMap(self.disk.clone()).append(&batch).expect("the disk has room");
        self.disk.borrow_mut().sync();
    }

    pub fn wipe(&mut self) {
        self.replace(Backup::default());
    }

    fn replace(&mut self, Backup { disk, known, saved }: Backup) {
        (*self.disk.borrow_mut(), self.known, self.saved) = (disk, known, saved);
        self.timeline.clear();
        self.keep();
    }
}
