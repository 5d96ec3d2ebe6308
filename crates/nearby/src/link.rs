//! One link to a neighbour: when to send on it, and whether the neighbour still answers.

use std::mem;
use std::time::Duration;

use rand::Rng;
use seamline_core::{DeviceId, Moment};
use seamline_link::Neighbour;

use crate::feed::{Feed, WINDOW};
use crate::pages::Pages;
use crate::wire::{Message, Route, Stance};

/// An idle link sends at once. A busy one gathers its news until the next beat, so that a hint does not cost every device a
/// packet. All of a device's links share the beat, so it wakes once for them all.
const BEAT_MS: u64 = 30;
/// How long an acknowledgement waits to share a packet.
const ACK_DELAY: Duration = Duration::from_millis(100);
/// A neighbour that leaves a piece or a question unanswered for this long is routed around, and another is called.
const ANSWER_TIME_MAX: Duration = Duration::from_millis(500);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// After this the link is closed.
const SILENCE_MAX: Duration = Duration::from_secs(7);

pub(crate) struct Link {
    pub neighbour: Neighbour,
    /// Whether this device called.
    pub is_outgoing: bool,
    pub opened_at: Moment,
    /// None until the neighbour has said. Its routes are only those of channels that its role may read.
    pub theirs: Option<Stance>,
    pub ours: Stance,
    pub feed: Feed,
    /// What goes with the next packet, and does not wait for one.
    pub urgent: Vec<Message>,
    /// Whether it counted as answering when the routes were last worked out.
    pub was_answering: bool,
    told: Option<Stance>,
    heard_at: Moment,
    sent_at: Moment,
    /// When news may next be sent.
    rests_until: Moment,
    /// Since when an answer has been awaited, with nothing heard.
    awaited_since: Option<Moment>,
    received: u64,
    acknowledged: u64,
    ack_at: Option<Moment>,
}

impl Link {
    pub fn new(
        now: Moment,
        own_device: DeviceId,
        neighbour: Neighbour,
        is_outgoing: bool,
        random: &mut impl Rng,
    ) -> Self {
        Self {
            neighbour,
            is_outgoing,
            opened_at: now,
            theirs: None,
            ours: Stance::default(),
            feed: Feed::new(own_device, random),
            urgent: Vec::new(),
            was_answering: true,
            told: None,
            heard_at: now,
            sent_at: now,
            rests_until: now,
            awaited_since: None,
            received: 0,
            acknowledged: 0,
            ack_at: None,
        }
    }

    pub fn device(&self) -> DeviceId {
        self.neighbour.identity.device
    }

    pub fn route(&self, channel: &str) -> Option<Route> {
        self.theirs.as_ref()?.routes.iter().find(|(name, _)| name == channel).map(|&(_, route)| route)
    }

    pub fn on_message(&mut self, now: Moment, message: &Message) {
        self.heard_at = now;
        match message {
            Message::Ack(weight) => self.feed.on_ack(*weight),
            Message::Piece(piece) => {
                self.received += piece.weight();
                let is_pressing = self.received - self.acknowledged >= WINDOW / 4;
                self.ack_at = Some(if is_pressing { now } else { self.ack_at.unwrap_or(now + ACK_DELAY) });
            }
            _ => {}
        }
        self.awaited_since = self.feed.is_awaiting_ack().then_some(now);
    }

    pub fn is_answering(&self, now: Moment) -> bool {
        now < self.doubted_at()
    }

    pub fn is_dead(&self, now: Moment) -> bool {
        self.heard_at + SILENCE_MAX <= now
    }

    /// The messages that are due, for one packet.
    pub fn poll(&mut self, now: Moment, pages: &Pages, random: &mut impl Rng) -> Vec<Message> {
        if now < self.sends_at() {
            return Vec::new();
        }
        let mut messages = mem::take(&mut self.urgent);
        if self.has_new_stance() {
            self.told = Some(self.ours.clone());
            messages.push(Message::Stance(self.ours.clone()));
        }
        self.feed.send(pages, random, &mut messages);
        let is_question =
            |message: &Message| matches!(message, Message::Hello(_) | Message::Ask(_) | Message::Piece(_));
        if messages.iter().any(is_question) {
            self.awaited_since.get_or_insert(now);
        }
        if !messages.is_empty() && !self.feed.has_backlog() {
            self.rests_until =
                Moment(Duration::from_millis((now.0.as_millis() as u64 + 1).next_multiple_of(BEAT_MS)));
        }
        let is_ack_due = self.ack_at.is_some_and(|at| at <= now || !messages.is_empty());
        if is_ack_due || self.sent_at + HEARTBEAT_INTERVAL <= now {
            self.ack_at = None;
            self.acknowledged = self.received;
            messages.push(Message::Ack(self.received));
        }
        if !messages.is_empty() {
            self.sent_at = now;
        }
        messages
    }

    pub fn wake_at(&self) -> Moment {
        self.sends_at().min(if self.was_answering { self.doubted_at() } else { self.heard_at + SILENCE_MAX })
    }

    fn has_new_stance(&self) -> bool {
        self.told.as_ref() != Some(&self.ours)
    }

    fn sends_at(&self) -> Moment {
        let urgent_at = (!self.urgent.is_empty()).then_some(self.sent_at);
        let news_at = (self.feed.can_send() || self.has_new_stance()).then_some(self.rests_until);
        [urgent_at, news_at, self.ack_at]
            .into_iter()
            .flatten()
            .fold(self.sent_at + HEARTBEAT_INTERVAL, Moment::min)
    }

    fn doubted_at(&self) -> Moment {
        let heartbeat_at = self.heard_at + HEARTBEAT_INTERVAL;
        self.awaited_since.map_or(heartbeat_at, |since| since.min(heartbeat_at)) + ANSWER_TIME_MAX
    }
}
