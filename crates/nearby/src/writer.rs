//! Signing a device's own hints.
//!
//! Each run has a new pen and new pages. So a device that was restored, or that lost the end of its file, never signs two
//! different continuations of one page.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ring::signature::{Ed25519KeyPair, KeyPair};
use seamline_core::{DeviceId, codec};

use crate::page::{Page, Pen};
use crate::pages::Pages;
use crate::wire::{PageName, Piece};
use crate::{Hint, Papers};

/// A page goes as a whole, so one that grew for ever would keep its first hints for ever.
const OPEN_TIME_MAX: Duration = Duration::from_secs(60 * 60);
/// Neighbours drop an author's pages in the order of their serials, so a new hint never goes into a page further back.
const OPEN_PAGES_BEHIND_MAX: u64 = 8;

pub(crate) struct Writer {
    author: DeviceId,
    key: Ed25519KeyPair,
    /// Made with the first hint, since most tills never write one.
    pen: Option<Arc<Pen>>,
    last_serial: u64,
    /// For each channel, the serial of the page that takes its hints, and when that was begun.
    open: BTreeMap<String, (u64, Duration)>,
}

impl Writer {
    pub fn new(author: DeviceId, secret: [u8; 32]) -> Self {
        let key = Ed25519KeyPair::from_seed_unchecked(&secret).expect("any 32 bytes are a key");
        Self { author, key, pen: None, last_serial: 0, open: BTreeMap::new() }
    }

    /// Has all later pages come after a serial, whatever the clock said at the start.
    pub fn follow(&mut self, serial: u64) {
        self.last_serial = self.last_serial.max(serial);
    }

    /// The piece that adds a hint to one of the device's pages, and its pen. None unless the topic is in the channel.
    pub fn write(
        &mut self,
        (channel, is_by_listener): (&str, bool),
        hint: &Hint,
        (pages, papers): (&Pages, &dyn Papers),
        synced_time: Duration,
    ) -> Option<(Piece, Arc<Pen>)> {
        let encoded = codec::encode(&(hint.topic.strip_prefix(channel)?, &hint.rows));
        let pen = self.pen(papers)?;
        let author = self.author;
        let open = self.open.get(channel).filter(|&&(serial, begun_at)| {
            synced_time < begun_at + OPEN_TIME_MAX && self.last_serial - serial < OPEN_PAGES_BEHIND_MAX
        });
        let open = open.and_then(|&(serial, _)| Some((serial, pages.get(PageName { author, serial })?)));
        let (serial, earlier) = match open {
            Some((serial, page)) if !page.is_full() && page.is_by_listener == is_by_listener => {
                (serial, page.bytes())
            }
            _ => {
                self.last_serial = self.last_serial.checked_add(1)?;
                self.open.insert(channel.to_owned(), (self.last_serial, synced_time));
                (self.last_serial, Default::default())
            }
        };
        let name = PageName { author, serial };
        let bytes = [&earlier[..], &encoded].concat();
        let mut page = Page::empty(channel.to_owned(), is_by_listener, pen.clone());
        page.signature = codec::decode(self.key.sign(&page.statement(name, &bytes)).as_ref()).ok()?;
        page.set_bytes(&bytes);
        Some((page.piece(name, earlier.len() as u32), pen))
    }

    fn pen(&mut self, papers: &dyn Papers) -> Option<Arc<Pen>> {
        if self.pen.is_none() {
            let signed = papers.sign_pen(self.key.public_key().as_ref().try_into().ok()?);
            let (author, key) = papers.verify_pen(&signed)?;
            self.pen = Some(Arc::new(Pen { signed, author, key }));
        }
        self.pen.clone()
    }
}
