//! What one device sends costs only itself. `benches/hostile` measures how long others wait meanwhile.

use std::time::{Duration, Instant};

use seamline_core::limits::{
    FRAME_BYTES_MAX, GROUP_DOTS_MAX, GROUP_EDITS_MAX, KEY_BYTES_MAX, READ_TARGETS_MAX,
    ROW_VERSIONS_SHOWN_MAX, SHAPES_NESTED_MAX, STOCK_SEATS_MAX, VALUE_BYTES_MAX,
};
use seamline_core::protocol::{
    Bookmark, Goodbye, Hello, Read, RequestId, ShapeId, ToDevice, ToServer, Watched,
};
use seamline_core::rights::{Claim, ClaimId, StockChange, Want};
use seamline_core::{Dot, Edit, Op, Row, Shape, WriterId};
use seamline_device::{Device, Error};

use crate::harness::*;

const NO_BUDGET: &str = "device_time_ms_per_s = 1000000\ndevice_bytes_per_s = 1000000000000";

fn row(device: &Device, key: &str) -> Row {
    let entry = device.read(|view| view.entry(north(), key)).unwrap();
    entry.map(|entry| entry.row).unwrap_or_default()
}

fn watched(id: usize, prefix: &str) -> Watched {
    let (id, shape) = (ShapeId(id as u32), Shape::new(north(), prefix));
    Watched { id, shape, interval: Duration::ZERO, held: true, staged: None }
}

#[tokio::test]
async fn a_row_larger_than_a_frame_is_watched_read_copied_backed_up_and_removed() {
    let cluster = Cluster::start_tuned(4, NO_BUDGET).await;
    let (gate, raw) = tokio::join!(cluster.device("gate", north()), RawDevice::join(&cluster, north()));
    let runs = (FRAME_BYTES_MAX / VALUE_BYTES_MAX + 4) as u64;
    let value = |run: u64| run.to_be_bytes().repeat(VALUE_BYTES_MAX / 8);
    raw.upload_from_runs(&cluster, 0..runs, |run| vec![blind_write(north(), "x", value(run))]).await;

    let is_whole = |row: Row| row.value().is_some_and(|winner| *winner == value(runs - 1));
    eventually("the winner", async || is_whole(row(&gate, "x"))).await;
    output_of(&mut cluster.command("backup", "--cluster . backup")).await;
    cluster.order("move north --to 2,3,4").await;
    let newcomer = cluster.device_at("newcomer", north(), 4).await;
    assert!(is_whole(row(&newcomer, "x")));
    let read =
        Read { scope: north(), keys: vec!["x".into(); READ_TARGETS_MAX], prefixes: Vec::new(), after: None };
    let mut session = raw.welcomed(&cluster, 4).await;
    let answer = session.ask(ToServer::Read(RequestId(1), read), |it| matches!(it, ToDevice::Read(..))).await;
    assert!(matches!(answer, ToDevice::Read(_, Ok(page)) if is_whole(page.rows[0].1.clone())));

    cluster.order("remove-row north x").await;
    eventually("the row to go", async || row(&gate, "x").is_empty() && row(&newcomer, "x").is_empty()).await;
    assert_fails(
        &mut cluster.command("cluster", "--cluster . remove-row north $item/x"),
        "belong to Seamline",
    )
    .await;
}

#[tokio::test]
async fn a_device_is_shown_all_of_a_group_that_touches_more_than_a_step_reads() {
    let cluster = Cluster::start_tuned(3, NO_BUDGET).await;
    let (gate, raw) = tokio::join!(cluster.device("gate", north()), RawDevice::join(&cluster, north()));
    let keys = Vec::from_iter((0..48).map(|row| format!("gate/{row}")));
    let pad = |run| vec![blind_write(north(), &keys[run as usize], vec![1; VALUE_BYTES_MAX])];
    raw.upload_from_runs(&cluster, 0..48, pad).await;
    raw.upload_from_runs(&cluster, 48..49, |_| keys.iter().map(|key| add(north(), key)).collect()).await;

    eventually("the group", async || {
        let counts =
            gate.read(|view| keys.iter().map(|key| view.count(north(), key)).sum::<Result<i64, Error>>());
        let total = counts.unwrap();
        assert!(total == 0 || total == 48, "{total} of the group's edits are shown");
        total == 48
    })
    .await;
    assert!(keys.iter().all(|key| row(&gate, key).versions.len() == 1));
}

