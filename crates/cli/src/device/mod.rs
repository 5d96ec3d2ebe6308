//! `seamline device`: one device, for a person to type at or a program to drive.
//!
//! Both have a dialogue with `seamline-api`, which carries out requests. A program sends them as JSON lines (`docs/json-lines.md`);
//! for a person, `prompt` turns words into the same requests, and the answers into text.
//!
//! Thousands of these may share a machine, so each runs on one thread, plus one while it syncs its disk.

mod json_lines;
mod prompt;
mod stdio;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use seamline_api::dialogue::Dialogue;
use seamline_device::{Device, Options, Proxy, Tenure, Token};
use seamline_operator::import;
use tokio::runtime;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::timeout;

use self::stdio::Input;
use crate::reporter::Terminal;
use crate::signals::stop_signal;

const LAST_OUTPUT_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    opening: Opening,
    /// Speak JSON lines, for a program
    #[arg(long)]
    json: bool,
    /// How long its rights last: lasting, one-run if its disk may be copied unnoticed, or per-sale if its disk may vanish
    #[arg(long, default_value = "lasting")]
    tenure: Tenure,
    #[command(flatten)]
    post: prompt::Post,
}

/// Which device to be.
#[derive(clap::Args)]
pub struct Opening {
    /// The device's own directory, made when it first enrols
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The file that tells a restart from a restore. Only on another disk does it notice a snapshot of the whole disk [default: DIR/witness]
    #[arg(long, value_name = "FILE")]
    witness: Option<PathBuf>,
    /// From `seamline token`. Needed the first time, and to move
    #[arg(long, env = "SEAMLINE_TOKEN", hide_env_values = true)]
    token: Option<Token>,
    /// Connect through socks5://USER:PASS@HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
    /// Talk directly to the site's other devices, so that gates hear each other with no uplink. It takes their calls on every network, or at the address given
    #[arg(long, value_name = "IP:PORT", num_args = 0..=1, default_missing_value = "[::]:0")]
    nearby: Option<SocketAddr>,
}

impl Opening {
    pub fn options(self) -> Options {
        let Self { data, witness, token, proxy, nearby } = self;
        Options { witness, token, proxy, nearby, ..Options::new(data) }
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    // The task that settles pending sales, or that announces events, must not die and leave the rest looking well.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = LocalSet::new().block_on(&runtime, serve(arguments));
    // A read of the terminal cannot be cancelled, so it must not be waited for.
    runtime.shutdown_background();
    outcome
}

async fn serve(Arguments { opening, json, tenure, post }: Arguments) -> Result<()> {
    let device = Device::open(Options { tenure, ..opening.options() }).await?;
    let stop = stop_signal()?;
    let (output, writing) = stdio::open_output(json);
    let mut writing = spawn_local(writing);
    let dialogue = Dialogue::start(device.clone(), output.clone()).await?;
    dialogue.importer.set(Some(|device, request| import::answer(device, request, &Terminal)));
    let reading = async {
        if json {
            json_lines::serve(&dialogue, Input::open()).await
        } else {
            prompt::serve(Rc::clone(&dialogue), Input::open(), post).await
        }
    };
    let mut is_stopped = false;
    tokio::select! {
        outcome = reading => outcome?,
        // Nobody is listening any more.
        _ = &mut writing => {}
        () = stop => is_stopped = true,
    }
    dialogue.stop_settling().await;
    if is_stopped {
        // Whoever sent the signal may have stopped reading.
        timeout(LAST_OUTPUT_TIME, output.flush()).await.ok();
    } else {
        output.flush().await;
    }
    // Whatever is still waiting is about to fail, and that is not news.
    writing.abort();
    device.close().await;
    Ok(())
}
