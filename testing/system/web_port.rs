//! Servers take devices through WebSockets, by themselves and behind nginx. A bridge stands in for the browser here, and the
//! festival example's tests use real ones.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use seamline_core::ServerId;
use seamline_device::{Device, Options};
use seamline_link::{Proxy, Token};
use seamline_operator::ClusterDirectory;
use seamline_server::shell::OperatorCall;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, client_async};
use tokio_util::either::Either;

use crate::harness::*;

/// The limit on open files under which the servers run. A quarter of it is for the strangers of each port.
const FILES_MAX: usize = 512;
const HOST: &str = "tills.example.com";

type WebSocket = WebSocketStream<Either<TcpStream, TlsStream<TcpStream>>>;

/// Where a browser would open a WebSocket.
#[derive(Clone)]
struct Door {
    address: SocketAddr,
    path: String,
    /// The outer certificate that it trusts, if there is one.
    trusted: Option<CertificateDer<'static>>,
}

impl Door {
    async fn open(&self) -> anyhow::Result<WebSocket> {
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        let outer = match &self.trusted {
            None => Either::Left(stream),
            Some(certificate) => {
                let mut roots = rustls::RootCertStore::empty();
                roots.add(certificate.clone())?;
                let config = rustls::ClientConfig::builder_with_provider(seamline_link::provider())
                    .with_safe_default_protocol_versions()?
                    .with_root_certificates(roots)
                    .with_no_client_auth();
                Either::Right(TlsConnector::from(Arc::new(config)).connect(HOST.try_into()?, stream).await?)
            }
        };
        Ok(client_async(format!("ws://{HOST}{}", self.path), outer).await?.0)
    }

    /// Carries a device's bytes as a browser's device does.
    async fn carry(self, mut device: TcpStream) -> anyhow::Result<()> {
        device.set_nodelay(true)?;
        let ((mut from_device, mut to_device), (mut sent, mut received)) =
            (device.split(), self.open().await?.split());
        let up = async {
            let mut bytes = vec![0; 16 << 10];
            while let count @ 1.. = from_device.read(&mut bytes).await? {
                sent.send(Message::binary(bytes[..count].to_vec())).await?;
            }
            Ok(sent.close().await?)
        };
        let down = async {
            while let Some(message) = received.next().await {
                to_device.write_all(&message?.into_data()).await?;
            }
            Ok(())
        };
        tokio::select! {
            ended = up => ended,
            ended = down => ended,
        }
    }
}

/// A proxy that takes whatever is dialled at a server's address through that server's door.
async fn through(cluster: &Cluster, doors: &BTreeMap<u16, Door>) -> (Network, Proxy) {
    let mut servers = BTreeMap::new();
    for (&server, door) in doors {
        let (bridge, door) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), door.clone());
        servers.insert(cluster.address(server), (server, bridge.local_addr().unwrap()));
        tokio::spawn(async move {
            while let Ok((device, _)) = bridge.accept().await {
                tokio::spawn(door.clone().carry(device));
            }
        });
    }
    let network = Network::start(servers).await;
    let proxy = network.url_for("browser").parse().unwrap();
    (network, proxy)
}

/// A cluster whose servers have these arguments besides `--web`, and the door of each.
async fn start(arguments: impl FnOnce(&Cluster) -> &'static str) -> (Cluster, BTreeMap<u16, Door>) {
    let (mut cluster, mut doors) = (Cluster::configure(3).await, BTreeMap::new());
    let arguments = arguments(&cluster);
    for server in 1..=3 {
        let [address, _] = free_addresses();
        let mut limited = Command::new("prlimit");
        limited.arg(format!("--nofile={FILES_MAX}")).arg(SEAMLINE);
        limited.args(cluster.server_command(server).as_std().get_args()).args(arguments.split_whitespace());
        limited.args(["--found", &format!("--web={address}")]).current_dir(cluster.path("."));
        cluster.spawn(server, &mut limited);
        doors.insert(server, Door { address, path: "/".into(), trusted: None });
    }
    cluster.until_all_serve().await;
    (cluster, doors)
}

/// Writes a new outer certificate and its key.
fn certify(cluster: &Cluster) {
    let certified = rcgen::generate_simple_self_signed([HOST.to_owned()]).unwrap();
    fs::write(cluster.path("fullchain.pem"), certified.cert.pem()).unwrap();
    fs::write(cluster.path("privkey.pem"), certified.signing_key.serialize_pem()).unwrap();
}

