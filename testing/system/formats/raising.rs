//! Raising the festival of format 33. `scripts/audit migration` does it with the old release, and kills a server at each write.

use std::fs;

use seamline_core::Format;
use serde_json::json;
use tokio::process::Command;

use super::festival::{Festival, SERVERS};
use crate::harness::*;

impl Festival {
    async fn finalize(&self) {
        output_of(&mut self.command("cluster", "finalize")).await;
    }

    async fn format_of(&self, server: u16) -> Option<Format> {
        Some(self.cluster.report(server).await?.status.formats.current)
    }

    fn stamp_says(&self, server: u16, format: Format) -> bool {
        self.cluster.secret(&format!("data-{server}/stamp")).contains(&format!("format {format}\n"))
    }

    async fn kill_servers(&mut self, servers: &[u16]) {
        for &server in servers {
            self.cluster.kill(server).await;
        }
    }

    /// Gives stopped servers the disks that they have in another festival, or else empty ones.
    async fn replace_disks(&self, servers: &[u16], source: Option<&Festival>) {
        for folder in servers.iter().map(|server| format!("data-{server}")) {
            fs::remove_dir_all(self.cluster.path(&folder)).unwrap();
            if let Some(source) = source {
                let (from, to) = (source.cluster.path(&folder), self.cluster.path(&folder));
                output_of(Command::new("cp").arg("-r").arg(from).arg(to)).await;
            }
        }
    }
}

#[tokio::test]
async fn a_raised_cluster_has_format_35_everywhere_until_it_is_finalized_and_trades_on() {
    let festival = Festival::start(Format::V33).await;
    let mut gate = Staff::reopen(&festival.cluster, "gate").await;
    gate.sync().await;
    let devices = festival.json("status", "devices gate --json").await;
    assert_has(&devices[0]["devices"], json!([{ "name": "gate", "format": 37 }]));
    for server in SERVERS {
        assert_eq!(festival.format_of(server).await, Some(Format::V35));
        assert!(festival.stamp_says(server, Format::V35));
    }
    festival.finalize().await;
    let metrics = festival.cluster.get(1, "/metrics").bearer_auth(festival.cluster.secret("monitor.token"));
    assert!(metrics.send().await.unwrap().text().await.unwrap().contains("\nseamline_format 37\n"));
    gate.sync().await;
    festival.check_books().await;
    festival.trade_on().await;
    output_of(&mut festival.command("backup", "after.bin")).await;
    let backup = fs::read(festival.cluster.path("after.bin")).unwrap();
    assert!(backup.starts_with(b"seamline backup, format 37\n"));
}

#[tokio::test]
async fn finalize_fails_while_a_member_is_away() {
    let mut festival = Festival::start(Format::V33).await;
    festival.kill_servers(&[5]).await;
    assert_fails(&mut festival.command("cluster", "finalize"), "server 5 does not answer").await;
}

#[tokio::test]
async fn an_old_disk_and_an_empty_one_come_back_at_format_35() {
    let (mut festival, old) = (Festival::start(Format::V33).await, Festival::unpack(Format::V33).await);
    for (server, source) in [(4, Some(&old)), (1, None)] {
        festival.kill_servers(&[server]).await;
        festival.replace_disks(&[server], source).await;
        festival.start_servers(&[server]).await;
        assert_eq!(festival.format_of(server).await, Some(Format::V35), "it serves at an earlier format");
        assert!(festival.stamp_says(server, Format::V35));
    }
    festival.trade_on().await;
}

#[tokio::test]
async fn empty_disks_that_find_nobody_who_remembers_take_the_latest_format() {
    let mut cluster = Cluster::start(3).await;
    for server in 1..=3 {
        cluster.kill(server).await;
        fs::remove_dir_all(cluster.path(&format!("data-{server}"))).unwrap();
    }
    (1..=3).for_each(|server| cluster.restart(server));
    for server in 1..=3 {
        let is_latest = async || {
            cluster.report(server).await.is_some_and(|it| it.status.formats.current == Format::LATEST)
        };
        eventually("the latest format", is_latest).await;
    }
}
