//! What has been claimed since a shift last ended, which says what seams may still grant something.

use std::collections::BTreeMap;

use seamline_core::rights::ClaimId;
use serde::{Deserialize, Serialize};

/// The names of more would most likely lead to every stock scope anyway.
const NAMED_ITEMS_MAX: usize = 64;

/// The claims and top-ups for one scope's items, including those that have ended.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Claimed {
    /// The latest for each item.
    items: BTreeMap<String, ClaimId>,
    /// The latest whose item is not among those.
    unnamed: Option<ClaimId>,
}

impl Claimed {
    /// Stands for whatever earlier runs may have claimed.
    pub fn unknown() -> Self {
        Self { items: BTreeMap::new(), unnamed: Some(ClaimId(0)) }
    }

    pub fn note(&mut self, item: &str, claim: ClaimId) {
        if let Some(latest) = self.items.get_mut(item) {
            *latest = claim;
        } else if self.items.len() < NAMED_ITEMS_MAX {
            self.items.insert(item.to_owned(), claim);
        } else {
            self.unnamed = Some(claim);
        }
    }

    pub fn forget_before(&mut self, before: ClaimId) {
        self.items.retain(|_, latest| *latest >= before);
        self.unnamed.take_if(|latest| *latest < before);
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty() && self.unnamed.is_none()
    }

    /// None unless all of them are known.
    pub fn items(&self) -> Option<impl Iterator<Item = &String>> {
        self.unnamed.is_none().then(|| self.items.keys())
    }
}
