//! The search for alarms that goes on while nobody is looking, for the sake of a server's metrics.
//!
//! One server does it: the one with the highest id among those that it hears. A partition only gives each side its own.
//! The patrol is a [`Console`] of its own, on a thread of its own, which takes one scope at a time and rests so as to use
//! [a twentieth](REST_PER_WORK) of a core. Hosts answer its long reads off their stores' threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use seamline_core::{ServerId, Topology};
use seamline_link::Dialer;
use seamline_server::shell::{AlarmCounts, OperatorAnswer, OperatorCall, thread_cpu};
use seamline_server::{Condition, Status};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit, watch};
use tokio::time::{sleep, sleep_until};

use crate::recent::Recent;
use crate::{Attention, Console};

/// A server that has just started has catching up to do first.
const START_DELAY: Duration = Duration::from_secs(20);
/// How often the duty is reviewed, and the counts are published.
const ROUND: Duration = Duration::from_secs(10);
/// A peer that is silent for longer has given up its duty.
const SILENCE_MAX_MS: u64 = 10_000;
const REST_PER_WORK: u32 = 19;
/// The least rest between two passes over the same rows.
pub(crate) const PASS_REST_MIN: Duration = Duration::from_secs(30);
/// These two are asked of every server's store, so the patrol makes do with older ones than a person would.
const ROLL_CALL_LIFE: Duration = Duration::from_secs(3);
const FLEET_LIFE: Duration = Duration::from_secs(30);

/// What holds a patrol's passes to their share.
pub(crate) struct Pace {
    /// The processor time that the thread has rested for.
    paid: Mutex<Duration>,
    survey_turn: Semaphore,
}

impl Pace {
    /// Rests for all that the thread has done since any pass last rested. The others wait meanwhile.
    pub async fn rest(&self) {
        let mut paid = self.paid.lock().await;
        let before = std::mem::replace(&mut *paid, thread_cpu());
        sleep_until((Instant::now() + REST_PER_WORK * paid.saturating_sub(before)).into()).await;
    }

    /// Each walk may have a host hold a cut, and a host has room for only a few.
    pub async fn survey_turn(&self) -> Option<SemaphorePermit<'_>> {
        self.survey_turn.acquire().await.ok()
    }
}

/// Starts the patrol of server `me`, which lasts for as long as its counts have a reader. They are none while it is off duty.
pub fn start_patrol(
    me: ServerId,
    dialer: Dialer,
    mut topology: Topology,
) -> io::Result<watch::Receiver<Option<AlarmCounts>>> {
    let (counts, reader) = watch::channel(None);
    thread::Builder::new().name("patrol".into()).spawn(move || {
        thread::sleep(START_DELAY);
        while !counts.is_closed() {
            // The end of a runtime ends a spell of duty's passes, and frees what they have found.
            if let Ok(runtime) = tokio::runtime::Builder::new_current_thread().enable_all().build() {
                let console = Console::for_patrol(dialer.clone(), topology);
                runtime.block_on(console.serve_a_spell(me, &counts));
                topology = Topology::clone(&console.lines.topology());
            }
            counts.send_replace(None);
            thread::sleep(ROUND);
        }
    })?;
    Ok(reader)
}

impl Console {
    fn for_patrol(dialer: Dialer, topology: Topology) -> Arc<Self> {
        let mut console = Arc::into_inner(Self::new(dialer, topology)).expect("nobody else has it yet");
        console.roll_call = Recent::lasting(ROLL_CALL_LIFE);
        console.fleet = Recent::lasting(FLEET_LIFE).into();
        console.surveys.pace = Some(Pace { paid: thread_cpu().into(), survey_turn: Semaphore::new(1) });
        console.into()
    }

    async fn serve_a_spell(self: &Arc<Self>, me: ServerId, counts: &watch::Sender<Option<AlarmCounts>>) {
        let mut as_of = Instant::now();
        while !counts.is_closed() && self.is_on_duty(me).await.unwrap_or(counts.borrow().is_some()) {
            if let Ok(attention) = self.attention().await {
                let coverage = &attention.coverage;
                if coverage.searching.is_empty() && coverage.unserved.is_empty() {
                    as_of =
                        Instant::now().checked_sub(Duration::from_millis(coverage.age_ms)).unwrap_or(as_of);
                }
                counts.send_replace(Some(AlarmCounts { ids_by_kind: ids_by_kind(&attention), as_of }));
            }
            self.surveys.looking_at(sleep(ROUND)).await;
        }
    }

    /// None if the server does not answer. A long pass is not given up for that.
    async fn is_on_duty(&self, me: ServerId) -> Option<bool> {
        match self.lines.call(me, OperatorCall::Health).await {
            Ok(OperatorAnswer::Health(status, _)) => Some(has_the_duty(&status)),
            _ => None,
        }
    }
}

/// The list of alarms has a bound. Those beyond it stand as one more of its last kind, whose id changes with their number.
fn ids_by_kind(Attention { alarms, warnings, alarm_count, .. }: &Attention) -> BTreeMap<String, Vec<String>> {
    let listed = alarms.iter().chain(warnings).map(|alarm| (alarm.kind, alarm.id()));
    let rest = alarms
        .last()
        .filter(|_| *alarm_count > alarms.len())
        .map(|last| (last.kind, format!("of-{alarm_count}")));
    let mut ids = BTreeMap::<_, Vec<_>>::new();
    for (kind, id) in listed.chain(rest) {
        ids.entry(kind.to_string().to_lowercase().replace(' ', "_")).or_default().push(id);
    }
    ids
}

fn has_the_duty(status: &Status) -> bool {
    let mut heard = status.peers.iter().filter(|peer| peer.silent_ms.is_some_and(|it| it < SILENCE_MAX_MS));
    status.condition == Condition::Serving && heard.all(|peer| peer.id < status.id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn passes_that_share_a_pace_take_a_twentieth_of_a_core_between_them() {
        let (began_at, cpu_before) = (Instant::now(), thread_cpu());
        let pace = Pace { paid: cpu_before.into(), survey_turn: Semaphore::new(1) };
        let pass = async || {
            for _ in 0..5 {
                let until = thread_cpu() + Duration::from_millis(2);
                while thread_cpu() < until {}
                pace.rest().await;
            }
        };
        tokio::join!(pass(), pass(), pass());
        assert!(began_at.elapsed() >= REST_PER_WORK * Duration::from_millis(30));
    }
}