fn certificate(cluster: &Cluster) -> Option<CertificateDer<'static>> {
    Some(CertificateDer::from_pem_file(cluster.path("fullchain.pem")).unwrap())
}

/// Enrols a device through some doors. Several megabytes then pass each way, between it and a device that calls the main port.
async fn trade_through(cluster: &Cluster, doors: &BTreeMap<u16, Door>) -> (Device, Network) {
    let (network, proxy) = through(cluster, doors).await;
    let token = cluster.token("browser", north()).await;
    let options = Options { proxy: Some(proxy), ..Options::new(cluster.path("browser")).token(token) };
    let (browser, native) = (Device::open(options).await.unwrap(), cluster.device("native", north()).await);
    hold_everything(&browser).await;
    for (writer, reader) in [(&browser, &native), (&native, &browser)] {
        let values: Vec<Vec<u8>> = (0..30).map(|_| (0..100_000).map(|_| rand::random()).collect()).collect();
        let key = |number| format!("{}/{number}", writer.identity().name);
        for (number, value) in values.iter().enumerate() {
            writer.transact(|tx| tx.put(north(), &key(number), value.clone())).await.unwrap();
        }
        for (number, value) in values.iter().enumerate() {
            let read = || reader.read(|view| view.get(north(), &key(number))).unwrap();
            eventually("a row to arrive", async || read().is_some_and(|it| it == value)).await;
        }
    }
    (browser, network)
}

async fn is_hung_up_on(mut socket: WebSocket) {
    in_time("a hang-up", async { while let Some(Ok(_)) = socket.next().await {} }).await;
}

#[tokio::test]
async fn a_device_enrols_syncs_and_fails_over_through_websockets() {
    let (mut cluster, doors) = start(|_| "").await;
    let (browser, _network) = trade_through(&cluster, &doors).await;
    eventually("a server", async || browser.status().unwrap().server.is_some()).await;
    cluster.kill(browser.status().unwrap().server.map_or(1, |server| server.0)).await;
    in_time("a receipt", bump(&browser, north(), "sold").await.received()).await.unwrap();
}

#[tokio::test]
async fn a_server_shows_the_outer_certificate_and_takes_up_its_renewal() {
    let (cluster, mut doors) = start(|cluster| {
        certify(cluster);
        "--web-certificate fullchain.pem --web-key privkey.pem"
    })
    .await;
    doors.values_mut().for_each(|door| door.trusted = certificate(&cluster));
    trade_through(&cluster, &doors).await;

    fs::write(cluster.path("privkey.pem"), "half of a renewal").unwrap();
    doors[&1].open().await.unwrap();
    let files = "--web 127.0.0.1:0 --web-certificate fullchain.pem --web-key privkey.pem";
    assert_fails(cluster.server_command(1).args(files.split(' ')), "cannot use privkey.pem").await;

    certify(&cluster);
    Door { trusted: certificate(&cluster), ..doors[&1].clone() }.open().await.unwrap();
    assert!(doors[&1].open().await.is_err());
}

#[tokio::test]
async fn the_port_takes_no_operator_and_no_message_that_a_device_would_not_send() {
    let (cluster, doors) = start(|_| "").await;
    let (_network, proxy) = through(&cluster, &doors).await;
    for (proxy, is_answered) in [(None, true), (Some(proxy), false)] {
        let dialer = ClusterDirectory(&cluster.path(".")).dialer(proxy).unwrap();
        let address = cluster.address(1).to_string();
        let (mut sender, mut receiver) = dialer.connect::<_, ()>(ServerId(1), &address).await.unwrap();
        sender.send(&OperatorCall::Health).await.ok();
        assert_eq!(in_time("an answer or a hang-up", receiver.receive_encoded()).await.is_ok(), is_answered);
    }

    // Each would otherwise wait for minutes: the first is the start of a handshake.
    let large = [&[22, 3, 1, 64, 0][..], &[0; 40_000]].concat();
    let pings = vec![Message::Ping("".into()); 100];
    for messages in [vec![Message::binary(large)], vec![Message::text("\x16")], pings] {
        let mut socket = doors[&1].open().await.unwrap();
        for message in messages {
            socket.send(message).await.ok();
        }
        is_hung_up_on(socket).await;
    }
}

