//! A node refuses the data and the peers of another format, server or cluster, before it changes anything.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use seamline_core::Format;
use seamline_device::{Device, Error, Options};
use serde_json::json;
use tokio::process::Command;

use crate::harness::handheld::Handheld;
use crate::harness::*;
use crate::recovery::accept_losing;
use crate::restoring::{back_up, found, restore, restore_with};

const OTHER_RELEASE: &str = "the other end is another release";

/// A checksum of every file under a folder, and zero for every folder.
fn contents(folder: &Path) -> BTreeMap<PathBuf, u64> {
    let mut found = BTreeMap::from([(folder.to_owned(), 0)]);
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(contents(&path));
        } else {
            let mut hasher = std::hash::DefaultHasher::new();
            std::hash::Hasher::write(&mut hasher, &fs::read(&path).unwrap());
            found.insert(path, std::hash::Hasher::finish(&hasher));
        }
    }
    found
}

#[tokio::test]
async fn a_server_changes_no_byte_of_a_directory_that_it_refuses() {
    let (mut cluster, other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    receipt(&bump(&cluster.device("till", north()).await, north(), "sold").await).await;
    back_up(&cluster).await;
    restore_with(&mut cluster, 3, "old", "").await;
    let refuses = async |config: PathBuf, identity: PathBuf, data: &str, expected: &str| {
        let before = contents(&cluster.path(data));
        let mut server = cluster.command("server", &format!("--data {data}"));
        assert_fails(server.arg("--config").arg(config).arg("--identity").arg(identity), expected).await;
        assert_eq!(contents(&cluster.path(data)), before);
    };
    let (old, new) = (|name| cluster.path("old").join(name), |name| cluster.path(name));
    // Another server, another cluster, and another incarnation, on data that was in use and on data that is just restored.
    for (config, identity, data) in [
        (old("cluster.toml"), old("server-2.pem"), "old/data-1"),
        (new("cluster.toml"), new("server-2.pem"), "data-1"),
        (other.path("cluster.toml"), other.path("server-1.pem"), "old/data-1"),
        (other.path("cluster.toml"), other.path("server-1.pem"), "data-1"),
        (new("cluster.toml"), new("server-1.pem"), "old/data-1"),
        (old("cluster.toml"), old("server-1.pem"), "data-1"),
    ] {
        refuses(config, identity, data, "it belongs to server 1 of cluster").await;
    }
    fs::write(old("data-1/stamp"), "seamline server data, format 1\nserver 1\n").unwrap();
    refuses(old("cluster.toml"), old("server-1.pem"), "old/data-1", "it has format 1").await;
}

#[tokio::test]
async fn a_backup_of_another_format_or_cluster_restores_nothing() {
    let (cluster, other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    let till = cluster.device("till", north()).await;
    bump(&till, north(), "sold").await;
    in_time("a cut", till.sync()).await.unwrap();
    back_up(&cluster).await;
    let mut backup = fs::read(cluster.path("backup.bin")).unwrap();
    fs::write(other.path("backup.bin"), &backup).unwrap();
    let format = format!("{}\n", Format::LATEST);
    let at = backup.windows(format.len()).position(|it| it == format.as_bytes()).unwrap();
    backup[at + format.len() - 2] += 1;
    fs::write(cluster.path("backup.bin"), backup).unwrap();

    for (cluster, expected) in [(&cluster, "the backup has format"), (&other, "another cluster")] {
        assert_fails(&mut cluster.command("restore", "backup.bin --cluster . --into restored"), expected)
            .await;
        assert_eq!(fs::read_dir(cluster.path("restored")).unwrap().count(), 0);
    }
    let rescue = "backup.bin --cluster . --into restored --accept-another-cluster --accept-losing-records";
    output_of(&mut other.command("restore", rescue)).await;
}

#[tokio::test]
async fn a_device_changes_no_byte_of_the_files_of_another_format() {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::join(&cluster, "till", north()).await;
    till.go_offline(&cluster).await;
    till.ask(json!({ "op": "commit", "edits": [{ "set": "note", "value": "kept" }] })).await;
    till.stop().await;
    // Where SQLite keeps its `user_version`.
    let mut database = fs::read(cluster.path("till/device.db")).unwrap();
    database[60..64].copy_from_slice(&(u32::from(Format::LATEST) + 1).to_be_bytes());
    fs::write(cluster.path("till/device.db"), database).unwrap();

    let files = || (contents(&cluster.path("till")), fs::read(cluster.path("till.witness")).unwrap());
    let before = files();
    assert_fails(&mut cluster.device_command("till"), "the device's files have format").await;
    assert_eq!(files(), before);
}

/// As when a new cluster has been founded, with the same sites, and an old directory is left.
#[tokio::test]
async fn a_device_that_is_told_to_join_one_cluster_does_not_start_on_the_files_of_another() {
    let (cluster, other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    let till = cluster.device("till", north()).await;
    till.set_offline(true).unwrap();
    bump(&till, north(), "sold").await;
    till.close().await;

    let open = |token| Device::open(Options::new(cluster.path("till")).token(token));
    let refusal = open(other.token("till", north()).await).await;
    assert!(matches!(&refusal, Err(Error::Enrolment(why)) if why.contains("another cluster")), "{refusal:?}");

    let till = open(cluster.token("till", north()).await).await.unwrap();
    in_time("its outbox to empty", till.sync()).await.unwrap();
    until_count(&cluster.device("office", north()).await, north(), "sold", 1).await;
}

/// The same command, run by a copy of the program that gives its handshakes another name. Peers see no more of a release.
async fn of_another_release(cluster: &Cluster, command: &Command) -> Command {
    let script = "LC_ALL=C sed 's#seamline/#seamlinE/#g' \"$0\" > other && chmod +x other";
    output_of(Command::new("sh").args(["-c", script, SEAMLINE]).current_dir(cluster.path(""))).await;
    let mut other = Command::new(cluster.path("other"));
    other.args(command.as_std().get_args()).current_dir(cluster.path("")).kill_on_drop(true);
    other
}

#[tokio::test]
async fn a_device_of_another_release_says_so_and_keeps_its_outbox() {
    let cluster = Cluster::start(3).await;
    let office = cluster.device("office", north()).await;
    Staff::join(&cluster, "till", north()).await.stop().await;
    let mut command = of_another_release(&cluster, &cluster.device_command("till")).await;
    let mut till = in_time("a restart", Handheld::start(&mut command)).await.unwrap();
    till.ask(json!({ "op": "commit", "edits": [{ "add": "sold", "amount": 1 }] })).await.unwrap();
    eventually("the reason", async || {
        let status = till.ask(json!({ "op": "status" })).await.unwrap();
        assert_has(&status, json!({ "outbox_groups": 1 }));
        status["last_error"].as_str().is_some_and(|it| it.contains(OTHER_RELEASE))
    })
    .await;
    in_time("a cut", office.sync()).await.unwrap();
    assert_eq!(count(&office, north(), "sold"), 0);
    till.kill().await.unwrap();

    let _till = Staff::reopen(&cluster, "till").await;
    until_count(&office, north(), "sold", 1).await;
}

#[tokio::test]
async fn a_server_of_another_release_or_cluster_is_no_peer() {
    let (mut cluster, other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    let till = cluster.device_at("till", north(), 1).await;
    cluster.kill(3).await;
    let logs = async |cluster: &Cluster, server, reason| {
        let says_so = |line: &str| line.contains("no link to a peer") && line.contains(reason);
        eventually(reason, async || cluster.log(server).lines().any(says_so)).await;
    };

    let mut command = of_another_release(&cluster, &cluster.server_command(3)).await;
    cluster.spawn(3, &mut command);
    logs(&cluster, 3, OTHER_RELEASE).await;
    receipt(&bump(&till, north(), "sold").await).await;
    assert!(!cluster.report(3).await.unwrap().serving);
    cluster.kill(3).await;

    // It has that server's number and address, and an empty directory.
    let (admin, files) = (cluster.admin_address(3), "--config cluster.toml --data stranger");
    let mut stranger = cluster.command("server", &format!("{files} --admin {admin} --found --identity"));
    cluster.spawn(3, stranger.arg(other.path("server-3.pem")));
    logs(&cluster, 3, "another cluster").await;
    receipt(&bump(&till, north(), "sold").await).await;
    assert!(!cluster.report(3).await.unwrap().serving);
    cluster.kill(3).await;

    cluster.restart(3);
    until_count(&cluster.device_at("office", north(), 3).await, north(), "sold", 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_is_rescued_under_another_authority_serves_and_can_be_restored_again() {
    let (cluster, mut other) = tokio::join!(Cluster::start(3), Cluster::configure(3));
    let role = "[role.reader]\nread = [\"@home:\"]\n";
    fs::write(cluster.path("roles.toml"), role).unwrap();
    cluster.order("set-roles roles.toml").await;
    cluster.order("add-scope east --hosts 1,2,3").await;
    let till = cluster.device("till", north()).await;
    bump(&till, north(), "sold").await;
    in_time("a cut", till.sync()).await.unwrap();
    back_up(&cluster).await;
    fs::copy(cluster.path("backup.bin"), other.path("backup.bin")).unwrap();
    let config = fs::read_to_string(other.path("cluster.toml")).unwrap();
    fs::write(
        other.path("cluster.toml"),
        format!("{config}\n[[scope]]\nname = \"east\"\nhosts = [1, 2, 3]\n{role}"),
    )
    .unwrap();

    let rescue = "backup.bin --cluster . --into rescued --accept-another-cluster --accept-losing-records";
    output_of(&mut other.command("restore", rescue)).await;
    (1..=3).for_each(|server| fs::remove_dir_all(other.path(&format!("data-{server}"))).unwrap());
    let own = (1..=3).flat_map(|server| [format!("server-{server}.pem"), format!("data-{server}")]);
    for name in own.chain(["cluster.toml".to_owned()]) {
        fs::rename(other.path("rescued").join(&name), other.path(&name)).unwrap();
    }
    found(&mut other, &[1, 2, 3]).await;
    accept_losing(&other, &["till: absent"]).await;
    let till = other.device("till", north()).await;
    bump(&till, north(), "sold").await;
    until_count(&other.device("office", north()).await, north(), "sold", 2).await;
    let east = "east".parse().unwrap();
    receipt(&bump(&other.device("stall", east).await, east, "sold").await).await;
    in_time("a reader's cut", other.device_as("reader", north(), "reader").await.sync()).await.unwrap();
    till.close().await;

    // Neither a restore of that nor a fresh token is taken for another cluster's.
    fs::remove_file(other.path("backup.bin")).unwrap();
    back_up(&other).await;
    restore(&mut other, 3, "old").await;
    let till = other.bare_device("till", other.token("till", north()).await).await;
    bump(&till, north(), "sold").await;
    until_count(&other.device("another", north()).await, north(), "sold", 3).await;
}
