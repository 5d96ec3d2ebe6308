//! Links between two devices of one site, with no server.
//!
//! ```text
//! caller                                              acceptor
//!   TLS 1.3, with a certificate that says nothing
//!   a MAC of the session, under the site's secret  ──▶
//!                                                  ◀──  its passport, signed for this session
//!   its passport, signed for this session          ──▶
//! ```
//!
//! TLS shows an acceptor's certificate to whoever calls, and a device's has its name, role and home. So the devices prove
//! themselves inside the session instead, each by signing the session's exported key (RFC 9266) with the key and the badge
//! of its certificate. A proof is good for one end of one session, so whoever sits between two devices can use neither.
//!
//! The site's secret comes of the root certificate, which only a token or an enrolment gives. It hides passports from
//! strangers, and grants nothing: a revoked device still has it.

use std::net::SocketAddr;
use std::sync::Arc;

use ring::hmac;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::version::TLS13;
use rustls::{ClientConfig, DigitallySignedStruct, ServerConfig, SignatureScheme};
use seamline_core::{Bytes, Identity, Negotiated, Revocation, codec};
use seamline_platform::net::TcpStream;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::activity::Socket;
use crate::credentials::generate_key;
use crate::frame::Opening;
use crate::notary::Keys;
use crate::signature::PublicKey;
use crate::tls::provider;
use crate::token::{Warrant, WarrantChain};
use crate::{
    Activity, Caller, Enrolled, InvalidCredentials, Link, LinkError, Notary, Proxy, Signatory, proxy,
};

/// The handshake's name (ALPN) for what neighbours say to each other.
const PROTOCOL: &[u8] = b"seamline-nearby/1";
const SESSION_LABEL: &[u8] = b"EXPORTER-Channel-Binding";
const CALLER_PURPOSE: &str = "$nearby caller";
const ACCEPTOR_PURPOSE: &str = "$nearby acceptor";
/// About twice what a passport takes.
const PROOF_BYTES_MAX: usize = 2 << 10;

/// What a device shows to its neighbours, and checks theirs with. Unlike a [`Notary`]'s badge, it proves a name too.
pub struct Passport {
    notary: Notary,
    keys: Keys,
    identity: Identity,
    warrant: WarrantChain,
    root: PublicKey,
    site_secret: hmac::Key,
}

/// Whose a [`Passport`] is. The device may have been revoked since.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbour {
    /// The device.
    pub identity: Identity,
    /// Its badge.
    pub signatory: Signatory,
}

/// Makes and takes one device's calls to its neighbours. Neither has a limit on time here.
pub struct Doorway {
    passport: Arc<Passport>,
    proxy: Option<Proxy>,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Passport {
    /// The passport of a device that has enrolled.
    pub fn new(enrolled: &Enrolled) -> Result<Self, InvalidCredentials> {
        let credentials = &enrolled.credentials;
        let (Some(Caller::Device(certificate)), Some(root)) =
            (credentials.holder(), PublicKey::of_certificate(&credentials.root))
        else {
            return Err(InvalidCredentials::because("the certificate is not a device's"));
        };
        let secret = codec::encode(&(PROTOCOL, &credentials.root, certificate.identity.home));
        let notary = Notary::new(enrolled)?;
        Ok(Self {
            keys: notary.keys().ok_or_else(|| InvalidCredentials::because("the badge is damaged"))?,
            notary,
            identity: certificate.identity,
            warrant: certificate.warrant,
            root,
            site_secret: hmac::Key::new(hmac::HMAC_SHA256, &secret),
        })
    }

    /// Signs a statement, as [`Notary::sign`] does.
    pub fn sign(&self, purpose: &str, statement: &[u8]) -> Vec<u8> {
        let mut contents = codec::encode(&(&self.identity.name, self.warrant.own, statement));
        contents.extend(self.warrant.appointment.iter().flat_map(codec::encode));
        codec::encode(&(self.keys, self.notary.sign(purpose, &contents)))
    }

    /// Returns a statement and its signer, if that is a device of the same site.
    pub fn verify<'a>(&self, purpose: &str, signed: &'a [u8]) -> Option<(Neighbour, &'a [u8])> {
        let (keys, signed) = codec::decode(signed).ok()?;
        let (signatory, contents) = self.notary.verify_with(keys, purpose, signed)?;
        let ((name, warrant, statement), rest) =
            codec::decode_front::<(String, Warrant, &[u8])>(contents).ok()?;
        let warrant = warrant.with(if rest.is_empty() { None } else { Some(codec::decode(rest).ok()?) });
        let identity = Identity { name, ..signatory.identity() };
        (identity.home == self.identity.home && warrant.is_for(&identity, self.root))
            .then_some((Neighbour { identity, signatory }, statement))
    }

    /// As [`Notary::is_true`].
    pub fn is_true(&self, revocation: &Revocation) -> bool {
        self.notary.is_true(revocation)
    }

