//! The requests that JSON lines lack. They have a `call`, where those of `docs/json-lines.md` have an `op`.
//!
//! A closure or a handle is known by the id of the request that brought it or made it.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::PathBuf;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use futures::FutureExt;
use seamline_device::{
    Device, Error, Index, LiveQuery, Options, Outcome, Salvage, Scope, Shape, Tenure, Transaction,
};
use seamline_tickets::{Gate, Name, OrdersByCustomer, SaleName, Subject};
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::sync::{Mutex, Notify};

use super::closure::{self, lend_transaction, lend_view, row};
use crate::commands::{Commands, Reply, done, within};
use crate::dialogue::Dialogue;
use crate::failure::{Code, Failure};
use crate::output::Output;
use crate::request::{Op, Request, Units, milliseconds};
use crate::show;

pub struct Calls {
    pub output: Output,
    dialogue: OnceCell<Rc<Dialogue>>,
    handles: RefCell<BTreeMap<i64, Rc<Handle>>>,
}

enum Handle {
    Live { query: Mutex<LiveQuery>, dropped: Notify },
    LiveSql { query: Mutex<seamline_device::LiveSql>, dropped: Notify },
    Index(Index),
    Customers(OrdersByCustomer),
}

#[derive(Deserialize)]
#[serde(tag = "call", rename_all = "snake_case", deny_unknown_fields)]
enum Call {
    Open(Opening),
    Salvage(Opening),
    MoveTo(Opening),
    CheckToken { token: String },
    Close {},

    Read {},
    Transact {},
    Rehearse {},
    Spend { needs: Vec<Units>, wait_ms: Option<u32> },
    Pendings {},
    ForgetMemos { prefix: String },
    Received { timeout_ms: Option<u32> },

    Watch { scope: Scope, prefix: String, interval_ms: Option<u32> },
    Held { scope: Scope, prefix: String, timeout_ms: Option<u32> },
    Shapes {},
    Fetch { scope: Scope, keys: Vec<String>, prefixes: Vec<String>, timeout_ms: Option<u32> },

    WatchList { day: Name },
    Ticket { sale: SaleName, day: Name },

    Live { shapes: Vec<Shape> },
    LiveSql(seamline_device::Sql),
    Index { shape: Shape },
    OrdersByCustomer { field: String, day: Name, stall: Option<Name> },
    Use { handle: i64, key: Option<String>, prefix: Option<String> },
    Drop { handle: i64 },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Opening {
    directory: PathBuf,
    token: Option<String>,
    witness: Option<PathBuf>,
    proxy: Option<String>,
    nearby: Option<Nearby>,
    #[serde(default)]
    tenure: Tenure,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`nearby` is true, false or \"IP:PORT\"")]
enum Nearby {
    IsOn(bool),
    At(std::net::SocketAddr),
}

impl Calls {
    pub fn new(output: Output) -> Self {
        Self { output, dialogue: OnceCell::new(), handles: RefCell::default() }
    }

