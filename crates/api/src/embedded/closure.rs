//! Running a JavaScript closure, and lending it a view or a transaction.
//!
//! The borrow stays in a thread-local for just as long as the closure runs, so nothing that JavaScript keeps can
//! outlive it. The device is locked meanwhile: the SDK refuses any call on a device until the closure has returned.

use scoped_tls_hkt::scoped_thread_local;
use seamline_core::{Bytes, Dot, Row, Scope, Version, codec};
use seamline_device::{Entry, Transaction, View};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::commands::{Commands, Reply, done};
use crate::failure::Failure;
use crate::request::Edit;
use crate::show;

/// Runs the closure of the request with that id, given some JSON. It returns JSON, or nothing if the closure threw.
pub type Closures<'a> = &'a (dyn Fn(i64, String) -> Option<String> + 'a);

trait Loan {
    fn call(&mut self, call: Call) -> Reply;
}

scoped_thread_local!(static CLOSURES: for<'a> &'a (dyn Fn(i64, String) -> Option<String> + 'a));
scoped_thread_local!(static mut LOAN: for<'a> &'a mut (dyn Loan + 'a));

/// Each is the method of that name on `View` or `Transaction`.
#[derive(Deserialize)]
#[serde(tag = "call", rename_all = "snake_case", deny_unknown_fields)]
enum Call {
    Holds { scope: Scope, key: String },
    Get { scope: Scope, key: String },
    Entry { scope: Scope, key: String },
    Count { scope: Scope, key: String },
    Contains { scope: Scope, key: String, member: String },
    Members { scope: Scope, key: String },
    Scan { scope: Scope, prefix: String, after: Option<String>, limit: Option<usize> },
    HasMemo { name: String },

    Dot {},
    Edit { edit: Edit },
    PutBytes { scope: Scope, key: String, hex: String },
    PutOver { seen: Seen, hex: String },
    RemoveSeen { seen: Seen },
    Refund { token: String },
    Memo { name: String },
}

/// Enough of a row to replace it.
#[derive(Deserialize)]
struct Seen {
    scope: Scope,
    key: String,
    version: String,
}

impl<F: FnMut(Call) -> Reply> Loan for F {
    fn call(&mut self, call: Call) -> Reply {
        self(call)
    }
}

/// Does some work that may run closures.
pub fn with<T>(closures: Closures<'_>, work: impl FnOnce() -> T) -> T {
    CLOSURES.set(closures, work)
}

/// Runs a request's closure. If that throws this fails, and the SDK throws what the closure did.
pub fn run(id: i64, given: &Value) -> Result<String, Failure> {
    let result = CLOSURES.with(|closures| closures(id, given.to_string()));
    result.ok_or_else(|| Failure::bad_request("the closure threw, so nothing was written"))
}

pub fn lend_view(id: i64, view: &View<'_>) -> Result<(), Failure> {
    LOAN.set(&mut |call| read(view, call), || run(id, &Value::Null)).map(drop)
}

pub fn lend_transaction(
    id: i64,
    commands: &Commands,
    transaction: &mut Transaction<'_>,
    given: &Value,
) -> Result<(), Failure> {
    LOAN.set(&mut |call| edit(commands, transaction, call), || run(id, given)).map(drop)
}

pub fn use_loan(call: &str) -> Reply {
    let call = serde_json::from_str(call).map_err(Failure::bad_request)?;
    if !LOAN.is_set() {
        return Err(Failure::bad_request("no closure is running"));
    }
    LOAN.with(|loan| loan.call(call))
}

/// A row as in JSON lines, and the names of its writes, so that a transaction can replace just those.
pub fn row(entry: &Entry) -> Value {
    show::merged(
        show::row_as_text(entry),
        json!({ "version": hex::encode(codec::encode(&entry.row.dots())) }),
    )
}

fn read(view: &View<'_>, call: Call) -> Reply {
    Ok(match call {
        Call::Holds { scope, key } => view.holds(scope, &key).into(),
        Call::Get { scope, key } => {
            view.get(scope, &key)?;
            read(view, Call::Entry { scope, key })?
        }
        Call::Entry { scope, key } => view.entry(scope, &key)?.as_ref().map(row).into(),
        Call::Count { scope, key } => view.count(scope, &key)?.into(),
        Call::Contains { scope, key, member } => view.contains(scope, &key, &member)?.into(),
        Call::Members { scope, key } => view.members(scope, &key)?.into(),
        Call::Scan { scope, prefix, after, limit } => {
            show::list(&view.scan_after(scope, &prefix, after.as_deref(), limit.unwrap_or(usize::MAX))?, row)
        }
        Call::HasMemo { name } => view.has_memo(&name)?.into(),
        _ => return Err(Failure::bad_request("a read cannot edit: use a transaction")),
    })
}

fn edit(commands: &Commands, transaction: &mut Transaction<'_>, call: Call) -> Reply {
    match call {
        Call::Dot {} => return Ok(show::group(transaction.dot())),
        Call::Edit { edit } => commands.apply(transaction, &[edit])?,
        Call::PutBytes { scope, key, hex } => transaction.put(scope, &key, bytes(&hex)?)?,
        Call::PutOver { seen, hex } => transaction.put_over(&seen.into_entry()?, bytes(&hex)?)?,
        Call::RemoveSeen { seen } => transaction.remove_seen(&seen.into_entry()?)?,
        Call::Refund { token } => Commands::give_back(transaction, &token)?,
        Call::Memo { name } => transaction.memo(&name),
        other => return read(transaction, other),
    }
    Ok(done(()))
}

impl Seen {
    fn into_entry(self) -> Result<Entry, Failure> {
        let dots: Vec<Dot> = codec::decode(&bytes(&self.version)?).map_err(Failure::bad_request)?;
        let versions = dots.into_iter().map(|dot| Version { dot, value: Bytes::new() }).collect();
        Ok(Entry { scope: self.scope, key: self.key, row: Row { versions, ..Row::default() } })
    }
}

fn bytes(hex: &str) -> Result<Vec<u8>, Failure> {
    hex::decode(hex).map_err(Failure::bad_request)
}
