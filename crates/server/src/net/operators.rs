//! An operator's connection, or an observer's: one call at a time, each with its answer.

use std::time::Duration;

use seamline_core::Scope;
use seamline_link::Link;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::shell::{DiskReport, Inbox, Input};
use crate::{
    BackupAnswer, BackupRequest, DeviceAnswer, DeviceCall, Finding, Inquiry, Order, Overview, SessionId,
    Status, Verdict,
};

/// The largest call names a position in every lane that there has ever been.
const CALL_BYTES_MAX: usize = 4 << 20;
const IDLE_MAX: Duration = Duration::from_secs(30);

/// What an operator says to a server.
#[derive(Debug, Serialize, Deserialize)]
pub enum OperatorCall {
    /// See [`crate::Server::order`].
    Order(Order),
    /// See [`crate::Server::back_up`].
    Backup(BackupRequest),
    /// See [`crate::Server::devices`].
    Devices(Scope, DeviceCall),
    /// See [`crate::Server::inquire`].
    Inquiry(Inquiry),
    /// How are the server and its disk? This alone is answered while the disk is failing.
    Health,
}

impl OperatorCall {
    /// Whether an observer may make it.
    pub(super) fn only_looks(&self) -> bool {
        matches!(self, Self::Inquiry(_) | Self::Health | Self::Devices(_, DeviceCall::Quarantine))
    }
}

/// The answer to the [`OperatorCall`] of the same name.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is documented with its call")]
pub enum OperatorAnswer {
    Order(Verdict, Overview),
    Backup(BackupAnswer),
    Devices(DeviceAnswer),
    Inquiry(Finding),
    Health(Box<Status>, DiskReport),
}

/// A call that is not allowed ends the connection.
pub(super) async fn serve(
    session: SessionId,
    link: Link,
    is_allowed: fn(&OperatorCall) -> bool,
    inbox: &Inbox,
) {
    let (mut answers, mut calls) = link.split::<OperatorAnswer, OperatorCall>(CALL_BYTES_MAX);
    while let Ok(Ok(call)) = timeout(IDLE_MAX, calls.receive()).await
        && is_allowed(&call)
    {
        let (reply, answer) = oneshot::channel();
        inbox.post_from_caller(Input::Operator(session, call, reply), 0).await;
        let Ok(answer) = answer.await else { break };
        if !matches!(timeout(IDLE_MAX, answers.send(&answer)).await, Ok(Ok(()))) {
            break;
        }
    }
    inbox.post_from_caller(Input::Ended(session), 0).await;
}
