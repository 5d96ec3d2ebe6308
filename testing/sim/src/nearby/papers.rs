//! Stand-ins for certificates, whose real signatures are random. Pens and pages are signed as in the product.

use seamline_core::{
    Binding, Bytes, DeviceId, EditionId, Identity, Incarnation, Issuer, KeyPrint, Revocation, ServerId, codec,
};
use seamline_device::Signatory;
use seamline_nearby::{Neighbour, Papers};

const SEAL: &[u8] = b"the authority's";
/// About what a passport's signatures take.
const PROOF_BYTES: usize = 600;

/// The papers of one device. Anybody could forge them, and no simulated thief does.
pub struct PlainPapers(pub Identity);

impl PlainPapers {
    /// What a handshake would say of the device.
    pub fn neighbour(&self) -> Neighbour {
        let Identity { device, home, role, .. } = self.0;
        let signatory = Signatory {
            device,
            home,
            role,
            edition: EditionId::default(),
            issuer: Issuer { server: ServerId(1), incarnation: Incarnation::FIRST },
            key: KeyPrint([0; 10]),
            binding: Binding([0; 12]),
            token_incarnation: Incarnation::FIRST,
        };
        Neighbour { identity: self.0.clone(), signatory }
    }

    /// A revocation that passes for the authority's.
    pub fn revocation(device: DeviceId, number: u32) -> Revocation {
        Revocation { device, number, seal: Bytes::from_static(SEAL) }
    }
}

impl Papers for PlainPapers {
    fn sign_pen(&self, key: [u8; 32]) -> Bytes {
        codec::encode(&(self.neighbour(), key, vec![0_u8; PROOF_BYTES])).into()
    }

    fn verify_pen(&self, signed: &[u8]) -> Option<(Neighbour, [u8; 32])> {
        codec::decode_front(signed).ok().map(|(pen, _)| pen)
    }

    fn is_true(&self, revocation: &Revocation) -> bool {
        revocation.seal == SEAL
    }
}
