//! SQL from Rust: what an answer is of, what it may hold up, and what outlasts a run.

use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use seamline_device::tables::{Derive, Recipe, Source};
use seamline_device::{Device, Entry, Error, Options, Shape, Sql, Table, Type, Value};
use seamline_testkit::{Cluster, eventually};
use tokio::task::JoinSet;

const ENDLESS: &str = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";

fn table(device: &Device, name: &str) -> Table {
    Table::new(name, Shape::new(device.home(), format!("{name}/"))).column("n", Type::Integer).index(["n"])
}

async fn hold(device: &Device, name: &str) -> Result<(), Error> {
    device.watch(device.home(), &format!("{name}/"))?;
    device.held(device.home(), &format!("{name}/")).await
}

async fn put(device: &Device, rows: impl IntoIterator<Item = (String, i64)>) -> Result<(), Error> {
    let put = |tx: &mut seamline_device::Transaction<'_>, (key, n): (String, i64)| {
        tx.put(device.home(), &key, format!(r#"{{"n": {n}}}"#))
    };
    device.transact(|tx| rows.into_iter().try_for_each(|row| put(tx, row))).await.map(drop)
}

async fn number(device: &Device, sql: &str) -> Result<Option<i64>, Error> {
    Ok(device.sql(&Sql::new(sql)).await?.rows[0][0].integer())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_answer_never_has_half_a_group_even_while_its_tables_are_built() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let (reader, writer) = (cluster.device("reader", "north").await, cluster.device("writer", "north").await);
    for name in ["debits", "credits"] {
        hold(&reader, name).await?;
        reader.declare_table(table(&reader, name)).await?;
        put(&reader, (0..1000).map(|n| (format!("{name}/{n:04}"), 0))).await?;
    }
    let mut writing = JoinSet::new();
    for (device, first) in [(reader.clone(), 0), (writer, 500)] {
        writing.spawn(async move {
            for n in 1..=300 {
                let row = first + n * 37 % 500;
                put(&device, [(format!("debits/{row:04}"), -n), (format!("credits/{:04}", 999 - row), n)])
                    .await?;
            }
            device.sync().await
        });
    }
    let balance = "SELECT (SELECT sum(n) FROM debits) + (SELECT sum(n) FROM credits)";
    for round in 0.. {
        let changed = table(&reader, "credits").column(&format!("c{}", round / 4), Type::Text);
        reader.declare_table(changed).await?;
        assert_eq!(number(&reader, balance).await?, Some(0));
        if number(&reader, "SELECT sum(n) FROM credits").await? == Some(300 * 301) {
            break;
        }
    }
    writing.join_all().await.into_iter().collect()
}

#[tokio::test]
async fn a_table_that_is_not_held_fails_a_query_wherever_that_names_it() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let device = cluster.device("till", "north").await;
    for name in ["here", "there"] {
        hold(&device, name).await?;
        device.declare_table(table(&device, name)).await?;
        put(&device, [(format!("{name}/1"), 1)]).await?;
    }
    let queries = [
        "SELECT count(*) FROM THERE",
        "SELECT count(*) FROM here JOIN main.there USING (n)",
        "SELECT count(*) FROM here WHERE n IN (SELECT n FROM there)",
        "WITH both AS (SELECT n FROM here INTERSECT SELECT n FROM there) SELECT count(*) FROM both",
    ];
    for sql in queries {
        assert_eq!(number(&device, sql).await?, Some(1));
    }
    device.unwatch(device.home(), "there/")?;
    for sql in queries {
        assert_eq!(
            number(&device, sql).await,
            Err(Error::NotHeld { scope: device.home(), key: "there/".into() })
        );
    }
    assert_eq!(number(&device, "SELECT count(*) FROM here").await?, Some(1));
    device.drop_table("here").await?;
    assert!(matches!(number(&device, "SELECT 1 FROM here").await, Err(Error::InvalidArgument(_))));
    Ok(())
}

#[tokio::test]
async fn an_endless_query_holds_up_nothing_and_ends_with_its_caller_or_its_device() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let device = cluster.device("till", "north").await;
    hold(&device, "jobs").await?;
    device.declare_table(table(&device, "jobs")).await?;
    // More than can run at once, so those that were dropped must have ended.
    for n in 1..=8 {
        let work = async {
            put(&device, [(format!("jobs/{n}"), n)]).await?;
            number(&device, "SELECT max(n) FROM jobs").await
        };
        tokio::select! {
            biased;
            outcome = number(&device, ENDLESS) => panic!("{outcome:?}"),
            greatest = work => assert_eq!(greatest?, Some(n)),
        }
    }
    let close = async {
        put(&device, [("jobs/last".into(), 0)]).await.unwrap();
        device.close().await
    };
    assert!(matches!(tokio::join!(number(&device, ENDLESS), close).0, Err(Error::Stopped(_))));
    Ok(())
}

