//! The bounded queue of answers and events, from a dialogue to whoever delivers them.

use seamline_device::ItemReport;
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};

use crate::show;

/// With this many unwritten, whoever has more to say waits. Live queries then deliver fewer, larger changes.
pub const UNWRITTEN_MAX: usize = 64;

#[derive(Clone)]
pub struct Output(mpsc::Sender<Message>);

pub enum Message {
    Value(Value),
    Stock(StockAnswer),
    Text(String),
    /// To be dropped once all that came before it is written.
    Flush(oneshot::Sender<()>),
}

/// The answer to `stock` of a whole scope. As one [`Value`] it would take ten times the memory.
pub struct StockAnswer {
    pub id: Value,
    pub reports: Vec<ItemReport>,
}

impl StockAnswer {
    pub fn into_value(self) -> Value {
        json!({ "id": self.id, "ok": { "items": show::list(self.reports, show::report) } })
    }

    /// That value's text, an item at a time.
    pub fn into_pieces(self) -> impl Iterator<Item = String> {
        let commas = std::iter::once("").chain(std::iter::repeat(","));
        let items =
            commas.zip(self.reports).map(|(comma, report)| format!("{comma}{}", show::report(report)));
        [format!(r#"{{"id":{},"ok":{{"items":["#, self.id)].into_iter().chain(items).chain(["]}}".to_owned()])
    }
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

    pub async fn send_stock(&self, answer: StockAnswer) {
        self.0.send(Message::Stock(answer)).await.ok();
    }

    /// Text for a person, as it is.
    pub async fn print(&self, text: impl Into<String>) {
        self.0.send(Message::Text(text.into())).await.ok();
    }

    /// Whether whoever delivered the messages has stopped.
    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    /// Waits until all that was sent before is written.
    pub async fn flush(&self) {
        let (done, is_done) = oneshot::channel();
        self.0.send(Message::Flush(done)).await.ok();
        is_done.await.ok();
    }
}
