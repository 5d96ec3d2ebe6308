//! A connection whose handshake is done, and that waits for the day when a device's own server fails. Since format 37.
//!
//! Until the device *begins* it, a spare carries nothing, and proves nothing that could go stale: the server judges the
//! device's certificate, and has the connection [countersigned](crate::countersignature), only then. The device begins it with a
//! random number, which is part of the challenge. So no server can have had it countersigned before it was shut out.

use seamline_core::{Format, ServerId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frame::Opening;
use crate::{Activity, Link, LinkError, countersignature};

/// A caller says that its connection is a spare by offering this protocol, which is never agreed, after its formats.
pub(crate) const REQUEST: &[u8] = b"seamline-spare";

type Nonce = [u8; 16];

/// The device's end. [`Dialer::connect_countersigned_by`](crate::Dialer::connect_countersigned_by) begins it.
pub struct Spare {
    pub(crate) server: ServerId,
    link: Link,
}

impl Spare {
    pub(crate) fn new(server: ServerId, link: Link) -> Result<Self, LinkError> {
        // An older server has taken it for a session.
        if link.negotiated().agreed < Format::V37 {
            Err(LinkError::Version)
        } else {
            Ok(Self { server, link })
        }
    }

    /// Returns once it is of no more use. Safe to cancel.
    pub async fn until_closed(&mut self) {
        self.link.0.read_u8().await.ok();
    }

    pub(crate) async fn begin(self, activity: &Activity) -> Result<Link, LinkError> {
        let (mut link, nonce) = (self.link, rand::random::<Nonce>());
        link.0.get_mut().0.activity = activity.clone();
        link.0.write_all(&nonce).await?;
        link.0.flush().await?;
        link.challenge_with(&nonce)?;
        Ok(link)
    }
}

impl Link {
    /// Whether the caller keeps it as a spare, and has [yet to begin](Self::until_begun).
    pub fn is_spare(&self) -> bool {
        matches!(self.2, Opening::Spare)
    }

    /// Waits for the caller to begin a spare, which then has its [challenge](Self::challenge).
    pub async fn until_begun(&mut self) -> Result<(), LinkError> {
        let mut nonce = Nonce::default();
        self.0.read_exact(&mut nonce).await?;
        self.challenge_with(&nonce)
    }

    fn challenge_with(&mut self, nonce: &Nonce) -> Result<(), LinkError> {
        let challenge = countersignature::challenge(&self.0, Some(nonce)).ok_or(LinkError::Closed)?;
        self.2 = Opening::Challenged(challenge);
        Ok(())
    }
}
