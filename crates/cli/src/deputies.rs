//! The arguments of `seamline operator`.

use std::path::PathBuf;

use anyhow::Result;
use seamline_core::ServerId;
use seamline_link::Proxy;
use seamline_operator::DEFAULT_DIRECTORY;
use seamline_operator::deputies::{self, Action, Issue, Options};

use crate::reporter::Terminal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster's directory, from `seamline init`
    #[arg(long, global = true, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Connect through socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, global = true, value_name = "URL")]
    proxy: Option<Proxy>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Power {
    /// See status, stock, devices and quarantines
    Look,
    /// Also take backups
    Backup,
    /// Also make tokens, revoke, import, export, erase, archive, and move and replace servers
    Run,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write an operator.pem, which commands use where there is no authority.pem. This needs authority.pem
    Issue {
        /// Whose it is
        name: String,
        #[arg(long)]
        power: Power,
        /// For how many days it is good
        #[arg(long, value_name = "N", default_value_t = 90, value_parser = clap::value_parser!(u16).range(1..=3660))]
        days: u16,
        /// With the power to run: how many tokens it can make for each site
        #[arg(long, value_name = "N", default_value_t = 250, value_parser = clap::value_parser!(u16).range(..=2000))]
        devices: u16,
        /// Another folder to write it to, with a cluster.toml. That then serves as a --cluster [default: the cluster's directory]
        #[arg(long, value_name = "DIR")]
        into: Option<PathBuf>,
    },
    /// List the certificates that this directory has issued
    List,
    /// End a certificate and its unused tokens, and list the devices that enrolled with its others. It works in an outage too
    Revoke {
        /// Its id, or a name, which means every certificate that this directory has issued under it
        name: String,
    },
    /// Write the server-N.pem of servers that `cluster add-server` can then add without authority.pem. This needs authority.pem
    Spare {
        #[arg(value_name = "ID,ID", value_delimiter = ',', required = true)]
        ids: Vec<u16>,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { cluster, proxy, command }: Arguments) -> Result<()> {
    let action = match command {
        Command::Issue { name, power, days, devices, into } => {
            let power = match power {
                Power::Look => seamline_link::Power::Look,
                Power::Backup => seamline_link::Power::Backup,
                Power::Run => seamline_link::Power::Run,
            };
            Action::Issue(Issue { name, power, days, devices, into })
        }
        Command::List => Action::List,
        Command::Revoke { name } => Action::Revoke(name),
        Command::Spare { ids } => Action::Spare(ids.into_iter().map(ServerId).collect()),
    };
    deputies::run(Options { cluster, proxy, action }, &Terminal).await
}
