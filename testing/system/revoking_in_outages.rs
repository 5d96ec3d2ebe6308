//! A revocation holds at the servers in reach, whatever has become of the root's seam.

use seamline_core::protocol::Bar;
use seamline_core::{DeviceId, Revocation};
use seamline_device::Device;
use seamline_link::{Authority, DeviceKey, Notary};
use serde_json::json;

use crate::harness::*;
use crate::restoring::{back_up, found, restore_with};

/// South's hosts, and the majority that has the root's voters.
const SITE: [u16; 3] = [5, 6, 7];
const CLOUD: [u16; 4] = [1, 2, 3, 4];

async fn until_bar(device: &Device, bar: Option<Bar>) {
    eventually(&format!("{device:?} to have {bar:?}"), async || device.status().unwrap().barred == bar).await;
}

/// Gives an order from one side of a partition.
async fn order_at(cluster: &Cluster, servers: &[u16], order: &str) -> String {
    cluster.let_name_reach("operator", servers);
    cluster.order(&format!("--proxy {} {order}", cluster.proxy_for("operator"))).await
}

/// Waits until a device's server has told it so of another.
async fn until_told(device: &Device, revoked: DeviceId, is_revoked: bool) {
    eventually("the topology", async || device.topology().unwrap().revoked.contains(&revoked) == is_revoked)
        .await;
}

#[tokio::test]
async fn it_holds_on_site_with_no_uplink_outlasts_a_power_cut_there_and_then_spreads() {
    let mut cluster = Cluster::start(7).await;
    let (stolen, gate) = (cluster.device("stolen", south()).await, cluster.device("gate", south()).await);
    let (far, id) = (cluster.device("far", north()).await, stolen.identity().device);
    cluster.set_linked(&SITE, &CLOUD, false);
    // The site never hears of this, and the directory is then newer than all that it knows.
    order_at(&cluster, &CLOUD, "replace-after 1000").await;

    let said = order_at(&cluster, &SITE, "revoke south/stolen").await;
    assert!(
        said.contains("revoked at these servers: 5, 6, 7") && said.contains("those: 1, 2, 3, 4"),
        "{said}"
    );
    until_bar(&stolen, Some(Bar::Revoked)).await;
    until_told(&gate, id, true).await;
    for server in SITE {
        cluster.kill(server).await;
    }
    SITE.into_iter().for_each(|server| cluster.restart(server));
    receipt(&bump(&stolen, south(), "sold").await).await;
    in_time("a cut", gate.sync_with_every_host()).await.unwrap();
    assert_eq!(count(&gate, south(), "sold"), 0, "its upload was merged");

    cluster.set_linked(&SITE, &CLOUD, true);
    until_told(&far, id, true).await;
    cluster.order(&format!("reinstate {id}")).await;
    until_bar(&stolen, None).await;
    until_told(&gate, id, false).await;
    until_count(&gate, south(), "sold", 1).await;
}

#[tokio::test]
async fn it_holds_with_one_voter_dead_and_another_restarted() {
    let mut cluster = Cluster::start(3).await;
    let stolen = cluster.device("stolen", north()).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.restart(2);
    cluster.until_all_serve().await;
    let said = cluster.order("revoke stolen").await;
    assert!(said.contains("revoked at these servers: 2, 3"), "{said}");
    until_bar(&stolen, Some(Bar::Revoked)).await;
    assert!(cluster.order("devices").await.contains("revoked"));
    assert_fails(&mut cluster.command("cluster", "--cluster . reinstate stolen"), "Run this again").await;
}

/// The site goes by the first revocation, and has not heard that it was answered.
#[tokio::test]
async fn it_is_not_answered_by_a_reinstatement_that_did_not_know_of_it() {
    let cluster = Cluster::start(7).await;
    let (stolen, far) = (cluster.device("stolen", south()).await, cluster.device("far", north()).await);
    let id = stolen.identity().device;
    cluster.order("revoke stolen").await;
    cluster.set_linked(&SITE, &CLOUD, false);
    order_at(&cluster, &CLOUD, &format!("reinstate {id}")).await;
    until_told(&far, id, false).await;
    order_at(&cluster, &SITE, "revoke south/stolen").await;
    cluster.set_linked(&SITE, &CLOUD, true);
    until_told(&far, id, true).await;
}

#[tokio::test]
async fn it_is_not_answered_by_the_reinstatement_of_a_later_one_from_the_other_side() {
    let cluster = Cluster::start(7).await;
    let (stolen, far) = (cluster.device("stolen", south()).await, cluster.device("far", north()).await);
    let id = stolen.identity().device;
    cluster.set_linked(&SITE, &CLOUD, false);
    order_at(&cluster, &SITE, "revoke south/stolen").await;
    order_at(&cluster, &CLOUD, &format!("revoke {id}")).await;
    until_told(&far, id, true).await;
    order_at(&cluster, &CLOUD, &format!("reinstate {id}")).await;
    until_told(&far, id, false).await;

    cluster.set_linked(&SITE, &CLOUD, true);
    until_told(&far, id, true).await;
    until_bar(&stolen, Some(Bar::Revoked)).await;
    cluster.order(&format!("reinstate {id}")).await;
    until_bar(&stolen, None).await;
    until_told(&far, id, false).await;
}

#[tokio::test]
async fn one_that_was_never_agreed_outlasts_a_restore_of_an_earlier_backup() {
    let mut cluster = Cluster::start(3).await;
    let mut stolen = Staff::join(&cluster, "stolen", north()).await;
    back_up(&cluster).await;
    cluster.kill(1).await;
    cluster.kill(2).await;
    cluster.restart(2);
    cluster.until_all_serve().await;
    cluster.order("revoke stolen").await;
    cluster.restart(1);
    cluster.until_all_serve().await;
    restore_with(&mut cluster, 3, "old", "").await;
    found(&mut cluster, &[1, 2, 3]).await;
    assert!(cluster.order("devices").await.contains("revoked"));
    cluster.order("reinstate stolen").await;
    stolen.until(json!({ "op": "status" }), json!({ "barred": null, "synced": true })).await;
    assert!(cluster.order("devices").await.contains("reinstated"));
}

#[tokio::test]
async fn any_device_can_check_one() {
    let cluster = Cluster::start(3).await;
    let (stolen, reader) = (cluster.device("stolen", north()).await, cluster.device("reader", north()).await);
    cluster.order("revoke stolen").await;
    in_time("a cut", reader.sync_with_every_host()).await.unwrap();
    let rows = reader.fetch(tour(), &[], &[Revocation::PREFIX]).await.unwrap().entries;
    let revocation = Revocation::all_of_row(&rows[0].row).max_by_key(|it| it.number).unwrap();
    assert_eq!(revocation.device, stolen.identity().device);

    let enrolled = RawDevice::enrol(&cluster.token("gate", north()).await, &DeviceKey::generate()).await;
    let notary = Notary::new(&enrolled.unwrap()).unwrap();
    assert!(notary.is_true(&revocation));
    let false_ones = [
        Revocation { device: reader.identity().device, ..revocation.clone() },
        Revocation { number: revocation.number + 1, ..revocation.clone() },
        Authority::generate().revoke(revocation.device, revocation.number),
    ];
    assert!(!false_ones.iter().any(|it| notary.is_true(it)));
}
