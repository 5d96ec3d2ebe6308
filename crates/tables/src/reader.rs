//! Running an app's SQL.
//!
//! SQLite does the guarding. The connection is read-only, its authorizer allows nothing but selecting, and its progress
//! handler ends a query that is not wanted any more. Its allocator fails one that takes too much memory.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use rusqlite::{Connection, ErrorCode, OpenFlags, Statement, params_from_iter};

use crate::{Error, Rows, Sql, Value, heap, pages};

/// A running query keeps the log from being emptied, and so keeps erased text on the disk. Its caller must end it by then.
pub const QUERY_TIME_MAX: Duration = Duration::from_secs(30);
const SQL_BYTES_MAX: usize = 64 << 10;
const VALUE_BYTES_MAX: i32 = 16 << 20;
/// Each value counts with its own size in memory.
const ANSWER_BYTES_MAX: usize = 64 << 20;
/// Sorting and grouping are done in memory, since a temporary file would put people's details outside the device's folder.
const WORKING_BYTES_MAX: i64 = 256 << 20;
/// The progress handler runs every so many of SQLite's instructions.
const STRIDE: i32 = 100;
const STACK_BYTES_MIN: usize = 2 << 20;
const STACK_BYTES_PER_BYTE: usize = 1 << 10;

const ONLY_SELECT: &str = "SQL here only reads: give one SELECT, and write with a transaction";

/// A connection that runs one query at a time, beside the writer and other readers.
#[derive(Debug)]
pub struct Reader(Connection);

impl Reader {
    /// Opens a file that a [`crate::Writer`] has open.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let mut connection = pages::open(path, flags)?;
        connection.execute_batch("PRAGMA query_only = ON; PRAGMA temp_store = MEMORY")?;
        // A misspelt name in double quotes would otherwise be taken for text.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        connection.set_limit(Limit::SQLITE_LIMIT_ATTACHED, 0)?;
        connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, VALUE_BYTES_MAX)?;
        connection.set_limit(Limit::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 1 << 10)?;
        connection.authorizer(Some(authorize))?;
        Ok(Self(connection))
    }

    /// Answers from the writer's last commit. It calls `must_stop` often, and fails as soon as that is true.
    pub fn ask(
        &mut self,
        query: &Sql,
        mut must_stop: impl FnMut() -> bool + Send + 'static,
    ) -> Result<Rows, Error> {
        if query.sql.len() > SQL_BYTES_MAX || query.sql.contains('\0') {
            let advice = "pass long values as parameters";
            return Err(Error::Refused(format!(
                "SQL has at most {SQL_BYTES_MAX} bytes, and no NUL: {advice}"
            )));
        }
        let is_too_large = Arc::new(AtomicBool::new(false));
        let (noted, ceiling) = (is_too_large.clone(), heap::unmetered_bytes() + WORKING_BYTES_MAX);
        let handler = move || {
            let is_over = heap::unmetered_bytes() > ceiling;
            noted.store(is_over, Ordering::Relaxed);
            // A browser runs the device's other work from in there.
            is_over || heap::within(None, &mut must_stop)
        };
        self.0.progress_handler(STRIDE, Some(handler))?;
        let rows = heap::within(Some(WORKING_BYTES_MAX), || self.run(query));
        self.0.progress_handler(0, None::<fn() -> bool>)?;
        if is_too_large.load(Ordering::Relaxed) { Err(too_large()) } else { rows }
    }

    /// How much stack [`Self::ask`] may need. SQLite limits the depth of each expression, but then joins some into deeper ones.
    pub fn stack_bytes_for(query: &Sql) -> usize {
        STACK_BYTES_MIN + query.sql.len().min(SQL_BYTES_MAX) * STACK_BYTES_PER_BYTE
    }

    fn run(&self, query: &Sql) -> Result<Rows, Error> {
        let mut statement = self.0.prepare(&query.sql).map_err(refusal)?;
        if !statement.readonly() || statement.column_count() == 0 {
            return Err(Error::Refused(ONLY_SELECT.into()));
        }
        let (wanted, given) = (statement.parameter_count(), query.params.len());
        if wanted != given {
            return Err(Error::Refused(format!("the query has {wanted} parameters, and was given {given}")));
        }
        let rows = all_rows(&mut statement, &query.params)?;
        // Only now, since the first step prepares it again if the tables have changed.
        let columns = Vec::from_iter(statement.column_names().map(String::from));
        let mut names = BTreeSet::new();
        match columns.iter().find(|name| !names.insert(*name)) {
            Some(name) => Err(Error::Refused(format!("two columns are named {name:?}: rename one with AS"))),
            None => Ok(Rows { columns, rows }),
        }
    }
}

fn authorize(context: AuthContext<'_>) -> Authorization {
    match context.action {
        AuthAction::Function { function_name: "load_extension" | "fts3_tokenizer" } => Authorization::Deny,
        AuthAction::Select
        | AuthAction::Read { .. }
        | AuthAction::Recursive
        | AuthAction::Function { .. } => Authorization::Allow,
        _ => Authorization::Deny,
    }
}

/// An app's statement is to blame for an error, unless the file is.
fn refusal(error: rusqlite::Error) -> Error {
    use ErrorCode as C;
    let reason = match (error.sqlite_error_code(), &error) {
        (Some(C::OperationInterrupted), _) => return Error::Stopped,
        (Some(C::OutOfMemory), _) => return too_large(),
        (
            Some(C::DatabaseCorrupt | C::NotADatabase | C::SystemIoFailure | C::CannotOpen | C::DiskFull),
            _,
        ) => {
            return error.into();
        }
        (Some(C::AuthorizationForStatementDenied), _)
        | (_, rusqlite::Error::MultipleStatement | rusqlite::Error::Empty) => ONLY_SELECT.into(),
        (_, rusqlite::Error::SqlInputError { msg, .. }) => msg.clone(),
        _ => error.to_string(),
    };
    match reason.strip_prefix("no such table: ") {
        Some(name) => Error::NoTable(name.trim_start_matches("main.").into()),
        None => Error::Refused(reason),
    }
}

fn too_large() -> Error {
    let megabytes = WORKING_BYTES_MAX >> 20;
    Error::Refused(format!("the query needs over {megabytes} MiB: sort or group fewer rows"))
}

fn all_rows(statement: &mut Statement<'_>, params: &[Value]) -> Result<Vec<Vec<Value>>, Error> {
    let (mut rows, mut bytes) = (Vec::new(), 0);
    let mut cursor = statement.query(params_from_iter(params)).map_err(refusal)?;
    while let Some(row) = cursor.next().map_err(refusal)? {
        let count = row.as_ref().column_count();
        let mut values = Vec::with_capacity(count);
        bytes += size_of::<Vec<Value>>();
        for index in 0..count {
            let value = Value::read(row.get_ref(index)?).ok_or_else(|| {
                Error::Refused(format!("column {} has a blob or an infinity: select its quote()", index + 1))
            })?;
            bytes += size_of::<Value>() + value.text().map_or(0, str::len);
            if bytes > ANSWER_BYTES_MAX {
                let megabytes = ANSWER_BYTES_MAX >> 20;
                return Err(Error::Refused(format!(
                    "the answer has over {megabytes} MiB: page it with LIMIT"
                )));
            }
            values.push(value);
        }
        rows.push(values);
    }
    Ok(rows)
}
