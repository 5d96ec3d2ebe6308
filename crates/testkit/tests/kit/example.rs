use std::time::Duration;

use seamline_device::{Basket, Error, Need, Outcome, Refusal, Supply};
use seamline_testkit::Cluster;
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Job {
    state: String,
}

#[tokio::test]
async fn a_van_finishes_a_job_with_no_network() -> Result<(), Error> {
    let cluster = Cluster::start().await;
    let office = cluster.device_as("office", "north", "operator").await;
    let van = cluster.device("van", "north").await;
    let north = van.home();
    office.watch(north, "job/")?;
    office.create_item(north, "valve", Supply::Count(10)).await?;
    van.hold(Need::count(north, "valve", 1), Duration::from_secs(60)).await?.expect("there are valves");

    van.set_offline(true)?;
    office.transact(|tx| tx.put_json(north, "job/7", &Job { state: "open".into() })).await?;
    let done = Job { state: "done".into() };
    let valves = |count| Basket::new([Need::count(north, "valve", count)]);
    let too_many = van.spend(valves(10), |tx, _| tx.put_json(north, "job/7", &done)).await?;
    assert!(matches!(too_many, Outcome::Refused(refused) if refused.reason == Refusal::Offline));
    let enough = van.spend(valves(1), |tx, _| tx.put_json(north, "job/7", &done)).await?;
    assert!(matches!(enough, Outcome::Confirmed(_)));

    let van = cluster.restart(van).await;
    van.set_offline(false)?;
    cluster.sync(&[&van, &office]).await;
    assert_eq!(office.read(|view| view.get_json(north, "job/7"))?, Some(done));
    Ok(())
}
