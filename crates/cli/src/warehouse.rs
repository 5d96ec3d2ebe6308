//! `seamline warehouse`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use seamline_warehouse::Options;

use crate::signals::stop_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The database, as in postgresql://USER:PASSWORD@HOST/DATABASE. The tables go in its schema `seamline`
    #[arg(long, value_name = "URL", env = "SEAMLINE_POSTGRES", hide_env_values = true)]
    postgres: String,
    /// A site's gateway, and the file of its bearer tokens. Give one for each site
    #[arg(long, value_name = "URL=FILE", required = true, value_parser = gateway)]
    gateway: Vec<(String, PathBuf)>,
    /// End once the tables have all that had a receipt, or at the first failure
    #[arg(long)]
    once: bool,
}

fn gateway(text: &str) -> Result<(String, PathBuf), &'static str> {
    let (url, tokens) = text.split_once('=').ok_or("give it like http://127.0.0.1:8080=DIR/bearer-tokens")?;
    Ok((url.to_owned(), tokens.into()))
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { postgres, gateway, once }: Arguments) -> Result<()> {
    let stop = stop_signal()?;
    tokio::select! {
        outcome = seamline_warehouse::run(Options { postgres, gateways: gateway, is_once: once }) => outcome,
        () = stop => if once { bail!("stopped: run this again to finish") } else { Ok(()) },
    }
}
