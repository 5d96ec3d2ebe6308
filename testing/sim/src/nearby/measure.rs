//! How fast hints spread on a full-size site, by the simulator's clock. Processors take no time here.

use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::site::Traffic;
use super::{Job, Site};
use crate::violation::Verdict;

const GATES: usize = 45;
const DEVICES: usize = 450;
const TRAFFIC_S: u64 = 4;
/// So there are 250 hints a second, of which one in seven is a refund.
const HINT_GAP: Duration = Duration::from_millis(4);

/// What `seamline-sim nearby --measure` prints.
pub struct DarkSite {
    reaches: Vec<Reach>,
    catch_up: (Duration, u64),
}

/// How hints spread under load.
struct Reach {
    supervisors: usize,
    /// From each hint's writing until each gate had it, the shortest first.
    delays: Vec<Duration>,
    traffic: Traffic,
}

/// Measures a site of 450 devices.
pub fn measure_dark_site(seed: u64) -> Verdict<DarkSite> {
    let reaches = [DEVICES - GATES, 10]
        .into_iter()
        .map(|supervisors| reach(seed, supervisors))
        .collect::<Verdict<_>>()?;
    Ok(DarkSite { reaches, catch_up: catch_up(seed, 100_000)? })
}

fn reach(seed: u64, supervisors: usize) -> Verdict<Reach> {
    let jobs =
        [(Job::Gate, GATES), (Job::Supervisor, supervisors), (Job::Till, DEVICES - GATES - supervisors)];
    let mut site = Site::new(seed, &jobs)?;
    site.introduce_by_server()?;
    site.run_for(Duration::from_secs(20))?;
    site.traffic = Traffic::default();
    let (mut awaited, mut delays) = (Vec::new(), Vec::new());
    let ends_at = site.now + Duration::from_secs(TRAFFIC_S);
    let mut traffic = site.traffic;
    while site.now < ends_at + Duration::from_secs(2) {
        if site.now < ends_at {
            let job = if site.random.random_ratio(1, 7) { Job::Supervisor } else { Job::Gate };
            let author = *site.running(job).choose(&mut site.random).expect("the site has such devices");
            let hint = site.write(author)?;
            awaited
                .extend((0..GATES).filter(|&gate| gate != author).map(|gate| (gate, hint.clone(), site.now)));
            traffic = site.traffic;
        }
        site.run_for(HINT_GAP)?;
        let arrived = awaited.extract_if(.., |(gate, hint, _)| site.handhelds[*gate].has(hint));
        delays.extend(arrived.map(|(.., written_at)| site.now - written_at));
    }
    delays.extend(awaited.iter().map(|_| Duration::MAX));
    delays.sort_unstable();
    Ok(Reach { supervisors, delays, traffic })
}

/// How long a gate that joins after so many scans takes to have them all, and how many bytes that takes.
fn catch_up(seed: u64, scans: usize) -> Verdict<(Duration, u64)> {
    const EARLY_GATES: usize = 6;
    let mut site = Site::new(seed, &[(Job::Gate, EARLY_GATES + 1)])?;
    site.introduce_by_server()?;
    site.stop(EARLY_GATES, false);
    let hints = (0..scans).map(|scan| site.write(scan % EARLY_GATES)).collect::<Verdict<Vec<_>>>()?;
    site.await_everywhere(&hints, Duration::from_secs(120))?;
    site.run_for(Duration::from_secs(2))?;
    site.traffic = Traffic::default();
    site.start(EARLY_GATES)?;
    Ok((site.await_everywhere(&hints, Duration::from_secs(120))?, site.traffic.bytes))
}

impl Reach {
    pub fn percentile(&self, percent: usize) -> Duration {
        self.delays[(self.delays.len() - 1) * percent / 100]
    }
}

impl fmt::Display for DarkSite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for reach in &self.reaches {
            let [median, p99, longest] = [50, 99, 100].map(|percent| reach.percentile(percent));
            let Traffic { packets, bytes, calls } = reach.traffic;
            let [packets, kilobytes, calls] = [packets, bytes / 1000, calls].map(|count| count / TRAFFIC_S);
            writeln!(f, "{DEVICES} devices, of which {GATES} gates and {} supervisors:", reach.supervisors)?;
            writeln!(f, "  a hint reaches a gate in {median:?}, p99 {p99:?}, at most {longest:?}")?;
            writeln!(
                f,
                "  each second, on the whole site: {packets} packets, {kilobytes} kB, {calls} calls"
            )?;
        }
        writeln!(
            f,
            "a gate that joins after 100,000 scans takes {:?} and {} kB",
            self.catch_up.0,
            self.catch_up.1 / 1000
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_450_devices_a_hint_reaches_99_percent_of_gates_in_200_ms() {
        let p99 = reach(1, 405).unwrap().percentile(99);
        assert!(p99 <= Duration::from_millis(200), "it takes {p99:?}");
    }

    #[test]
    fn a_gate_that_joins_after_100_000_scans_catches_up_in_10_s() {
        let (took, _) = catch_up(1, 100_000).unwrap();
        assert!(took <= Duration::from_secs(10), "it takes {took:?}");
    }
}
