//! `seamline warehouse`: every site's orders and payments in PostgreSQL. `docs/warehouse.md` is its guide.
//!
//! Each site has a gateway, and a connection to PostgreSQL. A *step* takes that gateway's pages up to one that is whole, and
//! commits them with that page's token. So the tables always show one state of each site, and the token says which.

mod database;
mod schema;
mod stream;
mod tables;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use rustls::{ClientConfig, RootCertStore};
use tokio::time::{Instant, sleep, timeout};

use self::database::Database;
use self::stream::{Gateway, Page, Pages, Source};
use self::tables::{LEASE_TIME, Place, Step, Tables, Taken};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// How often a quiet site renews its lease, and looks whether the tables are still where it left them.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);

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
    database: Database,
    is_once: bool,
    /// The gateway that each site was found at.
    sites: Mutex<BTreeMap<String, usize>>,
}

/// Follows until it is dropped, and outlasts any outage. Only a start needs PostgreSQL to answer.
pub async fn run(Options { postgres, gateways, is_once }: Options) -> Result<()> {
    let tls = tls();
    let follower =
        Follower { database: Database::new(&postgres, tls.clone())?, is_once, sites: Mutex::default() };
    let gateways = gateways.iter().map(|(url, tokens)| Gateway::new(url, tokens, tls.clone()));
    let gateways = gateways.collect::<Result<Vec<_>>>()?;
    Tables::open(&follower.database).await?;
    let following = gateways.iter().enumerate().map(|(number, gateway)| follower.persist(number, gateway));
    try_join_all(following).await.map(drop)
}

impl Follower {
    async fn persist(&self, number: usize, gateway: &Gateway) -> Result<()> {
        let (mut last_error, began_at) = (String::new(), Instant::now());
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
                // That follower may have just ended.
                Err(error) if error.is::<Taken>() && began_at.elapsed() < 2 * LEASE_TIME => {}
                Ok(()) if !self.is_once => {}
                outcome => return outcome,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Ends once a single run has caught up, or else when the tables are no longer where this left them.
    async fn follow(&self, number: usize, gateway: &Gateway, last_error: &mut String) -> Result<()> {
        let source = gateway.source().await?;
        let site = &source.home;
        let first =
            *self.sites.lock().unwrap_or_else(PoisonError::into_inner).entry(site.clone()).or_insert(number);
        if first != number {
            bail!(Mistake(format!("another --gateway serves {site} too: give one for each site")));
        }
        if self.is_once {
            gateway.catch_up().await?;
        }
        let mut tables = Tables::open(&self.database).await?;
        loop {
            // With the lock taken first, no other copy can keep overtaking this one.
            let step = tables.begin(&source).await?;
            let mut pages = gateway.pages_after(&source, step.place.as_ref().map(|it| &*it.token)).await?;
            let mut place = finish(step, pages.next().await?, &mut pages).await?;
            last_error.clear();
            while !place.is_reread_due {
                if self.is_once {
                    return Ok(());
                }
                let page = timeout(CHECK_INTERVAL, pages.next()).await.ok().transpose()?;
                let step = tables.begin(&source).await?;
                if step.place.as_ref().is_none_or(|found| found.token != place.token) {
                    return Ok(());
                }
                match page {
                    Some(page) => place = finish(step, page, &mut pages).await?,
                    None => step.commit_nothing().await?,
                }
            }
            drop(pages);
            reread(&mut tables, gateway, &source).await?;
        }
    }
}

/// Adds pages up to one that is whole, and returns its token.
async fn fill(step: &mut Step<'_>, mut page: Page, pages: &mut Pages) -> Result<String> {
    loop {
        if let Some(token) = step.add(page).await? {
            return Ok(token);
        }
        page = pages.next().await?;
    }
}

async fn finish(mut step: Step<'_>, first: Page, pages: &mut Pages) -> Result<Place> {
    let token = fill(&mut step, first, pages).await?;
    step.commit(token).await
}

/// Takes a reset, but keeps the earlier token. Only a stream from that can tell of a day that is archived meanwhile.
async fn reread(tables: &mut Tables, gateway: &Gateway, source: &Source) -> Result<()> {
    let mut step = tables.begin(source).await?;
    let mut pages = gateway.pages_after(source, None).await?;
    let token = fill(&mut step, pages.next().await?, &mut pages).await?;
    let token = step.place.as_ref().map_or(token, |place| place.token.clone());
    step.commit(token).await.map(drop)
}

/// Trusts the system's authorities, or those that `SSL_CERT_FILE` has.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but servers and devices use it already")]
fn tls() -> ClientConfig {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    ClientConfig::builder().with_root_certificates(roots).with_no_client_auth()
}