#[tokio::test]
async fn a_live_query_waits_for_its_rows_and_delivers_only_answers_that_differ() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let (device, other) = (cluster.device("till", "north").await, cluster.device("other", "north").await);
    device.set_offline(true)?;
    device.watch(device.home(), "jobs/")?;
    device.declare_table(table(&device, "jobs")).await?;
    let mut greatest = device.live_sql(Sql::new("SELECT max(n) FROM jobs WHERE n < ?").bind(10));
    let mut next = async || Ok::<_, Error>(greatest.next().await?.rows[0][0].integer());
    let connect = async {
        assert!(matches!(number(&device, "SELECT 1 FROM jobs").await, Err(Error::NotHeld { .. })));
        device.set_offline(false)
    };
    assert_eq!(tokio::try_join!(next(), connect)?.0, None);
    put(&device, [("jobs/a".into(), 3)]).await?;
    assert_eq!(next().await?, Some(3));
    let edit = async {
        put(&device, [("jobs/b".into(), 2), ("jobs/c".into(), 11)]).await?;
        assert_eq!(number(&device, "SELECT count(*) FROM jobs").await?, Some(3));
        put(&other, [("jobs/d".into(), 7)]).await
    };
    assert_eq!(tokio::try_join!(next(), edit)?.0, Some(7));
    device.unwatch(device.home(), "jobs/")?;
    assert!(matches!(next().await, Err(Error::NotHeld { .. })));
    Ok(())
}

/// Gives each row's length, and counts the rows that it is given.
struct Counted(AtomicUsize);

impl Derive for Counted {
    fn rows(&self, entries: &[Entry]) -> Vec<(usize, Vec<Value>)> {
        self.0.fetch_add(1, Ordering::Relaxed);
        vec![(0, vec![entries[0].value().map(|value| value.len() as u64).into()])]
    }
}

/// A device that has been dropped frees its directory a moment later.
async fn reopen(directory: &Path) -> Device {
    let mut device = None;
    let open = async || {
        device = Device::open(Options { is_offline: true, ..Options::new(directory) }).await.ok();
        device.is_some()
    };
    eventually("the directory", open).await;
    device.expect("it has opened")
}

#[tokio::test]
async fn tables_go_on_after_a_close_and_are_built_again_after_a_kill() -> Result<(), Error> {
    static COUNTED: Counted = Counted(AtomicUsize::new(0));
    let (cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let options = Options::new(directory.path()).token(cluster.token("till", "north", "member"));
    let mut device = Device::open(options).await?;
    hold(&device, "jobs").await?;
    put(&device, (0..500).map(|n| (format!("jobs/{n}"), 0))).await?;
    device.sync().await?;
    let source = table(&device, "jobs").into_source(device.home())?;
    device.declare_source(Source { recipe: Recipe::Library("counted".into()), ..source }).await?;
    // How many rows are longer than they were at first, and how many have been derived since the last look.
    let look = async |device: &Device| {
        device.provide_recipe("counted", &COUNTED);
        let longer = number(device, "SELECT count(*) FROM jobs WHERE n > 8").await?;
        Ok::<_, Error>((longer.unwrap(), COUNTED.0.swap(0, Ordering::Relaxed)))
    };
    assert_eq!(look(&device).await?, (0, 500));

    device.close().await;
    device = reopen(directory.path()).await;
    assert_eq!(look(&device).await?, (0, 0));

    // As after a kill, the tables are left with no closing tag.
    put(&device, [("jobs/1".into(), 10)]).await?;
    put(&device, [("jobs/2".into(), 10), ("other/1".into(), 10)]).await?;
    drop(device);
    device = reopen(directory.path()).await;
    device.provide_recipe("counted", &COUNTED);
    put(&device, [("jobs/3".into(), 10)]).await?;
    // The last run may have derived its two, and this one may have begun before the third.
    assert!(matches!(look(&device).await?, (3, 500..=503)));
    Ok(())
}
