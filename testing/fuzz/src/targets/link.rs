//! Tokens, certificates and credentials, and what a stranger can send to a server's port on loopback.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use seamline_core::codec::{decode, encode};
use seamline_core::limits::FRAME_BYTES_MAX;
use seamline_core::protocol::ToServer;
use seamline_core::{Incarnation, Role, ServerId};
use seamline_link::{
    Acceptor, Application, Authority, Credentials, DeviceKey, Dialer, Enrolled, Proxy, ServerIdentity,
    ShownToken, Token, enrol,
};
use serde::ser::{Serialize, SerializeTuple, Serializer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, copy, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::ring;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::Target;
use crate::cluster::{home, topology};
use crate::input::tagged;

pub const LINK: Target = Target { name: "link", seeds, run };

const TEXT: u8 = 0;
const TOKEN: u8 = 1;
const ENROLLED: u8 = 2;
const CERTIFICATE: u8 = 3;
const HANDSHAKE: u8 = 4;
const APPLICATION: u8 = 5;
const FRAMES: u8 = 6;
const ANSWER: u8 = 7;

/// The name in the first server's certificate.
const SERVER_NAME: &str = "1.server.seamline.invalid";

/// How [`Credentials`] are encoded: the root, the chain and the key.
type Certificates = (Vec<u8>, Vec<Vec<u8>>, Vec<u8>);

/// Encoded as just its bytes.
struct Raw(Vec<u8>);

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

struct Port {
    runtime: Runtime,
    listener: TcpListener,
    authority: Authority,
    identity: ServerIdentity,
    acceptor: Acceptor,
    connector: TlsConnector,
    token: Token,
}

static PORT: LazyLock<Port> = LazyLock::new(|| Port::open().expect("loopback works"));
static DEVICE: LazyLock<Enrolled> = LazyLock::new(|| {
    with_enrolment(async |token| enrol(&token, &DeviceKey::generate(), None).await)
        .expect("the token is good")
});

/// Does work that enrols one device, with the token that it is given.
pub fn with_enrolment<T>(work: impl AsyncFnOnce(Token) -> T) -> T {
    PORT.runtime.block_on(async { tokio::join!(work(PORT.token.clone()), PORT.serve(APPLICATION)) }).0
}

impl Port {
    #[allow(deprecated, reason = "it is the provider that seamline-link uses")]
    fn open() -> Result<Self, Box<dyn std::error::Error>> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        let (authority, mut topology) = (Authority::generate(), topology(1));
        let address = listener.local_addr()?.to_string();
        topology.servers.values_mut().for_each(|server| server.address.clone_from(&address));
        let expires = SystemTime::now() + Duration::from_secs(30 * 86_400);
        let token = authority.token(&topology, "till", home(), Role::Member, expires)?;
        let identity = authority.server_identity(ServerId(1), Incarnation::FIRST);
        let mut roots = RootCertStore::empty();
        roots.add(certificates(identity.credentials()).0.into())?;
        let builder = ClientConfig::builder_with_provider(ring::default_provider().into());
        let mut config = builder
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.alpn_protocols = vec![seamline_link::protocol(seamline_core::Format::LATEST)];
        let (acceptor, connector) = (Acceptor::new(&identity)?, Arc::new(config).into());
        Ok(Self { runtime, listener, authority, identity, acceptor, connector, token })
    }

    async fn serve(&self, kind: u8) -> Option<()> {
        let (stream, _) = self.listener.accept().await.ok()?;
        // Otherwise closed connections would use up the machine's ports.
        stream.set_zero_linger().ok()?;
        let (_, link) = self.acceptor.accept(stream).await.ok()?;
        if kind == APPLICATION {
            let application = Application::receive(link, &self.identity, SystemTime::now()).await.ok()?;
            return application.answer(Ok(topology(1))).await.ok();
        }
        let (_sender, mut receiver) = link.split::<(), ToServer>(FRAME_BYTES_MAX);
        loop {
            receiver.receive().await.ok()?;
        }
    }

    /// Answers an enrolment with a frame that holds these bytes.
    async fn answer(&self, bytes: &[u8]) -> Option<()> {
        let (stream, _) = self.listener.accept().await.ok()?;
        stream.set_zero_linger().ok()?;
        let (_, link) = self.acceptor.accept(stream).await.ok()?;
        let (mut sender, mut receiver) = link.split::<Raw, (ShownToken, Vec<u8>)>(FRAME_BYTES_MAX);
        receiver.receive().await.ok()?;
        sender.send(&Raw(bytes.to_vec())).await.ok()?;
        receiver.receive().await.ok().map(drop)
    }

    async fn call(&self, kind: u8, bytes: &[u8]) {
        let address = self.listener.local_addr().expect("it is bound");
        let stream = TcpStream::connect(address).await.expect("it listens");
        stream.set_nodelay(true).expect("it is open");
        if kind == HANDSHAKE {
            send(stream, bytes).await.ok();
        } else {
            let name = SERVER_NAME.try_into().expect("it is a DNS name");
            send(self.connector.connect(name, stream).await.expect("strangers may call"), bytes).await.ok();
        }
    }
}