    /// A mark on some public text, by which only the cluster's own devices can tell that it is this site's.
    pub fn site_mark(&self, text: &str) -> u64 {
        let mac = hmac::sign(&self.site_secret, &codec::encode(&("mark", text)));
        u64::from_le_bytes(std::array::from_fn(|index| mac.as_ref()[index]))
    }
}

impl Doorway {
    /// A doorway that proves itself with `passport`.
    pub fn new(passport: Arc<Passport>, proxy: Option<Proxy>) -> Result<Self, InvalidCredentials> {
        let mut client = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(InvalidCredentials::because)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ProvedLater(
                provider().signature_verification_algorithms,
            )))
            .with_no_client_auth();
        client.alpn_protocols = vec![PROTOCOL.into()];
        client.resumption = Resumption::disabled();

        let key = generate_key();
        let blank =
            rcgen::CertificateParams::default().self_signed(&key).map_err(InvalidCredentials::because)?;
        let mut server = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(InvalidCredentials::because)?
            .with_no_client_auth()
            .with_single_cert(vec![blank.der().clone()], PrivatePkcs8KeyDer::from(key.serialize_der()).into())
            .map_err(InvalidCredentials::because)?;
        server.alpn_protocols = vec![PROTOCOL.into()];
        server.send_tls13_tickets = 0;
        Ok(Self { passport, proxy, connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    /// Calls an address, and says which of the site's devices answered.
    pub async fn call(&self, address: SocketAddr) -> Result<(Neighbour, Link), LinkError> {
        let stream = proxy::dial(&address.to_string(), self.proxy.as_ref()).await?;
        let socket = Socket { stream: stream.into(), activity: Activity::default() };
        let stream = self.connector.connect(address.ip().into(), socket).await?;
        let session = stream.get_ref().1.export_keying_material([0; 32], SESSION_LABEL, None);
        let session = session.map_err(|_| stranger())?;
        let mut stream = TlsStream::from(stream);
        write_proof(&mut stream, hmac::sign(&self.passport.site_secret, &knock(session)).as_ref()).await?;
        let neighbour = self.check(ACCEPTOR_PURPOSE, session, &read_proof(&mut stream).await?)?;
        write_proof(&mut stream, &self.passport.sign(CALLER_PURPOSE, &session)).await?;
        Ok((neighbour, Link(stream, Negotiated::default(), Opening::Plain)))
    }

    /// Answers a call, and says which of the site's devices made it.
    pub async fn answer(&self, stream: TcpStream) -> Result<(Neighbour, Link), LinkError> {
        stream.set_nodelay(true)?;
        let stream =
            self.acceptor.accept(Socket { stream: stream.into(), activity: Activity::default() }).await?;
        let session = stream.get_ref().1.export_keying_material([0; 32], SESSION_LABEL, None);
        let session = session.map_err(|_| stranger())?;
        let mut stream = TlsStream::from(stream);
        let mac = read_proof(&mut stream).await?;
        hmac::verify(&self.passport.site_secret, &knock(session), &mac).map_err(|_| stranger())?;
        write_proof(&mut stream, &self.passport.sign(ACCEPTOR_PURPOSE, &session)).await?;
        let neighbour = self.check(CALLER_PURPOSE, session, &read_proof(&mut stream).await?)?;
        Ok((neighbour, Link(stream, Negotiated::default(), Opening::Plain)))
    }

    fn check(&self, purpose: &str, session: [u8; 32], proof: &[u8]) -> Result<Neighbour, LinkError> {
        let verified = self.passport.verify(purpose, proof).filter(|(_, statement)| *statement == session);
        verified.map(|(neighbour, _)| neighbour).ok_or_else(stranger)
    }
}

fn knock(session: [u8; 32]) -> Vec<u8> {
    codec::encode(&("knock", session))
}

fn stranger() -> LinkError {
    LinkError::Untrusted("it is not a device of this site".into())
}

async fn write_proof(stream: &mut TlsStream<Socket>, proof: &[u8]) -> Result<(), LinkError> {
    let length = u16::try_from(proof.len()).unwrap_or(u16::MAX);
    stream.write_all(&[&length.to_be_bytes(), proof].concat()).await?;
    Ok(stream.flush().await?)
}

async fn read_proof(stream: &mut TlsStream<Socket>) -> Result<Bytes, LinkError> {
    let bytes = usize::from(stream.read_u16().await?);
    if bytes > PROOF_BYTES_MAX {
        return Err(LinkError::FrameTooLarge { bytes, bytes_max: PROOF_BYTES_MAX });
    }
    let mut proof = vec![0; bytes];
    stream.read_exact(&mut proof).await?;
    Ok(proof.into())
}

/// Takes any certificate whose key has signed the handshake. Nothing is said in such a session until a passport is checked.
#[derive(Debug)]
struct ProvedLater(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for ProvedLater {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
