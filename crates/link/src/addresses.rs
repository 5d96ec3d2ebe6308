//! Finding a server whose address may have changed, or whose name no longer resolves.
//!
//! TLS proves who answers, so an address is only a hint, and a wrong one costs time alone. A dial therefore races all that
//! it knows of the server: the address that the cluster has agreed, one that a file or a token suggests, and the IP address
//! at which a name last answered.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use seamline_core::{ServerId, Topology};
use seamline_platform::IS_BROWSER;
use seamline_platform::fs::{self, Permissions, PermissionsExt};
use seamline_platform::net::{TcpStream, lookup_host};

use crate::race::{connect_to_any, race};
use crate::{LinkError, Proxy, WebUrl, proxy};

const FILE_NAME: &str = "addresses";
const NO_WEB_URL: &str =
    "the server has no URL: open the device with a token from `seamline token --browser`";

/// What a dialer knows of the servers' whereabouts, beyond the address that it is asked to call. Clones are the same book.
#[derive(Clone, Default)]
pub struct AddressBook(Arc<Shared>);

#[derive(Default)]
struct Shared {
    entries: Mutex<Entries>,
    /// Locked while the file is written.
    path: Option<Mutex<PathBuf>>,
}

#[derive(Default)]
struct Entries {
    suggested: BTreeMap<ServerId, String>,
    /// The hosts of the last token that had news.
    introduced: Vec<(ServerId, String)>,
    /// Where each server last answered to a name.
    resolved: BTreeMap<ServerId, SocketAddr>,
    /// The address at which each last answered, which is tried first. It is not saved.
    answered: BTreeMap<ServerId, String>,
    /// From the last token that had one.
    web_url: Option<WebUrl>,
}

impl AddressBook {
    /// The book that is kept in a directory. A file that is missing or damaged only leaves the book with fewer hints.
    pub fn open(directory: &Path) -> Self {
        let path = directory.join(FILE_NAME);
        keep_private(&path); // A copy from a backup may have other permissions.
        let entries = Entries::parse(&fs::read_to_string(&path).unwrap_or_default());
        Self(Arc::new(Shared { entries: entries.into(), path: Some(path.into()) }))
    }

    /// Takes the addresses in a configuration file, which is read again at every start.
    pub fn with_members(self, topology: &Topology) -> Self {
        self.entries().suggested =
            topology.servers.iter().map(|(&id, it)| (id, it.address.clone())).collect();
        self
    }

    /// Takes the addresses in a token. Returns whether any is news, so that the book should be [saved](Self::save).
    pub fn suggest(&self, hosts: &[(ServerId, String)]) -> bool {
        let mut entries = self.entries();
        let is_news = hosts.iter().any(|(server, address)| entries.suggested.get(server) != Some(address));
        entries.suggested.extend(hosts.iter().cloned());
        if is_news || entries.introduced.is_empty() {
            entries.introduced = hosts.to_vec();
            return true;
        }
        false
    }

    /// Takes the pattern in a token, if it has one. Returns whether that is news, so that the book should be saved.
    pub fn set_web_url(&self, url: Option<&WebUrl>) -> bool {
        url.is_some_and(|url| self.entries().web_url.replace(url.clone()).as_ref() != Some(url))
    }

    /// What makes a URL of each address, for a browser.
    pub fn web_url(&self) -> Option<WebUrl> {
        self.entries().web_url.clone()
    }

    /// The hosts of the last token that had news. A device may know none of them, not even by id.
    pub fn introduced(&self) -> Vec<(ServerId, String)> {
        self.entries().introduced.clone()
    }

    /// Writes the book to its directory, if it has one, and waits for the disk.
    pub fn save(&self) -> io::Result<()> {
        let Some(path) = &self.0.path else { return Ok(()) };
        let path = path.lock().unwrap_or_else(PoisonError::into_inner);
        let text = self.entries().text();
        fs::replace(&path, &text)
    }

    /// The first connection whose handshake succeeds. `shake` must check that `server` is who answers.
    pub(crate) async fn reach<T, Handshake: Future<Output = Result<T, LinkError>>>(
        &self,
        server: ServerId,
        address: &str,
        proxy: Option<&Proxy>,
        shake: impl Fn(TcpStream) -> Handshake,
    ) -> Result<T, LinkError> {
        let (addresses, remembered) = self.entries().ways_to(server, address);
        let (shake, has_resolved) = (&shake, &AtomicBool::new(false));
        let is_name = |address: &str| proxy.is_none() && address.parse::<SocketAddr>().is_err();
        let remembered = remembered.filter(|_| addresses.iter().any(|address| is_name(address)));
        let ways = addresses.into_iter().map(Way::Address).chain(remembered.map(Way::Remembered));
        let attempts = Vec::from_iter(ways.map(|way| async move {
            match way {
                Way::Address(address) if IS_BROWSER => {
                    let url = self.web_url().and_then(|pattern| pattern.of(server, &address));
                    let url = url.ok_or_else(|| io::Error::other(NO_WEB_URL))?;
                    let link = shake(TcpStream::connect(url).await?).await?;
                    self.note(server, address, None);
                    Ok(link)
                }
                Way::Address(address) if is_name(&address) => {
                    let found = Vec::from_iter(lookup_host(&address).await?);
                    has_resolved.store(true, Ordering::Relaxed);
                    let stream = connect_to_any(found).await?;
                    let resolved = stream.peer_addr()?;
                    let link = shake(stream).await?;
                    self.note(server, address, Some(resolved));
                    Ok(link)
                }
                Way::Address(address) => {
                    let link = shake(proxy::dial(&address, proxy).await?).await?;
                    self.note(server, address, None);
                    Ok(link)
                }
                // The name's own attempt is merely slow, and a second handshake would share its thin link.
                Way::Remembered(_) if has_resolved.load(Ordering::Relaxed) => Err(LinkError::Closed),
                Way::Remembered(resolved) => shake(connect_to_any(vec![resolved]).await?).await,
            }
        }));
        race(attempts).await.unwrap_or(Err(LinkError::Closed))
    }

