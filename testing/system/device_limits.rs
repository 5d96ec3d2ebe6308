//! The limits on one device hold against a tampered one.

use std::fs;
use std::time::{Duration, Instant};

use seamline_core::Shape;
use seamline_core::limits::UPLOAD_FRAME_BYTES_MAX;
use seamline_core::protocol::{Hello, ShapeId, ToDevice, ToServer, Upload, Watched};
use seamline_link::{DeviceKey, EnrolError, EnrolRefusal};

use crate::harness::*;

#[tokio::test]
async fn a_revoked_token_enrols_nobody() {
    let cluster = Cluster::start(3).await;
    let (used, unused) = (cluster.token("used", north()).await, cluster.token("unused", north()).await);
    let key = DeviceKey::generate();
    RawDevice::enrol(&used, &key).await.unwrap();
    let is_refused = async |token| {
        matches!(RawDevice::enrol(token, &key).await, Err(EnrolError::Refused(EnrolRefusal::Revoked)))
    };
    for token in [&used, &unused] {
        cluster.order(&format!("revoke {}", token.identity().device)).await;
    }
    until_all_agree(&cluster).await;
    assert!(is_refused(&unused).await);
    // Its first answer may have been lost, and it can still upload into quarantine.
    eventually("the same certificate again", async || RawDevice::enrol(&used, &key).await.is_ok()).await;
    cluster.order(&format!("discard {}", used.identity().device)).await;
    until_all_agree(&cluster).await;
    assert!(is_refused(&used).await);
}

/// A command does not wait for a server that a busy machine has kept silent for a moment.
async fn until_all_agree(cluster: &Cluster) {
    eventually("one placement", async || {
        let mut versions = Vec::new();
        for server in 1..=3 {
            versions.push(cluster.report(server).await.map(|it| it.status.placement));
        }
        versions.iter().all(|version| version.is_some() && *version == versions[0])
    })
    .await;
}

/// A slow machine only makes it take longer.
#[tokio::test]
async fn catching_shapes_up_is_held_to_the_budget() {
    let cluster = Cluster::start_tuned(3, "device_bytes_per_s = 200000").await;
    let writer = cluster.device("writer", north()).await;
    for part in 0..4 {
        let save = writer.transact(|tx| tx.put(north(), &format!("photo/{part}"), vec![0; 50_000]));
        receipt(&save.await.unwrap()).await;
    }
    writer.sync().await.unwrap();
    let raw = RawDevice::join(&cluster, north()).await;
    let shape = Shape::new(north(), "photo/");
    let watched = Watched { id: ShapeId(1), shape, interval: Duration::ZERO, held: false, staged: None };
    let greeting = Hello { shapes: vec![watched], ..hello(Vec::new()) };
    let (began, mut rows) = (Instant::now(), 0);
    while rows < 24 {
        let (mut session, _) = raw.greeted_with(&cluster, 1, &greeting).await;
        let is_rows = |it: &ToDevice| matches!(it, ToDevice::Cut(_) | ToDevice::Stage(_));
        for stored in 1.. {
            match session.answer(is_rows).await {
                Ok(ToDevice::Stage(stage)) => rows += stage.rows.len(),
                Ok(ToDevice::Cut(cut)) if cut.shapes.is_empty() => {}
                _ => break,
            }
            session.sender.send(&ToServer::Applied(stored)).await.ok();
        }
    }
    assert!(began.elapsed() > Duration::from_secs(3), "1.2 MB were sent in {:?}", began.elapsed());
}

/// The processor time of a server's threads that serve devices, and of all of its threads.
fn processor_time(cluster: &Cluster) -> (Duration, Duration) {
    let process = cluster.process_id(1);
    let ticks = |path: String| {
        let stat = fs::read_to_string(path).unwrap_or_default();
        let times = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
        (
            stat.contains("(feed)"),
            Duration::from_millis(10) * times.map(|it| it.parse::<u32>().unwrap()).sum::<u32>(),
        )
    };
    let threads = fs::read_dir(format!("/proc/{process}/task")).unwrap();
    let threads = threads.map(|thread| ticks(format!("{}/stat", thread.unwrap().path().display())));
    let feeds = threads.filter(|(is_feed, _)| *is_feed).map(|(_, time)| time).sum();
    (feeds, ticks(format!("/proc/{process}/stat")).1)
}

/// It goes by processor time, which a busy machine does not change.
#[tokio::test]
async fn a_frame_of_empty_groups_is_not_decoded_on_a_thread_that_serves_other_devices() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let groups = vec![Vec::new(); UPLOAD_FRAME_BYTES_MAX - 100];
    let upload = ToServer::Upload(Upload { run: RUN, first: 1, groups });
    let (feeds_before, all_before) = processor_time(&cluster);
    for _ in 0..16 {
        assert!(raw.rejection_of(&cluster, &upload).await.contains("over the limit"));
    }
    let (feeds, all) = processor_time(&cluster);
    let (feeds, all) = (feeds - feeds_before, all - all_before);
    assert!(3 * feeds < all, "the feeds took {feeds:?} of {all:?}");
}
