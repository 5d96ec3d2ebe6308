//! The way from the state machine to one connection.
//!
//! Messages are taken from the channel as soon as they come, even while the socket is blocked. So the channel
//! only ever holds what is waiting for a processor, and what is waiting for the network is encoded, where it
//! is bounded in bytes. All that arrives together leaves in one write.

use seamline_link::{LinkError, Sender};
use serde::Serialize;
use tokio::sync::mpsc;

const CHANNEL_MESSAGES_MAX: usize = 4096;

pub(super) fn channel<T>() -> (mpsc::Sender<T>, mpsc::Receiver<T>) {
    mpsc::channel(CHANNEL_MESSAGES_MAX)
}

/// Keeps writing while it waits for more messages. Returns none once the state machine has let go.
pub(super) async fn next_messages<T, Frame: Serialize>(
    channel: &mut mpsc::Receiver<T>,
    sender: &mut Sender<Frame>,
) -> Result<Option<Vec<T>>, LinkError> {
    let mut messages = Vec::new();
    loop {
        tokio::select! {
            biased;
            flushed = sender.flush(), if !sender.is_flushed() => flushed?,
            count = channel.recv_many(&mut messages, CHANNEL_MESSAGES_MAX) => {
                return Ok((count > 0).then_some(messages));
            }
        }
    }
}
