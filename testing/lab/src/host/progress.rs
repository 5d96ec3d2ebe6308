//! Tells the person watching what this host is doing.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use tokio::time::Instant;

use super::Venue;
use crate::machine::usage;
use crate::timings::{Answer, HostSample};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLES_PER_LINE: usize = 5;

/// Something that is counted over all of a host's devices.
#[derive(Debug, Clone, Copy)]
pub enum Count {
    Connected,
    Preloaded,
    Issued,
    Confirmed,
    Pending,
    Refused,
    Received,
}

const COUNTS: usize = Count::Received as usize + 1;

pub struct Progress {
    began: Instant,
    counts: [AtomicI64; COUNTS],
}

impl Count {
    pub fn of(answer: Answer) -> Self {
        match answer {
            Answer::Confirmed => Self::Confirmed,
            Answer::Pending => Self::Pending,
            Answer::None | Answer::Refused(_) | Answer::Failed => Self::Refused,
        }
    }
}

impl Progress {
    pub fn new() -> Self {
        Self { began: Instant::now(), counts: Default::default() }
    }

    pub fn add(&self, count: Count, amount: i64) {
        self.counts[count as usize].fetch_add(amount, Ordering::Relaxed);
    }

    /// The time since this host began to set up.
    pub fn elapsed_s(&self) -> f64 {
        self.began.elapsed().as_secs_f64()
    }

    fn counts(&self) -> [i64; COUNTS] {
        self.counts.each_ref().map(|count| count.load(Ordering::Relaxed))
    }
}

impl Venue {
    /// Prints a line, headed by the time into the set-up or into the traffic.
    pub fn say(&self, news: impl std::fmt::Display) {
        match self.clock.now_s() {
            now_s if now_s.is_finite() => eprintln!("{now_s:>9.1} s  {news}"),
            _ => eprintln!("set-up{:>3.0} s  {news}", self.progress.elapsed_s()),
        }
    }

    fn sample(&self) -> Option<HostSample> {
        Some(HostSample {
            at_s: self.clock.now_s(),
            lab_cpu_s: usage::cpu_time(std::process::id())?.as_secs_f64(),
            cores: usage::CoreTimes::read()?,
            machine_written_bytes: usage::machine_written_bytes()? as f64,
            link_bytes: self.proxy.link_bytes() as f64,
            proxy_lateness: self.proxy.take_lateness(),
        })
    }

    /// Samples this host's use of its machine for ever, and now and then prints how the run is going.
    pub(super) async fn observe(&self, samples: &mut Vec<HostSample>) -> ! {
        let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
        let mut earlier = None;
        loop {
            ticks.tick().await;
            let Some(sample) = self.sample() else { continue };
            if samples.len().is_multiple_of(SAMPLES_PER_LINE) {
                let now = (self.progress.counts(), sample.clone());
                if let Some(earlier) = earlier.replace(now.clone()) {
                    self.say(summary(&earlier, &now));
                }
            }
            samples.push(sample);
        }
    }
}

fn summary(
    (before, then): &([i64; COUNTS], HostSample),
    (counts, now): &([i64; COUNTS], HostSample),
) -> String {
    let span_s = SAMPLE_INTERVAL.as_secs_f64() * SAMPLES_PER_LINE as f64;
    let rate = |count: Count| ((counts[count as usize] - before[count as usize]) as f64 / span_s).round();
    let work = match rate(Count::Preloaded) > 0.0 {
        true => format!("{} past sales made", counts[Count::Preloaded as usize]),
        false => format!(
            "a second: {} issued, {} confirmed, {} pending, {} refused, {} received",
            rate(Count::Issued),
            rate(Count::Confirmed),
            rate(Count::Pending),
            rate(Count::Refused),
            rate(Count::Received),
        ),
    };
    format!(
        "{} online | {work} | cores: lab {:.1}, machine {:.1} | disk {:.0} MB/s",
        counts[Count::Connected as usize],
        (now.lab_cpu_s - then.lab_cpu_s) / span_s,
        (now.cores.busy_s() - then.cores.busy_s()) / span_s,
        (now.machine_written_bytes - then.machine_written_bytes) / span_s / f64::from(1 << 20),
    )
}