/// No message ever ends, so none is counted as empty.
#[tokio::test]
async fn a_caller_that_sends_only_empty_frames_is_cut_off() {
    const BEGINNING: [u8; 6] = [0x02, 0x80, 0, 0, 0, 0];
    const CONTINUATION: [u8; 6] = [0x00, 0x80, 0, 0, 0, 0];
    /// Several times what the two ends' socket buffers hold.
    const SENT_BYTES_MAX: usize = 64 << 20;

    let (_cluster, doors) = start(|_| "").await;
    let mut socket = doors[&1].open().await.unwrap();
    socket.send(Message::binary(vec![22, 3, 1, 64, 0])).await.unwrap();
    socket.get_mut().write_all(&BEGINNING).await.unwrap();
    let frames = CONTINUATION.repeat(10_000);
    let mut sent_bytes = 0;
    while socket.get_mut().write_all(&frames).await.is_ok() {
        sent_bytes += frames.len();
        assert!(sent_bytes < SENT_BYTES_MAX, "the server reads empty frames without end");
    }
}

/// nginx with the shipped configuration, and the doors that it has.
async fn start_nginx(cluster: &Cluster, doors: &BTreeMap<u16, Door>) -> (Child, BTreeMap<u16, Door>) {
    let ([address, _], directory) = (free_addresses(), cluster.path("."));
    certify(cluster);
    let mut site = include_str!("../../deploy/nginx.conf")
        .replace("443", &address.to_string())
        .replace("/etc/seamline", directory.to_str().unwrap());
    for (server, door) in doors {
        site = site.replace(&format!("10.0.0.{server}:7402"), &door.address.to_string());
    }
    let temporary =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path {it};"));
    let config = format!(
        "daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {{ worker_connections 4096; }}
        http {{ access_log off; {} {site} }}",
        temporary.concat()
    );
    fs::write(cluster.path("nginx.conf"), config).unwrap();
    // Debian has it in a folder that is only on root's path.
    let program = if fs::exists("/usr/sbin/nginx").unwrap() { "/usr/sbin/nginx" } else { "nginx" };
    let mut nginx = Command::new(program);
    nginx.args(["-e", "nginx.log", "-c", "nginx.conf", "-p"]).arg(directory).stdin(Stdio::null());
    let nginx = nginx.kill_on_drop(true).spawn().expect("`scripts/install-prerequisites nginx` installs it");
    let door = |&server| {
        (server, Door { address, path: format!("/seamline/{server}"), trusted: certificate(cluster) })
    };
    let doors: BTreeMap<_, _> = doors.keys().map(door).collect();
    eventually("nginx to start", async || doors[&1].open().await.is_ok()).await;
    (nginx, doors)
}

#[tokio::test]
async fn behind_nginx_idle_strangers_at_the_one_address_keep_nobody_out() {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard).unwrap();
    let (cluster, doors) = start(|_| "").await;
    let (_nginx, doors) = start_nginx(&cluster, &doors).await;

    let mut idle = Vec::new();
    for door in doors.values() {
        for _ in 0..FILES_MAX + 20 {
            idle.extend(in_time("an upgrade or a refusal", door.open()).await);
        }
    }
    assert!(idle.len() >= 3 * FILES_MAX / 4, "every lobby is full");
    trade_through(&cluster, &doors).await;
    for server in 1..=3 {
        assert!(!cluster.log(server).contains("cannot accept"), "{}", cluster.log(server));
        assert_eq!(cluster.report(server).await.unwrap().disk.failures, 0);
    }
}

#[tokio::test]
async fn a_token_for_a_browser_has_the_url_also_after_the_configuration_is_rewritten() {
    let cluster = Cluster::start(3).await;
    let token = || cluster.command("token", "--cluster . --home north --name till --role member --browser");
    assert_fails(&mut token(), "web_url = ").await;
    let config = cluster.secret("cluster.toml");
    fs::write(cluster.path("cluster.toml"), format!("web_url = \"https://a\"\n{config}")).unwrap();
    assert_fails(&mut token(), "wss://HOST/PATH").await;
    fs::write(cluster.path("cluster.toml"), format!("web_url = \"wss://a/{{id}}\"\n{config}")).unwrap();
    fs::write(cluster.path("roles.toml"), SHIPPED_ROLES).unwrap();
    cluster.order("set-roles roles.toml").await;

    let token: Token = output_of(&mut token()).await.parse().unwrap();
    let (server, address) = &token.hosts()[0];
    assert_eq!(token.web_url().unwrap().of(*server, address).unwrap(), format!("wss://a/{server}"));
    assert!(cluster.token("native", north()).await.web_url().is_none());
    cluster.bare_device("till", token.clone()).await.close().await;
    assert_eq!(seamline_link::AddressBook::open(&cluster.path("till")).web_url().as_ref(), token.web_url());
}
