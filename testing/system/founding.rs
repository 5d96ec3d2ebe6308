//! Servers that start with nothing on their disks.

use std::fs;
use std::path::Path;
use std::time::Duration;

use seamline_core::ServerId;
use seamline_server::SeamCondition;
use tokio::time::timeout;

use crate::harness::*;
use crate::restoring::back_up;

#[tokio::test]
async fn a_seam_is_founded_although_its_voters_were_all_stopped_before_they_met() {
    let mut cluster = Cluster::configure(3).await;
    for server in 1..=3 {
        cluster.spawn(server, cluster.server_command(server).arg("--found"));
        let has_started = async || cluster.report(server).await.is_some_and(|it| !it.status.seams.is_empty());
        eventually("a founder to start", has_started).await;
        cluster.stop(server).await;
    }
    (1..=3).for_each(|server| cluster.restart(server));
    cluster.until_all_serve().await;
    eventually("the root to have a leader", async || {
        let seams = cluster.report(1).await.unwrap().status.seams;
        let condition = seams.iter().find(|seam| seam.scope == tour()).map(|seam| seam.condition);
        assert_ne!(condition, Some(SeamCondition::Unfounded), "the seam waits for an operator");
        matches!(condition, Some(SeamCondition::Leading | SeamCondition::Following))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_emptied_server_learns_the_cluster_although_its_file_once_listed_no_other() {
    let mut cluster = Cluster::start(3).await;
    let till = cluster.device("till", north()).await;
    receipt(&bump(&till, north(), "sold").await).await;
    cluster.let_reach(&till, &[]);
    cluster.kill(1).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    let right = list_only_the_first_server(&cluster);
    cluster.restart(1);
    let is_believed =
        async || cluster.report(1).await.is_some_and(|it| it.serving && it.status.placement > 0);
    eventually("it to go by its file", is_believed).await;
    cluster.stop(1).await;

    fs::write(cluster.path("cluster.toml"), right).unwrap();
    cluster.restart(1);
    cluster.until_all_serve().await;
    let status = async || cluster.report(1).await.unwrap().status;
    assert_eq!(status().await.peers.len(), 2, "it takes itself for the whole cluster");
    eventually("it to be repaired", async || status().await.repaired).await;
    until_count(&cluster.device_at("reader", north(), 1).await, north(), "sold", 1).await;
}

#[tokio::test]
async fn no_server_of_several_founds_a_cluster_of_its_own() {
    let cluster = Cluster::configure(3).await;
    list_only_the_first_server(&cluster);
    assert_fails(cluster.server_command(1).arg("--supervised"), "a second cluster").await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    assert_fails(cluster.server_command(1).args(["--found", "--supervised"]), "a second cluster").await;
    assert!(!cluster.path("data-1").exists());
}

#[tokio::test]
async fn no_cluster_of_one_server_is_made_until_its_operator_accepts_that_a_receipt_means_one_disk() {
    let cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    fs::write(cluster.path("lone.toml"), only_the_first_server(&cluster.path("draft.toml"))).unwrap();
    for (command, arguments) in [("init", "founded"), ("restore", "backup.bin --cluster . --into restored")] {
        let made = cluster.path(arguments.rsplit(' ').next().unwrap());
        let mut command = cluster.command(command, &format!("{arguments} --config lone.toml"));
        assert_fails(&mut command, "a receipt would mean one disk").await;
        assert!(fs::read_dir(&made).into_iter().flatten().next().is_none());
        output_of(command.arg("--accept-one-disk")).await;
        assert!(made.join("server-1.pem").exists());
    }
}

/// Founds a cluster whose server 4 dies before any other has heard from it. Of seven servers, it hosts nothing.
async fn found_without_server_4(servers: u16) -> Cluster {
    let mut cluster = Cluster::configure(servers).await;
    cluster.set_linked(&[4], &Vec::from_iter((1..=servers).filter(|&it| it != 4)), false);
    for server in 1..=servers {
        cluster.spawn(server, cluster.server_command(server).arg("--found"));
    }
    eventually("server 4 to start", async || cluster.report(4).await.is_some()).await;
    cluster.kill(4).await;
    cluster.until_all_serve().await;
    cluster
}

#[tokio::test]
async fn a_founder_or_a_newcomer_answers_consultations_while_a_member_is_dead_also_after_a_restart() {
    let mut cluster = found_without_server_4(7).await;
    let till = cluster.device("till", north()).await;
    cluster.order(&format!("--no-wait add-server 8 --address {}", cluster.address(8))).await;
    cluster.restart(8);
    for server in [1, 8] {
        let answers = async || till.catch_up_with(ServerId(server)).await.is_ok();
        eventually("an answer", answers).await;
        cluster.kill(server).await;
        cluster.restart(server);
        eventually("an answer after a restart", answers).await;
    }
}

/// A till asks another site for news with a read of no rows, before it refunds that site's sale.
#[tokio::test]
async fn an_emptied_server_refuses_only_consultations_and_only_until_the_dead_member_is_replaced() {
    let mut cluster = Cluster::start(5).await;
    let till = cluster.device_at("till", south(), 5).await;
    till.sync_with(ServerId(1)).await.unwrap();
    cluster.kill(4).await;
    cluster.kill(1).await;
    fs::remove_dir_all(cluster.path("data-1")).unwrap();
    cluster.restart(1);
    cluster.until_all_serve().await;
    cluster.set_linked(&[5], &[2, 3], false);
    eventually("server 1 to answer a read", async || till.fetch(north(), &[], &[]).await.is_ok()).await;
    assert!(till.catch_up_with(ServerId(1)).await.is_err(), "it may lack what only server 4 has");
    cluster.set_linked(&[5], &[2, 3], true);
    cluster.order("replace 4").await;
    eventually("an answer", async || till.catch_up_with(ServerId(1)).await.is_ok()).await;
}

/// A known bug. A founder cannot have lost what the dead server sent it, but is counted as any server that has restarted.
#[tokio::test]
#[should_panic(expected = "the gateway waits for the dead founder")]
async fn a_first_gateway_starts_although_a_server_died_as_the_cluster_was_founded() {
    let cluster = found_without_server_4(7).await;
    Gateway::prepare(&cluster).await;
    let started = timeout(Duration::from_secs(25), Gateway::start_with_keys(&cluster, "web", "")).await;
    assert!(started.is_ok(), "the gateway waits for the dead founder");
}

/// The same bug.
#[tokio::test]
#[should_panic(expected = "the dead founder is not shut out")]
async fn a_server_that_died_as_the_cluster_was_founded_is_shut_out_when_it_is_replaced() {
    let cluster = found_without_server_4(7).await;
    let said = cluster.order("replace 4").await;
    assert!(said.contains("is shut out"), "the dead founder is not shut out: {said}");
}

/// A known bug. A voter takes no part until it has heard from both others, so the seam never starts.
#[tokio::test]
#[should_panic(expected = "`replace` waits, and the seam is Some(Starting)")]
async fn a_voter_that_died_as_the_cluster_was_founded_can_be_replaced() {
    let cluster = found_without_server_4(4).await;
    let replaced = timeout(Duration::from_secs(30), cluster.order("replace 4")).await;
    let seams = cluster.report(2).await.unwrap().status.seams;
    let condition = seams.iter().find(|seam| seam.scope == south()).map(|seam| seam.condition);
    assert!(replaced.is_ok(), "`replace` waits, and the seam is {condition:?}");
}

/// Returns what the file said before.
fn list_only_the_first_server(cluster: &Cluster) -> String {
    let right = fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    fs::write(cluster.path("cluster.toml"), only_the_first_server(&cluster.path("cluster.toml"))).unwrap();
    right
}

fn only_the_first_server(config: &Path) -> String {
    let mut lone: toml::Table = fs::read_to_string(config).unwrap().parse().unwrap();
    lone["server"].as_array_mut().unwrap().truncate(1);
    for scope in lone["scope"].as_array_mut().unwrap() {
        scope["hosts"] = vec![1].into();
    }
    lone.to_string()
}
