//! The bulk of a backup. Each line fetches its pages at its own pace, and other threads compress them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use futures::{TryStreamExt, stream};
use seamline_control::{Course, Packed, Piece};
use seamline_core::{Scope, codec};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use super::{Line, Lines, Result, Sink};

/// Each compresses about 200 MB a second.
const PACKERS: usize = 6;
/// Enough for 300 MB a second over a round trip of 100 ms. A server reads a page only once it has sent the one before.
const WINDOW_MAX: usize = 32;
/// A line asks further ahead only while its pages come within this time. So a thin link has one page under way, and live traffic
/// never queues behind many.
const PROMPTNESS: Duration = Duration::from_millis(400);
/// How much of a lull may be made up for afterwards.
const LULL_MAX: Duration = Duration::from_millis(100);

struct Fetcher<'a> {
    scope: Scope,
    line: Line,
    course: &'a RefCell<Course>,
    /// When each page that is under way was asked for, and how many may be.
    asked_at: VecDeque<Instant>,
    window: usize,
    bytes_per_s: u64,
    /// When the pages so far would have been done, had they come at that rate.
    paid_until: Instant,
}

/// Writes all that follows the label. It tells `show` how many bytes of rows each page has added.
pub(super) async fn write_all(
    course: Course,
    lines: Lines,
    mut sink: impl Sink,
    bytes_per_s: u64,
    mut show: impl FnMut(u64),
) -> Result<()> {
    let course = RefCell::new(course);
    let fetch = |(scope, line)| {
        let (asked_at, paid_until) = (VecDeque::new(), Instant::now());
        let fetcher = Fetcher { scope, line, course: &course, asked_at, window: 1, bytes_per_s, paid_until };
        Box::pin(stream::try_unfold(fetcher, Fetcher::next))
    };
    let pack = |piece: Piece| {
        let packing = spawn_blocking(move || Packed::of(&piece).map(|packed| (packed, piece.live_bytes())));
        async { Result::Ok(packing.await.expect("compressing does not panic")?) }
    };
    let mut pages = stream::select_all(lines.into_iter().map(fetch)).map_ok(pack).try_buffered(PACKERS);
    while let Some((packed, live_bytes)) = pages.try_next().await? {
        sink.append(&packed).await?;
        show(live_bytes);
    }
    drop(pages);
    for piece in course.into_inner().finish() {
        sink.append(&Packed::of(&piece)?).await?;
    }
    Ok(sink.finish().await?)
}

impl Fetcher<'_> {
    async fn next(mut self) -> Result<Option<(Piece, Self)>> {
        let Some(request) = self.course.borrow().next_page(self.scope) else { return Ok(None) };
        if self.paid_until > Instant::now() {
            sleep_until(self.paid_until).await;
        }
        let sequel = request.sequel();
        let first = self.asked_at.is_empty().then_some(request);
        let room = self.window.saturating_sub(self.asked_at.len());
        for request in first.into_iter().chain(sequel.into_iter().cycle()).take(room) {
            self.line.queue(request);
            self.asked_at.push_back(Instant::now());
        }
        let answer = self.line.next_answer().await?;
        let is_prompt = self.asked_at.pop_front().is_some_and(|at| at.elapsed() < PROMPTNESS);
        self.window = if is_prompt { self.window + 1 } else { self.window - 1 }.clamp(1, WINDOW_MAX);
        let piece = self.course.borrow_mut().on_answer(self.scope, answer);
        let piece = piece
            .and_then(|piece| piece.ok_or("it sent no page"))
            .map_err(|reason| self.line.failed(reason))?;
        let cost = Duration::from_secs_f64(codec::encoded_len(&piece) as f64 / self.bytes_per_s as f64);
        self.paid_until = self.paid_until.max(Instant::now() - LULL_MAX) + cost;
        Ok(Some((piece, self)))
    }
}
