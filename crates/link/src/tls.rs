//! Mutual TLS 1.3, in which each end trusts only its own cluster's root.
//!
//! No clock takes part. Handhelds boot in 1970 and servers drift, and neither may cut a device off from
//! its outbox's only way out. So certificates are always checked as of one fixed date, on which all are valid.
//! Whether a device's is too old is for its session to judge, which can still take its outbox.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group;
use rustls::pki_types::{ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use seamline_core::limits::{DEVICE_RECORD_BYTES_MAX, FRAME_BYTES_MAX};
use seamline_core::{Format, Incarnation, Issuer, Negotiated, ServerId, codec};
use seamline_platform::net::TcpStream;
use seamline_platform::timer::timeout;
use serde::de::DeserializeOwned;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::activity::Socket;
use crate::frame::Opening;
use crate::signature::PublicKey;
use crate::{
    Activity, AddressBook, Caller, Credentials, InvalidCredentials, Link, LinkError, Proxy, Receiver, Sender,
    ServerIdentity,
};
use crate::{Spare, Standing, Token, Transport, certificate, countersignature, spare};

/// The name of a format in the handshake (ALPN), which agrees one before any message is read.
pub fn protocol(format: Format) -> Vec<u8> {
    format!("seamline/{format}").into()
}

fn format_named(name: &[u8]) -> Option<Format> {
    Format::spoken().find(|&format| protocol(format) == name)
}

/// How long a caller waits for the next bytes of a handshake, unless it has a limit of its own.
pub(crate) const DIAL_SILENCE_MAX: Duration = Duration::from_secs(10);
/// The same for a server. On the thinnest link one packet takes 12 s, and it may be lost.
pub(crate) const STRANGER_SILENCE_MAX: Duration = Duration::from_secs(60);
/// How long a server lets a stranger trickle a handshake, or a request to enrol. Either has about 2 kB.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(180);
/// A spare may have died unnoticed, so after this long a handshake starts beside it. Sooner would give a busy server both.
const SPARE_HEAD_START: Duration = Duration::from_secs(1);

/// What a caller may ask for beside its formats.
const REQUESTS: [&[u8]; 2] = [countersignature::REQUEST, spare::REQUEST];

/// A connection's halves, and the other server that has countersigned it.
type Countersigned<Sent, Received> = (Sender<Sent>, Receiver<Received>, Result<Issuer, LinkError>);

#[derive(Debug)]
struct FixedDate;

impl TimeProvider for FixedDate {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(2_000_000_000)))
    }
}

fn caller_verifier(root: &[u8]) -> Result<Arc<dyn ClientCertVerifier>, InvalidCredentials> {
    let builder = WebPkiClientVerifier::builder_with_provider(root_store(root)?, provider());
    builder.allow_unauthenticated().build().map_err(InvalidCredentials::because)
}

/// Whether a handshake with a server would pass the credentials' chain.
pub(crate) fn is_certified(credentials: &Credentials) -> bool {
    let (chain, verifier) = (credentials.tls_chain(), caller_verifier(&credentials.root));
    let (Some((own, issuers)), Ok(verifier), Some(now)) =
        (chain.split_first(), verifier, FixedDate.current_time())
    else {
        return false;
    };
    verifier.verify_client_cert(own, issuers, now).is_ok()
}

/// Makes connections to the cluster's servers.
#[derive(Clone)]
pub struct Dialer {
    connector: TlsConnector,
    root: Arc<[u8]>,
    credentials: Option<Arc<Credentials>>,
    proxy: Option<Proxy>,
    addresses: AddressBook,
}

impl Dialer {
    /// A dialer that proves itself with `credentials`.
    pub fn new(credentials: &Credentials, proxy: Option<Proxy>) -> Result<Self, InvalidCredentials> {
        Self::trusting(&credentials.root, Some(credentials), proxy)
    }

    /// A dialer with no certificate yet, which trusts the cluster that made `token`.
    pub fn for_enrolment(token: &Token, proxy: Option<Proxy>) -> Result<Self, InvalidCredentials> {
        let dialer = Self::trusting(token.root(), None, proxy)?;
        dialer.addresses.set_web_url(token.web_url());
        Ok(dialer)
    }

