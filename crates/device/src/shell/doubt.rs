//! A device takes no receipt, row, right or topology from a server until a second one has countersigned the connection.
//!
//! The other end may be a thief with the key of a server that was shut out while the device was away. A member that reaches
//! no other server looks the same, and is not believed either. It could have given no receipt and no new cut.

use std::sync::Arc;

use seamline_core::{Distrust, Incarnation, ServerId, Topology};
use seamline_link::{Activity, COUNTERSIGNING_SERVERS_MIN, Dialer, LinkError, Spare};

use super::connections::Halves;

/// What a device knows of its cluster when it dials.
pub(super) struct Doubt {
    servers: usize,
    incarnation: Incarnation,
    distrust: Arc<Distrust>,
}

impl Doubt {
    pub fn new(topology: &Topology) -> Self {
        let Topology { servers, incarnation, distrust, .. } = topology;
        Self { servers: servers.len(), incarnation: *incarnation, distrust: distrust.clone() }
    }

    /// Connects to a server that can be believed.
    pub async fn connect(
        &self,
        dialer: &Dialer,
        spare: Option<Spare>,
        server: ServerId,
        address: &str,
        activity: &Activity,
    ) -> Result<Halves, LinkError> {
        if self.servers < COUNTERSIGNING_SERVERS_MIN {
            return dialer.connect_noting(server, address, activity).await;
        }
        let (sender, receiver, signer) = match spare {
            Some(spare) => dialer.connect_countersigned_by(spare, address, activity).await?,
            None => dialer.connect_countersigned(server, address, activity).await?,
        };
        let (issuer, generation) = receiver.key_of(server);
        // A server of a later incarnation may have been restored alone, and only tells the device of that restore.
        let is_excused = receiver.incarnation() > Some(self.incarnation);
        match signer {
            Ok(_) if self.distrust.covers_key(issuer, generation) => Err(LinkError::Alone(Vec::new())),
            _ if is_excused => Ok((sender, receiver)),
            Ok(signer) if signer.incarnation != self.incarnation => Err(LinkError::Untrusted(
                "the cluster was restored from a backup, and that server is from before".into(),
            )),
            Ok(signer) if self.distrust.covers(signer) => Err(LinkError::Alone(Vec::new())),
            _ => signer.map(|_| (sender, receiver)),
        }
    }
}
