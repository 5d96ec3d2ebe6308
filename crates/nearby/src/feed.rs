//! What one neighbour lacks, and sending it.
//!
//! Authors take turns, and only a small window is in flight. So a fresh hint waits for one window at most, and for one page
//! of each other author, however much a catch-up or a stolen device has queued.
//!
//! A neighbour's word on what it holds decides only what that neighbour is sent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use rand::Rng;
use seamline_core::{DeviceId, Moment, fail_point};

use crate::page::Page;
use crate::pages::{self, PAGES_MAX, Pages};
use crate::routes::Flow;
use crate::wire::{Message, PageName};

/// The [weight](crate::wire::Piece::weight) that may be in flight. At a round trip of 10 ms it is 6 MB a second.
pub(crate) const WINDOW: u64 = 64 << 10;
/// After a longer pause, the neighbour may have got much from others, so it is asked for a new summary.
const SUMMARY_LIFE: Duration = Duration::from_secs(2);

pub(crate) struct Feed {
    own_device: DeviceId,
    channels: BTreeMap<String, Channel>,
    /// How much of each page the neighbour holds, or has been sent.
    lengths: BTreeMap<PageName, u32>,
    /// The pages of which it may lack something.
    due: BTreeSet<PageName>,
    /// Whose page went last.
    turn: DeviceId,
    sent: u64,
    acknowledged: u64,
}

#[derive(Default)]
struct Channel {
    flow: Flow,
    /// Nothing is sent until the answer has come.
    is_asking: bool,
    /// When the flow last ended.
    paused_at: Option<Moment>,
}

impl Feed {
    pub fn new(own_device: DeviceId, random: &mut impl Rng) -> Self {
        let (channels, lengths, due, sent, acknowledged) = Default::default();
        Self { own_device, channels, lengths, due, turn: DeviceId(random.random()), sent, acknowledged }
    }

    /// Changes which of a channel's pages the neighbour is sent. Returns a question for it, if one is needed.
    pub fn set_flow(&mut self, now: Moment, name: &str, flow: Flow, pages: &Pages) -> Option<Message> {
        if self.channels.get(name).map_or(Flow::None, |channel| channel.flow) == flow {
            return None;
        }
        let channel = self.channels.entry(name.to_owned()).or_default();
        let is_wider = flow > std::mem::replace(&mut channel.flow, flow);
        if !is_wider {
            channel.paused_at = Some(now);
        } else if channel.paused_at.is_some_and(|paused_at| now - paused_at < SUMMARY_LIFE) {
            self.review(pages);
        } else if !std::mem::replace(&mut channel.is_asking, true) {
            return Some(Message::Ask(name.to_owned()));
        }
        None
    }

    pub fn on_summary(&mut self, name: &str, lengths: Vec<(PageName, u32)>, pages: &Pages) {
        let Some(channel) = self.channels.get_mut(name).filter(|channel| channel.is_asking) else { return };
        channel.is_asking = false;
        self.lengths.extend(lengths);
        self.forget_surplus(pages);
        if !fail_point!("hints-not-caught-up") {
            self.review(pages);
        }
    }

    /// The neighbour holds just this much of a page.
    pub fn on_holds(&mut self, name: PageName, length: u32, pages: &Pages) {
        self.lengths.insert(name, length);
        self.on_growth(name, pages);
    }

    /// The neighbour holds at least this much of a page.
    pub fn on_piece(&mut self, name: PageName, length: u32, pages: &Pages) {
        self.on_holds(name, length.max(self.length(name)), pages);
    }

    pub fn on_growth(&mut self, name: PageName, pages: &Pages) {
        if pages.get(name).is_some_and(|page| self.is_due(name, page)) {
            self.due.insert(name);
        }
        self.forget_surplus(pages);
    }

    pub fn on_ack(&mut self, weight: u64) {
        self.acknowledged = weight.clamp(self.acknowledged, self.sent);
    }

    pub fn is_awaiting_ack(&self) -> bool {
        self.acknowledged < self.sent
    }

    pub fn has_backlog(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn can_send(&self) -> bool {
        self.has_backlog() && self.sent - self.acknowledged < WINDOW
    }

    /// Adds as many pieces as the window allows.
    pub fn send(&mut self, pages: &Pages, random: &mut impl Rng, messages: &mut Vec<Message>) {
        while self.can_send()
            && let Some(name) = self.next(pages, random)
        {
            self.due.remove(&name);
            let Some(page) = pages.get(name).filter(|page| self.is_due(name, page)) else { continue };
            let piece = page.piece(name, self.length(name));
            self.turn = name.author;
            self.lengths.insert(name, page.length());
            self.sent += piece.weight();
            messages.push(Message::Piece(piece));
        }
    }

    /// The next author's latest page if that is due, and otherwise any. So neighbours that all feed one newcomer seldom send
    /// it the same page before it has said that it holds that.
    fn next(&self, pages: &Pages, random: &mut impl Rng) -> Option<PageName> {
        let after_turn = (Bound::Excluded(*pages::of(self.turn).end()), Bound::Unbounded);
        let first = *self.due.range(after_turn).next().or(self.due.first())?;
        let last = *self.due.range(pages::of(first.author)).next_back()?;
        if Some(last.serial) == pages.last_serial(last.author) {
            return Some(last);
        }
        let serial = random.random_range(first.serial..=last.serial);
        self.due.range(PageName { serial, ..first }..).next().copied()
    }

    fn review(&mut self, pages: &Pages) {
        self.due = pages.after(None).filter(|(name, page)| self.is_due(*name, page)).map(|it| it.0).collect();
    }

    fn is_due(&self, name: PageName, page: &Page) -> bool {
        let flows = |channel: &Channel| match channel.flow {
            _ if channel.is_asking => false,
            Flow::None => false,
            Flow::Own => name.author == self.own_device,
            Flow::Inward => !page.is_by_listener || name.author == self.own_device,
            Flow::All => true,
        };
        self.length(name) < page.length() && self.channels.get(&page.channel).is_some_and(flows)
    }

    fn length(&self, name: PageName) -> u32 {
        self.lengths.get(&name).copied().unwrap_or(0)
    }

    fn forget_surplus(&mut self, pages: &Pages) {
        if self.lengths.len().max(self.due.len()) > PAGES_MAX + PAGES_MAX / 4 {
            self.lengths.retain(|&name, _| pages.get(name).is_some());
            self.due.retain(|&name| pages.get(name).is_some());
        }
    }
}
