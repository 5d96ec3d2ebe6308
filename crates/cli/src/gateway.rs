//! `seamline gateway`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use seamline_gateway::{KEY_BYTES_MAX, Options};
use seamline_tickets::Name;
use tokio::runtime::Builder;

use crate::device::Opening;
use crate::open_files::allow_many_connections;
use crate::signals::stop_signal;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    opening: Opening,
    /// Where to serve plain HTTP. Beyond this machine, put a proxy that speaks TLS in front
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// The bearer tokens that callers may use, one a line. Made if it is missing [default: DIR/bearer-tokens]
    #[arg(long, value_name = "FILE")]
    bearer_tokens: Option<PathBuf>,
    /// The days whose sales are in the stream of changes [default: all]
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    days: Vec<Name>,
    /// Another prefix of the home scope to have in the stream of changes. May be repeated
    #[arg(long, value_name = "PREFIX")]
    follow: Vec<String>,
    /// A prefix of the home scope under which callers may write rows. It is followed too. May be repeated
    #[arg(long, value_name = "PREFIX")]
    write: Vec<String>,
    /// Take only the new idempotency keys that begin with this. Each of a site's gateways needs its own, and the longest
    /// that fits a key wins
    #[arg(long, value_name = "PREFIX", default_value = "", hide_default_value = true, value_parser = key_prefix)]
    keys: String,
    /// Forget a keyed sale's refusal after so many seconds. Its key can then sell [default: never]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    forget_refusals_after: Option<u32>,
}

fn key_prefix(text: &str) -> Result<String, &'static str> {
    let is_of_a_key = text.len() <= KEY_BYTES_MAX && text.bytes().all(|byte| (b' '..=b'~').contains(&byte));
    if is_of_a_key { Ok(text.to_owned()) } else { Err("a key has at most 255 ASCII characters") }
}

/// They share the device's lock, so more cost CPU, and many are slower: see `journal/decisions/a-rush-through-a-gateway.md`.
const HTTP_THREADS_MAX: usize = 2;

pub fn run(arguments: Arguments) -> Result<()> {
    let threads = std::thread::available_parallelism()?.get().min(HTTP_THREADS_MAX);
    let asked = std::env::var("TOKIO_WORKER_THREADS").ok().and_then(|count| count.parse().ok());
    let threads = asked.map_or(threads, |asked: usize| asked.clamp(1, HTTP_THREADS_MAX));
    Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(serve(arguments))
}

async fn serve(arguments: Arguments) -> Result<()> {
    let Arguments { opening, listen, bearer_tokens, days, follow, write, keys, forget_refusals_after } =
        arguments;
    allow_many_connections();
    let refusal_time = forget_refusals_after.map(|seconds| Duration::from_secs(seconds.into()));
    let options =
        Options { device: opening.options(), listen, bearer_tokens, days, follow, write, keys, refusal_time };
    seamline_gateway::run(options, stop_signal, |address, tokens| {
        println!("Serving http://{address} to the tokens in {}", tokens.display())
    })
    .await
}
