//! How a device trades a token for a certificate.
//!
//! ```text
//! device (no certificate yet)                  a host of its home
//!   token as shown, public key    ──▶          checks the signature and the expiry
//!                                              has the seam bind the token to that key, unless another has it
//!                                 ◀──          certificate, topology
//!   endorses its badge
//! ```
//!
//! The device trusts the root in its token, so it shows the token to nobody outside the cluster. If the
//! answer is lost it asks again, at any host, and the same key gets a certificate again.
//!
//! A host may have been shut out since the token was made. So if the root says that its servers all can, a second one must
//! countersign the connection before the token is shown.

use std::time::Duration;

use rcgen::SubjectPublicKeyInfo;
use seamline_core::limits::time_on_a_thin_link;
use seamline_core::rights::Enrolment;
use seamline_core::{Issuance, ServerId, Topology, codec};
use seamline_platform::time::SystemTime;
use seamline_platform::timer::timeout;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::notary::Endorsement;
use crate::signature::SecretKey;
use crate::tls::{DIAL_SILENCE_MAX, HANDSHAKE_TIME_MAX, STRANGER_SILENCE_MAX};
use crate::token::WarrantChain;
use crate::{Activity, COUNTERSIGNING_SERVERS_MIN, ShownToken, Standing, Terms, Token, certificate};
use crate::{
    Credentials, DeviceKey, Dialer, InvalidCredentials, Link, LinkError, Proxy, Sender, ServerIdentity,
};

/// All that a caller without a certificate can make a server read.
const REQUEST_BYTES_MAX: usize = 8 << 10;
/// How long a device waits for its answer to begin, or to go on, once its request has had time to arrive.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Request {
    token: ShownToken,
    public_key: Vec<u8>,
}

type Answer = Result<(Vec<Vec<u8>>, Topology), EnrolRefusal>;

/// What a device must keep once it has joined.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolled {
    /// What it connects with.
    pub credentials: Credentials,
    /// The cluster's layout.
    pub topology: Topology,
    /// What its [notary](crate::Notary) signs under.
    pub endorsement: Endorsement,
}

impl Enrolled {
    /// Endorses the badge that a server has given in answer to this token. The token is not needed again.
    pub fn new(
        token: &Token,
        credentials: Credentials,
        topology: Topology,
    ) -> Result<Self, InvalidCredentials> {
        let badge = credentials.chain.first().and_then(|own| certificate::badge(own));
        let badge = badge.ok_or_else(|| InvalidCredentials::because("there is no badge"))?;
        let endorsement = token.endorse(badge, SecretKey::load(&credentials.key)?.public());
        Ok(Self { credentials, topology, endorsement })
    }
}

/// Why a server did not enrol a device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum EnrolRefusal {
    #[error("a caller without a certificate may only ask to enrol, with a token and a key")]
    Malformed,
    #[error("the token was not made by this cluster")]
    Forged,
    #[error(
        "the token has expired, or the cluster has been restored since it was made, or has lost its hosts: ask for a new one"
    )]
    Expired,
    #[error("another device has already used this token: ask for a new one")]
    Used,
    #[error("the server cannot enrol devices just now")]
    Unavailable,
    #[error("the token's home scope is not in this cluster")]
    UnknownHome,
    #[error("the token has been revoked: ask for a new one")]
    Revoked,
    #[error(
        "the operator's certificate that made this token has been revoked, or has ended: ask for a new token"
    )]
    DeputyEnded,
}

/// Why [`enrol`] failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum EnrolError {
    #[error(transparent)]
    Refused(EnrolRefusal),
    #[error("no server could enrol this device, so try again later: {0}")]
    Unreachable(String),
    #[error("{}", LinkError::Version)]
    Version,
    #[error(transparent)]
    Credentials(#[from] InvalidCredentials),
}

/// Joins the token's cluster, trying each of its hosts once. Only [`EnrolError::Unreachable`] is worth a retry.
pub async fn enrol(token: &Token, key: &DeviceKey, proxy: Option<&Proxy>) -> Result<Enrolled, EnrolError> {
    let dialer = Dialer::for_enrolment(token, proxy.cloned())?;
    let request = Request { token: token.shown().clone(), public_key: key.public.clone() };
    let hosts = token.hosts();
    let first = rand::random_range(0..hosts.len().max(1));
    let (mut failures, mut has_expired) = (Vec::new(), false);
    let mut other_releases = 0;
    for (host, address) in hosts.iter().cycle().skip(first).take(hosts.len()) {
        match ask(&dialer, (*host, address), token, &request).await {
            Ok(Ok((chain, topology))) => {
                let credentials =
                    Credentials { root: token.root().to_vec(), chain, key: key.private.clone() };
                return Ok(Enrolled::new(token, credentials, topology)?);
            }
            // That host's clock may be wrong, so the others get their say.
            Ok(Err(EnrolRefusal::Expired)) => has_expired = true,
            Ok(Err(refusal @ EnrolRefusal::Unavailable)) => failures.push(format!("{address}: {refusal}")),
            Ok(Err(refusal)) => return Err(EnrolError::Refused(refusal)),
            Err(error) => {
                other_releases += usize::from(matches!(error, LinkError::Version));
                failures.push(format!("{address}: {error}"));
            }
        }
    }
    Err(if has_expired {
        EnrolError::Refused(EnrolRefusal::Expired)
    } else if other_releases == hosts.len() {
        EnrolError::Version
    } else {
        EnrolError::Unreachable(failures.join("; "))
    })
}