    fn note(&self, server: ServerId, address: String, resolved: Option<SocketAddr>) {
        let mut entries = self.entries();
        entries.answered.insert(server, address);
        if resolved.is_some_and(|resolved| entries.resolved.insert(server, resolved) != Some(resolved)) {
            let book = self.clone();
            // A full or read-only disk must not keep anybody from connecting.
            seamline_platform::task::spawn_blocking(move || book.save().ok());
        }
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.0.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// All of a device's files are for their owner alone. The file may be missing, or on a file system with no permissions.
fn keep_private(path: &Path) {
    fs::set_permissions(path, Permissions::from_mode(0o600)).ok();
}

enum Way {
    Address(String),
    Remembered(SocketAddr),
}

impl Entries {
    fn ways_to(&self, server: ServerId, address: &str) -> (Vec<String>, Option<SocketAddr>) {
        let mut addresses = vec![address.to_owned()];
        addresses.extend(self.suggested.get(&server).filter(|suggested| *suggested != address).cloned());
        addresses.sort_by_key(|address| self.answered.get(&server) != Some(address));
        (addresses, self.resolved.get(&server).copied())
    }

    fn text(&self) -> String {
        let suggested =
            self.suggested.iter().map(|(server, address)| format!("suggested {server} {address}\n"));
        let resolved = self.resolved.iter().map(|(server, address)| format!("resolved {server} {address}\n"));
        let introduced =
            self.introduced.iter().map(|(server, address)| format!("introduced {server} {address}\n"));
        let web_url = self.web_url.iter().map(|url| format!("web {url}\n"));
        suggested.chain(introduced).chain(resolved).chain(web_url).collect()
    }

    fn parse(text: &str) -> Self {
        let mut entries = Self::default();
        for line in text.lines() {
            if let Some(url) = line.strip_prefix("web ") {
                entries.web_url = url.parse().ok();
            }
            let [kind, server, address] = Vec::from_iter(line.split(' '))[..] else { continue };
            let Ok(server) = server.parse().map(ServerId) else { continue };
            match kind {
                "suggested" => entries.suggested.extend([(server, address.to_owned())]),
                "introduced" => entries.introduced.push((server, address.to_owned())),
                "resolved" => entries.resolved.extend(address.parse().map(|address| (server, address))),
                _ => {}
            }
        }
        entries
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const SERVER: ServerId = ServerId(1);

    /// Stands in for TLS: only the listener at `genuine` proves itself, and any other never answers.
    async fn reach(book: &AddressBook, address: &str, genuine: SocketAddr) -> Result<(), LinkError> {
        let shake = async |stream: TcpStream| {
            if stream.peer_addr()? != genuine {
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        book.reach(SERVER, address, None, shake).await
    }

    async fn listen() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    #[tokio::test]
    async fn a_suggested_address_is_tried_although_a_stranger_takes_the_call_at_the_old_one() {
        let ((_stranger, old), (_server, new), book) =
            (listen().await, listen().await, AddressBook::default());
        assert!(book.suggest(&[(SERVER, new.to_string())]));
        reach(&book, &old.to_string(), new).await.unwrap();
        assert_eq!(book.entries().ways_to(SERVER, &old.to_string()).0, [new.to_string(), old.to_string()]);
    }

    #[tokio::test]
    async fn a_name_that_no_longer_resolves_is_dialled_where_it_last_answered_even_after_a_restart() {
        let ((_server, address), directory) = (listen().await, tempfile::tempdir().unwrap());
        // No resolver is asked about this one, since it is no name at all.
        let unresolvable = "\0:1";
        let book = AddressBook::open(directory.path());
        assert!(reach(&book, unresolvable, address).await.is_err());
        reach(&book, &format!("localhost:{}", address.port()), address).await.unwrap();
        while !directory.path().join(FILE_NAME).exists() {
            tokio::task::yield_now().await;
        }
        reach(&AddressBook::open(directory.path()), unresolvable, address).await.unwrap();
    }
}