    fn trusting(
        root: &[u8],
        credentials: Option<&Credentials>,
        proxy: Option<Proxy>,
    ) -> Result<Self, InvalidCredentials> {
        let builder = ClientConfig::builder_with_details(provider(), Arc::new(FixedDate))
            .with_protocol_versions(&[&TLS13])
            .map_err(InvalidCredentials::because)?
            .with_root_certificates(root_store(root)?);
        let mut config = match credentials {
            Some(credentials) => builder
                .with_client_auth_cert(credentials.tls_chain(), credentials.tls_key())
                .map_err(InvalidCredentials::because)?,
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols = Format::spoken().map(protocol).collect();
        config.resumption = Resumption::disabled();
        config.max_fragment_size =
            credentials.and_then(Credentials::identity).map(|_| DEVICE_RECORD_BYTES_MAX);
        Ok(Self {
            connector: Arc::new(config).into(),
            root: root.into(),
            credentials: credentials.cloned().map(Arc::new),
            proxy,
            addresses: AddressBook::default(),
        })
    }

    /// Whether the cluster was founded by release 0.1.0 or 0.2.0.
    pub fn is_from_before_format_35(&self) -> bool {
        certificate::is_from_before_format_35(&self.root)
    }

    /// The same dialer, for links of no earlier format than `oldest`. At first a dialer offers every format that is spoken.
    pub fn at_least(&self, oldest: Format) -> Self {
        self.offering(Format::spoken().filter(|&format| format >= oldest).map(protocol).collect())
    }

    /// The same dialer, which names every format up to `latest`. If a server picks one that is not spoken, the handshake fails.
    pub fn at_most(&self, latest: Format) -> Self {
        self.offering(Format::ALL.into_iter().filter(|&format| format <= latest).map(protocol).collect())
    }

    pub(crate) fn offering(&self, alpn_protocols: Vec<Vec<u8>>) -> Self {
        let mut config = ClientConfig::clone(self.connector.config());
        config.alpn_protocols = alpn_protocols;
        Self { connector: Arc::new(config).into(), ..self.clone() }
    }

    /// The same dialer, which also tries whatever a book knows of each server.
    pub fn with_addresses(self, addresses: AddressBook) -> Self {
        Self { addresses, ..self }
    }

    /// The same dialer with a renewed certificate; none if that is not for this device and key.
    pub fn renewed(&self, certificate: &[u8]) -> Option<Self> {
        let renewed =
            Self::new(&self.credentials.as_ref()?.renewed(certificate)?, self.proxy.clone()).ok()?;
        Some(renewed.with_addresses(self.addresses.clone()))
    }

    /// Connects to `address`, and checks that `server` is who answers.
    ///
    /// The server checks the caller one flight later, so [`LinkError::Refused`] comes from the first receive.
    pub async fn connect<Sent, Received>(
        &self,
        server: ServerId,
        address: &str,
    ) -> Result<(Sender<Sent>, Receiver<Received>), LinkError> {
        let activity = Activity::default();
        activity.unless_silent(DIAL_SILENCE_MAX, self.connect_noting(server, address, &activity)).await?
    }

    /// The same with no limit on time, for a caller that judges by the connection's `activity`. That begins when the
    /// other machine takes the call.
    pub async fn connect_noting<Sent, Received>(
        &self,
        server: ServerId,
        address: &str,
        activity: &Activity,
    ) -> Result<(Sender<Sent>, Receiver<Received>), LinkError> {
        Ok(self.shake(None, server, address, activity).await?.split(FRAME_BYTES_MAX))
    }

    /// The same, which also says what other server has [countersigned](ServerIdentity::countersign), or else [`LinkError::Alone`].
    pub async fn connect_countersigned<Sent, Received: DeserializeOwned>(
        &self,
        server: ServerId,
        address: &str,
        activity: &Activity,
    ) -> Result<Countersigned<Sent, Received>, LinkError> {
        let link = self.shake(Some(countersignature::REQUEST), server, address, activity).await?;
        self.await_countersignature(link, server).await
    }

    /// Makes a connection for [`Self::connect_countersigned_by`] to use later.
    pub async fn connect_spare(&self, server: ServerId, address: &str) -> Result<Spare, LinkError> {
        let activity = Activity::default();
        let shaking = self.shake(Some(spare::REQUEST), server, address, &activity);
        Spare::new(server, activity.unless_silent(DIAL_SILENCE_MAX, shaking).await??)
    }

    /// As [`Self::connect_countersigned`] to the spare's server, but with no handshake unless the spare fails or is silent.
    pub async fn connect_countersigned_by<Sent, Received: DeserializeOwned>(
        &self,
        spare: Spare,
        address: &str,
        activity: &Activity,
    ) -> Result<Countersigned<Sent, Received>, LinkError> {
        let server = spare.server;
        let mut by_spare =
            pin!(async { self.await_countersignature(spare.begin(activity).await?, server).await });
        let is_silent = match timeout(SPARE_HEAD_START, &mut by_spare).await {
            Ok(Ok(connection)) => return Ok(connection),
            ended => ended.is_err(),
        };
        tokio::select! {
            biased;
            Ok(connection) = by_spare, if is_silent => Ok(connection),
            outcome = self.connect_countersigned(server, address, activity) => outcome,
        }
    }

    async fn await_countersignature<Sent, Received: DeserializeOwned>(
        &self,
        link: Link,
        server: ServerId,
    ) -> Result<Countersigned<Sent, Received>, LinkError> {
        let challenge = link.challenge();
        let (sender, mut receiver) = link.split(FRAME_BYTES_MAX);
        let unproven = || LinkError::Alone(Vec::new());
        let Some(challenge) = challenge else { return Ok((sender, receiver, Err(unproven()))) };
        let root = PublicKey::of_certificate(&self.root);
        let signer = match codec::decode(&receiver.receive_encoded().await?)? {
            Standing::Countersigned(bytes) => root
                .and_then(|root| countersignature::signer(&bytes, server, challenge, root))
                .ok_or_else(unproven),
            Standing::Alone(members) => Err(LinkError::Alone(members)),
        };
        Ok((sender, receiver, signer))
    }

    async fn shake(
        &self,
        request: Option<&[u8]>,
        server: ServerId,
        address: &str,
        activity: &Activity,
    ) -> Result<Link, LinkError> {
        let mut protocols = self.connector.config().alpn_protocols.clone();
        protocols.extend(request.map(Vec::from));
        let connector = &self.offering(protocols).connector;
        let name = ServerName::try_from(certificate::server_name(server)).expect("it is a DNS name");
        let name = &name;
        let shake = move |stream: TcpStream| async move {
            activity.note();
            let socket = Socket { stream: stream.into(), activity: activity.clone() };
            let stream = connector.connect(name.clone(), socket).await?;
            agreed(stream.into(), Some(Format::LATEST), request)
        };
        self.addresses.reach(server, address, self.proxy.as_ref(), shake).await
    }
}

/// Takes a server's incoming connections.
#[derive(Clone)]
pub struct Acceptor {
    /// For each format that the cluster may be at.
    configs: BTreeMap<Format, Arc<ServerConfig>>,
    incarnation: Incarnation,
    root: PublicKey,
}

impl Acceptor {
    /// An acceptor that proves itself as `identity`.
    pub fn new(identity: &ServerIdentity) -> Result<Self, InvalidCredentials> {
        let credentials = identity.credentials();
        let mut config = ServerConfig::builder_with_details(provider(), Arc::new(FixedDate))
            .with_protocol_versions(&[&TLS13])
            .map_err(InvalidCredentials::because)?
            .with_client_cert_verifier(caller_verifier(&credentials.root)?)
            .with_single_cert(credentials.tls_chain(), credentials.tls_key())
            .map_err(InvalidCredentials::because)?;
        config.send_tls13_tickets = 0;
        let config_at = |cluster| {
            let (reached, ahead): (Vec<_>, Vec<_>) = Format::spoken().partition(|&it| it <= cluster);
            let mut config = config.clone();
            config.alpn_protocols = reached.into_iter().rev().chain(ahead).map(protocol).collect();
            (cluster, Arc::new(config))
        };
        let root = PublicKey::of_certificate(&credentials.root)
            .ok_or_else(|| InvalidCredentials::because("the root's key is not P-256"))?;
        Ok(Self {
            configs: Format::spoken().map(config_at).collect(),
            incarnation: identity.incarnation(),
            root,
        })
    }