#[tokio::test]
async fn a_step_that_changes_more_than_a_frame_of_nested_shapes_is_sent_in_pieces() {
    let cluster = Cluster::start_tuned(3, NO_BUDGET).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let prefix = "x".repeat(SHAPES_NESTED_MAX);
    let keys = Vec::from_iter((0..35).map(|row| format!("{prefix}{row}")));
    let large = |key: &String| blind_write(north(), key, vec![1; VALUE_BYTES_MAX - 1000]);
    raw.upload_from_runs(&cluster, 0..32, |run| vec![large(&keys[run as usize])]).await;

    let shapes =
        (1..=SHAPES_NESTED_MAX).map(|id| Watched { held: false, ..watched(id, &prefix[..id]) }).collect();
    let (mut session, _) = raw.greeted_with(&cluster, 1, &Hello { shapes, ..hello(Vec::new()) }).await;
    let mut stored = 0;
    // Whether all the shapes were listed in cuts. A frame over the limit would end the session.
    let mut until_listed = async || {
        let mut listed = 0;
        while listed < SHAPES_NESTED_MAX {
            let is_rows = |it: &ToDevice| matches!(it, ToDevice::Cut(_) | ToDevice::Stage(_));
            if let ToDevice::Cut(cut) = session.ask(ToServer::Applied(stored), is_rows).await {
                listed += cut.shapes.len();
            }
            stored += 1;
        }
    };
    until_listed().await;
    let touch =
        |_| keys[..32].iter().map(|key| add(north(), key)).chain(keys[32..].iter().map(large)).collect();
    raw.upload_from_runs(&cluster, 32..33, touch).await;
    until_listed().await;
}

#[tokio::test]
async fn a_device_can_write_over_a_row_of_more_versions_than_it_is_shown() {
    let cluster = Cluster::start(3).await;
    let (till, raw) = tokio::join!(cluster.device("till", north()), RawDevice::join(&cluster, north()));
    let runs = 0..ROW_VERSIONS_SHOWN_MAX as u64 + 10;
    raw.upload_from_runs(&cluster, runs, |_| {
        vec![blind_write(north(), "x", Vec::new()), add(north(), "runs")]
    })
    .await;
    until_count(&till, north(), "runs", ROW_VERSIONS_SHOWN_MAX as i64 + 10).await;

    for (shown, next) in [(ROW_VERSIONS_SHOWN_MAX, 11), (11, 1)] {
        assert_eq!(row(&till, "x").versions.len(), shown);
        till.transact(|tx| tx.put(north(), "x", "mine")).await.unwrap();
        in_time("a cut", till.sync()).await.unwrap();
        assert_eq!(row(&till, "x").versions.len(), next);
    }
}

#[tokio::test]
async fn what_no_honest_device_sends_is_rejected() {
    let cluster = Cluster::start(3).await;
    let (till, raw) = tokio::join!(cluster.device("till", north()), RawDevice::join(&cluster, north()));
    let replaces = vec![Dot { writer: WriterId([1; 10]), sequence: 1 }; GROUP_DOTS_MAX + 1];
    let removal = vec![Edit { scope: north(), key: "x".into(), op: Op::Remove { replaces } }];
    assert!(raw.upload(&cluster, 1, removal).await.unwrap_err().contains("versions, over the limit"));
    let many = vec![add(north(), "x"); GROUP_EDITS_MAX + 1];
    assert!(raw.upload(&cluster, 1, many).await.unwrap_err().contains("edits, over the limit"));

    let shapes = (0..=SHAPES_NESTED_MAX).map(|id| watched(id, "gate/")).collect();
    let greeting = ToServer::Hello(Hello { shapes, ..hello(Vec::new()) });
    assert!(raw.rejection_of(&cluster, &greeting).await.contains("inside one another"));
    let after = Some("x".repeat(KEY_BYTES_MAX + 1));
    let read = Read { scope: north(), keys: Vec::new(), prefixes: vec!["x".into()], after };
    assert!(raw.rejection_of(&cluster, &ToServer::Read(RequestId(1), read)).await.contains("bytes in a key"));
    let mut session = raw.welcomed(&cluster, 1).await;
    for Watched { id, shape, interval, .. } in (0..=SHAPES_NESTED_MAX).map(|id| watched(id, &"x".repeat(id)))
    {
        session.sender.send(&ToServer::Watch(id, shape, interval)).await.unwrap();
    }
    assert!(
        matches!(session.goodbye().await, Goodbye::Rejected(reason) if reason.contains("inside one another"))
    );

    let operator = cluster.operator("operator", north()).await;
    let seats = StockChange::Withdraw(Want::Seats(vec!["a".into(); STOCK_SEATS_MAX + 1]));
    let changed = operator.change_stock(north(), vec![("arena".into(), seats)]).await;
    assert!(changed.unwrap_err().to_string().contains("too large"));

    // The library keeps to the same limit. It already watches the empty prefix.
    (1..SHAPES_NESTED_MAX).for_each(|length| till.watch(north(), &"x".repeat(length)).unwrap());
    assert!(matches!(till.watch(north(), &"x".repeat(SHAPES_NESTED_MAX)), Err(Error::InvalidArgument(_))));
}

