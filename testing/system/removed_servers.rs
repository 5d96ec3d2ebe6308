//! When a removed server is still taken for a peer. `stolen_servers` has what else its key can do.

use std::fs;

use seamline_core::{Bytes, ServerId};
use seamline_link::{Activity, Dialer, LinkError, ServerIdentity};
use seamline_server::Overview;

use crate::harness::*;
use crate::placement::{FORCE, change};
use crate::restoring::{back_up, found};

pub fn identity_of(cluster: &Cluster, server: u16) -> ServerIdentity {
    ServerIdentity::from_pem(&cluster.secret(&format!("server-{server}.pem"))).unwrap()
}

/// Whether server 1 answers a link from this server with the pulse that keeps it up.
async fn is_taken_for_a_peer(cluster: &Cluster, server: u16) -> bool {
    gets_a_pulse(cluster, &identity_of(cluster, server)).await
}

pub async fn gets_a_pulse(cluster: &Cluster, identity: &ServerIdentity) -> bool {
    let dialer = Dialer::new(identity.credentials(), None).unwrap();
    let address = cluster.address(1).to_string();
    let (_frames, mut pulses) = dialer.connect::<Bytes, ()>(ServerId(1), &address).await.unwrap();
    in_time("a pulse, or the end", pulses.receive()).await.is_ok()
}

#[tokio::test]
async fn a_running_server_is_shut_out_once_the_members_have_all_that_it_holds() {
    let cluster = Cluster::start(4).await;
    let tills = Tills::open(&cluster, south()).await;
    assert_fails(&mut cluster.command("cluster", "shut-out 4 --cluster ."), "has not been removed").await;
    let mut said = String::new();
    eventually("server 4 to be shut out", async || {
        said = cluster.order("replace 4").await;
        said.contains("is shut out")
    })
    .await;
    assert!(said.contains("DESTROY server-4.pem") && said.contains("mint devices"), "{said}");
    eventually("its links to be refused", async || !is_taken_for_a_peer(&cluster, 4).await).await;
    assert!(is_taken_for_a_peer(&cluster, 2).await);

    // It can still tell an old device where to go.
    let version = async |server| cluster.report(server).await.map(|it| it.status.placement);
    cluster.order("replace-after 77").await;
    eventually("the next placement", async || version(4).await == version(1).await).await;
    tills.audit(&cluster).await;
}

/// A server asks the peer that was quickest last time, and no device takes the word of one that is shut out.
#[tokio::test]
async fn a_running_server_that_is_shut_out_countersigns_for_no_member() {
    let cluster = Cluster::start(4).await;
    cluster.let_name_reach("till", &[1]);
    let till = cluster.device("till", north()).await;
    till.set_offline(true).unwrap();
    cluster.set_linked(&[1], &[2, 3], false);
    till.set_offline(false).unwrap();
    in_time("server 4 to countersign", till.sync()).await.unwrap();
    cluster.set_linked(&[1], &[2, 3], true);

    eventually("server 4 to be shut out", async || {
        // This is refused until server 1 is heard again.
        let said = cluster.command("cluster", "--cluster . replace 4").output().await.unwrap().stdout;
        String::from_utf8_lossy(&said).contains("is shut out")
    })
    .await;
    cluster.let_name_reach("reader", &[1]);
    cluster.device("reader", north()).await;

    // One slow answer lets a member take server 4's place, so leave server 1 nobody else to ask.
    let dialer = Dialer::for_enrolment(&cluster.token("caller", north()).await, None).unwrap();
    eventually("its links to be refused", async || !is_taken_for_a_peer(&cluster, 4).await).await;
    cluster.set_linked(&[1], &[2, 3], false);
    let (address, activity) = (cluster.address(1).to_string(), Activity::default());
    let connecting = dialer.connect_countersigned::<(), ()>(ServerId(1), &address, &activity);
    let (.., signer) = in_time("server 1 to answer", connecting).await.unwrap();
    assert!(matches!(signer, Err(LinkError::Alone(_))), "the connection is countersigned by {signer:?}");
}

