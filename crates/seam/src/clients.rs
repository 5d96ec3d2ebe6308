//! Who waits at this server's desks, and how an answer reaches each.

use std::collections::BTreeMap;

use seamline_cluster::{Action, EnrolError, SessionId, Wait};
use seamline_core::Moment;
use seamline_core::protocol::{RequestId, ToDevice};
use seamline_core::rights::{Claim, ClaimId, Refusal};
use seamline_escrow::Claimant;

use super::message::Answer;
use crate::Context;

/// Who is waiting for an answer.
pub(super) enum Client {
    /// With the time at which the claim was taken in.
    Claim(SessionId, ClaimId, Moment),
    /// For a claim on a slice. It has the device's own claim, which goes to the root unless that one is granted.
    Slice(SessionId, Claimant, Claim, Moment),
    Stock(SessionId, RequestId),
    Enrol(SessionId),
    /// A cancellation, which is answered by a right, like a grant.
    Nobody,
}

/// Tells clients their answers, and returns the claims that slices did not meet.
pub(super) fn reply(
    replies: Vec<(Client, Option<Answer>)>,
    is_open: impl Fn(SessionId) -> bool,
    context: &mut Context,
) -> Vec<(SessionId, Claimant, Claim, Moment)> {
    let mut passed_on = Vec::new();
    let mut refusals = BTreeMap::<SessionId, Vec<_>>::new();
    for reply in replies {
        if let (Client::Claim(.., taken_at), _) | (Client::Slice(.., taken_at), Some(Answer::Granted)) = reply
        {
            context.output.probe.waited(Wait::ClaimToAnswer, context.now - taken_at);
        }
        match reply {
            (Client::Claim(session, id, _), Some(Answer::Refused(refusal))) => {
                refusals.entry(session).or_default().push((id, refusal));
            }
            (Client::Claim(session, id, _), None) => {
                refusals.entry(session).or_default().push((id, Refusal::Unavailable));
            }
            // A slice that is only slow may still grant it. Nobody is waiting, and the device will ask again.
            (Client::Slice(_, _, claim, _), None) if claim.want.count() == 0 => {}
            (Client::Slice(session, claimant, claim, taken_at), Some(Answer::Refused(_)) | None)
                if is_open(session) =>
            {
                passed_on.push((session, claimant, claim, taken_at));
            }
            (Client::Stock(session, id), Some(Answer::Stock(outcome))) if is_open(session) => {
                context.tell_device(session, ToDevice::Stock(id, outcome));
            }
            (Client::Enrol(session), Some(Answer::Enrolled(is_theirs))) => {
                let outcome = if is_theirs { Ok(()) } else { Err(EnrolError::TokenUsed) };
                context.actions.push(Action::Enrolled(session, outcome));
            }
            // A grant is answered by its right. Whatever else is left unanswered is safe to ask again.
            _ => {}
        }
    }
    for (session, refused) in refusals.into_iter().filter(|(session, _)| is_open(*session)) {
        context.tell_device(session, ToDevice::Refused(refused));
    }
    passed_on
}
