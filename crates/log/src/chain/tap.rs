//! Reading chained batches off the wire, so that a trace can name their groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use seamline_core::LaneId;

use super::{Piece, Reader};
use crate::{Batch, Contents, LaneMessage};

/// It must be shown each lane's batches in order, as their server sends them, and it keeps them all.
#[derive(Default)]
pub struct Tap {
    readers: BTreeMap<LaneId, Reader>,
    unchained: BTreeMap<(LaneId, u64), Arc<Batch>>,
}

impl Tap {
    /// The same message, with each batch compressed by itself.
    pub fn unchain(&mut self, mut message: LaneMessage) -> LaneMessage {
        let batches = match &mut message {
            LaneMessage::Batch { batch, .. } => std::slice::from_mut(batch),
            LaneMessage::Supply { batches, .. } => batches,
            _ => &mut [][..],
        };
        for batch in batches.iter_mut().filter(|batch| Piece::of(batch).is_some()) {
            let unchained = self.unchained.entry((batch.position.lane, batch.position.number));
            let unchained = unchained.or_insert_with(|| {
                let plain =
                    self.readers.entry(batch.position.lane).or_default().take(batch).unwrap_or_default();
                let body =
                    zstd::bulk::compress(&plain, 1).expect("compressing into memory cannot fail").into();
                Arc::new(Batch {
                    contents: Contents { body, ..batch.contents.clone() },
                    ..Batch::clone(batch)
                })
            });
            *batch = unchained.clone();
        }
        message
    }
}