#[tokio::test]
async fn a_dead_server_is_shut_out_once_every_member_is_repaired() {
    let mut cluster = Cluster::start(4).await;
    until_repaired(&cluster, 4).await;
    cluster.kill(4).await;
    let said = cluster.order("replace 4").await;
    assert!(said.contains("is shut out") && said.contains("DESTROY"), "{said}");
    eventually("its links to be refused", async || !is_taken_for_a_peer(&cluster, 4).await).await;
    assert!(!cluster.alarms().await.contains("Removed Server"));
}

/// The two may have the only copies of a sale.
#[tokio::test]
async fn a_silent_server_is_heard_while_another_is_silent_until_an_operator_shuts_it_out() {
    let mut cluster = Cluster::start(7).await;
    cluster.kill(4).await;
    cluster.kill(7).await;
    let said = cluster.order("replace 4").await;
    assert!(said.contains("seamline cluster shut-out 4") && said.contains("DESTROY"), "{said}");
    assert!(cluster.order("replace 7").await.contains("STILL TAKEN FOR A PEER"));
    assert!(is_taken_for_a_peer(&cluster, 4).await);
    assert!(cluster.alarms().await.contains("Warning: Removed Server Heard: server 4"));
    cluster.order("shut-out 4").await;
    eventually("its links to be refused", async || !is_taken_for_a_peer(&cluster, 4).await).await;
    assert!(!cluster.alarms().await.contains("Removed Server Heard: server 4"));
}

async fn version(cluster: &Cluster, server: u16) -> Option<u64> {
    cluster.report(server).await.map(|it| it.status.placement)
}

/// It hosts nothing, so they are only in its log, and the members have its latest cut.
#[tokio::test]
async fn a_server_that_has_the_last_copy_of_anothers_edits_is_not_shut_out() {
    let mut cluster = Cluster::start(8).await;
    let till = cluster.device_at("till", south(), 8).await;
    let members = [1, 2, 3, 6, 7];
    // Server 4 becomes the second disk for server 8, and then makes a cut that the members get.
    cluster.set_linked(&[8], &[1, 2, 3, 5, 6, 7], false);
    receipt(&till.transact(|tx| tx.put_greatest(south(), "earlier", "paid")).await.unwrap()).await;
    cluster.order("replace-after 7777").await;
    eventually("its cut", async || version(&cluster, 4).await == version(&cluster, 1).await).await;
    cluster.set_linked(&[4], &[1, 2, 3, 5, 6, 7], false);
    receipt(&till.transact(|tx| tx.put_greatest(south(), "sale", "paid")).await.unwrap()).await;
    cluster.kill(8).await;
    cluster.let_reach(&till, &[]);

    // It hears of its removal from another removed server, so no member fetches from it yet, as on a thin link.
    cluster.order("replace 4").await;
    cluster.order("drain 5").await;
    cluster.order("remove-server 5 --no-wait").await;
    let mut removal = None;
    eventually("server 5 to know", async || {
        removal = version(&cluster, 5).await;
        removal == version(&cluster, 1).await
    })
    .await;
    cluster.set_linked(&[5], &members, false);
    cluster.set_linked(&[5], &[4], true);
    eventually("server 4 to know", async || version(&cluster, 4).await >= removal).await;

    let said = cluster.order("remove-server 4").await;
    assert!(said.contains("STILL TAKEN FOR A PEER"), "{said}");
    cluster.set_linked(&[4], &members, true);
    eventually("it to be shut out", async || cluster.order("remove-server 4").await.contains("is shut out"))
        .await;
    let reader = cluster.device("reader", south()).await;
    let has_it = async || reader.fetch(south(), &["sale"], &[]).await.is_ok_and(|it| it.entries.len() == 1);
    eventually("the edit", has_it).await;
}

