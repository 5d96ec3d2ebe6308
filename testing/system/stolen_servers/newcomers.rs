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
                Acceptor::new(stolen).unwrap().accept_at(format, stream.into()).await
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
    for format in Format::spoken() {
        assert!(!is_shown_a_token(&cluster, &stolen, &token, format).await, "a stolen key has the token");
    }
    enrol(&token).await;
}