    pub async fn carry_out(self: Rc<Self>, id: i64, request: String) -> Reply {
        let request: Map<String, Value> = serde_json::from_str(&request).map_err(Failure::bad_request)?;
        if request.contains_key("op") {
            let (dialogue, request) = (self.dialogue()?, Request::from_object(request)?);
            return match request.op {
                // The SDK's methods for these return no promise, so they cannot wait for their turn.
                Op::Status {} | Op::SetOffline { .. } | Op::Holdings {} | Op::Shortages {} => {
                    dialogue.carry_out(&id.into(), request).await
                }
                Op::Unwatch { .. } => {
                    // It waits only for the disk.
                    let reply = dialogue.carry_out(&id.into(), request).now_or_never();
                    dialogue.commands.device.block_until_shown();
                    reply.unwrap_or_else(|| Ok(done(())))
                }
                _ => dialogue.carry_out_in_order(&id.into(), request).await,
            };
        }
        match serde_json::from_value(request.into()).map_err(Failure::bad_request)? {
            Call::Open(opening) => {
                let device = Device::open(opening.into_options()?).await?;
                let dialogue = Dialogue::start(device, self.output.clone()).await?;
                self.dialogue.set(dialogue).map(done).map_err(|_| Failure::bad_request("it is open already"))
            }
            Call::MoveTo(opening) => Ok(Device::move_to(&opening.into_options()?).await.map(done)?),
            Call::Salvage(opening) => {
                Ok(Device::salvage(&opening.into_options()?).await?.map(salvaged).into())
            }
            call @ (Call::Transact {}
            | Call::Spend { .. }
            | Call::ForgetMemos { .. }
            | Call::Close {}
            | Call::Received { .. }) => {
                let dialogue = self.dialogue()?;
                let subject = match &call {
                    Call::Transact {} => Subject::APP_ROWS.following_queries(),
                    Call::Spend { needs, .. } => Subject::APP_ROWS.taking(dialogue.needs(needs)).urgent(),
                    Call::Received { .. } => Subject::ALL_BEFORE,
                    _ => Subject::EVERYTHING,
                };
                dialogue.order.run(subject, self.call(&dialogue.commands, id, call)).await
            }
            call => self.call(&self.dialogue()?.commands, id, call).await,
        }
    }

    fn dialogue(&self) -> Result<&Rc<Dialogue>, Failure> {
        self.dialogue.get().ok_or_else(|| Failure::bad_request("the device is not open"))
    }

    async fn call(&self, commands: &Commands, id: i64, call: Call) -> Reply {
        let device = &commands.device;
        let lend =
            |transaction: &mut Transaction<'_>| lend_transaction(id, commands, transaction, &Value::Null);
        match call {
            Call::Open(_) | Call::Salvage(_) | Call::MoveTo(_) => unreachable!("these need no open device"),
            Call::CheckToken { token } => Ok(device.check_token(&parse(&token)?).map(done)?),
            Call::Close {} => Ok(device.close().map(done).await),

            Call::Read {} => device.block_until_shown().read(|view| lend_view(id, view)).map(done),
            Call::Transact {} => Ok(json!({ "group": show::group(device.transact(lend).await?.dot()) })),
            Call::Rehearse {} => device.block_until_shown().rehearse(lend).map(done),
            Call::Spend { needs, wait_ms } => spend(commands, id, needs, wait_ms).await,
            Call::Pendings {} => Ok(show::list(device.pendings()?, |pending| pending.key.into())),
            Call::ForgetMemos { prefix } => Ok(device.forget_memos(&prefix).await.map(done)?),
            Call::Received { timeout_ms } => {
                // A transaction with no edits waits for the last group that it could see.
                let nothing = device.commit(|_| Ok::<_, Error>(()))?;
                within(patience(timeout_ms), nothing.received()).await.map(done)
            }

            Call::WatchList { day } => Ok(Gate::new(device.clone(), day).watch_list().await.map(done)?),
            Call::Ticket { sale, day } => {
                device.block_until_shown();
                commands.ticket_at_once(&sale, day)
            }
            Call::Watch { scope, prefix, interval_ms } => {
                Ok(device.watch_every(scope, &prefix, milliseconds(interval_ms.unwrap_or(0))).map(done)?)
            }
            Call::Held { scope, prefix, timeout_ms } => {
                within(patience(timeout_ms), device.held(scope, &prefix)).await.map(done)
            }
            Call::Shapes {} => Ok(json!(device.shapes()?)),
            Call::Fetch { scope, keys, prefixes, timeout_ms } => {
                let fetched =
                    within(patience(timeout_ms), commands.fetch_in_order(scope, &keys, &prefixes)).await?;
                Ok(json!({ "rows": show::list(&fetched.entries, row), "pages": fetched.pages }))
            }

            Call::Live { shapes } => self
                .keep(id, Handle::Live { query: Mutex::new(device.live(shapes)?), dropped: Notify::new() }),
            Call::LiveSql(sql) => self.keep(
                id,
                Handle::LiveSql { query: Mutex::new(device.live_sql(sql)), dropped: Notify::new() },
            ),
            Call::Index { shape } => {
                // If the closure throws, the SDK fails every lookup from then on.
                let keys = move |entry: &_| serde_json::from_str(&closure::run(id, &row(entry)).ok()?).ok();
                self.keep(
                    id,
                    Handle::Index(device.index(shape, move |entry| keys(entry).unwrap_or_default())?),
                )
            }
            Call::OrdersByCustomer { field, day, stall } => {
                let orders = commands.sample(None, day, stall, None)?;
                self.keep(id, Handle::Customers(OrdersByCustomer::new(device, &orders, field)?))
            }
            Call::Use { handle, key, prefix } => {
                let handle = self.handles.borrow().get(&handle).cloned();
                handle.ok_or_else(|| Failure::new(Code::NotFound, "it is closed"))?.ask(key, prefix).await
            }
            Call::Drop { handle } => {
                if let Some(Handle::Live { dropped, .. } | Handle::LiveSql { dropped, .. }) =
                    self.handles.borrow_mut().remove(&handle).as_deref()
                {
                    dropped.notify_waiters();
                }
                Ok(done(()))
            }
        }
    }

