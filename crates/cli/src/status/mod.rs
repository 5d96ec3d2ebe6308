//! `seamline status`: what the console shows, in a terminal. With `--json`, exactly what its API answers.

mod text;

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use seamline_console::{Attention, Cluster, Console, DeviceFilter, Headcount, ItemFilter};
use seamline_core::Scope;
use seamline_link::Proxy;
use seamline_operator::cluster::search_alarms;
use seamline_operator::{ClusterDirectory, DEFAULT_DIRECTORY};
use serde::Serialize;

use crate::reporter::Terminal;

/// How long the summary waits for the search for alarms. It then says which scopes are left out.
const SUMMARY_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    view: Option<View>,
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, global = true, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    /// With --json, show stock although a site or a stock scope is silent, and name that in `missing`. Text always does
    #[arg(long, global = true)]
    partial: bool,
    /// Reach the servers through socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, global = true, value_name = "URL")]
    proxy: Option<Proxy>,
}

#[derive(clap::Subcommand)]
enum View {
    /// Devices, with their last contact and what they wait for
    Devices {
        /// Part of a name or an id
        #[arg(default_value = "")]
        search: String,
        /// Only those of this home
        #[arg(long, value_name = "SCOPE")]
        home: Option<Scope>,
        /// Only those that are not connected, or are waiting for something
        #[arg(long)]
        troubled: bool,
        /// Skip so many
        #[arg(long, value_name = "N", default_value_t = 0)]
        skip: usize,
    },
    /// A page of a scope's items, as free, held, stranded and sold
    Stock {
        scope: Scope,
        /// What their names start with, or failing that, any part of them, in any case
        #[arg(default_value = "")]
        search: String,
        /// Start after this item
        #[arg(long, value_name = "ITEM")]
        after: Option<String>,
    },
    /// One item, with its holders and its seat map
    Item { scope: Scope, item: String },
    /// Alarms and pending sales, however long it takes to search every scope
    Alarms,
}

#[derive(Serialize)]
struct Summary {
    #[serde(flatten)]
    cluster: Cluster,
    fleet: Headcount,
    #[serde(flatten)]
    attention: Attention,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { view, cluster, json, partial, proxy }: Arguments) -> Result<()> {
    let partial = partial || !json;
    let directory = ClusterDirectory(&cluster);
    let dialer = directory.dialer(proxy)?;
    let console = Console::new(dialer, directory.topology()?);
    match view {
        None => {
            let started = Instant::now();
            let attention =
                search_alarms(&console, &Terminal, |_| started.elapsed() > SUMMARY_PATIENCE).await?;
            let fleet = console.devices(&DeviceFilter::default()).await?.fleet;
            print(&Summary { cluster: console.cluster().await?, fleet, attention }, json, text::summary)
        }
        Some(View::Devices { search, home, troubled, skip }) => {
            let page = console.devices(&DeviceFilter { search, home, troubled, skip }).await?;
            print(&page, json, |page| text::devices(page, skip))
        }
        Some(View::Stock { scope, search, after }) => {
            print(&console.items(&ItemFilter { scope, search, after, partial }).await?, json, text::items)
        }
        Some(View::Item { scope, item }) => {
            print(&console.item(scope, &item, partial).await?, json, text::item)
        }
        Some(View::Alarms) => {
            print(&search_alarms(&console, &Terminal, |_| false).await?, json, text::attention)
        }
    }
}

fn print<T: Serialize>(view: &T, json: bool, in_words: impl FnOnce(&T) -> Vec<String>) -> Result<()> {
    let text = if json { serde_json::to_string_pretty(view)? } else { in_words(view).join("\n") };
    Ok(writeln!(io::stdout(), "{text}")?)
}
