//! An operator's connection: each order is answered with a verdict and an overview.

use std::time::Duration;

use seamline_link::Link;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::shell::{Inbox, Input};
use crate::{Order, Overview, Verdict};

const ORDER_BYTES_MAX: usize = 4096;
const IDLE_MAX: Duration = Duration::from_secs(30);

pub(super) async fn serve(link: Link, inbox: &Inbox) {
    let (mut answers, mut orders) = link.split::<(Verdict, Overview), Order>(ORDER_BYTES_MAX);
    while let Ok(Ok(order)) = timeout(IDLE_MAX, orders.receive()).await {
        let (reply, answer) = oneshot::channel();
        inbox.post_from_caller(Input::Order(order, reply), 0).await;
        let Ok(answer) = answer.await else { return };
        if !matches!(timeout(IDLE_MAX, answers.send(&answer)).await, Ok(Ok(()))) {
            return;
        }
    }
}