#[tokio::test]
async fn a_swollen_bookmark_is_not_kept() {
    let cluster = Cluster::start_tuned(3, "page_bytes = 1").await;
    let raw = RawDevice::join(&cluster, north()).await;
    let mut session = raw.welcomed(&cluster, 1).await;
    let Ok(ToDevice::Cut(cut)) = session.until(|it| matches!(it, ToDevice::Cut(_))).await else { panic!() };
    raw.upload_from_runs(&cluster, 0..2, |run| vec![add(north(), &run.to_string())]).await;
    raw.upload_from_runs(&cluster, 2..3, |run| vec![add(north(), &run.to_string())]).await;

    let mut stranger = cut.bookmark.position;
    stranger.lane.server.0 = 9;
    let shown = Some(Bookmark { includes: vec![stranger; 100_000], ..cut.bookmark });
    let greeting = Hello { shown, shapes: vec![watched(1, "")], ..hello(Vec::new()) };
    let (mut session, _) = raw.greeted_with(&cluster, 1, &greeting).await;
    let stage = session.ask(ToServer::Heartbeat, |it| matches!(it, ToDevice::Stage(_))).await;
    assert!(matches!(stage, ToDevice::Stage(it) if it.progress.since.as_ref().unwrap().includes.len() <= 3));
}

#[tokio::test]
async fn a_device_over_its_budget_is_named_and_loses_nothing() {
    let cluster = Cluster::start_tuned(3, "device_bytes_per_s = 100000").await;
    let (busy, other) =
        tokio::join!(cluster.device_at("busy", north(), 1), cluster.device_at("other", north(), 1));
    for part in 0..8 {
        let save = busy.transact(|tx| {
            tx.put(north(), &format!("photo/{part}"), vec![0; 50_000])?;
            tx.add(north(), "photos", 1)
        });
        save.await.unwrap();
    }
    receipt(&bump(&other, north(), "sold").await).await;
    until_count(&other, north(), "photos", 8).await;

    let id = busy.identity().device;
    assert!(cluster.report(1).await.unwrap().status.slowed.iter().map(|slowed| slowed.device).eq([id]));
    assert!(
        cluster.log(1).lines().any(|line| line.contains("over its budget") && line.contains(&id.to_string()))
    );
}

/// A slow machine only makes it take longer.
#[tokio::test]
async fn what_is_thrown_away_unserved_is_still_read_no_faster_than_twice_the_budget() {
    let cluster = Cluster::start_tuned(3, "device_bytes_per_s = 2000000").await;
    let raw = RawDevice::join(&cluster, north()).await;
    let claim = Claim::new(ClaimId(1), north(), "x".repeat(1_000_000), Want::Count(1));
    let expired = ToServer::Claims(vec![Claim { time_left: Duration::ZERO, ..claim }]);
    let read = Read { scope: north(), keys: Vec::new(), prefixes: Vec::new(), after: None };
    let began = Instant::now();
    // No one connection sends as much as a device may at once.
    for _ in 0..5 {
        let mut session = raw.welcomed(&cluster, 1).await;
        for _ in 0..4 {
            session.sender.send(&expired).await.unwrap();
        }
        session.ask(ToServer::Read(RequestId(1), read.clone()), |it| matches!(it, ToDevice::Read(..))).await;
    }
    assert!(began.elapsed() > Duration::from_millis(2500), "20 MB were read in {:?}", began.elapsed());
}
