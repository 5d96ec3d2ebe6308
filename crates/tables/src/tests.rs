use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use seamline_core::{Dot, Entry, Op, Row, Shape, WriterId};
use serde_json::json;
use tempfile::TempDir;

use super::*;

struct Bench {
    source: Arc<Source>,
    writer: Writer,
    path: PathBuf,
    _directory: TempDir,
}

fn people() -> Table {
    let shape = Shape::new("north".parse().unwrap(), "person/");
    Table::new("people", shape).column("name", Type::Text).column("age", Type::Integer).index(["name"])
}

fn source_of(table: Table) -> Result<Source, Error> {
    table.into_source("north".parse().unwrap()).and_then(|source| source.check().map(|()| source))
}

fn unit(number: usize, value: Option<serde_json::Value>) -> (String, Vec<Entry>) {
    let key = format!("person/{number}");
    let entry = |value: serde_json::Value| {
        let (mut row, dot) = (Row::default(), Dot { writer: WriterId([0; 10]), sequence: 1 });
        row.merge(dot, &Op::Write { replaces: Vec::new(), value: value.to_string().into() });
        Entry { scope: "north".parse().unwrap(), key: key.clone(), row }
    };
    (key.clone(), value.map(entry).into_iter().collect())
}

/// Names in no order and of many lengths, so that rows move between pages. Some need a page of their own.
fn name(number: usize) -> String {
    let padding = if number.is_multiple_of(97) { 6000 } else { number * number % 900 };
    format!("{:05}<{number}>{}", number * 7919 % 10_007, "x".repeat(padding))
}

impl Bench {
    fn with(table: Table, units: impl Iterator<Item = (String, Vec<Entry>)>) -> Self {
        let directory = TempDir::new().unwrap();
        let (path, source) = (directory.path().join("tables"), Arc::new(source_of(table).unwrap()));
        let mut bench = Self { source, writer: Writer::open(&path).unwrap(), path, _directory: directory };
        [Step::Clear, Step::Index, Step::Add(units.collect())].into_iter().for_each(|step| bench.take(step));
        bench
    }

    fn new(count: usize) -> Self {
        Self::with(people(), (0..count).map(|n| unit(n, Some(json!({ "name": name(n), "age": n })))))
    }

    fn take(&mut self, step: Step) {
        let Recipe::Fields(fields) = &self.source.recipe else { unreachable!() };
        self.writer.take(&self.source, Some(fields), step).unwrap();
        self.writer.commit(b"label", std::slice::from_ref(&self.source)).unwrap();
    }

    fn refusal(&self, sql: &str) -> String {
        match ask(&self.path, sql) {
            Err(Error::Refused(reason)) => reason,
            other => panic!("{sql}: {other:?}"),
        }
    }
}

fn ask(path: &Path, sql: &str) -> Result<serde_json::Value, Error> {
    Ok(json!(Reader::open(path)?.ask(&Sql::new(sql), || false)?.rows))
}

