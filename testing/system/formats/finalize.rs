//! Moving the festival of format 33 to the latest format. `scripts/audit upgrade` does it with the old release, under faults.

use std::fs;

use seamline_core::{Format, ServerId};
use seamline_link::{Authority, Dialer};
use seamline_server::UpgradeStep;
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use serde_json::json;
use tokio::process::Command;

use super::festival::{Festival, SERVERS};
use crate::harness::*;

impl Festival {
    async fn finalize(&self) {
        output_of(&mut self.command("cluster", "finalize")).await;
    }

    /// What a command does that is killed after this one call.
    async fn take_step(&self, server: u16, step: UpgradeStep) {
        let authority = Authority::from_pem(&self.cluster.secret("authority.pem")).unwrap();
        let dialer = Dialer::new(&authority.operator_credentials(), None).unwrap();
        let address = self.cluster.address(server).to_string();
        let (mut calls, mut answers) = dialer.connect(ServerId(server), &address).await.unwrap();
        let answer = calls.ask(&OperatorCall::Upgrade(step), &mut answers, PATIENCE).await;
        assert!(matches!(answer, Ok(OperatorAnswer::Upgrade)));
    }

    async fn format_of(&self, server: u16) -> Option<Format> {
        Some(self.cluster.report(server).await?.status.formats.current)
    }

    async fn until_all_are_at(&self, format: Format) {
        for server in SERVERS {
            let is_there = async || self.format_of(server).await == Some(format);
            eventually(&format!("server {server} to be at format {format}"), is_there).await;
        }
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
async fn a_cluster_keeps_its_format_until_it_is_finalized_and_then_trades_on() {
    let festival = Festival::start(Format::V33).await;
    let mut gate = Staff::reopen(&festival.cluster, "gate").await;
    gate.sync().await;
    festival.until_all_are_at(Format::V33).await;
    assert!(SERVERS.iter().all(|&server| festival.stamp_says(server, Format::V33)));
    let status = output_of(&mut festival.command("status", "")).await;
    assert!(
        status.contains("Format: 33\n  Servers that wait for `seamline cluster finalize`: 1 2 3 4 5"),
        "{status}"
    );
    let devices = festival.json("status", "devices gate --json").await;
    assert_has(&devices[0]["devices"], json!([{ "name": "gate", "format": 35 }]));
    output_of(&mut festival.command("backup", "before.bin")).await;

    festival.finalize().await;
    for server in SERVERS {
        assert_eq!(festival.format_of(server).await, Some(Format::V35));
        assert!(festival.stamp_says(server, Format::V35));
    }
    festival.finalize().await;
    let metrics = festival.cluster.get(1, "/metrics").bearer_auth(festival.cluster.secret("monitor.token"));
    assert!(metrics.send().await.unwrap().text().await.unwrap().contains("\nseamline_format 35\n"));
    gate.sync().await;
    festival.check_books().await;
    festival.trade_on().await;
    output_of(&mut festival.command("backup", "after.bin")).await;
    for (file, title) in
        [("before.bin", "seamline backup, format 33\n"), ("after.bin", "seamline backup, format 35\n")]
    {
        assert!(fs::read(festival.cluster.path(file)).unwrap().starts_with(title.as_bytes()), "{file}");
    }
}

#[tokio::test]
async fn finalize_changes_nothing_while_a_member_is_away() {
    let mut festival = Festival::start(Format::V33).await;
    festival.kill_servers(&[5]).await;
    assert_fails(&mut festival.command("cluster", "finalize"), "server 5 does not answer").await;
    assert!(SERVERS.iter().all(|&server| festival.stamp_says(server, Format::V33)));
}

#[tokio::test]
async fn a_finalize_that_is_killed_half_way_leaves_all_servers_at_one_format() {
    let mut festival = Festival::start(Format::V33).await;
    for server in SERVERS {
        festival.take_step(server, UpgradeStep::Require(Format::V35)).await;
    }
    festival.kill_servers(&SERVERS).await;
    festival.start_servers(&SERVERS).await;
    festival.until_all_are_at(Format::V33).await;
    assert!(SERVERS.iter().all(|&server| festival.stamp_says(server, Format::V35)));

    festival.kill_servers(&[2, 3, 4, 5]).await;
    festival.take_step(1, UpgradeStep::Reach(Format::V35)).await;
    festival.kill_servers(&[1]).await;
    festival.start_servers(&SERVERS).await;
    festival.until_all_are_at(Format::V35).await;
    festival.trade_on().await;
}

#[tokio::test]
async fn an_old_disk_and_an_empty_one_learn_the_format_from_their_peers() {
    let (mut festival, old) = (Festival::start(Format::V33).await, Festival::unpack(Format::V33).await);
    festival.finalize().await;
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
async fn an_empty_disk_stays_at_the_format_of_a_cluster_that_is_not_finalized() {
    let mut festival = Festival::start(Format::V33).await;
    festival.kill_servers(&[1]).await;
    festival.replace_disks(&[1], None).await;
    festival.start_servers(&[1]).await;
    festival.trade_on().await;
    festival.until_all_are_at(Format::V33).await;
    assert!(festival.stamp_says(1, Format::V33));
}

#[tokio::test]
async fn a_force_takes_no_format_back() {
    let (mut festival, old) = (Festival::start(Format::V33).await, Festival::unpack(Format::V33).await);
    festival.finalize().await;
    festival.kill_servers(&[1, 2, 3]).await;
    festival.replace_disks(&[3], Some(&old)).await;
    festival.start_servers(&[3]).await;
    output_of(&mut festival.command("cluster", "force-seam tour --accept-selling-twice")).await;
    festival.start_servers(&[1, 2]).await;
    festival.until_all_are_at(Format::V35).await;
}

#[tokio::test]
async fn a_device_waits_for_a_cluster_whose_every_disk_has_gone_back_to_the_earlier_format() {
    let (mut festival, old) = (Festival::start(Format::V33).await, Festival::unpack(Format::V33).await);
    festival.finalize().await;
    let mut gate = Staff::reopen(&festival.cluster, "gate").await;
    gate.ask(json!({ "op": "scan", "code": festival.expected["code"], "day": "fri" })).await;
    gate.sync().await;
    gate.ask(json!({ "op": "scan", "code": festival.expected["code"], "day": "fri" })).await;
    festival.kill_servers(&SERVERS).await;
    festival.replace_disks(&SERVERS, Some(&old)).await;
    let mut gate = gate.restart(&festival.cluster, || {}).await;
    festival.start_servers(&SERVERS).await;
    eventually("the reason", async || {
        let status = gate.ask(json!({ "op": "status" })).await;
        assert_has(&status, json!({ "server": null }));
        status["last_error"].as_str().is_some_and(|it| it.contains("seamline cluster finalize"))
    })
    .await;
    festival.finalize().await;
    gate.sync().await;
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
