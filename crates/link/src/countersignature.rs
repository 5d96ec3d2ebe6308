//! A second server's word that the server which a device has reached still belongs to the cluster.
//!
//! A certificate cannot say that, since a device that has been offline has not heard which servers are shut out. So the
//! server has a peer sign the connection's [`Challenge`], and sends that as its first frame.
//! No member signs for a server that is shut out, so posing as the cluster takes the keys of two. Since format 34.

use seamline_core::{Bytes, Issuer, ServerId, codec};
use serde::{Deserialize, Serialize};
use tokio_rustls::TlsStream;

use crate::notary::Commission;
use crate::signature::{Pair, PublicKey, SecretKey};

/// A caller asks for a countersignature by offering this protocol, which is never agreed, after its formats.
pub(crate) const REQUEST: &[u8] = b"seamline-countersigned";
const PREFIX: &str = "seamline countersignature 1";
/// A smaller cluster must serve with one server, so devices ask it for no countersignature. No cluster shrinks below this.
pub const COUNTERSIGNING_SERVERS_MIN: usize = 3;

/// A number that both ends work out from their handshake, and that no other connection has.
pub type Challenge = [u8; 16];

/// A server's first frame, to a caller that has asked for a countersignature.
#[derive(Debug, Serialize, Deserialize)]
pub enum Standing {
    /// What a peer has [signed](crate::ServerIdentity::countersign).
    Countersigned(Bytes),
    /// No peer answers. These are the members that it knows of, so that a removed server can still show a device the way.
    Alone(Vec<(ServerId, String)>),
}

#[derive(Serialize, Deserialize)]
struct Countersignature {
    key: PublicKey,
    commission: Commission,
    signature: Pair,
}

pub(crate) fn challenge<Socket>(stream: &TlsStream<Socket>, nonce: Option<&[u8]>) -> Option<Challenge> {
    let (challenge, label) = (Challenge::default(), PREFIX.as_bytes());
    match stream {
        TlsStream::Client(stream) => stream.get_ref().1.export_keying_material(challenge, label, nonce).ok(),
        TlsStream::Server(stream) => stream.get_ref().1.export_keying_material(challenge, label, nonce).ok(),
    }
}

pub(crate) fn sign(server: ServerId, challenge: Challenge, commission: Commission, key: &SecretKey) -> Bytes {
    let signature = key.sign(&(PREFIX, server, challenge));
    codec::encode(&Countersignature { key: key.public(), commission, signature }).into()
}

/// The other server that has signed, if one has.
pub(crate) fn signer(
    bytes: &[u8],
    server: ServerId,
    challenge: Challenge,
    root: PublicKey,
) -> Option<Issuer> {
    let Countersignature { key, commission, signature } = codec::decode(bytes).ok()?;
    let is_true = commission.is_for(key, root) && key.has_signed(&(PREFIX, server, challenge), signature);
    (is_true && commission.issuer.server != server).then_some(commission.issuer)
}
