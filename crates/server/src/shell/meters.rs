//! Latency histograms and CPU time, for `/metrics`. They last as long as the process, across starts of its server.
//!
//! A sample is a few atomic additions, and a change of phase is one reading of the monotonic clock. Reading a thread's
//! CPU clock is a system call, so that is done once a turn, and shared out among the turn's phases. All else is done at a
//! scrape, on the admin port's thread.

use std::fs;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use prometheus::core::Collector;
use prometheus::{Counter, CounterVec, Histogram, HistogramOpts, HistogramVec, Opts, Registry, Result};
use seamline_cluster::{Phase, Probe, Wait};
use seamline_store::disk::Volume;
use strum::IntoEnumIterator;

use super::driver::Clock;

/// Finest around the 250 ms that a sale has to reach its gate, and the tens of milliseconds that its steps take.
const BUCKETS_S: [f64; 18] = [
    1e-4, 2.5e-4, 5e-4, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.035, 0.05, 0.1, 0.15, 0.25, 0.5, 1., 2., 5., 10.,
];

/// Clones count together.
#[derive(Clone)]
pub(crate) struct Meters {
    pub turns: Histogram,
    inbox: HistogramVec,
    syncs: HistogramVec,
    waits: HistogramVec,
    phases: CounterVec,
}

/// The probe of a real server. It must stay on the thread that made it, since it reads that thread's clock.
pub(super) struct ThreadProbe {
    waits: Vec<Histogram>,
    /// Each with how long it has lasted in this turn.
    phases: Vec<(Counter, Duration)>,
    phase: Phase,
    since_entry: Clock,
    cpu_at_last_turn: Duration,
}

impl Default for Meters {
    fn default() -> Self {
        let options = |name, help| HistogramOpts::new(name, help).buckets(BUCKETS_S.into());
        let histograms = |name, label, help| HistogramVec::new(options(name, help), &[label]);
        let phases = Opts::new("phase_cpu_seconds_total", "CPU time of the store's thread");
        let meters = || {
            Result::Ok(Self {
                turns: Histogram::with_opts(options("turn_seconds", "Turns of the store"))?,
                inbox: histograms("inbox_seconds", "queue", "From reading a message to its turn")?,
                syncs: histograms("sync_seconds", "volume", "Syncs of the disk")?,
                waits: histograms("wait_seconds", "wait", "Steps of a sale inside the server")?,
                phases: CounterVec::new(phases, &["phase"])?,
            })
        };
        meters().expect("the names and buckets are valid")
    }
}

impl Meters {
    pub fn inbox(&self, queue: &str) -> Histogram {
        self.inbox.with_label_values(&[queue])
    }

    pub fn syncs(&self, volume: Volume) -> Histogram {
        self.syncs.with_label_values(&[format!("{volume:?}").to_lowercase()])
    }

    pub(super) fn probe(&self) -> ThreadProbe {
        ThreadProbe {
            waits: Wait::iter().map(|wait| self.waits.with_label_values(&[<&str>::from(wait)])).collect(),
            phases: Phase::iter()
                .map(|phase| (self.phases.with_label_values(&[<&str>::from(phase)]), Duration::ZERO))
                .collect(),
            phase: Phase::Upkeep,
            since_entry: Clock::start(),
            cpu_at_last_turn: thread_cpu(),
        }
    }

    /// Adds them all to one scrape's registry.
    pub fn register(&self, registry: &Registry) -> Result<()> {
        let Self { turns, inbox, syncs, waits, phases } = self.clone();
        let [running, runnable] = thread_times()?;
        let all: [Box<dyn Collector>; 7] = [
            Box::new(turns),
            Box::new(inbox),
            Box::new(syncs),
            Box::new(waits),
            Box::new(phases),
            Box::new(running),
            Box::new(runnable),
        ];
        all.into_iter().try_for_each(|collector| registry.register(collector))
    }
}

impl ThreadProbe {
    /// The thread sleeps in the inbox, so that phase is given whatever CPU time the others' lengths do not account for.
    fn end_turn(&mut self) {
        let before = std::mem::replace(&mut self.cpu_at_last_turn, thread_cpu());
        let cpu = self.cpu_at_last_turn.saturating_sub(before);
        self.phases[Phase::Inbox as usize].1 = Duration::ZERO;
        let awake: Duration = self.phases.iter().map(|(_, lasted)| *lasted).sum();
        self.phases[Phase::Inbox as usize].1 = cpu.saturating_sub(awake);
        let share_run = if awake > cpu { cpu.div_duration_f64(awake) } else { 1.0 };
        for (total, lasted) in &mut self.phases {
            total.inc_by(std::mem::take(lasted).as_secs_f64() * share_run);
        }
    }
}

impl Probe for ThreadProbe {
    fn enter(&mut self, phase: Phase) {
        if phase != self.phase {
            let now = Clock::start();
            self.phases[self.phase as usize].1 += now.since(std::mem::replace(&mut self.since_entry, now));
            self.phase = phase;
            if phase == Phase::Inbox {
                self.end_turn();
            }
        }
    }

    fn waited(&mut self, wait: Wait, time: Duration) {
        self.waits[wait as usize].observe(time.as_secs_f64());
    }
}

/// How much processor time the calling thread has used.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
}

/// How long the living threads of each name have run, and have waited for a core. Empty where Linux does not say.
fn thread_times() -> Result<[CounterVec; 2]> {
    let counters = |name, help| CounterVec::new(Opts::new(name, help), &["thread"]);
    let times = [
        counters("thread_cpu_seconds_total", "CPU time of the threads of one name")?,
        counters("thread_runnable_seconds_total", "Time for which they waited for a core")?,
    ];
    for task in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |file| fs::read_to_string(task.path().join(file)).unwrap_or_default();
        let (name, figures) = (read("comm"), read("schedstat"));
        for (time, nanoseconds) in times.iter().zip(figures.split(' ').map_while(|it| it.parse().ok())) {
            time.with_label_values(&[name.trim()]).inc_by(Duration::from_nanos(nanoseconds).as_secs_f64());
        }
    }
    Ok(times)
}