async fn send(mut stream: impl AsyncRead + AsyncWrite + Unpin, bytes: &[u8]) -> std::io::Result<u64> {
    stream.write_all(bytes).await?;
    stream.shutdown().await?;
    copy(&mut stream, &mut sink()).await
}

fn certificates(credentials: &Credentials) -> Certificates {
    decode(&encode(credentials)).expect("that is how credentials are encoded")
}

fn frame(body: Vec<u8>) -> Vec<u8> {
    [(body.len() as u32).to_be_bytes().into(), body].concat()
}

fn seeds() -> Vec<Vec<u8>> {
    let (_private, public): (Vec<u8>, Vec<u8>) =
        decode(&encode(&DeviceKey::generate())).expect("that is how a key is encoded");
    vec![
        tagged(TEXT, PORT.token.to_string()),
        tagged(TEXT, PORT.authority.to_pem()),
        tagged(TEXT, PORT.identity.to_pem()),
        tagged(TEXT, "socks5://user:password@127.0.0.1:1080"),
        tagged(TOKEN, encode(PORT.token.shown())),
        tagged(ENROLLED, encode(&*DEVICE)),
        tagged(CERTIFICATE, &certificates(&DEVICE.credentials).1[0]),
        tagged(HANDSHAKE, [22, 3, 1, 0, 4, 1, 0, 0, 0]),
        tagged(APPLICATION, frame(encode(&(PORT.token.shown(), public)))),
        tagged(ANSWER, encode(&Ok::<_, ()>((certificates(&DEVICE.credentials).1, &DEVICE.topology)))),
        tagged(FRAMES, [ToServer::Heartbeat, ToServer::Applied(1)].map(|it| frame(encode(&it))).concat()),
    ]
}

fn run(input: &[u8]) {
    match input {
        [TEXT, text @ ..] => {
            let text = String::from_utf8_lossy(text);
            text.parse::<Token>().ok();
            text.parse::<Proxy>().ok();
            Authority::from_pem(&text).ok();
            ServerIdentity::from_pem(&text).map(|identity| Acceptor::new(&identity)).ok();
        }
        [TOKEN, bytes @ ..] => {
            let text = PORT.token.to_string();
            let (secret, _) = text.split_once('.').expect("a token has two parts");
            let token = format!("{secret}.{}", BASE64_URL_SAFE_NO_PAD.encode(bytes)).parse().ok();
            drop(token.map(|token| Dialer::for_enrolment(&token, None)));
        }
        [ENROLLED, bytes @ ..] => {
            if let Ok(Enrolled { credentials, .. }) = decode(bytes) {
                credentials.identity();
                Dialer::new(&credentials, None).ok();
            }
        }
        [ANSWER, bytes @ ..] => {
            let key = DeviceKey::generate();
            let both = async { tokio::join!(enrol(&PORT.token, &key, None), PORT.answer(bytes)) };
            if let Ok(Enrolled { credentials, .. }) = PORT.runtime.block_on(both).0 {
                credentials.identity();
                Dialer::new(&credentials, None).ok();
            }
        }
        [CERTIFICATE, bytes @ ..] => drop(DEVICE.credentials.renewed(bytes)),
        &[kind @ (HANDSHAKE | APPLICATION | FRAMES), ref bytes @ ..] => {
            PORT.runtime.block_on(async { tokio::join!(PORT.serve(kind), PORT.call(kind, bytes)) });
        }
        _ => {}
    }
}
