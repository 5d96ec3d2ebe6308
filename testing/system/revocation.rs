//! Revoking a device, its quarantine, and certificates that expire.

use std::cell::Cell;
use std::time::Duration;

use seamline_core::protocol::{Bar, Goodbye, Read, RequestId, ToServer};
use seamline_device::{Device, Error, Options};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::*;

async fn until_barred(device: &Device, bar: Option<Bar>) {
    eventually(&format!("{device:?} to be barred: {bar:?}"), async || device.status().unwrap().barred == bar)
        .await;
}

/// The names of a device's quarantined groups, oldest first, once there are so many.
pub async fn until_quarantined(cluster: &Cluster, device: &str, count: usize) -> Vec<String> {
    let name =
        |line: &str| serde_json::from_str::<Value>(line).unwrap()["group"].as_str().unwrap().to_owned();
    let mut names = Vec::new();
    eventually("the quarantine", async || {
        names = cluster.order(&format!("quarantine {device} --json")).await.lines().map(name).collect();
        names.len() == count
    })
    .await;
    names
}

async fn reopen(cluster: &Cluster, device: Device) -> Device {
    let name = device.identity().name.clone();
    device.close().await;
    let proxy = Some(cluster.proxy_for(&name).parse().unwrap());
    Device::open(Options { proxy, ..Options::new(cluster.path(&name)) }).await.unwrap()
}

#[tokio::test]
async fn a_revoked_device_is_cut_off_at_every_server_even_one_that_lost_its_disk() {
    let mut cluster = Cluster::start(3).await;
    let (raw, other) = (RawDevice::join(&cluster, north()).await, cluster.device("other", north()).await);
    let mut sessions =
        futures::future::join_all([1, 2, 3].map(|server| raw.welcomed(&cluster, server))).await;
    cluster.order("revoke raw").await;
    for session in &mut sessions {
        assert_eq!(session.goodbye().await, Goodbye::TermsChanged);
    }

    cluster.kill(3).await;
    std::fs::remove_dir_all(cluster.path("data-3")).unwrap();
    cluster.restart(3);
    cluster.until_all_serve().await;
    let read = Read { scope: north(), keys: Vec::new(), prefixes: vec![String::new()], after: None };
    for server in 1..=3 {
        for request in [ToServer::Read(RequestId(1), read.clone()), ToServer::Claims(Vec::new())] {
            let (mut session, bar) = raw.greeted(&cluster, server).await;
            assert_eq!(bar, Some(Bar::Revoked));
            session.sender.send(&request).await.unwrap();
            assert!(
                matches!(session.goodbye().await, Goodbye::Rejected(why) if why.contains("may only upload"))
            );
        }
    }
    receipt(&bump(&other, north(), "sold").await).await;
}

#[tokio::test]
async fn quarantined_groups_outlast_a_crash_and_are_accepted_once_each_in_order() {
    let mut cluster = Cluster::start(3).await;
    let (watcher, mut stolen) =
        (cluster.device("watcher", north()).await, cluster.device("stolen", north()).await);
    receipt(&bump(&stolen, north(), "sold").await).await;
    cluster.order("revoke stolen").await;
    until_barred(&stolen, Some(Bar::Revoked)).await;
    assert_eq!(stolen.fetch(north(), &["sold"], &[]).await.err(), Some(Error::Barred(Bar::Revoked)));
    // Each run replaces the last one's value, so the order across runs shows.
    for run in ["first", "second", "third"] {
        stolen = reopen(&cluster, stolen).await;
        bump(&stolen, north(), "sold").await;
        receipt(&stolen.transact(|tx| tx.put(tour(), "note", run)).await.unwrap()).await;
    }
    stolen.close().await;
    for server in 1..=3 {
        cluster.kill(server).await;
        cluster.restart(server);
    }
    cluster.until_all_serve().await;

    let groups = until_quarantined(&cluster, "stolen", 6).await;
    assert!(cluster.order("quarantine").await.contains("6 groups"));
    bump(&watcher, north(), "sold").await;
    in_time("a cut", watcher.sync()).await.unwrap();
    assert_eq!(count(&watcher, north(), "sold"), 2);

    let note = || watcher.read(|view| view.get(tour(), "note")).unwrap();
    cluster.order(&format!("accept stolen --through {}", groups[2])).await;
    until_count(&watcher, north(), "sold", 4).await;
    assert_eq!(note().unwrap(), "first");
    assert_eq!(until_quarantined(&cluster, "stolen", 3).await, groups[3..]);

    // It uploads all six again, the accepted ones too.
    cluster.order("reinstate stolen").await;
    let found = reopen(&cluster, stolen).await;
    in_time("a cut", found.sync()).await.unwrap();
    until_count(&watcher, north(), "sold", 5).await;
    eventually("the last note", async || note().unwrap() == "third").await;
    until_quarantined(&cluster, "stolen", 0).await;
}

