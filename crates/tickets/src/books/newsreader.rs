//! The [`News`] in the changes of one live query, with the endings that no row tells of.
//!
//! A transfer that has lost to a rival edit is ended by [rule](super::transfers), from its sale's other endings. The view may be
//! ahead of the changes, so the reader keeps the endings that it has been given.

use std::collections::BTreeMap;

use seamline_core::Scope;
use seamline_device::{Changes, Entry};

use super::crossings::{endings_around, lost_places};
use super::{Books, News};
use crate::SaleName;

/// Reads a live query of any book. Give it all the query's changes, the first included.
#[derive(Debug, Default)]
pub struct Newsreader {
    /// Each sale's endings, by their prefix and then by key.
    endings: BTreeMap<(Scope, String), BTreeMap<String, Entry>>,
}

impl Newsreader {
    /// What the next changes say, and of which sales.
    pub fn read(&mut self, Changes { reset, entries }: &Changes) -> Vec<(SaleName, News)> {
        if *reset {
            self.endings.clear();
        }
        let mut changed = BTreeMap::<_, Vec<_>>::new();
        for entry in entries {
            if let Some(prefix) = endings_around(entry.scope, &entry.key) {
                changed.entry((entry.scope, prefix.to_owned())).or_default().push(entry);
            }
        }
        let mut news = Vec::from_iter(entries.iter().filter_map(News::of));
        for (place, changed) in changed {
            let mut endings = self.endings.remove(&place).unwrap_or_default();
            let before = lost_places(&Vec::from_iter(endings.values().cloned()));
            endings.extend(changed.iter().map(|&entry| (entry.key.clone(), entry.clone())));
            endings.retain(|_, entry| !entry.is_removed());
            for (heir, lost) in lost_places(&Vec::from_iter(endings.values().cloned())) {
                let fact = match (before.get(&heir).map(|told| told.part()), lost.part()) {
                    (Some(None), _) => continue,
                    (Some(Some(told)), Some(lost)) if lost.is_subset(told) => continue,
                    (Some(Some(told)), Some(lost)) => News::PlacesEnded(heir, lost - told),
                    _ => News::of_ending(heir, &lost),
                };
                news.extend(Books::sale_of(changed[0]).map(|sale| (sale, fact)));
            }
            self.endings.extend((!endings.is_empty()).then_some((place, endings)));
        }
        news
    }
}
