//! Keeping a backlog out of the way of a claim.
//!
//! No message can pass the bytes that are already in a socket, a proxy or a radio's buffer. So uploads wait here, and go
//! out in pieces. The server answers each piece as it arrives, and only as many are on their way as keep the link busy.
//! All other messages go at once. Those answers do not depend on receipts, so a slow commit does not slow the link.
//!
//! Uploads keep their order. A server lets requests pass them anyway, since it queues the two apart.

use std::collections::VecDeque;
use std::time::Duration;

use seamline_core::protocol::{Piece, ToServer};
use seamline_core::{Bytes, Moment, TokenBucket, codec};

/// How much the pieces may add to a claim's round trip. A link with a longer round trip may have as much again.
const QUEUE_TIME: Duration = Duration::from_millis(150);
/// Uploads that come no faster than this go whole, so an ordinary till's cost a server no answers.
const UNCHECKED_BYTES_PER_S: u64 = 16 << 10;
/// With a window this small, each piece waits for the answer to the one before.
const PIECE_BYTES_MIN: usize = 2 << 10;
/// A server decodes this much without another thread's help.
const PIECE_BYTES_MAX: usize = 24 << 10;
const WINDOW_BYTES_FIRST: usize = 32 << 10;
/// After so long with nothing to send, the link may be another.
const IDLE_TIME: Duration = Duration::from_secs(2);

/// One connection's uploads.
pub(super) struct Pieces {
    /// Encoded messages. The first may be partly sent.
    waiting: VecDeque<Bytes>,
    waiting_bytes: usize,
    unchecked: TokenBucket<1000>,
    unanswered: VecDeque<Sent>,
    unanswered_bytes: usize,
    /// How many bytes may be unanswered.
    window_bytes: usize,
    /// Of the link with nothing on it.
    round_trip: Option<Duration>,
    /// Whether an empty piece is to find that out before the next goes.
    must_time_link: bool,
    answered_at: Moment,
}

struct Sent {
    at: Moment,
    bytes: usize,
    /// Its own, and those that were then ahead of it.
    bytes_on_the_way: usize,
}

impl Pieces {
    pub fn new() -> Self {
        Self {
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            unchecked: TokenBucket::default(),
            unanswered: VecDeque::new(),
            unanswered_bytes: 0,
            window_bytes: WINDOW_BYTES_FIRST,
            round_trip: None,
            must_time_link: true,
            answered_at: Moment::default(),
        }
    }

    /// Keeps a message for [`Self::next`], unless it may go at once.
    pub fn keep(&mut self, message: &ToServer, now: Moment) -> bool {
        let may_go = match message {
            ToServer::Backlog(_) => self.waiting.is_empty(),
            ToServer::Upload(_) => {
                let time = codec::encoded_len(message) as f64 / UNCHECKED_BYTES_PER_S as f64;
                self.waiting.is_empty() && self.unchecked.try_charge(now, Duration::from_secs_f64(time))
            }
            _ => true,
        };
        if !may_go {
            let encoded = Bytes::from(codec::encode(message));
            self.waiting_bytes += encoded.len();
            self.waiting.push_back(encoded);
        }
        !may_go
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// The next piece, if there is room for it.
    pub fn next(&mut self, now: Moment) -> Option<Piece> {
        let message = self.waiting.front_mut()?;
        if self.unanswered.is_empty() && now - self.answered_at > IDLE_TIME {
            self.window_bytes = self.window_bytes.min(WINDOW_BYTES_FIRST);
        }
        let mut piece = Piece::default();
        if self.must_time_link && self.unanswered.is_empty() {
            self.must_time_link = false;
        } else if self.unanswered_bytes < self.window_bytes {
            let bytes_max = (self.window_bytes / 4).clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX);
            piece.bytes = message.split_to(bytes_max.min(message.len()));
            piece.is_last = message.is_empty();
            if piece.is_last {
                self.waiting.pop_front();
            }
        } else {
            return None;
        }
        let bytes = piece.bytes.len();
        self.waiting_bytes -= bytes;
        self.unanswered_bytes += bytes;
        self.unanswered.push_back(Sent { at: now, bytes, bytes_on_the_way: self.unanswered_bytes });
        Some(piece)
    }

