//! Scopes, and editions of a role, that a restore has lost altogether, and that only devices can show.

use std::fs;

use seamline_core::protocol::{Goodbye, Hello, Lost, ToDevice, ToServer, Upload};
use seamline_core::{RunId, Scope, SealedEdition};
use seamline_device::{Device, Error};
use seamline_link::{Authority, DeviceKey};
use serde_json::json;

use crate::delivery::{deliver, set_clerk, write};
use crate::harness::*;
use crate::recovery::accept_losing;
use crate::restoring::{back_up, found};

const CLERK: &str = "[role.clerk]\nwrite = [\"@home:a\"]\n[role.other]\n";

/// Backs a cluster up, and returns its configuration as it is then.
async fn backed_up() -> (Cluster, Vec<u8>) {
    let cluster = Cluster::start_with(3, CLERK).await;
    back_up(&cluster).await;
    let config = fs::read(cluster.path("cluster.toml")).unwrap();
    (cluster, config)
}

async fn restore_with(cluster: &mut Cluster, config: &[u8]) {
    fs::write(cluster.path("cluster.toml"), config).unwrap();
    crate::restoring::restore_with(cluster, 3, "old", "").await;
    found(cluster, &[1, 2, 3]).await;
}

async fn cut_off(cluster: &Cluster, device: &Device) {
    cluster.let_reach(device, &[]);
    eventually("the device to be cut off", async || device.status().unwrap().server.is_none()).await;
}

