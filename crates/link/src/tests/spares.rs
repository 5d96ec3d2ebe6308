//! What a spare connection proves, and what takes the place of one that has died.

use seamline_core::Issuer;

use super::*;

const PEER: ServerId = ServerId(2);

async fn dialer_and_spare(cluster: &Cluster) -> (Dialer, Spare, Link) {
    let device = cluster.enrol(&cluster.token(), SystemTime::now()).await.unwrap();
    let dialer = Dialer::new(&device.credentials, None).unwrap();
    let (spare, accepted) = tokio::join!(dialer.connect_spare(SERVER, cluster.address()), cluster.accept());
    (dialer, spare.unwrap(), accepted.unwrap().1)
}

/// The server that has countersigned, as the device judges it.
async fn begin(cluster: &Cluster, dialer: &Dialer, spare: Spare) -> Option<ServerId> {
    let activity = Activity::default();
    let connecting = dialer.connect_countersigned_by::<(), ()>(spare, cluster.address(), &activity);
    connecting.await.unwrap().2.ok().map(|Issuer { server, .. }| server)
}

async fn answer(cluster: &Cluster, link: Link, challenge: Challenge) -> Sender<Standing> {
    let peer = cluster.authority.server_identity(PEER, Incarnation::FIRST);
    let mut sender = link.split::<_, ()>(0).0;
    sender.send(&Standing::Countersigned(peer.countersign(SERVER, challenge))).await.unwrap();
    sender
}

#[tokio::test]
async fn a_spare_is_countersigned_once_it_begins_and_nothing_signed_earlier_will_do() {
    let cluster = Cluster::new().await;
    for is_signed_early in [false, true] {
        let (dialer, spare, mut link) = dialer_and_spare(&cluster).await;
        assert!(link.is_spare() && link.challenge().is_none());
        let early = countersignature::challenge(&link.0, None).filter(|_| is_signed_early);
        let serve = async {
            link.until_begun().await.unwrap();
            let challenge = early.or(link.challenge()).unwrap();
            answer(&cluster, link, challenge).await
        };
        let (signer, _sender) = tokio::join!(begin(&cluster, &dialer, spare), serve);
        assert_eq!(signer, Some(PEER).filter(|_| !is_signed_early));
    }
}

#[tokio::test]
async fn a_handshake_takes_the_place_of_a_spare_that_is_closed_or_silent() {
    let cluster = Cluster::new().await;
    for is_silent in [false, true] {
        let (dialer, spare, link) = dialer_and_spare(&cluster).await;
        let _unread = is_silent.then_some(link);
        let serve = async {
            let link = cluster.accept().await.unwrap().1;
            let challenge = link.challenge().unwrap();
            answer(&cluster, link, challenge).await
        };
        assert_eq!(tokio::join!(begin(&cluster, &dialer, spare), serve).0, Some(PEER));
    }
}

#[tokio::test]
async fn no_spare_is_kept_at_an_earlier_format() {
    let cluster = Cluster::new().await;
    let dialer =
        Dialer::new(cluster.identity.credentials(), None).unwrap().at_most(seamline_core::Format::V36);
    let (spare, _) = tokio::join!(dialer.connect_spare(SERVER, cluster.address()), cluster.accept());
    assert!(matches!(spare, Err(LinkError::Version)));
}