    fn keep(&self, id: i64, handle: Handle) -> Reply {
        self.handles.borrow_mut().insert(id, Rc::new(handle));
        Ok(id.into())
    }
}

impl Handle {
    /// A live query's next changes, or null once it is dropped. Or what an index has under a key or a prefix.
    async fn ask(&self, key: Option<String>, prefix: Option<String>) -> Reply {
        Ok(match (self, key, prefix) {
            (Self::Live { query, dropped }, ..) => tokio::select! {
                biased;
                () = dropped.notified() => Value::Null,
                changes = async { query.lock().await.next().await } => {
                    let changes = changes?;
                    json!({ "reset": changes.reset, "rows": show::list(&changes.entries, row) })
                }
            },
            (Self::LiveSql { query, dropped }, ..) => tokio::select! {
                biased;
                () = dropped.notified() => Value::Null,
                rows = async { query.lock().await.next().await.map(|rows| json!(rows)) } => rows?,
            },
            (Self::Index(index), Some(key), _) => show::list(&index.find(&key).await?, row),
            (Self::Index(index), _, Some(prefix)) => {
                show::list(&index.read(|lookup| lookup.find_prefix(&prefix)).await?, row)
            }
            (Self::Customers(index), Some(key), _) => show::list(index.find(&key).await?, show::order),
            _ => return Err(Failure::bad_request("say what to find")),
        })
    }
}

impl Opening {
    fn into_options(self) -> Result<Options, Failure> {
        let mut options = Options::new(self.directory);
        options.token = self.token.as_deref().map(parse).transpose()?;
        options.witness = self.witness;
        options.tenure = self.tenure;
        options.proxy = self.proxy.as_deref().map(parse).transpose()?;
        Ok(match self.nearby {
            Some(Nearby::IsOn(true)) => options.nearby(),
            Some(Nearby::At(address)) => Options { nearby: Some(address), ..options },
            Some(Nearby::IsOn(false)) | None => options,
        })
    }
}

async fn spend(commands: &Commands, id: i64, needs: Vec<Units>, wait_ms: Option<u32>) -> Reply {
    let spending = commands.device.spend(commands.basket(needs, wait_ms)?, |transaction, spends| {
        let spent = show::spent(transaction.dot(), &spends);
        lend_transaction(id, commands, transaction, &spent["spends"]).map(|()| spent)
    });
    Ok(match spending.await? {
        Outcome::Confirmed(commit) | Outcome::Pending(commit) => commit.value,
        Outcome::Refused(refused) => show::refused(refused),
    })
}

fn salvaged(Salvage { groups_kept, groups_lost, damaged_files }: Salvage) -> Value {
    json!({ "groups_kept": groups_kept, "groups_lost": groups_lost, "damaged_files": damaged_files })
}

fn patience(timeout_ms: Option<u32>) -> Duration {
    timeout_ms.map_or(Duration::MAX, milliseconds)
}

fn parse<T: FromStr<Err: Display>>(text: &str) -> Result<T, Failure> {
    text.trim().parse().map_err(Failure::bad_request)
}