/// Shows some editions and writes a key. Returns whether that is merged, as opposed to refused or put in quarantine.
pub async fn can_write(cluster: &Cluster, raw: &RawDevice, shown: &[SealedEdition], key: &str) -> bool {
    let run = RunId(rand::random());
    let mut hello: Hello = hello(vec![run]);
    let upload = Upload { run, first: 1, groups: vec![vec![blind_write(north(), key, vec![1])]] };
    in_time("a verdict", async {
        loop {
            let mut session = raw.connect(cluster, 1).await;
            session.sender.queue(&ToServer::Insist);
            session.sender.queue(&ToServer::Lost(Lost { editions: shown.to_vec(), scopes: Vec::new() }));
            session.sender.send(&ToServer::Hello(hello.clone())).await.ok();
            loop {
                match session.until(|_| true).await {
                    Ok(ToDevice::Topology(topology)) => hello.incarnation = topology.incarnation,
                    Ok(ToDevice::Welcome) => {
                        drop(session.sender.send(&ToServer::Upload(upload.clone())).await)
                    }
                    Ok(ToDevice::Receipt(_)) => return true,
                    Ok(ToDevice::Barred(_)) | Err(Goodbye::Rejected(_)) => return false,
                    Ok(_) => {}
                    Err(_) => break,
                }
            }
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_edition_counts_only_unchanged_and_for_a_device_that_can_have_known_it() {
    let (mut cluster, config) = backed_up().await;
    let (early, other) = tokio::join!(
        RawDevice::join_as(&cluster, north(), "clerk"),
        RawDevice::join_as(&cluster, north(), "other")
    );
    set_clerk(&cluster, "write = [\"@home:b\"]").await;
    set_clerk(&cluster, "write = [\"@home:c\"]").await;
    let mut narrowed = None;
    eventually("an enrolment under the last edition", async || {
        let token = cluster.token_as("narrowed", north(), "clerk").await;
        let enrolled = RawDevice::enrol(&token, &DeviceKey::generate()).await.unwrap();
        let editions = Vec::from_iter(enrolled.topology.roles.sealed(token.identity().role));
        narrowed = Some((RawDevice::with(&enrolled.credentials), editions)).filter(|(_, it)| it.len() == 2);
        narrowed.is_some()
    })
    .await;
    let (narrowed, editions) = narrowed.unwrap();
    restore_with(&mut cluster, &config).await;
    let late = RawDevice::join_as(&cluster, north(), "clerk").await;

    assert!(!can_write(&cluster, &early, &[], "b").await);
    assert!(can_write(&cluster, &early, &editions, "b").await);
    assert!(can_write(&cluster, &narrowed, &editions, "c").await);
    for raw in [&narrowed, &late, &other] {
        assert!(!can_write(&cluster, raw, &editions, "b").await);
    }
    let (mut widened, mut redated) = (editions[0].clone(), editions[0].clone());
    widened.permissions.write = vec!["*:".parse().unwrap()];
    redated.id = editions[1].id;
    assert!(!can_write(&cluster, &early, &[widened], "d").await);
    assert!(!can_write(&cluster, &narrowed, &[redated], "b").await);

    cluster.order(&format!("revoke {}", early.id)).await;
    eventually("the revocation", async || !can_write(&cluster, &early, &editions, "b").await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_delivers_under_a_role_that_is_lost_and_saves_nothing_new_under_it() {
    let (mut cluster, config) = backed_up().await;
    fs::write(cluster.path("roles.toml"), "[role.new]\nwrite = [\"@home:b\"]").unwrap();
    cluster.order("set-roles roles.toml").await;
    let device = cluster.device_as("new", north(), "new").await;
    cut_off(&cluster, &device).await;
    write(&device, &["b"]).await;
    restore_with(&mut cluster, &config).await;

    deliver(&cluster, &device).await;
    let again = device.transact(|tx| tx.put_greatest(north(), "b", "y")).await;
    assert!(matches!(again, Err(Error::Forbidden(_))));
    until_stored(&cluster, north(), "b").await;
}

async fn until_stored(cluster: &Cluster, scope: Scope, key: &str) {
    let reader = cluster.device(&format!("reader-{scope}"), north()).await;
    let has_it = async || reader.fetch(scope, &[key], &[]).await.is_ok_and(|it| it.entries.len() == 1);
    eventually("the edit", has_it).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn outboxes_that_need_a_lost_scope_are_delivered_with_no_operator() {
    let (mut cluster, config) = backed_up().await;
    let [east, west]: [Scope; 2] = ["east", "west"].map(|it| it.parse().unwrap());
    cluster.order("add-scope east --hosts 1,2,3").await;
    let resident = cluster.device("resident", east).await;
    cut_off(&cluster, &resident).await;
    resident.transact(|tx| tx.put_greatest(east, "a", "x")).await.unwrap();
    cluster.order("add-scope west --hosts 1,2,3").await;
    let visitor = cluster.device("visitor", north()).await;
    eventually("word of the scope", async || visitor.topology().unwrap().scopes.contains_key(&west)).await;
    cut_off(&cluster, &visitor).await;
    visitor.transact(|tx| tx.put_greatest(west, "b", "x")).await.unwrap();
    restore_with(&mut cluster, &config).await;

    // Another cluster's seal makes no scope.
    let forged = Authority::generate().seal_scope("a-forgery".parse().unwrap(), false);
    let lost = ToServer::Lost(Lost { editions: Vec::new(), scopes: vec![forged] });
    let forger = RawDevice::join(&cluster, north()).await;
    drop(forger.open_with(&cluster, &[lost, ToServer::Hello(hello(vec![RUN]))], |_| true).await);

    cluster.let_reach(&resident, &[1, 2, 3]);
    crate::recovery::until_recovery(&cluster, "open", &["visitor: absent"]).await;
    cluster.let_reach(&visitor, &[1, 2, 3]);
    for (device, scope, key) in [(resident, east, "a"), (visitor, west, "b")] {
        eventually("the outbox to be delivered", async || device.status().unwrap().is_synced()).await;
        until_stored(&cluster, scope, key).await;
    }
    assert!(!cluster.order("show").await.contains("a-forgery"));
}

/// The sale tells its item's stock scope, which is lost with the item.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_from_a_lost_stock_scope_is_delivered_with_no_operator() {
    let (mut cluster, config) = backed_up().await;
    cluster.order("add-scope depot --hosts 1,2,3 --stock").await;
    let mut till = Staff::open_shop(&cluster, "till", north()).await;
    till.until(
        json!({ "op": "hold", "scope": "tour", "item": "shirt", "count": 2 }),
        json!({ "outcome": "held" }),
    )
    .await;
    till.go_offline(&cluster).await;
    till.sell("dark", &[json!({ "scope": "tour", "item": "shirt", "count": 2, "price": 5 })]).await;
    restore_with(&mut cluster, &config).await;

    cluster.let_name_reach("till", &[1, 2, 3]);
    // The till is no longer absent, so it has delivered.
    accept_losing(&cluster, &["till: lost_stock"]).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office
        .until(json!({ "op": "order", "sale": sale("dark") }), json!({ "order": { "state": "confirmed" } }))
        .await;
}

/// Its right is lost too, and a sale on such a right is taken only for an item that the role may sell.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_of_an_item_that_only_a_lost_edition_may_sell_is_delivered() {
    let (mut cluster, config) = backed_up().await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office.sync().await;
    fs::remove_file(cluster.path("backup.bin")).unwrap();
    back_up(&cluster).await;
    set_clerk(&cluster, "sell = [\"@home:\"]\nhold_max = 1").await;
    let mut clerk = Staff::join_as(&cluster, "clerk", north(), "clerk").await;
    clerk.hold("1A").await;
    cluster.let_name_reach("clerk", &[]);
    clerk.until(json!({ "op": "status" }), json!({ "server": null })).await;
    let spend = json!({ "op": "spend", "needs": [{ "item": "arena", "seats": ["1A"] }], "edits": [] });
    clerk.until(spend, json!({ "outcome": "confirmed" })).await;
    restore_with(&mut cluster, &config).await;

    clerk.go_online(&cluster, &[1, 2, 3]).await;
    office.until_stock("north", "arena", json!({ "sold": 1 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_that_is_pending_under_a_lost_role_is_settled() {
    let (mut cluster, config) = backed_up().await;
    fs::write(cluster.path("roles.toml"), SHIPPED_ROLES).unwrap();
    cluster.order("set-roles roles.toml").await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.go_offline(&cluster).await;
    let sell = json!({ "op": "sell", "sale": sale("dark"), "lines": [line("1A", 1)], "pending": true });
    assert_has(&till.ask(sell).await, json!({ "outcome": "pending" }));
    restore_with(&mut cluster, &config).await;

    till.go_online(&cluster, &[1, 2, 3]).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    office
        .until(json!({ "op": "order", "sale": sale("dark") }), json!({ "order": { "state": "declined" } }))
        .await;
}
