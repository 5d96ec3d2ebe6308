//! Disks that are damaged, emptied, rolled back or full cost time, and are mended without a person.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::distr::{Alphanumeric, SampleString};
use seamline_core::protocol::Goodbye;
use seamline_device::Device;
use seamline_server::Condition;
use seamline_server::shell::Report;
use serde_json::json;

use crate::faults::{sell, until_sales, whole_sales};
use crate::harness::*;

/// Keeps next to no history, so that whoever is away for a moment is below the floor.
const FORGETFUL: &str = "checkpoint_interval_ms = 100\nsegment_bytes = 16384\nlog_bytes_min = 1\n\
    log_bytes_max = 65536\ntombstones = 4\npage_bytes = 8192\n";
const WATCHFUL: &str = "scrub_pause_ms = 100\nscrub_bytes_per_s = 16777216\n";

/// A server's files of one kind, oldest first.
fn files(cluster: &Cluster, folder: &str, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(cluster.path(folder)).unwrap().map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect();
    paths.sort();
    paths
}

/// Flips a bit in the middle of each file, in place.
fn flip_bits(paths: &[PathBuf]) {
    paths.iter().for_each(|path| _ = flip_bit(path));
}

/// Returns whether it could. A running server may have just deleted the file, or not yet written any of it.
fn flip_bit(path: &Path) -> bool {
    let Ok(file) = fs::File::options().read(true).write(true).open(path) else { return false };
    let (middle, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
    let has_byte = file.read_exact_at(&mut byte, middle).is_ok();
    if has_byte {
        file.write_all_at(&[byte[0] ^ 0x10], middle).unwrap();
    }
    has_byte
}

async fn copy_directory(from: &Path, to: &Path) {
    output_of(tokio::process::Command::new("cp").arg("-r").args([from, to])).await;
}

async fn until_report(cluster: &Cluster, server: u16, what: &str, holds: impl Fn(&Report) -> bool) -> Report {
    let mut last = None;
    eventually(&format!("server {server} {what}"), async || {
        last = cluster.report(server).await;
        last.as_ref().is_some_and(&holds)
    })
    .await;
    last.unwrap()
}

async fn sell_for_receipts(author: &Device, sales: usize) {
    receipt(sell(author, sales).last().unwrap()).await;
}

/// Sells until servers 2 and 3 have deleted every log file that they have now. Returns how many sales that took.
async fn sell_past_the_floor(cluster: &Cluster, author: &Device) -> usize {
    let mut sales = 0;
    for server in [2, 3] {
        let newest = files(cluster, &format!("data-{server}/lanes"), "log").pop().unwrap();
        eventually("the log to be pruned", async || {
            sell_for_receipts(author, 5).await;
            sales += 5;
            // More than a file's worth would only outrun the pruning.
            tokio::time::sleep(std::time::Duration::from_millis(30)).await;
            !newest.exists()
        })
        .await;
    }
    sales
}

/// Checks that server 1 is whole again, and gives a new device just these sales.
async fn assert_mended(cluster: &Cluster, sales: usize) -> Report {
    let is_whole = |report: &Report| report.status.repaired && !report.disk.has_state_set_aside;
    until_report(cluster, 1, "to be repaired", |report| report.serving && is_whole(report)).await;
    let name = format!("reader-{sales}");
    let reader = cluster.bare_device(&name, cluster.token(&name, north()).await).await;
    cluster.move_to(&reader, 1).await;
    hold_everything(&reader).await;
    until_sales(&reader, sales).await;
    assert_eq!(whole_sales(&reader), sales);
    let report = until_report(cluster, 1, "to answer", is_whole).await;
    assert_eq!(report.status.counters.digests_differed, 0);
    report
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bits_flipped_in_every_file_of_a_stopped_server_are_mended_from_its_peers() {
    let mut cluster = Cluster::start_tuned(3, "segment_bytes = 65536").await;
    let author = cluster.device_at("author", north(), 1).await;
    cluster.let_reach(&author, &[1, 2, 3]);
    let mut sales = 0;
    for (folder, extension) in [("lanes", "log"), ("seams", "log"), ("state", "sst")] {
        sell_for_receipts(&author, 500).await;
        cluster.stop(1).await;
        flip_bits(&files(&cluster, &format!("data-1/{folder}"), extension));
        cluster.restart(1);
        sell_for_receipts(&author, 500).await;
        sales += 1000;
        assert_mended(&cluster, sales).await;
    }
}

/// Stops every server, harms each, and starts them. All must serve every sale again, and count the damage just once.
///
/// `harm` is told how many bytes of the lane log are surely in every server's checkpoint.
async fn assert_all_recover_from(harm: impl Fn(&Cluster, u16, usize)) {
    let mut cluster = Cluster::start_tuned(3, &format!("{WATCHFUL}checkpoint_interval_ms = 100")).await;
    let author = cluster.device("author", north()).await;
    for _ in 0..50 {
        sell_for_receipts(&author, 4).await;
    }
    let before = until_report(&cluster, 1, "to answer", |_| true).await.status;
    eventually("the floor to pass the sales", async || {
        receipt(&bump(&author, north(), "pace").await).await;
        cluster.report(1).await.is_some_and(|report| report.status.floor > before.floor + 1)
    })
    .await;
    for (sales, is_harmed) in [(201, true), (202, false)] {
        for server in 1..=3 {
            cluster.stop(server).await;
        }
        (1..=3).filter(|_| is_harmed).for_each(|server| harm(&cluster, server, before.log_bytes as usize));
        (1..=3).for_each(|server| cluster.restart(server));
        sell_for_receipts(&author, 1).await;
        assert_mended(&cluster, sales).await;
        for server in 1..=3 {
            let is_well = |report: &Report| report.status.repaired && report.status.counters.scrubs > 0;
            let report = until_report(&cluster, server, "to be repaired", is_well).await;
            assert_eq!(report.disk.failures > 0, is_harmed, "{report:?}");
        }
    }
}

/// Changes the bytes of a server's only file in a folder.
fn rewrite(cluster: &Cluster, folder: &str, change: impl Fn(&mut [u8])) {
    let [path] = &files(cluster, folder, "log")[..] else { panic!("{folder} has several files") };
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn logs_that_each_have_a_bad_bit_mend_each_other() {
    assert_all_recover_from(|cluster, server, _| {
        for log in ["lanes", "seams"] {
            let flip = |bytes: &mut [u8]| bytes[bytes.len() * usize::from(server) / 5] ^= 0x10;
            rewrite(cluster, &format!("data-{server}/{log}"), flip);
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_go_on_from_their_states_when_no_log_has_some_batches() {
    assert_all_recover_from(|cluster, server, durable| {
        rewrite(cluster, &format!("data-{server}/lanes"), |bytes| {
            let third = durable / 3;
            bytes[third..2 * third].fill(0);
        });
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_scrub_finds_rot_that_nobody_reads() {
    let cluster = Cluster::start_tuned(3, &format!("{WATCHFUL}checkpoint_interval_ms = 100")).await;
    let author = cluster.device_at("author", north(), 2).await;
    sell_for_receipts(&author, 2000).await;
    let scrubs = until_report(&cluster, 1, "to answer", |_| true).await.status.counters.scrubs;
    let report =
        until_report(&cluster, 1, "to scrub", |report| report.status.counters.scrubs > scrubs + 1).await;
    assert_eq!(report.disk.failures, 0);

    flip_bits(&files(&cluster, "data-1/lanes", "log"));
    let report = until_report(&cluster, 1, "to find the damage", |report| report.disk.failures > 0).await;
    assert!(report.disk.last_failure.unwrap().contains("damage found in the lane log"));
    until_report(&cluster, 1, "to be repaired", |report| report.status.repaired).await;

    // Compaction may replace a file before it is read, so each new one gets its flipped bit too.
    let mut flipped = Vec::new();
    eventually("the damage to the state to be found", async || {
        let mut fresh = files(&cluster, "data-1/state", "sst");
        fresh.retain(|path| !flipped.contains(path) && flip_bit(path));
        flipped.extend(fresh);
        cluster.log(1).contains("damage found in the state")
    })
    .await;
    until_report(&cluster, 1, "to say so", |report| report.disk.failures > 1).await;
    assert_mended(&cluster, 2000).await;
    assert!(!cluster.path("data-1/damaged").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rolled_back_or_wiped_server_below_the_floor_copies_its_scopes() {
    let mut cluster = Cluster::start_tuned(3, FORGETFUL).await;
    let author = cluster.device_at("author", north(), 2).await;
    let (data, old) = (cluster.path("data-1"), cluster.path("old"));
    cluster.kill(1).await;
    copy_directory(&data, &old).await;
    cluster.restart(1);
    let mut sales = 0;
    for is_wiped in [false, true] {
        sell_for_receipts(&author, 100).await;
        sales += 100 + sell_past_the_floor(&cluster, &author).await;
        cluster.kill(1).await;
        fs::remove_dir_all(&data).unwrap();
        if !is_wiped {
            copy_directory(&old, &data).await;
        }
        cluster.restart(1);
        assert!(assert_mended(&cluster, sales).await.status.counters.scopes_copied >= 3);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_shows_its_progress_and_resumes_after_a_kill() {
    let mut cluster = Cluster::start_tuned(3, &format!("{FORGETFUL}copy_bytes_per_s = 65536")).await;
    let author = cluster.device_at("author", north(), 2).await;
    sell_for_receipts(&author, 1000).await;
    let sales = 1000 + sell_past_the_floor(&cluster, &author).await;
    cluster.kill(1).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    cluster.restart(1);

    let progress = |report: &Report| {
        let scope = report.status.scopes.iter().find(|status| status.scope == north())?;
        Some((scope.bytes, scope.copying_bytes?))
    };
    let is_halfway = |report: &Report| progress(report).is_some_and(|(bytes, total)| 2 * bytes > total);
    let (_, total) = progress(&until_report(&cluster, 1, "to copy half", is_halfway).await).unwrap();
    cluster.kill(1).await;

    // With no peer to copy from, all that it shows is from its own disk.
    cluster.set_linked(&[1], &[2, 3], false);
    cluster.restart(1);
    let report = until_report(&cluster, 1, "to answer", |_| true).await;
    assert!(progress(&report).is_some_and(|(bytes, of)| bytes > 0 && of == total), "{report:?}");
    cluster.set_linked(&[1], &[2, 3], true);
    assert_mended(&cluster, sales).await;
}

/// At 64 kbit/s the page takes 34 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_waits_for_a_page_that_is_arriving() {
    let tuning = FORGETFUL.replace("page_bytes = 8192", "page_bytes = 400000");
    let mut cluster = Cluster::start_tuned(3, &tuning).await;
    let author = cluster.device_at("author", north(), 2).await;
    let value = || Vec::from_iter((0..90_000).map(|_| rand::random::<u8>()));
    let keys = ["a", "b", "c"];
    author.transact(|tx| keys.iter().try_for_each(|key| tx.put(north(), key, value()))).await.unwrap();
    in_time("the rows", author.sync()).await.unwrap();
    sell_past_the_floor(&cluster, &author).await;
    cluster.kill(1).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    ["2", "3"].into_iter().for_each(|source| cluster.limit_uplink(source, 8000));
    cluster.restart(1);
    let has_page = |report: &Report| report.status.scopes.iter().any(|scope| scope.bytes > 270_000);
    until_report(&cluster, 1, "to get the page", has_page).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_with_a_full_disk_sends_devices_away_and_comes_back_when_there_is_room() {
    let cluster = Cluster::start(3).await;
    let author = cluster.device_at("author", north(), 1).await;
    let raw = RawDevice::join(&cluster, north()).await;
    cluster.let_reach(&author, &[1, 2, 3]);
    limit_file_size(cluster.process_id(1), Some(1 << 20)).await;

    sell_for_receipts(&author, 4000).await;
    let report =
        until_report(&cluster, 1, "to fail", |report| report.status.condition == Condition::Disk).await;
    assert!(!report.serving && report.disk.trouble.unwrap().contains("the disk is full or failing"));
    assert_eq!(raw.connect::<()>(&cluster, 1).await.goodbye().await, Goodbye::Disk);
    assert!(cluster.log(1).contains("the disk is full or failing"));

    // Its tries for room leave nothing behind, and nothing is taken for damaged.
    let has_tried = |report: &Report| report.disk.trouble.as_ref().is_some_and(|it| it.contains("probe"));
    assert_eq!(until_report(&cluster, 1, "to try for room", has_tried).await.disk.failures, 1);
    assert!(!cluster.path("data-1/damaged").exists());
    assert_eq!(files(&cluster, "data-1/lanes", "log").len(), 1);

    limit_file_size(cluster.process_id(1), None).await;
    assert_mended(&cluster, 4000).await;
    assert!(!cluster.path("data-1/probe").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_with_a_full_disk_says_so_and_recovers_when_there_is_room() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.go_offline(&cluster).await;
    limit_file_size(till.process_id(), Some(1 << 20)).await;
    let bulk = Alphanumeric.sample_string(&mut rand::rng(), 20_000);
    let edits = json!([{ "add": "saved", "amount": 1 }, { "set": "bulk", "value": bulk }]);
    let commit = json!({ "op": "commit", "edits": edits });
    let mut saved = 0;
    while till.error(commit.clone()).await.is_null() {
        saved += 1;
        assert!(saved < 1000, "more was saved than fits");
    }
    assert_eq!(till.error(commit.clone()).await, "failed");

    limit_file_size(till.process_id(), None).await;
    till.ask(commit).await;
    let mut till = till.restart(&cluster, || {}).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    let reader = cluster.device("reader", north()).await;
    until_count(&reader, north(), "saved", saved + 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_sync_resumes_after_a_kill() {
    const SALES: u64 = 10_000;
    let cluster = Cluster::start_tuned(3, "page_bytes = 32768").await;
    let author = cluster.device_at("author", north(), 1).await;
    sell_for_receipts(&author, SALES as usize).await;
    author.close().await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.go_online(&cluster, &[1]).await;
    till.until(json!({ "op": "status" }), json!({ "server": 1 })).await;

    // A full disk holds the sync part of the way, so that the kill cannot come too late.
    limit_file_size(till.process_id(), Some(2 << 20)).await;
    let watch = json!({ "op": "watch", "prefix": "order/" });
    till.send(watch.clone()).await;
    let is_stuck =
        async || till.ask(json!({ "op": "status" })).await["last_error"].to_string().contains("disk");
    eventually("the device's disk to fill", is_stuck).await;
    cluster.let_name_reach("till", &[]);
    let mut till = till.restart(&cluster, || {}).await;

    let rows_sent = async || until_report(&cluster, 1, "to answer", |_| true).await.status.counters.rows_sent;
    let before = rows_sent().await;
    cluster.let_name_reach("till", &[1]);
    till.ask(watch).await;
    let read = till.ask(json!({ "op": "read", "prefixes": [{ "prefix": "order/" }], "digest": true })).await;
    assert_eq!(read["count"], SALES);
    assert!((1..SALES).contains(&(rows_sent().await - before)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_away_past_the_floor_and_the_tombstones_uploads_everything_and_resurrects_nothing() {
    let cluster = Cluster::start_tuned(3, FORGETFUL).await;
    let (author, away) = tokio::join!(cluster.device("author", north()), cluster.device("away", north()));
    let keys: Vec<_> = (0..40).map(|number| format!("note/{number}")).collect();
    let notes = |device: &Device| device.read(|view| view.scan(north(), "note/")).unwrap();
    author.transact(|tx| keys.iter().try_for_each(|key| tx.put(north(), key, "old"))).await.unwrap();
    eventually("the notes to arrive", async || notes(&away).len() == keys.len()).await;

    cluster.let_reach(&away, &[]);
    let last = sell(&away, 300).pop().unwrap();
    away.transact(|tx| tx.put(north(), "note/mine", "new")).await.unwrap();
    for key in &keys {
        receipt(&author.transact(|tx| tx.remove(north(), key)).await.unwrap()).await;
    }
    let sales = 300 + sell_past_the_floor(&cluster, &author).await;

    cluster.let_reach(&away, &[2, 3]);
    receipt(&last).await;
    for device in [&away, &author] {
        in_time("a sync", device.sync()).await.unwrap();
        until_sales(device, sales).await;
        eventually("only the new note to be left", async || notes(device).len() == 1).await;
        assert_eq!((whole_sales(device), notes(device)[0].key.as_str()), (sales, "note/mine"));
    }
}
