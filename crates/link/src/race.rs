//! Trying several ways to one machine, a moment apart, as RFC 8305 does. A way that drops packets then costs only that moment.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use seamline_platform::net::TcpStream;
use seamline_platform::timer::sleep;

/// How long an attempt has before the next starts beside it.
const HEAD_START: Duration = Duration::from_millis(250);

/// The first attempt to succeed. If all fail, the failure of the first in the list. None if the list is empty.
pub(crate) async fn race<T, E>(attempts: Vec<impl Future<Output = Result<T, E>>>) -> Option<Result<T, E>> {
    let mut waiting = attempts.into_iter().enumerate();
    let (mut running, mut first_failure) = (FuturesUnordered::new(), None);
    loop {
        if let Some((place, attempt)) = waiting.next() {
            running.push(async move { (place, attempt.await) });
        }
        tokio::select! {
            biased;
            ended = running.next() => match ended {
                None => return first_failure.map(Err),
                Some((_, Ok(winner))) => return Some(Ok(winner)),
                Some((0, Err(failure))) => first_failure = Some(failure),
                Some((_, Err(_))) => {}
            },
            () = sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}

/// Connects to any of one name's addresses.
pub(crate) async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let attempts = Vec::from_iter(alternate_families(addresses).into_iter().map(TcpStream::connect));
    let stream = race(attempts).await.unwrap_or_else(|| Err(io::Error::other("the name has no address")))?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// IPv6 and IPv4 in turn, since one family often fails as a whole. The resolver's first choice stays first.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0, 0];
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let count = &mut counts[usize::from(address.is_ipv6())];
        *count += 1;
        (*count, address)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, address)| address).collect()
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hold_up_the_next() {
        // A listener whose backlog is full drops every further SYN.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (deaf, sound) = (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = vec![deaf.local_addr().unwrap(), sound.local_addr().unwrap()];
        let _filler = TcpStream::connect(addresses[0]).await.unwrap();
        let stream =
            timeout(Duration::from_secs(20), connect_to_any(addresses.clone())).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), addresses[1]);
    }

    #[test]
    fn the_second_attempt_is_of_the_other_family() {
        let [a, b, c] = ["[::1]:1", "[::1]:2", "127.0.0.1:3"].map(|it| it.parse().unwrap());
        assert_eq!(alternate_families(vec![a, b, c]), [a, c, b]);
    }
}
