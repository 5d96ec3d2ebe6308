//! A whole fleet touches the same keys, each handheld without seeing the others.

use seamline_core::key;
use seamline_device::Error;

use crate::harness::*;

const FLEET: u64 = 18_000;

#[tokio::test]
async fn what_a_whole_fleet_wrote_under_one_key_is_shown_and_removed_at_once() {
    let no_budget = "device_time_ms_per_s = 1000000\ndevice_bytes_per_s = 1000000000000";
    let cluster = Cluster::start_tuned(3, no_budget).await;
    let raw = RawDevice::join(&cluster, north()).await;
    raw.upload_from_runs(&cluster, 0..FLEET, |run| {
        vec![
            blind_write(north(), "register", format!("{run:0100}").into_bytes()),
            blind_write(north(), &key::of_member("set", "member"), Vec::new()),
            add(north(), "counter"),
        ]
    })
    .await;
    let till = cluster.device("till", north()).await;
    until_count(&till, north(), "counter", FLEET as i64).await;
    let entries = || till.read(|view| view.scan(north(), "")).unwrap();
    let shown = || Vec::from_iter(entries().iter().map(|it| (it.values().count() as u64, it.hidden())));
    assert_eq!(shown(), [(0, 0), (FLEET, 0), (FLEET, 0)]);

    let bytes_at = async |server| {
        let scopes = cluster.report(server).await.unwrap().status.scopes;
        scopes.iter().find(|it| it.scope == north()).unwrap().bytes
    };
    till.transact(|tx| tx.put(north(), "register", "mine")).await.unwrap();
    till.transact(|tx| tx.remove_member(north(), "set", "member")).await.unwrap();
    assert_eq!(shown(), [(0, 0), (1, 0)]);
    in_time("a cut", till.sync()).await.unwrap();
    assert_eq!(shown(), [(0, 0), (1, 0)]);
    assert_eq!(till.read(|view| view.contains(north(), "set", "member")), Ok::<_, Error>(false));

    // Nothing more is written, and the versions go all the same. Each run keeps a mark and a fingerprint.
    for server in 1..=3 {
        eventually("the versions to be deleted", async || bytes_at(server).await < FLEET * 100).await;
    }
    assert!(!cluster.alarms().await.contains("Diverged"));
}