/// That is what the command advises, and such a server never has a cut again.
#[tokio::test]
async fn a_removed_server_that_is_started_again_can_be_shut_out() {
    let mut cluster = Cluster::start(4).await;
    let its_own = cluster.secret("cluster.toml");
    cluster.kill(4).await;
    cluster.order("drain 4").await;
    assert!(cluster.order("remove-server 4 --no-wait").await.contains("STILL TAKEN FOR A PEER"));
    std::fs::write(cluster.path("old.toml"), its_own).unwrap();
    let files = "--config old.toml --identity server-4.pem --data data-4";
    let mut server = cluster.command("server", &format!("{files} --admin {}", cluster.admin_address(4)));
    cluster.spawn(4, &mut server);
    eventually("it to answer", async || cluster.report(4).await.is_some()).await;
    eventually("it to be shut out", async || cluster.order("remove-server 4").await.contains("is shut out"))
        .await;
}

#[tokio::test]
async fn a_forced_root_that_has_lost_a_shut_out_gets_it_again() {
    force_the_root_with_a_shut_out_lost_after(6, "replace 6").await;
}

/// That takes a majority that was made up with empty disks.
#[tokio::test]
async fn a_forced_root_that_has_lost_the_removal_too_gets_both_again() {
    force_the_root_with_a_shut_out_lost_after(7, "drain 6").await;
}

/// That server still hosts `south`.
#[tokio::test]
async fn a_forced_root_that_has_lost_even_the_drain_gets_all_three_again() {
    force_the_root_with_a_shut_out_lost_after(7, "replace-after --never").await;
}

/// The directory is made to look as it does if the two voters that agreed the shut-out died before any other server heard.
async fn force_the_root_with_a_shut_out_lost_after(servers: u16, last_heard: &str) {
    let mut cluster = Cluster::start(servers).await;
    cluster.kill(6).await;
    cluster.order(last_heard).await;
    cluster.kill(2).await;
    cluster.kill(3).await;
    cluster.let_name_reach("operator", &[1]);
    eventually("the rest to serve with no leader", async || {
        let overview: Overview = serde_json::from_str(&change(&cluster, "show --json").await).unwrap();
        overview.leader(tour()).is_none()
            && overview.present.values().filter(|it| it.is_serving).count() == usize::from(servers) - 3
    })
    .await;
    let mut config: toml::Table = toml::from_str(&cluster.secret("cluster.toml")).unwrap();
    config["version"] = (config["version"].as_integer().unwrap() + 1).into();
    fs::write(cluster.path("cluster.toml"), format!("{config}\n[[shut_out]]\nserver = 6\nincarnation = 0\n"))
        .unwrap();

    change(&cluster, &format!("force-seam tour {FORCE}")).await;
    eventually("its links to be refused", async || !is_taken_for_a_peer(&cluster, 6).await).await;
}

/// The operator restores with an old configuration, in which that server is still a member.
#[tokio::test]
async fn a_restore_that_has_lost_a_removal_does_not_let_the_old_key_back_in() {
    let mut cluster = Cluster::start(4).await;
    back_up(&cluster).await;
    fs::write(cluster.path("old.toml"), cluster.secret("cluster.toml")).unwrap();
    cluster.kill(4).await;
    cluster.order("replace 4").await;
    cluster.order("shut-out 4").await;
    let stolen = Dialer::new(identity_of(&cluster, 4).credentials(), None).unwrap();

    output_of(&mut cluster.command("restore", "backup.bin --cluster . --into restored --config old.toml"))
        .await;
    let mut names = vec!["cluster.toml".to_owned(), "server-4.pem".to_owned()];
    for server in 1..=3 {
        cluster.kill(server).await;
        fs::remove_dir_all(cluster.path(&format!("data-{server}"))).unwrap();
        names.extend([format!("server-{server}.pem"), format!("data-{server}")]);
    }
    for name in names {
        fs::rename(cluster.path("restored").join(&name), cluster.path(&name)).unwrap();
    }
    found(&mut cluster, &[1, 2, 3]).await;
    assert!(is_taken_for_a_peer(&cluster, 4).await, "its new key is a member's");
    if let Ok((_frames, mut pulses)) =
        stolen.connect::<Bytes, ()>(ServerId(1), &cluster.address(1).to_string()).await
    {
        assert!(in_time("a pulse, or the end", pulses.receive()).await.is_err(), "its old key is a peer's");
    }
}

