//! What the holder of an operator's certificate may do. It is judged at each call, so a revocation ends open connections too.
//!
//! Looking and backing up are lists of what is allowed, so a new kind of call needs the power to run the cluster.

use seamline_core::{Format, Incarnation};
use seamline_link::{EnrolRefusal, Power, Terms, unix_seconds};
use tokio::sync::oneshot;

use super::today;
use crate::shell::{Inbox, Input};
use crate::{AccessOrder, DeviceCall, Inquiry, OperatorCall, Order};

/// What the store knows of a deputy.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Word {
    /// Any ruling on its id ends it, so `reinstate` revives none.
    pub is_revoked: bool,
    /// None unless the server serves. Its disk may be old or empty, and lack a revocation.
    pub format: Option<Format>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Denial {
    /// Another server may know.
    #[error("this server cannot tell yet")]
    Unsure,
    #[error("this operator's certificate has been revoked: ask for a new one")]
    Revoked,
    #[error("this operator's certificate has expired: ask for a new one")]
    Expired,
    #[error("this operator's certificate ended when the cluster was restored: ask for a new one")]
    Restored,
    #[error("operators' certificates need format 36: run `seamline cluster finalize` with authority.pem")]
    NotFinalized,
    #[error("that needs the power `{0}`, and this operator's certificate has only `{1}`")]
    Beyond(Power, Power),
    #[error("that needs authority.pem, and no operator's certificate can do it")]
    RootOnly,
}

/// Judges a call at a server of this incarnation.
pub(super) async fn judge(
    deputy: Terms,
    call: &OperatorCall,
    incarnation: Incarnation,
    inbox: &Inbox,
) -> Result<(), Denial> {
    match check(deputy, incarnation, inbox).await {
        // Whoever is on call must be able to see why a server does not serve, and what only a removed one has. These show no row.
        Err(Denial::Unsure) if is_about_health(call) => Ok(()),
        standing => standing.and_then(|()| permit(deputy.power, call)),
    }
}

/// Judges a token that a deputy has made.
pub(super) async fn judge_token(
    deputy: Terms,
    incarnation: Incarnation,
    inbox: &Inbox,
) -> Result<(), EnrolRefusal> {
    check(deputy, incarnation, inbox).await.map_err(|denial| match denial {
        Denial::Unsure | Denial::NotFinalized => EnrolRefusal::Unavailable,
        // The device asks the other hosts too, whose clocks may differ.
        Denial::Expired | Denial::Restored => EnrolRefusal::Expired,
        Denial::Revoked | Denial::Beyond(..) | Denial::RootOnly => EnrolRefusal::DeputyEnded,
    })
}

async fn check(deputy: Terms, incarnation: Incarnation, inbox: &Inbox) -> Result<(), Denial> {
    let (reply, word) = oneshot::channel();
    inbox.post_from_caller(Input::Deputy(deputy.id, reply), 0).await;
    // A server whose disk has failed drops the question.
    let word = word.await.unwrap_or(Word { is_revoked: false, format: None });
    standing(deputy, word, incarnation, unix_seconds(today()))
}

fn standing(deputy: Terms, word: Word, incarnation: Incarnation, unix_s: u64) -> Result<(), Denial> {
    match word.format {
        _ if deputy.incarnation < incarnation => Err(Denial::Restored),
        _ if unix_s >= deputy.expires_unix_s => Err(Denial::Expired),
        _ if word.is_revoked => Err(Denial::Revoked),
        // A server that a restore has left behind hears of no later revocation.
        _ if deputy.incarnation > incarnation => Err(Denial::Unsure),
        None => Err(Denial::Unsure),
        Some(format) if format < Format::V36 => Err(Denial::NotFinalized),
        Some(_) => Ok(()),
    }
}

fn is_about_health(call: &OperatorCall) -> bool {
    use OperatorCall::{Health, PreferJson, Provenance};
    matches!(
        call,
        Health
            | PreferJson
            | Provenance
            | OperatorCall::Order(Order::Show)
            | OperatorCall::Inquiry(Inquiry::Overview | Inquiry::Held | Inquiry::Cut(_))
    )
}

fn permit(power: Power, call: &OperatorCall) -> Result<(), Denial> {
    use DeviceCall::{Holders, Roster, Undelivered, Unheard, Unsold};
    let needed = match call {
        _ if call.only_looks() || is_about_health(call) => Power::Look,
        OperatorCall::Devices(_, Roster | Holders(..) | Unsold(..) | Unheard | Undelivered) => Power::Look,
        OperatorCall::Backup(_) => Power::Backup,
        // Devices bring these back after a restore, on the strength of the root's seal.
        OperatorCall::Order(
            Order::AddScope(..)
            | Order::AddStockScope(..)
            | Order::AddSealedScope(..)
            | Order::Access(AccessOrder::SetRoles(_) | AccessOrder::SetSealedRoles(_)),
        ) => return Err(Denial::RootOnly),
        _ => Power::Run,
    };
    if power >= needed { Ok(()) } else { Err(Denial::Beyond(needed, power)) }
}

#[cfg(test)]
mod tests {
    use seamline_core::DeviceId;

    use super::*;

    #[test]
    fn a_deputy_counts_only_at_a_serving_server_of_its_incarnation_and_of_format_36() {
        let (own, later) = (Incarnation(5), Incarnation(6));
        let deputy = Terms { id: DeviceId(1), power: Power::Run, incarnation: own, expires_unix_s: 100 };
        let word = |is_revoked, format| Word { is_revoked, format };
        let good = word(false, Some(Format::V36));
        assert_eq!(standing(deputy, good, own, 99), Ok(()));
        assert_eq!(standing(deputy, good, own, 100), Err(Denial::Expired));
        assert_eq!(standing(deputy, good, later, 99), Err(Denial::Restored));
        assert_eq!(standing(Terms { incarnation: later, ..deputy }, good, own, 99), Err(Denial::Unsure));
        assert_eq!(standing(deputy, word(false, None), own, 99), Err(Denial::Unsure));
        assert_eq!(standing(deputy, word(true, None), own, 99), Err(Denial::Revoked));
        assert_eq!(standing(deputy, word(false, Some(Format::V35)), own, 99), Err(Denial::NotFinalized));
    }
}
