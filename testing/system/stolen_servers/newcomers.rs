//! K42: devices that enrol, or have only just done so, when one of their hosts has been shut out.

use seamline_core::Format;

use super::*;

/// Has the key of server 3 answer a newcomer in a format of its choice. Returns whether it was shown the token.
async fn is_shown_a_token(cluster: &Cluster, stolen: &ServerIdentity, token: &Token, format: Format) -> bool {
    let listener = crate::harness::take_over(cluster.address(3)).await;
    let posing = async {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            if let Ok((Caller::Stranger, link)) =
                Acceptor::new(stolen).unwrap().accept_at(format, stream).await
            {
                let standing =
                    link.challenge().map(|it| Standing::Countersigned(stolen.countersign(ServerId(3), it)));
                return Application::receive_after(standing, link, stolen, SystemTime::now()).await.is_ok();
            }
        }
    };
    cluster.let_name_reach("till", &[3]);
    let (key, proxy) = (DeviceKey::generate(), cluster.proxy_for("till").parse().unwrap());
    tokio::select! {
        is_shown = posing => is_shown,
        never = async {
            seamline_link::enrol(token, &key, Some(&proxy)).await.ok();
            in_time("the newcomer's call", std::future::pending()).await
        } => never,
    }
}

#[tokio::test]
async fn a_device_does_not_enrol_at_a_server_that_was_shut_out_after_its_token_was_made() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("till", north()).await;
    let stolen = shut_out(&mut cluster).await;
    for format in Format::ALL {
        assert!(!is_shown_a_token(&cluster, &stolen, &token, format).await, "a stolen key has the token");
    }
    enrol(&token).await;
}

#[tokio::test]
async fn a_device_that_has_only_enrolled_takes_no_link_of_format_33_from_a_stolen_key() {
    let mut cluster = Cluster::start(4).await;
    let token = cluster.token("till", north()).await;
    let topology = cluster.device("guide", north()).await.topology().unwrap();
    let member = identity_of(&cluster, 1);
    let stolen = shut_out(&mut cluster).await;
    let listener = crate::harness::take_over(cluster.address(3)).await;
    cluster.let_name_reach("till", &[3]);
    // The enrolment stands for one from before the shut-out, so a member countersigns it.
    let is_greeted = async {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            match Acceptor::new(&stolen).unwrap().accept_at(Format::V33, stream).await {
                Ok((Caller::Stranger, link)) => {
                    let standing = link
                        .challenge()
                        .map(|it| Standing::Countersigned(member.countersign(ServerId(3), it)));
                    let application =
                        Application::receive_after(standing, link, &stolen, SystemTime::now()).await;
                    application.unwrap().answer(Ok(topology.clone())).await.unwrap();
                }
                Ok((Caller::Device(device), link)) if device.identity.name == "till" => {
                    let (_sender, mut receiver) = link.split::<ToDevice, ToServer>(1 << 20);
                    return receiver.receive().await.is_ok();
                }
                _ => {}
            }
        }
    };
    let (_till, is_greeted) =
        tokio::join!(cluster.bare_device("till", token), in_time("the till's call", is_greeted));
    assert!(!is_greeted, "the till talks to a stolen key");
}
