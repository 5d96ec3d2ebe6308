//! Each file that a command writes, against each thing that may already be in its way.

use std::fs;
use std::os::unix::fs::{FileTypeExt, symlink};

use nix::sys::stat::Mode;
use serde_json::json;
use tokio::process::Command;

use crate::harness::*;
use crate::restoring::{found, restore_with, wait_for_nobody};

const BACKUP: (&str, &str) = ("backup", "{} --cluster .");
const EXPORT: (&str, &str) = ("export", "north --orders {} --cluster .");
const ARCHIVE: (&str, &str) = ("archive", "{} --cluster . --site north --day fri --past fri");

fn write_to(cluster: &Cluster, (name, arguments): (&str, &str), file: &str) -> Command {
    cluster.command(name, &arguments.replace("{}", file))
}

fn read(cluster: &Cluster, file: &str) -> Vec<u8> {
    fs::read(cluster.path(file)).unwrap()
}

async fn sell(till: &mut Staff, seat: &str) {
    till.sell(seat, &[line(seat, 50)]).await;
    till.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
}

/// It has a file of each kind, named for its command, and one more sale.
async fn cluster_with_files() -> (Cluster, Staff) {
    let cluster = Cluster::start(3).await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    sell(&mut till, "1A").await;
    for command in [BACKUP, EXPORT, ARCHIVE] {
        output_of(&mut write_to(&cluster, command, command.0)).await;
    }
    sell(&mut till, "1B").await;
    (cluster, till)
}

async fn assert_refused(cluster: &Cluster, mut command: Command, file: &str) {
    let before = read(cluster, file);
    let outcome = command.output().await.unwrap();
    assert!(read(cluster, file) == before, "{command:?} has changed {file}");
    assert!(!outcome.status.success(), "{command:?} has succeeded");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_command_replaces_a_file_of_another_kind_directly_or_through_a_link() {
    let (cluster, _till) = cluster_with_files().await;
    for kind in ["backup", "export", "archive", "authority.pem"] {
        let link = format!("link-to-{kind}");
        symlink(kind, cluster.path(&link)).unwrap();
        for command in [BACKUP, EXPORT, ARCHIVE].into_iter().filter(|command| command.0 != kind) {
            assert_refused(&cluster, write_to(&cluster, command, kind), kind).await;
            assert_refused(&cluster, write_to(&cluster, command, &link), kind).await;
        }
    }
    nix::unistd::mkfifo(&cluster.path("pipe"), Mode::S_IRWXU).unwrap();
    for command in [BACKUP, ARCHIVE] {
        assert_fails(&mut write_to(&cluster, command, "pipe"), "not a regular file").await;
        assert!(fs::metadata(cluster.path("pipe")).unwrap().file_type().is_fifo());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_writes_through_a_link_and_leaves_like_names_alone() {
    let (cluster, _till) = cluster_with_files().await;
    let archive = read(&cluster, "archive");
    for (command, target) in [(BACKUP, "backup"), (EXPORT, "export"), (ARCHIVE, "new")] {
        let (link, before) = (format!("link-to-{target}"), fs::read(cluster.path(target)).ok());
        symlink(target, cluster.path(&link)).unwrap();
        let neighbours =
            [&link, target].map(|name| [format!("{name}.partial"), format!("{name}.draft")]).concat();
        neighbours.iter().for_each(|name| fs::write(cluster.path(name), &archive).unwrap());
        output_of(&mut write_to(&cluster, command, &link)).await;
        assert!(cluster.path(&link).is_symlink(), "{link} was replaced");
        assert!(Some(read(&cluster, target)) != before, "{target} is as it was");
        assert!(neighbours.iter().all(|name| read(&cluster, name) == archive));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_command_replaces_the_only_copy_of_another_cluster() {
    let ((cluster, _till), (other, _its_till)) = tokio::join!(cluster_with_files(), cluster_with_files());
    for command in [BACKUP, ARCHIVE] {
        fs::copy(other.path(command.0), cluster.path("foreign")).unwrap();
        assert_refused(&cluster, write_to(&cluster, command, "foreign"), "foreign").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_whose_disk_takes_nothing_leaves_every_file_as_it_was() {
    let (cluster, _till) = cluster_with_files().await;
    symlink("export", cluster.path("link")).unwrap();
    let password = ("password", "--cluster .");
    for (command, name, file) in [
        (BACKUP, "backup", "backup"),
        (EXPORT, "export", "export"),
        (EXPORT, "link", "export"),
        (ARCHIVE, "new", "archive"),
        (password, "", "console.password"),
    ] {
        let plain = write_to(&cluster, command, name);
        let mut limited = Command::new("sh");
        limited
            .args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh"])
            .arg(plain.as_std().get_program());
        limited.args(plain.as_std().get_args()).current_dir(cluster.path("."));
        assert_refused(&cluster, limited, file).await;
    }
    assert!(!cluster.path("new").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_restore_a_backup_replaces_those_that_were_restored_and_no_later_one() {
    let (mut cluster, mut till) = cluster_with_files().await;
    output_of(&mut write_to(&cluster, BACKUP, "backup.bin")).await;
    sell(&mut till, "1C").await;
    output_of(&mut write_to(&cluster, BACKUP, "later")).await;
    drop(till);
    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    // Until the recovery ends, a backup is short and replaces none.
    assert_refused(&cluster, write_to(&cluster, BACKUP, "backup.bin"), "backup.bin").await;
    wait_for_nobody(&cluster).await;
    assert_refused(&cluster, write_to(&cluster, BACKUP, "later"), "later").await;
    for earlier in ["backup", "backup.bin"] {
        output_of(&mut write_to(&cluster, BACKUP, earlier)).await;
    }
}