#[tokio::test]
async fn a_device_that_knows_it_is_revoked_confirms_and_signs_nothing_even_offline_after_a_restart() {
    let cluster = Cluster::start(3).await;
    let _office = Staff::open_shop(&cluster, "office", north()).await;
    for (name, is_discarded) in [("found", false), ("stolen", true)] {
        let mut till = Staff::join(&cluster, name, north()).await;
        let (sold, held) = if is_discarded { ("2A", "2B") } else { ("1A", "1B") };
        till.sell(sold, &[line(sold, 100)]).await;
        till.hold(held).await;
        till.sync().await;
        till.go_offline(&cluster).await;
        cluster.order(&format!("revoke {name}")).await;
        if is_discarded {
            cluster.order(&format!("discard {name}")).await;
        }
        cluster.let_name_reach(name, &[1, 2, 3]);
        till.until(json!({ "op": "status" }), json!({ "barred": "revoked" })).await;
        cluster.let_name_reach(name, &[]);
        // An edit with no stock limit is never refused, and saving it saves what came before.
        till.ask(json!({ "op": "commit", "edits": [{ "add": "taps", "amount": 1 }] })).await;

        let mut till = till.restart(&cluster, || ()).await;
        let sell = |line| json!({ "op": "sell", "sale": sale(held), "lines": [line], "pending": true });
        let beer = json!({ "item": "beer", "price": 6, "unlimited": true });
        for request in [sell(line(held, 100)), sell(beer), json!({ "op": "codes", "sale": sale(sold) })] {
            assert_eq!(till.error(request).await, "rejected");
        }
        if !is_discarded {
            cluster.order("reinstate found").await;
            till.go_online(&cluster, &[1, 2, 3]).await;
            till.sell(held, &[line(held, 100)]).await;
        }
    }
}

#[tokio::test]
async fn nothing_that_is_discarded_frees_a_unit() {
    let cluster = Cluster::start(3).await;
    let (office, stolen) =
        (cluster.operator("office", north()).await, cluster.device("stolen", north()).await);
    stock_up(&office, north()).await;
    hold_shirts(&stolen, north(), 3).await;
    assert_fails(&mut cluster.command("cluster", "--cluster . discard stolen"), "revoke it first").await;
    in_time("a cut", office.sync()).await.unwrap();
    let before = office.item_report(north(), "shirt").await.unwrap();

    cluster.let_reach(&stolen, &[]);
    cluster.order("revoke stolen").await;
    let spend = sell_held_shirt(&stolen, north()).await.value;
    cluster.let_reach(&stolen, &[1, 2, 3]);
    until_barred(&stolen, Some(Bar::Revoked)).await;
    let refund = stolen.transact(|tx| {
        tx.refund(&spend);
        Ok::<_, Error>(())
    });
    refund.await.unwrap();
    receipt(&stolen.end_shift().await.unwrap()).await;
    until_quarantined(&cluster, "stolen", 3).await;

    cluster.order("discard stolen --accept-losing-edits").await;
    let is_shut_out =
        async || stolen.status().unwrap().last_error.is_some_and(|why| why.contains("for good"));
    eventually("the device to be shut out", is_shut_out).await;
    for command in ["accept", "reinstate"] {
        assert_fails(&mut cluster.command("cluster", &format!("--cluster . {command} stolen")), "final")
            .await;
    }
    in_time("a cut", office.sync()).await.unwrap();
    assert_eq!(office.item_report(north(), "shirt").await.unwrap(), before);
    assert_eq!(count(&office, north(), "sold"), 0);
}