/// Server 4 is only cut off, and has the last copy of a sale that server 3 received.
#[tokio::test]
async fn a_silent_server_is_not_shut_out_after_a_member_has_lost_its_disk() {
    let (mut cluster, others) = (Cluster::start(7).await, [1, 2, 5, 6, 7]);
    cluster.order("replace-after 1000").await;
    let till = cluster.device_at("till", north(), 3).await;
    cluster.set_linked(&[3, 4], &others, false);
    receipt(&till.transact(|tx| tx.put_greatest(north(), "sale", "paid")).await.unwrap()).await;
    till.close().await;
    cluster.kill(3).await;
    fs::remove_dir_all(cluster.path("data-3")).unwrap();
    cluster.set_linked(&[3], &[4], false);
    cluster.set_linked(&[3], &others, true);
    cluster.restart(3);
    cluster.let_name_reach("operator", &[1, 2, 3, 5, 6, 7]);
    eventually("server 3 to serve", async || cluster.report(3).await.is_some_and(|it| it.serving)).await;

    // By the second order, server 3 is repaired.
    for order in ["replace 4", "remove-server 4"] {
        let said = change(&cluster, order).await;
        assert!(said.contains("STILL TAKEN FOR A PEER"), "{said}");
    }
    cluster.set_linked(&[4], &[1, 2, 3, 5, 6, 7], true);
    let reader = cluster.device("reader", north()).await;
    let has_it = async || reader.fetch(north(), &["sale"], &[]).await.is_ok_and(|it| it.entries.len() == 1);
    eventually("the sale", has_it).await;
}

/// The newcomer's empty disk is not taken for a lost one.
#[tokio::test]
async fn a_dead_server_is_shut_out_when_a_newcomer_replaces_it() {
    let mut cluster = Cluster::start(3).await;
    cluster.order("replace-after 1000").await;
    until_repaired(&cluster, 3).await;
    cluster.kill(3).await;
    crate::procedures::until_silent(&cluster, &[3], &[1, 2]).await;
    cluster.order(&format!("--no-wait add-server 4 --address {}", cluster.address(4))).await;
    cluster.restart(4);
    cluster.until_all_serve().await;
    let said = cluster.order("replace 3 --with 4").await;
    assert!(said.contains("is shut out"), "{said}");
}

#[tokio::test]
async fn a_replacement_shuts_its_server_out_also_with_no_wait() {
    let mut cluster = Cluster::start(4).await;
    until_repaired(&cluster, 4).await;
    cluster.kill(4).await;
    let said = cluster.order("replace 4 --no-wait").await;
    assert!(said.contains("Server 4 is shut out"), "{said}");
}

/// K43.
#[tokio::test]
#[should_panic(expected = "a removed server is still a peer")]
async fn a_server_that_is_replaced_while_another_is_silent_is_no_peer() {
    let mut cluster = Cluster::start(5).await;
    cluster.kill(4).await;
    cluster.order("drain 4").await;
    cluster.kill(5).await;
    cluster.order("remove-server 4").await;
    assert!(!is_taken_for_a_peer(&cluster, 4).await, "a removed server is still a peer");
}

/// Until then a member cannot tell whether it has all that another sent it.
async fn until_repaired(cluster: &Cluster, servers: u16) {
    for server in 1..=servers {
        eventually("a repair", async || cluster.report(server).await.is_some_and(|it| it.status.repaired))
            .await;
    }
}
