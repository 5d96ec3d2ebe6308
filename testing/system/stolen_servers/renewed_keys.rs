//! The key that server 3 had before `renew-server`.

use super::*;
use crate::removed_servers::gets_a_pulse;

/// Returns the old identity, once every server has restarted, and so knows of its end only from the cluster's record.
async fn renew(cluster: &mut Cluster) -> ServerIdentity {
    let old = identity_of(cluster, 3);
    cluster.order("renew-server 3").await;
    assert!(gets_a_pulse(cluster, &old).await, "the server was cut off before it had its new file");
    cluster.stop(3).await;
    cluster.restart(3);
    eventually("the old key to be refused", async || !gets_a_pulse(cluster, &old).await).await;
    let witness = cluster.device("witness", north()).await;
    let is_ended = async || witness.topology().unwrap().distrust.covers_key(old.issuer(), old.generation());
    eventually("the record of that", is_ended).await;
    cluster.order("show").await;
    for server in [1, 2, 3] {
        cluster.kill(server).await;
    }
    [1, 2].into_iter().for_each(|server| cluster.restart(server));
    cluster.until_all_serve().await;
    until_known(cluster, &[1, 2]).await;
    old
}

#[tokio::test]
async fn it_is_no_peer_opens_no_console_and_passes_for_no_device_but_its_devices_are_served() {
    let mut cluster = Cluster::start(3).await;
    let token = cluster.token("victim", north()).await;
    let Enrolled { credentials, topology, .. } = enrol_at_3(&cluster, &token).await;
    let old = renew(&mut cluster).await;
    let new = identity_of(&cluster, 3);

    assert!(!gets_a_pulse(&cluster, &old).await && !opens_a_console(&cluster, &old).await);
    assert!(!can_read(&cluster, &impersonate(&old, &token, &topology).await).await);
    assert!(can_read(&cluster, &credentials).await);
    assert!(gets_a_pulse(&cluster, &new).await && opens_a_console(&cluster, &new).await);
}

#[tokio::test]
async fn members_send_it_nothing_if_it_answers_at_its_servers_address() {
    let mut cluster = Cluster::start(3).await;
    let old = renew(&mut cluster).await;
    let listener = crate::harness::take_over(cluster.address(3)).await;
    eventually("a member's call", async || {
        let (stream, _) = listener.accept().await.unwrap();
        let Ok((Caller::Server(_), link)) = Acceptor::new(&old).unwrap().accept(stream).await else {
            return false;
        };
        let (_pulses, mut frames) = link.split::<(), ()>(1 << 20);
        assert!(frames.receive_encoded().await.is_err(), "a member has sent it a message");
        true
    })
    .await;
}

#[tokio::test]
async fn a_restore_gives_it_no_credit_back_and_a_device_whose_enrolment_is_lost_is_let_in() {
    let mut cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    let token = cluster.token("victim", north()).await;
    let Enrolled { credentials, topology, .. } = enrol_at_3(&cluster, &token).await;
    let old = renew(&mut cluster).await;
    cluster.restart(3);
    restore_onto(&mut cluster, &[1, 2, 3]).await;

    let bar_of = async |credentials: &Credentials| RawDevice::with(credentials).greeted(&cluster, 1).await.1;
    assert_eq!(bar_of(&impersonate(&old, &token, &topology).await).await, Some(Bar::Unproven));
    assert_eq!(bar_of(&credentials).await, None);
}

/// What is left of K41.
#[tokio::test]
#[should_panic(expected = "the old key has signed a badge")]
async fn it_signs_no_badge_that_a_gate_takes() {
    let mut cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    Staff::open_shop(&cluster, "office", north()).await.sync().await;
    let token = cluster.token_as("victim", north(), "till").await;
    let victim = enrol_at_3(&cluster, &token).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.hold("1A").await;
    till.go_offline(&cluster).await;
    let old = renew(&mut cluster).await;
    cluster.restart(3);
    cluster.until_all_serve().await;
    let mut gate = open_gate(&cluster).await;

    let code = sell_with_code(&mut till, "dark", "1A").await;
    let forged = forge(&code, &impersonate_with_secret(&old, &token, &victim.topology).await, &victim);
    assert_ne!(scan(&mut gate, &forged).await["verdict"], "admitted", "the old key has signed a badge");
}
