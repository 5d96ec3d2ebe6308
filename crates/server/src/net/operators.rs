//! An operator's connection, or an observer's: one call at a time, each with its answer.

use std::time::Duration;

use seamline_cluster::SessionId;
use seamline_core::limits::time_on_a_thin_link;
use seamline_core::{Format, Incarnation};
use seamline_link::{Link, Terms};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::deputies::{self, Denial};
use crate::shell::{Inbox, Input};
use crate::{DeviceAnswer, Finding, OperatorAnswer, OperatorCall};

/// The largest call names a position in every lane that there has ever been.
const CALL_BYTES_MAX: usize = 4 << 20;
/// An operator's command calls several times a second, so one that is silent for this long has gone. But it cannot call until it
/// has the last answer, which may still be on its way.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// A call that is not allowed ends the connection. A `deputy`, which comes with the server's incarnation, is told why.
///
/// Trust is asked about once the answer is there, since a server that is
/// just starting does not know yet whom it has shut out.
pub(super) async fn serve(
    session: SessionId,
    link: Link,
    is_allowed: impl Fn(&OperatorCall) -> bool,
    deputy: Option<(Terms, Incarnation)>,
    is_trusted: impl Fn() -> bool,
    inbox: &Inbox,
) {
    let callers_latest = link.negotiated().offered;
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
        if let Some((terms, incarnation)) = deputy
            && let Err(denial) = deputies::judge(terms, &call, incarnation, inbox).await
        {
            if denial != Denial::Unsure {
                tracing::info!(operator = %terms.id, %denial, "refused an operator's call");
                answers.queue(&OperatorAnswer::Denied(denial.to_string()));
                timeout(IDLE_MAX, async { tokio::join!(answers.close(), calls.drain()) }).await.ok();
            }
            break;
        }
        let (reply, answer) = oneshot::channel();
        inbox.post_from_caller(Input::Operator(session, call, reply), 0).await;
        let Ok(answer) = answer.await else { break };
        if !is_trusted() {
            break;
        }
        let answer = with_readable_reason(answer, callers_latest);
        let answer = if prefers_json { in_json_if_report(answer, callers_latest) } else { answer };
        idle_max = IDLE_MAX + time_on_a_thin_link(answers.queue(&answer));
        if !matches!(timeout(idle_max, answers.flush()).await, Ok(Ok(()))) {
            break;
        }
    }
    inbox.post_from_caller(Input::Ended(session), 0).await;
}

/// A caller cannot read a reason that came after its own latest format.
fn with_readable_reason(answer: OperatorAnswer, callers_latest: Format) -> OperatorAnswer {
    match answer {
        OperatorAnswer::Inquiry(Finding::Receipts(Some(Err(shortfall)))) => {
            OperatorAnswer::Inquiry(Finding::Receipts(Some(Err(shortfall.readable_at(callers_latest)))))
        }
        OperatorAnswer::Devices(DeviceAnswer::Refused(refusal)) => {
            OperatorAnswer::Devices(DeviceAnswer::Refused(refusal.readable_at(callers_latest)))
        }
        other => other,
    }
}

/// A caller cannot read a report that names a format after its own latest.
fn in_json_if_report(mut answer: OperatorAnswer, callers_latest: Format) -> OperatorAnswer {
    let formats = match &mut answer {
        OperatorAnswer::Health(status, _) => vec![&mut status.formats.current, &mut status.formats.latest],
        OperatorAnswer::Inquiry(Finding::Contacts(contacts)) => {
            contacts.iter_mut().flat_map(|contact| &mut contact.format).collect()
        }
        _ => return answer,
    };
    formats.into_iter().for_each(|format| *format = callers_latest.min(*format));
    OperatorAnswer::Json(serde_json::to_string(&answer).expect("a report's maps have plain keys"))
}
