//! `seamline warehouse`: every site's orders and payments in PostgreSQL. `docs/warehouse.md` is its guide.
//!
//! Each site has a gateway, and a connection to PostgreSQL. A *step* takes that gateway's pages up to one that is whole, and
//! commits them with that page's token. So the tables always show one state of each site, and the token says which.

mod stream;
mod tables;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::sleep;

use self::stream::Gateway;
use self::tables::Tables;

const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// What to follow, and where to keep it.
pub struct Options {
    /// PostgreSQL's URL or connection string.
    pub postgres: String,
    /// Each gateway's URL, and the file of its bearer tokens.
    pub gateways: Vec<(String, PathBuf)>,
    /// Whether to end once every site has been whole.
    pub is_once: bool,
}

/// An error that another try would meet again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Mistake(String);

struct Follower {
    postgres: tokio_postgres::Config,
    tls: ClientConfig,
    is_once: bool,
    /// The gateway that each site was found at.
    sites: Mutex<BTreeMap<String, usize>>,
}

/// Follows until it is dropped, and outlasts any outage. Only a start needs PostgreSQL to answer.
pub async fn run(Options { postgres, gateways, is_once }: Options) -> Result<()> {
    // The library has no names for the stricter modes, but every certificate is checked in full.
    let postgres = postgres
        .replace("sslmode=verify-full", "sslmode=require")
        .replace("sslmode=verify-ca", "sslmode=require");
    // The error could repeat the password.
    let postgres = postgres.parse().ok().context("give --postgres as postgresql://USER@HOST/DATABASE, and an authority by SSL_CERT_FILE in place of sslrootcert")?;
    let follower = Follower { postgres, tls: tls(), is_once, sites: Mutex::default() };
    let gateways = gateways.iter().map(|(url, tokens)| Gateway::new(url, tokens, follower.tls.clone()));
    let gateways = gateways.collect::<Result<Vec<_>>>()?;
    Tables::connect(&follower.postgres, &follower.tls).await?.create().await?;
    let following = gateways.iter().enumerate().map(|(number, gateway)| follower.persist(number, gateway));
    try_join_all(following).await.map(drop)
}

impl Follower {
    async fn persist(&self, number: usize, gateway: &Gateway) -> Result<()> {
        let mut last_error = String::new();
        loop {
            let outcome = self.follow(number, gateway, &mut last_error).await;
            match outcome.with_context(|| format!("cannot follow {}", gateway.url())) {
                Err(error) if !self.is_once && !error.is::<Mistake>() => {
                    let error = format!("{error:#}");
                    if error != last_error {
                        tracing::warn!("{error}. It will try again");
                        last_error = error;
                    }
                }
                outcome => return outcome,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn follow(&self, number: usize, gateway: &Gateway, last_error: &mut String) -> Result<()> {
        let source = gateway.source().await?;
        let site = &source.home;
        let first =
            *self.sites.lock().unwrap_or_else(PoisonError::into_inner).entry(site.clone()).or_insert(number);
        if first != number {
            bail!(Mistake(format!("another --gateway serves {site} too: give one for each site")));
        }
        let mut tables = Tables::connect(&self.postgres, &self.tls).await?;
        ensure!(tables.try_to_lock(site).await?, "another follower has {site}");
        let mut token = tables.token(site).await?;
        let mut pages = gateway.pages_after(token.as_deref()).await?;
        loop {
            let mut page = pages.next().await?;
            let mut step = tables.begin(&source, token.is_none()).await?;
            token = loop {
                if let Some(token) = step.add(page).await? {
                    step.commit(&token).await?;
                    break Some(token);
                }
                page = pages.next().await?;
            };
            last_error.clear();
            if self.is_once {
                return Ok(());
            }
        }
    }
}

/// Trusts the system's authorities, or those that `SSL_CERT_FILE` has.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but servers and devices use it already")]
fn tls() -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    ClientConfig::builder().with_root_certificates(roots).with_no_client_auth()
}
