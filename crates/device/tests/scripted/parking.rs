//! Whom a device calls as an outage ends.

use seamline_core::protocol::{Goodbye, ToDevice};
use seamline_core::{Dot, ServerId};

use crate::bench::*;
use crate::topologies::{FAR_HOST, HOST, reach, two_regions};

fn edit(bench: &mut Bench) -> Dot {
    bench.commit(|tx| tx.put(home(), "key", "value")).unwrap()
}

/// Returns the groups that the server then got.
fn deliver(bench: &mut Bench, server: ServerId, answer: ToDevice) -> Vec<Dot> {
    reach(bench, server);
    bench.receive(answer);
    let dots = Vec::from_iter(bench.uploads().into_iter().map(|(dot, _)| dot));
    dots.last().into_iter().for_each(|&last| bench.receive(ToDevice::Receipt(last)));
    dots
}

/// One group was offered to a host, and two more were parked.
fn parked() -> Bench {
    let (mut bench, _) = two_regions();
    edit(&mut bench);
    assert_eq!(deliver(&mut bench, HOST, ToDevice::Welcome).len(), 1);
    bench.go_offline();
    edit(&mut bench);
    assert_eq!(deliver(&mut bench, FAR_HOST, ToDevice::Parking).len(), 2);
    edit(&mut bench);
    bench.receipt();
    bench
}

#[test]
fn a_device_stays_parked_while_its_hosts_catch_up_and_until_it_is_sent_on() {
    let mut bench = parked();
    let calls = |bench: &Bench| bench.dialled.iter().filter(|(_, server)| *server == HOST).count();
    deliver(&mut bench, HOST, ToDevice::Goodbye(Goodbye::CatchingUp));
    let earlier_calls = calls(&bench);
    deliver(&mut bench, FAR_HOST, ToDevice::Parking);
    bench.idle_ms(5000);
    assert_eq!(calls(&bench), earlier_calls);
    bench.receive(ToDevice::Goodbye(Goodbye::NotAHost));
    bench.wait_ms(1000);
    assert!(calls(&bench) > earlier_calls);
}