    /// Takes the answer to the oldest piece. The window becomes what the link has just carried in the time that is allowed.
    pub fn note_taken(&mut self, now: Moment) {
        let Some(Sent { at, bytes, bytes_on_the_way }) = self.unanswered.pop_front() else { return };
        self.unanswered_bytes -= bytes;
        self.answered_at = now;
        let taken = now - at;
        let round_trip = self.round_trip.filter(|_| bytes > 0).map_or(taken, |known| known.min(taken));
        self.round_trip = Some(round_trip);
        let allowed = round_trip + round_trip.max(QUEUE_TIME);
        // A shaper lets a first burst through, so the window at most doubles in a round trip.
        let fitting_bytes = (bytes_on_the_way as f64 * allowed.div_duration_f64(taken).min(2.0)) as usize;
        if taken <= allowed {
            self.window_bytes = self.window_bytes.max(fitting_bytes);
        } else {
            self.window_bytes = fitting_bytes.max(PIECE_BYTES_MIN);
            // The link may have become longer, and not thinner.
            self.must_time_link = self.window_bytes == PIECE_BYTES_MIN;
        }
    }
}

#[cfg(test)]
mod tests {
    use seamline_core::protocol::Upload;
    use seamline_core::{Edit, Op, RunId};

    use super::*;

    fn upload(first: u64, bytes: usize) -> ToServer {
        let op = Op::Write { replaces: Vec::new(), value: vec![7; bytes].into() };
        let edit = Edit { scope: "north".parse().unwrap(), key: "photo".into(), op };
        ToServer::Upload(Upload { run: RunId(1), first, groups: vec![vec![edit]] })
    }

    /// Sends some large uploads over a link with an endless buffer, whose bytes a second and round trip in milliseconds may
    /// change with time. Returns the seconds that this took, and the longest that a claim would have queued after `settled_s`.
    fn send(count: u64, settled_s: f64, link: impl Fn(f64) -> (f64, f64)) -> (f64, f64) {
        let uploads = Vec::from_iter((0..count).map(|first| upload(first, 500_000)));
        let (mut pieces, at) = (Pieces::new(), |time_s| Moment(Duration::from_secs_f64(time_s)));
        assert!(uploads.iter().all(|upload| pieces.keep(upload, at(0.0))));
        let (mut now_s, mut free_at_s, mut longest_s) = (0.0, 0.0_f64, 0.0_f64);
        let (mut answers_s, mut part, mut arrived) = (VecDeque::new(), Vec::new(), Vec::new());
        loop {
            let (bytes_per_s, round_trip_ms) = link(now_s);
            while let Some(Piece { bytes, is_last }) = pieces.next(at(now_s)) {
                free_at_s = free_at_s.max(now_s) + bytes.len() as f64 / bytes_per_s;
                answers_s.push_back(free_at_s + round_trip_ms / 1000.0);
                part.extend(bytes);
                if is_last {
                    arrived.push(codec::decode::<ToServer>(&std::mem::take(&mut part)).unwrap());
                }
            }
            if now_s >= settled_s {
                longest_s = longest_s.max(free_at_s - now_s);
            }
            let Some(answer_s) = answers_s.pop_front() else { break };
            now_s = now_s.max(answer_s);
            pieces.note_taken(at(now_s));
        }
        assert!(arrived == uploads && pieces.waiting_bytes() == 0);
        (now_s, longest_s)
    }

    #[test]
    fn a_thin_link_is_kept_busy_with_a_short_queue() {
        let (took_s, queued_s) = send(6, 0.0, |_| (125_000.0, 40.0));
        assert!(took_s < 24.2 && queued_s < 0.35, "{took_s} {queued_s}");
        let (took_s, queued_s) = send(1, 10.0, |_| (8000.0, 300.0));
        assert!(took_s < 65.0 && queued_s < 1.0, "{took_s} {queued_s}");
    }

    #[test]
    fn a_long_fat_link_is_filled() {
        let (took_s, queued_s) = send(60, 0.0, |_| (2e6, 600.0));
        assert!(took_s < 15.0 + 4.5 && queued_s < 1.0, "{took_s} {queued_s}");
    }

    #[test]
    fn the_window_follows_a_link_that_becomes_thinner_or_longer() {
        let (_, queued_s) = send(8, 5.0, |now_s| (if now_s < 1.0 { 1e6 } else { 125_000.0 }, 40.0));
        assert!(queued_s < 0.35, "{queued_s}");
        let (took_s, _) = send(20, 0.0, |now_s| (1e6, if now_s < 1.0 { 20.0 } else { 900.0 }));
        assert!(took_s < 25.0, "{took_s}");
    }

    #[test]
    fn a_few_sales_go_whole_and_nothing_of_the_outbox_passes_a_piece() {
        let (mut pieces, now) = (Pieces::new(), Moment::default());
        let (sale, backlog) = (upload(1, 2000), ToServer::Backlog(0));
        let messages = [&sale, &backlog, &upload(2, 50_000), &sale, &backlog, &ToServer::Claims(Vec::new())];
        assert_eq!(
            messages.map(|message| pieces.keep(message, now)),
            [false, false, true, true, true, false]
        );
    }
}
