//! A network that can be switched off: a SOCKS5 proxy that devices dial through. They are not told.

use std::io;
use std::net::Ipv4Addr;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub struct Wifi {
    /// For a device's `--proxy`.
    pub url: String,
    is_on: watch::Sender<bool>,
}

impl Wifi {
    pub async fn start() -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (url, (is_on, switch)) = (format!("socks5://{}", listener.local_addr()?), watch::channel(true));
        tokio::spawn(async move {
            while let Ok((device, _)) = listener.accept().await {
                let mut switch = switch.clone();
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _ = switch.wait_for(|is_on| !is_on) => {}
                        _ = relay(device) => {}
                    }
                });
            }
        });
        Ok(Self { url, is_on })
    }

    pub fn switch(&self, on: bool) {
        self.is_on.send_replace(on);
    }
}

/// RFC 1928, with no authentication, to a port on this machine.
async fn relay(mut device: TcpStream) -> io::Result<()> {
    let [_version, method_count] = device.read_u16().await?.to_be_bytes();
    device.read_exact(&mut vec![0; method_count.into()]).await?;
    device.write_all(&[5, 0]).await?;
    let (_connect_to_ipv4, _address) = (device.read_u32().await?, device.read_u32().await?);
    let mut server = TcpStream::connect((Ipv4Addr::LOCALHOST, device.read_u16().await?)).await?;
    device.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await?;
    device.set_nodelay(true)?;
    server.set_nodelay(true)?;
    copy_bidirectional(&mut device, &mut server).await.map(drop)
}
