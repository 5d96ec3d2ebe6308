//! The connections that a crowd keeps to its other hosts, for the day when its server fails.

use seamline_core::ServerId;
use seamline_core::limits::CONNECTIONS_MAX;
use seamline_core::protocol::{Bar, ToDevice, ToServer};
use seamline_link::{Activity, DeviceKey, Dialer};

use crate::harness::*;

#[tokio::test]
async fn a_crowd_is_asked_to_keep_spares_at_its_other_hosts() {
    let cluster = Cluster::start(3).await;
    let mut devices = Vec::new();
    for _ in 0..40 {
        devices.push(RawDevice::join(&cluster, north()).await);
    }
    eventually("a device to be asked", async || {
        let calls =
            devices.iter().flat_map(|device| (0..CONNECTIONS_MAX).map(|_| device.welcomed(&cluster, 1)));
        let mut crowd = futures::future::join_all(calls).await;
        let asked = crowd[0].answer(|it| matches!(it, ToDevice::KeepSpares(_))).await;
        matches!(asked, Ok(ToDevice::KeepSpares(hosts)) if hosts.len() == 2 && !hosts.contains(&ServerId(1)))
    })
    .await;
}

#[tokio::test]
async fn a_device_that_was_revoked_while_its_spare_waited_is_barred_on_it() {
    let cluster = Cluster::start(3).await;
    let address = cluster.address(1).to_string();
    let mut names = (1..).map(|number| format!("till{number}"));
    // A busy server may be out of touch for a moment, and a spare has only one try.
    eventually("a spare to be answered", async || {
        let name = names.next().unwrap();
        let enrolled = RawDevice::enrol(&cluster.token(&name, north()).await, &DeviceKey::generate()).await;
        let credentials = enrolled.unwrap().credentials;
        let (raw, dialer) = (RawDevice::with(&credentials), Dialer::new(&credentials, None).unwrap());
        let spare = dialer.connect_spare(ServerId(1), &address).await.unwrap();
        cluster.order(&format!("revoke {name}")).await;
        eventually("server 1 to bar it", async || raw.greeted(&cluster, 1).await.1.is_some()).await;

        let activity = Activity::default();
        let (sender, receiver, signer) =
            dialer.connect_countersigned_by(spare, &address, &activity).await.unwrap();
        let mut session = RawSession { sender, receiver };
        session.sender.queue(&ToServer::Insist);
        session.sender.send(&ToServer::Hello(hello(vec![RUN]))).await.ok();
        let answer = session.answer(|it| matches!(it, ToDevice::Welcome | ToDevice::Barred(_))).await;
        assert!(!matches!(answer, Ok(ToDevice::Welcome)));
        signer.is_ok() && matches!(answer, Ok(ToDevice::Barred(Bar::Revoked)))
    })
    .await;
}