    /// Shakes hands for a cluster of the latest format, and says who called.
    pub async fn accept(&self, stream: TcpStream) -> Result<(Caller, Link), LinkError> {
        self.accept_at(Format::LATEST, stream.into()).await
    }

    /// The same for a cluster of any spoken format. The link gets the latest that both the caller and the cluster have. It gets
    /// a later one only if the caller [offers no other](Dialer::at_least), and it is for the server to judge that.
    pub async fn accept_at(
        &self,
        cluster: Format,
        mut stream: Transport,
    ) -> Result<(Caller, Link), LinkError> {
        stream.socket().set_nodelay(true)?;
        let activity = Activity::default();
        let socket = Socket { stream, activity: activity.clone() };
        let handshake = async {
            let start = LazyConfigAcceptor::new(Default::default(), socket).await?;
            let hello = start.client_hello();
            let names = || hello.alpn().into_iter().flatten();
            let offered = names().filter_map(format_named).max();
            let request = REQUESTS.into_iter().find(|&request| names().any(|name| name == request));
            agreed(start.into_stream(self.configs[&cluster].clone()).await?.into(), offered, request)
        };
        let link = activity.unless_silent(STRANGER_SILENCE_MAX, handshake).await??;
        let Some(chain @ [certificate, ..]) = link.0.get_ref().1.peer_certificates() else {
            return Ok((Caller::Stranger, link));
        };
        let untrusted = |reason: &str| LinkError::Untrusted(reason.to_owned());
        let caller = Caller::named_by(chain).ok_or_else(|| untrusted("its certificate names nobody"))?;
        // A server sends only on links that it dialled, so this keeps two incarnations apart both ways.
        if matches!(caller, Caller::Server(_))
            && certificate::incarnation(certificate) != Some(self.incarnation)
        {
            return Err(untrusted("it is a server of another incarnation of the cluster"));
        }
        match &caller {
            Caller::Observer(issuer) if issuer.incarnation != self.incarnation => {
                Err(untrusted("it is a console of another incarnation of the cluster"))
            }
            Caller::Device(device) if !device.warrant.is_for(&device.identity, self.root) => {
                Err(untrusted("the cluster's authority has made no token for such a device"))
            }
            _ => Ok((caller, link)),
        }
    }
}

/// TLS itself fails if the two ends offer different protocols, but not if one offers none.
fn agreed(
    stream: TlsStream<Socket>,
    offered: Option<Format>,
    request: Option<&[u8]>,
) -> Result<Link, LinkError> {
    let agreed = stream.get_ref().1.alpn_protocol().and_then(format_named);
    let (agreed, offered) = agreed.zip(offered).ok_or(LinkError::Version)?;
    let opening = match request {
        None => Opening::Plain,
        Some(spare::REQUEST) => Opening::Spare,
        Some(_) => countersignature::challenge(&stream, None).map_or(Opening::Plain, Opening::Challenged),
    };
    Ok(Link(stream, Negotiated { agreed, offered }, opening))
}

/// The ciphers of every TLS connection.
#[allow(
    deprecated,
    reason = "ring has no post-quantum key exchange, but it is small and builds for any handheld"
)]
pub fn provider() -> Arc<CryptoProvider> {
    // The default's first choice is P-384, which is most of a handshake's cost. It adds nothing to keys of P-256.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() };
    if seamline_platform::IS_BROWSER {
        // WebAssembly has no instructions for AES.
        provider
            .cipher_suites
            .sort_by_key(|it| it.suite() != rustls::CipherSuite::TLS13_CHACHA20_POLY1305_SHA256);
    }
    Arc::new(provider)
}

fn root_store(root: &[u8]) -> Result<Arc<RootCertStore>, InvalidCredentials> {
    let mut store = RootCertStore::empty();
    store.add(root.into()).map_err(InvalidCredentials::because)?;
    Ok(Arc::new(store))
}
