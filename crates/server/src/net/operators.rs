//! An operator's connection, or an observer's: one call at a time, each with its answer.

use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::limits::time_on_a_thin_link;
use seamline_link::Link;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::shell::{Inbox, Input};
use crate::{Finding, OperatorAnswer, OperatorCall};

/// The largest call names a position in every lane that there has ever been.
const CALL_BYTES_MAX: usize = 4 << 20;
/// An operator's command calls several times a second, so one that is silent for this long has gone. But it cannot call until it
/// has the last answer, which may still be on its way.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// A call that is not allowed ends the connection. Trust is asked about once the answer is there, since a server that is
/// just starting does not know yet whom it has shut out.
pub(super) async fn serve(
    session: SessionId,
    link: Link,
    is_allowed: impl Fn(&OperatorCall) -> bool,
    is_trusted: impl Fn() -> bool,
    inbox: &Inbox,
) {
    let (mut answers, mut calls) = link.split::<OperatorAnswer, OperatorCall>(CALL_BYTES_MAX);
    let mut idle_max = IDLE_MAX;
    let mut prefers_json = false;
    while let Ok(call) = calls.receive_unless_silent(idle_max).await
        && is_allowed(&call)
    {
        if let OperatorCall::PreferJson = call {
            prefers_json = true;
            continue;
        }
        let (reply, answer) = oneshot::channel();
        inbox.post_from_caller(Input::Operator(session, call, reply), 0).await;
        let Ok(answer) = answer.await else { break };
        if !is_trusted() {
            break;
        }
        let answer = if prefers_json { in_json_if_report(answer) } else { answer };
        idle_max = IDLE_MAX + time_on_a_thin_link(answers.queue(&answer));
        if !matches!(timeout(idle_max, answers.flush()).await, Ok(Ok(()))) {
            break;
        }
    }
    inbox.post_from_caller(Input::Ended(session), 0).await;
}

fn in_json_if_report(answer: OperatorAnswer) -> OperatorAnswer {
    match answer {
        OperatorAnswer::Health(..) | OperatorAnswer::Inquiry(Finding::Contacts(_)) => {
            OperatorAnswer::Json(serde_json::to_string(&answer).expect("a report's maps have plain keys"))
        }
        other => other,
    }
}
