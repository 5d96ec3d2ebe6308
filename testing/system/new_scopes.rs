//! A server that has not heard of a new scope would deny its items. So it serves no device that has.

use std::time::Duration;

use seamline_core::protocol::{Hello, ToDevice, ToServer};
use seamline_device::{Basket, Error, Need, Outcome, Scope, Supply};

use crate::harness::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_that_knows_a_later_topology_must_wait() {
    let cluster = Cluster::start(3).await;
    let topology = cluster.device("till", north()).await.topology().unwrap();
    let (incarnation, topology_version) = (topology.incarnation, topology.version + 1000);
    let hello = Hello { incarnation, topology_version, ..hello(vec![RUN]) };
    let raw = RawDevice::join(&cluster, north()).await;
    eventually("an answer", async || {
        let mut session = raw.connect(&cluster, 1).await;
        session.sender.send(&ToServer::Insist).await.unwrap();
        session.sender.send(&ToServer::Hello(hello.clone())).await.unwrap();
        let answer = session.until(|it| matches!(it, ToDevice::Welcome | ToDevice::Waiting)).await;
        answer.inspect(|answer| assert_eq!(*answer, ToDevice::Waiting)).is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_lacks_a_new_scope_never_says_that_its_item_is_unknown() {
    let (cluster, east) = (Cluster::start(4).await, "east".parse::<Scope>().unwrap());
    let (office, till) = tokio::join!(cluster.operator("office", north()), cluster.device("till", north()));
    cluster.move_to(&office, 1).await;
    cluster.move_to(&till, 1).await;
    cluster.set_linked(&[3], &[1, 2, 4], false);
    cluster.order("add-scope east --hosts 1,2,4").await;
    eventually("the item", async || office.create_item(east, "cap", Supply::Count(5)).await.is_ok()).await;
    eventually("the till to hear", async || till.topology().unwrap().scopes.contains_key(&east)).await;

    cluster.let_reach(&till, &[3]);
    eventually("the till to lose its server", async || till.status().unwrap().server.is_none()).await;
    let is_sold = async || {
        let basket = Basket { wait: Duration::from_secs(2), ..Basket::new([Need::count(east, "cap", 1)]) };
        let outcome = till.spend(basket, |_, _| Ok::<_, Error>(())).await.unwrap();
        assert!(!matches!(&outcome, Outcome::Refused(refused) if refused.is_definite()));
        matches!(outcome, Outcome::Confirmed(_))
    };
    assert!(!is_sold().await);
    cluster.set_linked(&[3], &[1, 2, 4], true);
    eventually("a sale through the server that was behind", is_sold).await;
}
