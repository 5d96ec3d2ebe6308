//! Carries one direction of a connection, holding each chunk back until it is due.
//!
//! A cut path delivers nothing, not even the news that the sender has gone. What was sent meanwhile arrives
//! after it heals, as TCP's retransmissions would, unless an end was wiped or rolled back meanwhile: the network must
//! not serve as a lost machine's backup. Memory is bounded as TCP bounds it: with a full window,
//! the relay stops reading and the sender blocks.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep_until};

use super::lateness::LatenessMeter;
use super::path::Path;

/// The most that is in flight one way: the size to which Linux lets a send buffer grow.
const WINDOW_BYTES: usize = 4 << 20;
const CHUNK_BYTES_MAX: usize = 64 << 10;
/// Timers fire up to a millisecond late, never early. Aiming this much early makes the mean delay right.
const TIMER_LATENESS: Duration = Duration::from_micros(500);

thread_local! {
    /// Shared by all the connections that a thread serves, so that an idle one has no buffer at all.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES_MAX]);
}

/// Bytes on their way. An empty chunk is the end of the stream.
struct Chunk {
    due: Instant,
    bytes: Vec<u8>,
}

/// Relays until the sender's end of stream is due.
pub(super) async fn relay(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut path: Path,
    lateness: &LatenessMeter,
    delivered_bytes: &AtomicU64,
) {
    let mut in_flight = VecDeque::<Chunk>::new();
    let mut in_flight_bytes = 0;
    let mut has_ended = false;
    let mut written_at = Instant::now();
    loop {
        tokio::select! {
            biased;
            () = arrival(in_flight.front().map(|chunk| chunk.due), &mut path) => {
                // Waiting behind an earlier chunk, for a slow receiver or for a partition is not lateness.
                let free_at = (in_flight[0].due + TIMER_LATENESS).max(written_at).max(path.opened_at);
                lateness.count(free_at.elapsed());
                let bytes = take_due(&mut in_flight);
                if bytes.is_empty() || path.is_severed {
                    return;
                }
                in_flight_bytes -= bytes.len();
                delivered_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                // If the receiver is gone, the other direction finds that out, and delivers its last words.
                let _ = to.write_all(&bytes).await;
                written_at = Instant::now();
            }
            bytes = read(&mut from), if !has_ended && in_flight_bytes < WINDOW_BYTES => {
                has_ended = bytes.is_empty();
                in_flight_bytes += bytes.len();
                let delay = path.now().crossing_time(bytes.len()).saturating_sub(TIMER_LATENESS);
                in_flight.push_back(Chunk { due: Instant::now() + delay, bytes });
            }
        }
    }
}

/// Returns when the oldest chunk may be delivered.
async fn arrival(due: Option<Instant>, path: &mut Path) {
    let Some(due) = due else { return std::future::pending().await };
    if due > Instant::now() {
        sleep_until(due).await;
    }
    path.open().await;
}

/// The oldest chunk, joined with those behind it that are due too, to save on writes.
fn take_due(in_flight: &mut VecDeque<Chunk>) -> Vec<u8> {
    let now = Instant::now();
    let mut bytes = in_flight.pop_front().expect("a chunk is due").bytes;
    while let Some(next) = in_flight.front()
        && next.due <= now
        && !next.bytes.is_empty()
        && bytes.len() < CHUNK_BYTES_MAX
    {
        bytes.extend_from_slice(&next.bytes);
        in_flight.pop_front();
    }
    bytes
}

/// Whatever the sender has written, or nothing once it has closed or died.
async fn read(from: &mut ReadHalf<'_>) -> Vec<u8> {
    poll_fn(|context| {
        SCRATCH.with_borrow_mut(|scratch| {
            let mut buffer = ReadBuf::new(scratch);
            Pin::new(&mut *from).poll_read(context, &mut buffer).map(|_| buffer.filled().to_vec())
        })
    })
    .await
}