#[test]
fn columns_come_from_fields_and_paths_and_no_row_is_left_out() {
    let table =
        people().column_from("city", Type::Text, "homes.0.city").column_from("all", Type::Text, "$value");
    let values =
        [json!({ "name": 7, "age": true, "homes": [{ "city": "York" }] }), json!({ "age": "old" }), json!(3)];
    let bench = Bench::with(table, values.into_iter().enumerate().map(|(n, value)| unit(n, Some(value))));
    assert_eq!(
        ask(&bench.path, r#"SELECT key, name, age, city, length("all") FROM people ORDER BY key"#).unwrap(),
        json!([
            ["person/0", "7", 1, "York", 47],
            ["person/1", null, "old", null, 13],
            ["person/2", null, null, null, 1]
        ])
    );
}

#[test]
fn an_odd_field_spoils_no_other_and_a_member_has_its_set() {
    let entry = |key: String, value: &str| {
        let (mut row, dot) = (Row::default(), Dot { writer: WriterId([0; 10]), sequence: 1 });
        row.merge(dot, &Op::Write { replaces: Vec::new(), value: value.to_owned().into() });
        (key.clone(), vec![Entry { scope: "north".parse().unwrap(), key, row }])
    };
    let deep = "[".repeat(200) + &"]".repeat(200);
    let odd = format!(
        r#"{{"\ud83d": "\ud83d", "a": 1e400, "b": {deep}, "age": 7, "name": 123456789012345678901234567890}}"#
    );
    let units =
        [entry("person/1".into(), &odd), entry(seamline_core::key::of_member("person/tags", "a"), "")];
    let table = people().column_from("of", Type::Text, "$set").column_from("tag", Type::Text, "$member");
    let bench = Bench::with(table, units.into_iter());
    assert_eq!(
        ask(&bench.path, r#"SELECT age, name, "of", tag FROM people ORDER BY key"#).unwrap(),
        json!([[7, "123456789012345678901234567890", null, null], [null, null, "person/tags", "a"]])
    );
}

#[test]
fn a_bad_declaration_is_refused_with_its_reason() {
    let cases = [
        (Table { name: "a\"; DROP".into(), ..people() }, "cannot name a table"),
        (Table { name: "sqlite_people".into(), ..people() }, "reserved"),
        (people().column("NAME", Type::Text), "duplicate column"),
        (people().column("key", Type::Text), "duplicate column"),
        (people().index(["height"]), "no such column"),
        (people().index([]), "has no column"),
        (people().column_from("city", Type::Text, "$.city"), "a column is from"),
    ];
    for (table, reason) in cases {
        let outcome = source_of(table);
        assert!(matches!(&outcome, Err(Error::Refused(it)) if it.contains(reason)), "{reason}: {outcome:?}");
    }
}

#[test]
fn sql_that_does_more_than_read_is_refused_and_changes_nothing() {
    let bench = Bench::new(3);
    let other = bench.path.with_file_name("other");
    for sql in [
        "DELETE FROM people",
        "WITH it AS (SELECT 1) UPDATE people SET age = 0 RETURNING age",
        "SELECT 1; DELETE FROM people",
        "SELECT 1; SELECT 2",
        "DROP TABLE people",
        "CREATE TEMP TABLE more (a)",
        "PRAGMA query_only = OFF",
        "SELECT * FROM pragma_database_list",
        "BEGIN",
        "REINDEX",
        "",
        &format!("ATTACH '{}' AS other", other.display()),
        &format!("VACUUM INTO '{}'", other.display()),
    ] {
        assert!(bench.refusal(sql).contains("only reads"), "{sql}: {}", bench.refusal(sql));
    }
    assert!(bench.refusal("SELECT load_extension('other')").contains("not authorized"));
    assert!(!other.exists());
    assert_eq!(ask(&bench.path, "SELECT sum(age) FROM people, json_each('[1]')").unwrap(), json!([[3]]));
}

#[test]
fn bad_and_boundless_sql_is_refused_with_its_reason() {
    let bench = Bench::new(3);
    let endless = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";
    for (sql, reason) in [
        ("SELEKT 1", "syntax error"),
        (r#"SELECT "nmae" FROM people"#, "no such column"),
        ("SELECT ?", "has 1 parameters, and was given 0"),
        ("SELECT age, age FROM people", "two columns"),
        ("SELECT x'00'", "a blob"),
        ("SELECT 1e999", "an infinity"),
        ("SELECT 1\0; DELETE FROM people", "no NUL"),
        ("SELECT hex(zeroblob(100000000))", "too big"),
        (&format!("{endless} SELECT hex(zeroblob(9999)) FROM n"), "page it"),
        (&format!("{endless} SELECT hex(zeroblob(9999)) || i FROM n ORDER BY 1"), "sort or group fewer"),
    ] {
        assert!(bench.refusal(sql).contains(reason), "{sql}: {}", bench.refusal(sql));
    }
    let mut reader = Reader::open(&bench.path).unwrap();
    assert_eq!(
        reader.ask(&Sql::new(format!("{endless} SELECT max(i) FROM n")), || true),
        Err(Error::Stopped)
    );
    assert_eq!(reader.ask(&Sql::new("SELECT 1 FROM nobody"), || false), Err(Error::NoTable("nobody".into())));
}

/// SQLite 3.40 left copies of rows that had moved to another page, in spite of `secure_delete`.
#[test]
fn nothing_that_was_deleted_stays_in_the_files() {
    let mut bench = Bench::new(20_000);
    let is_deleted = |number: &usize| number % 5 < 3;
    let scattered = (0..20_000).map(|n| n * 1117 % 20_000);
    bench.take(Step::Replace(scattered.filter(is_deleted).map(|number| unit(number, None)).collect()));
    assert!(bench.writer.has_deleted() && bench.writer.empty_log(Duration::ZERO).unwrap());
    let files =
        fs::read_dir(bench.path.parent().unwrap()).unwrap().flat_map(|it| fs::read(it.unwrap().path()));
    let text = String::from_utf8_lossy(&files.flatten().collect::<Vec<_>>()).into_owned();
    let numbers = text.split('<').filter_map(|rest| rest.split_once('>')?.0.parse().ok());
    let left = std::collections::BTreeSet::<usize>::from_iter(numbers);
    assert_eq!(Vec::from_iter(left.iter().copied().filter(is_deleted)), [0; 0]);
    assert_eq!(left.len(), 8000);
}

#[test]
fn a_flipped_bit_in_the_log_is_no_wrong_answer_and_does_not_reach_the_file() {
    let mut bench = Bench::new(200);
    let sql = "SELECT *, (SELECT group_concat(name) FROM people WHERE name > '') FROM people";
    let log_path = bench.path.with_file_name("tables-wal");
    let (sound, right) = (fs::read(&log_path).unwrap(), ask(&bench.path, sql).unwrap());
    assert!(!bench.path.with_file_name("tables-shm").exists(), "nothing checks the log's index");
    let mut noticed = None;
    for offset in (0..sound.len()).step_by(509) {
        let mut damaged = sound.clone();
        damaged[offset] ^= 1 << (offset % 8);
        fs::write(&log_path, &damaged).unwrap();
        match ask(&bench.path, sql) {
            Err(Error::Broken(_)) => noticed = Some(damaged),
            outcome => assert!(outcome.as_ref() == Ok(&right), "byte {offset}: {:?}", outcome.err()),
        }
    }
    fs::write(&log_path, noticed.unwrap()).unwrap();
    assert!(matches!(bench.writer.empty_log(Duration::ZERO), Err(Error::Broken(_))));
}

#[test]
fn a_flipped_bit_is_never_a_wrong_answer() {
    let Bench { writer, path, _directory, .. } = Bench::new(200);
    drop(writer);
    let sql = "SELECT *, (SELECT group_concat(name) FROM people WHERE name > '') FROM people";
    let answer = || Writer::open(&path).and_then(|_writer| ask(&path, sql));
    let (sound, right) = (fs::read(&path).unwrap(), answer().unwrap());
    let mut noticed = 0;
    for offset in (0..100).chain((100..sound.len()).step_by(509)) {
        let mut damaged = sound.clone();
        damaged[offset] ^= 1 << (offset % 8);
        fs::write(&path, damaged).unwrap();
        match answer() {
            Err(Error::Broken(_)) => noticed += 1,
            outcome => assert!(outcome.as_ref() == Ok(&right), "byte {offset}: {:?}", outcome.err()),
        }
    }
    assert!(noticed > 200);
}
