//! The bounded queue of answers and events, from a dialogue to whoever delivers them.

use serde_json::Value;
use tokio::sync::{mpsc, oneshot};

/// With this many unwritten, whoever has more to say waits. Live queries then deliver fewer, larger changes.
pub const UNWRITTEN_MAX: usize = 64;

#[derive(Clone)]
pub struct Output(mpsc::Sender<Message>);

pub enum Message {
    Value(Value),
    Text(String),
    /// To be dropped once all that came before it is written.
    Flush(oneshot::Sender<()>),
}

impl Output {
    pub fn channel() -> (Self, mpsc::Receiver<Message>) {
        let (sender, receiver) = mpsc::channel(UNWRITTEN_MAX);
        (Self(sender), receiver)
    }

    /// An answer or an event.
    pub async fn send(&self, value: Value) {
        self.0.send(Message::Value(value)).await.ok();
    }

    /// Text for a person, as it is.
    pub async fn print(&self, text: impl Into<String>) {
        self.0.send(Message::Text(text.into())).await.ok();
    }

    /// Waits until all that was sent before is written.
    pub async fn flush(&self) {
        let (done, is_done) = oneshot::channel();
        self.0.send(Message::Flush(done)).await.ok();
        is_done.await.ok();
    }
}