async fn ask(
    dialer: &Dialer,
    (host, address): (ServerId, &str),
    token: &Token,
    request: &Request,
) -> Result<Answer, LinkError> {
    let needs_second = token.hosts().len() >= COUNTERSIGNING_SERVERS_MIN;
    let (mut sender, mut receiver) = if needs_second {
        let activity = Activity::default();
        let connecting = dialer.connect_countersigned(host, address, &activity);
        let (sender, receiver, signer) = activity.unless_silent(DIAL_SILENCE_MAX, connecting).await??;
        // The cluster may have been restored onto one server.
        if receiver.incarnation() > Some(token.incarnation()) {
            return Ok(Err(EnrolRefusal::Expired));
        }
        if signer?.incarnation != token.incarnation() {
            return Err(LinkError::Untrusted("it is from before the cluster was restored".into()));
        }
        (sender, receiver)
    } else {
        dialer.connect(host, address).await?
    };
    let bytes = sender.queue(request);
    sender.flush().await?;
    receiver.receive_unless_silent(MESSAGE_TIMEOUT + time_on_a_thin_link(bytes)).await
}

/// The server's end of an enrolment, once the token has proved good. Whether it is unused is still open.
pub struct Application<'a> {
    enrolment: Enrolment,
    key: SubjectPublicKeyInfo,
    warrant: WarrantChain,
    hosts: Vec<ServerId>,
    server: &'a ServerIdentity,
    sender: Sender<Answer>,
}

/// The cluster's verdict on an [`Application`]: the layout for the new device, or why it may not join.
pub type Admission = Result<Topology, EnrolRefusal>;

impl<'a> Application<'a> {
    /// Reads and checks a [`crate::Caller::Stranger`]'s request. A bad one is refused here.
    pub async fn receive(
        link: Link,
        server: &'a ServerIdentity,
        now: SystemTime,
    ) -> Result<Self, EnrolRefusal> {
        Self::receive_after(None, link, server, now).await
    }

    /// The same, for a caller that may wait for this server's standing before it shows its token.
    pub async fn receive_after(
        standing: Option<Standing>,
        link: Link,
        server: &'a ServerIdentity,
        now: SystemTime,
    ) -> Result<Self, EnrolRefusal> {
        let (mut sender, mut receiver) = link.split::<Answer, Request>(REQUEST_BYTES_MAX);
        if let Some(standing) = standing {
            sender.queue_encoded(&codec::encode(&standing));
            sender.flush().await.map_err(|_| EnrolRefusal::Unavailable)?;
        }
        let examined =
            match timeout(HANDSHAKE_TIME_MAX, receiver.receive_unless_silent(STRANGER_SILENCE_MAX)).await {
                Ok(Ok(request)) => examine(&request, server, now).map(|it| (it, request.token.host_ids())),
                // The link may be better next time.
                Ok(Err(LinkError::TimedOut)) | Err(_) => Err(EnrolRefusal::Unavailable),
                _ => Err(EnrolRefusal::Malformed),
            };
        match examined {
            Ok(((enrolment, key, warrant), hosts)) => {
                Ok(Self { enrolment, key, warrant, hosts, server, sender })
            }
            Err(refusal) => {
                sender.send(&Err(refusal)).await.ok();
                Err(refusal)
            }
        }
    }

    /// What the cluster must record before the device gets its certificate.
    pub fn enrolment(&self) -> &Enrolment {
        &self.enrolment
    }

    /// The hosts that the token's home had when it was made.
    pub fn hosts(&self) -> &[ServerId] {
        &self.hosts
    }

    /// The deputy that made the token, if one did. The server must judge whether that has ended.
    pub fn deputy(&self) -> Option<Terms> {
        self.warrant.appointment.map(|appointment| appointment.terms)
    }

    /// Gives the device its certificate, or the refusal.
    pub async fn answer(mut self, admission: Admission) -> Result<(), LinkError> {
        let answer = admission.map(|topology| (self.chain(&topology), topology));
        let bytes = self.sender.queue(&answer);
        timeout(MESSAGE_TIMEOUT + time_on_a_thin_link(bytes), self.sender.close()).await?
    }

    fn chain(&self, topology: &Topology) -> Vec<Vec<u8>> {
        let identity = &self.enrolment.identity;
        let issuance = Issuance {
            issued_unix_s: self.enrolment.certified_unix_s,
            edition: topology.roles.edition(identity.role),
            next_edition: topology.next_edition(),
        };
        let badge = self.server.badge((identity, issuance), &self.key);
        self.server.certify_device((identity, self.warrant), issuance, badge, &self.key)
    }
}

fn examine(
    Request { token, public_key }: &Request,
    server: &ServerIdentity,
    now: SystemTime,
) -> Result<(Enrolment, SubjectPublicKeyInfo, WarrantChain), EnrolRefusal> {
    if !token.is_signed_by(&server.credentials().root) {
        return Err(EnrolRefusal::Forged);
    }
    if token.has_expired(now, server.incarnation()) {
        return Err(EnrolRefusal::Expired);
    }
    let key = SubjectPublicKeyInfo::from_der(public_key).map_err(|_| EnrolRefusal::Malformed)?;
    let (identity, key_hash) = (token.identity().clone(), Sha256::digest(public_key).into());
    // Only the server's store knows the terms.
    let (issuers, terms, certified_unix_s) =
        ([server.issuer()].into(), [].into(), token.certified_unix_s(now));
    Ok((Enrolment { identity, key_hash, issuers, terms, certified_unix_s }, key, token.warrant()))
}