#[tokio::test]
async fn a_group_that_is_both_quarantined_and_taken_by_servers_cut_off_is_merged_once_everywhere() {
    let cluster = Cluster::start(5).await;
    // Servers 4 and 5 host `south` with 3, and can give each other receipts, but the root's voters are 1 to 3.
    let raw = RawDevice::join(&cluster, south()).await;
    let watchers = futures::future::join_all(
        [(3, "a"), (4, "b")].map(|(at, name)| cluster.device_at(name, south(), at)),
    )
    .await;
    cluster.set_linked(&[1, 2, 3], &[4, 5], false);
    // The operator reaches both sides, and may leave the signed revocation with either. So server 4 gets the group first.
    raw.upload(&cluster, 4, vec![add(south(), "sold")]).await.unwrap();
    cluster.order("revoke south/raw").await;
    eventually("server 3 to know", async || raw.greeted(&cluster, 3).await.1 == Some(Bar::Revoked)).await;
    raw.upload(&cluster, 3, vec![add(south(), "sold")]).await.unwrap();
    // It lists what it finds, and then fails, since the other side may have more.
    let mut listing = cluster.command("cluster", "quarantine south/raw --json --cluster .");
    eventually("the quarantine", async || {
        String::from_utf8(listing.output().await.unwrap().stdout).unwrap().lines().count() == 1
    })
    .await;

    cluster.set_linked(&[1, 2, 3], &[4, 5], true);
    until_quarantined(&cluster, "raw", 0).await;
    cluster.order("accept raw").await;
    for watcher in &watchers {
        until_count(watcher, south(), "sold", 1).await;
    }
    eventually("the revocation to spread", async || raw.greeted(&cluster, 4).await.1 == Some(Bar::Revoked))
        .await;
}

#[tokio::test]
async fn a_certificate_renews_itself_and_an_expired_one_still_delivers_the_outbox() {
    const LIFE: Duration = Duration::from_secs(8);
    let cluster = Cluster::start(3).await;
    let (online, away) = (cluster.device("online", north()).await, cluster.device("away", north()).await);
    cluster.let_reach(&away, &[]);
    cluster.order(&format!("certificate-life {}", LIFE.as_secs())).await;
    let late = bump(&away, north(), "sold").await;
    sleep(LIFE + Duration::from_secs(2)).await;

    let online = reopen(&cluster, online).await;
    receipt(&bump(&online, north(), "sold").await).await;
    cluster.let_reach(&away, &[1, 2, 3]);
    receipt(&late).await;
    until_count(&online, north(), "sold", 2).await;
    until_barred(&away, Some(Bar::Expired)).await;
    assert_eq!(count(&away, north(), "sold"), 1, "it is shown nothing new");

    cluster.order("reinstate away").await;
    until_barred(&away, None).await;
    until_count(&away, north(), "sold", 2).await;
}

/// A host must stop serving just as a command turns to it, so there are many rounds.
#[tokio::test]
async fn a_command_about_devices_goes_on_at_another_host_if_its_own_stops_serving() {
    let cluster = Cluster::start(3).await;
    cluster.device("till", north()).await.close().await;
    let has_ended = Cell::new(false);
    let cutting = async {
        for [server, others @ ..] in [[1, 2, 3], [2, 3, 1], [3, 1, 2]].repeat(3) {
            cluster.set_linked(&[server], &others, false);
            let has_stopped = async || cluster.report(server).await.is_some_and(|it| !it.serving);
            eventually("a host to stop serving", has_stopped).await;
            cluster.set_linked(&[server], &others, true);
            cluster.until_all_serve().await;
        }
        has_ended.set(true);
    };
    let asking = async || {
        while !has_ended.get() {
            let output = cluster.command("cluster", "--cluster . devices").output().await.unwrap();
            let errors = String::from_utf8_lossy(&output.stderr);
            assert!(!errors.contains("does not serve"), "{errors}");
        }
    };
    tokio::join!(cutting, asking(), asking(), asking());
}
