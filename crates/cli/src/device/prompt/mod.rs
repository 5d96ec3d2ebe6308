//! Serving a person: `words` become requests, and `text` is made of the answers and events.

mod text;
mod words;

use std::io::{self, IsTerminal};
use std::rc::Rc;
use std::time::Duration;

use clap::Parser;
use seamline_api::dialogue::Dialogue;
use seamline_api::failure::Failure;
use seamline_api::request::Request;
use seamline_tickets::Name;
use serde_json::{Value, json};
use tokio::task::spawn_local;
use tokio::time::timeout;

pub use self::text::format;
use self::words::Words;
use super::stdio::Input;

/// After this long the prompt comes back, and the answer is printed whenever it arrives.
const PATIENCE: Duration = Duration::from_secs(6);

/// Where the person at the prompt is working.
#[derive(clap::Args)]
pub struct Post {
    /// The trading day, for commands that are typed
    #[arg(long, value_name = "NAME", default_value = "day-1", conflicts_with = "json")]
    day: Name,
    /// The stall, for commands that are typed
    #[arg(long, value_name = "NAME", default_value = "main", conflicts_with = "json")]
    stall: Name,
}

pub async fn serve(dialogue: Rc<Dialogue>, mut input: Input, post: Post) -> io::Result<()> {
    let (output, identity) = (&dialogue.output, dialogue.commands.device.identity());
    let is_terminal = io::stdin().is_terminal();
    watch_own_stall(&dialogue, &post).await;
    loop {
        if is_terminal {
            output.print(format!("{}> ", identity.name)).await;
        }
        let Some(line) = input.line().await? else { return Ok(()) };
        let unbalanced = || Failure::bad_request("a quotation mark is not closed");
        let request = match line.and_then(|line| split(&line).ok_or_else(unbalanced)) {
            Ok(words) if words.is_empty() => continue,
            Ok(words) => match Words::try_parse_from(words) {
                Ok(Words::Quit) => return Ok(()),
                Ok(words) => words.request(identity.home, &post),
                Err(help) => {
                    output.print(help.to_string()).await;
                    continue;
                }
            },
            Err(failure) => Err(failure),
        };
        let id = Name::random().to_string().into();
        let answering = spawn_local(Rc::clone(&dialogue).answer(id, request.and_then(parse)));
        if timeout(PATIENCE, answering).await.is_err() {
            output.print("Still working on that. The answer will follow.\n").await;
        }
    }
}

/// A line's words, quoted as in a shell. Only a whole line is a comment, since `#` also begins colours and numbers.
fn split(line: &str) -> Option<Vec<String>> {
    if line.trim_start().starts_with('#') {
        return Some(Vec::new());
    }
    Some(shlex::split(&line.replace('#', "\0"))?.iter().map(|word| word.replace('\0', "#")).collect())
}

/// So that the stall's orders can be refunded offline. It also gives a first connection a moment to be made.
async fn watch_own_stall(dialogue: &Rc<Dialogue>, Post { day, stall }: &Post) {
    if let Ok(request) = parse(json!({ "op": "watch_orders", "day": day, "stall": stall, "events": false })) {
        timeout(PATIENCE, dialogue.carry_out(&Value::Null, request)).await.ok();
    }
}

fn parse(request: Value) -> Result<Request, Failure> {
    Request::from_object(serde_json::from_value(request).map_err(Failure::bad_request)?)
}
