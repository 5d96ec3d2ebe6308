//! Getting over a full, failing or damaged disk.
//!
//! After any disk error, the state machine's memory may no longer match its disk. So nothing is ever retried: the
//! server is dropped, and a new one is started from what is durable, exactly as after a crash. In between, the
//! process keeps its ports, to send devices elsewhere and to tell operators why.
//!
//! | error | before the next start |
//! | --- | --- |
//! | An I/O error: the disk is full, or failing. | Nothing is changed, since it may pass. Wait until a test write succeeds. |
//! | Damage in a log. | Nothing. Every start steps over bad records, and peers supply what was in them. |
//! | Damage in the state. | It is set aside, so the server starts with none and rebuilds it. |

use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use seamline_cluster::Settings;
use seamline_core::Moment;
use seamline_core::protocol::{Goodbye, ToDevice};
use seamline_log::LogPart;
use seamline_store::disk::{DiskError, Result, Volume};
use seamline_store::storage::{DataDirectory, Syncer};

use super::driver::Clock;
use super::inbox::{Input, Inputs};
use super::milestones::Milestones;
use super::starts::Starts;
use crate::admin::Report;
use crate::calls::{DeviceAhead, DiskReport, OperatorAnswer, OperatorCall, Testimony};
use crate::net::{Delivery, Feeds};
use crate::store_part::StorePart;
use crate::{Event, Status, Traffic};

/// The pause before a start doubles while runs keep failing, since each opens a lane that all servers must track.
const PAUSE_MIN: Duration = Duration::from_millis(250);
/// A disk that has been mended is back in use within a minute.
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// A run that lasts this long wipes out the failures before it.
const HEALTHY_TIME: Duration = Duration::from_secs(60);
/// A test write opens no lane, so its pause need not grow.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// A server that has just started, and the means to sync its volumes.
pub(super) type Run = (StorePart, LogPart, [(Volume, Syncer); 3]);

/// Starts a server, as often as it takes.
pub(super) struct Recovery {
    directory: DataDirectory,
    pub starts: Starts,
    pub milestones: Milestones,
    /// Since the server last started, within this process too.
    was_repaired: bool,
    settings: Settings,
    clock: Clock,
    report: DiskReport,
    /// Where the damage was that ended the last run. The next start finds it again.
    damaged: Option<Volume>,
    started_at: Moment,
    pause: Duration,
}

impl Recovery {
    /// Each start draws its own [`Settings::seed`]. `path` is the directory's.
    pub fn new(directory: DataDirectory, path: &Path, settings: Settings, clock: Clock) -> Self {
        let report =
            DiskReport { has_state_set_aside: directory.has_state_set_aside(), ..Default::default() };
        Self {
            starts: Starts::read(path, settings.id),
            milestones: Milestones::read(path, directory.was_empty()),
            directory,
            was_repaired: false,
            settings,
            clock,
            report,
            damaged: None,
            started_at: clock.now(),
            pause: PAUSE_MIN,
        }
    }

    pub fn start(&mut self) -> Result<Run> {
        self.started_at = self.clock.now();
        #[allow(
            clippy::disallowed_methods,
            reason = "this is where the state machine's randomness comes from"
        )]
        let seed = rand::random();
        // The seed is the lane's nonce. The note comes first, since an opened directory is no longer empty.
        let nonces = self.milestones.note_lane(seed);
        let (disk, syncers) = self.directory.open()?;
        let settings = Settings { seed, format: self.directory.format(), ..self.settings.clone() };
        let (mut server, log) = StorePart::start(settings, disk, self.clock.now())?;
        self.milestones.note_found(self.settings.id, log.held());
        server.is_seam_log_shortened = self.milestones.is_seam_log_shortened;
        server.emptied = nonces.map(crate::emptied::Emptied::new);
        self.settings.found = false;
        (self.report.trouble, self.was_repaired) = (None, false);
        let counted = self.damaged.take();
        for damage in server.damage() {
            tracing::error!(%damage, "going on from a damaged log");
            if !matches!(damage, DiskError::Damaged(volume, _) if Some(*volume) == counted) {
                self.report.failures += 1;
                self.report.last_failure = Some(damage.to_string());
            }
        }
        let follow = |(volume, sync)| match volume {
            Volume::Seams => (volume, self.milestones.follow(sync)),
            _ => (volume, sync),
        };
        Ok((server, log, syncers.map(follow)))
    }

    pub fn testimony(&self, device_ahead: Option<DeviceAhead>) -> Testimony {
        Testimony {
            doubt: Some("nothing tells a disk from an old snapshot of it".to_owned()),
            starts: self.starts.latest(),
            found: self.milestones.found(),
            announced: self.milestones.announced(),
            device_ahead,
        }
    }

    pub fn directory(&mut self) -> &mut DataDirectory {
        &mut self.directory
    }

    pub fn report(&self) -> &DiskReport {
        &self.report
    }

    pub fn awaits_repair(&self) -> bool {
        !self.was_repaired
    }

    /// Deletes a state that was set aside. Until the server is whole again, it might have been the last copy.
    pub fn on_repaired(&mut self) -> Result<()> {
        self.was_repaired = true;
        self.starts.note_repaired();
        self.milestones.note_repaired();
        if !self.report.has_state_set_aside {
            return Ok(());
        }
        tracing::info!("rebuilt; deleting the state that was set aside");
        self.report.has_state_set_aside = false;
        self.directory.delete_state_set_aside()
    }

    /// Stands in for the server until it is worth starting another, or the process is told to stop.
    ///
    /// The failed run's threads must have ended. What they left in the inbox is then dropped here, so that the
    /// next run cannot take an old sync for its own.
    pub fn wait_out(
        &mut self,
        failure: DiskError,
        inputs: &Inputs,
        feeds: &Feeds,
    ) -> Result<ControlFlow<()>> {
        if let DiskError::UnknownVersion(..) = failure {
            return Err(failure);
        }
        tracing::error!(%failure, "not serving until the disk is mended");
        if let DiskError::Damaged(volume, _) = failure {
            self.damaged = Some(volume);
        }
        self.report.failures += 1;
        (self.report.trouble, self.report.last_failure) =
            (Some(failure.to_string()), Some(failure.to_string()));
        if self.clock.now() - self.started_at > HEALTHY_TIME {
            self.pause = PAUSE_MIN;
        }
        let mut try_at = self.clock.now() + self.pause;
        self.pause = PAUSE_MAX.min(2 * self.pause);
        loop {
            for input in inputs.take(try_at - self.clock.now()) {
                if self.stand_in(input, feeds).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            if try_at <= self.clock.now() {
                match self.mend(&failure) {
                    Ok(()) => return Ok(ControlFlow::Continue(())),
                    Err(trouble) => self.report.trouble = Some(trouble.to_string()),
                }
                try_at = self.clock.now() + PROBE_INTERVAL;
            }
        }
    }

    fn mend(&mut self, failure: &DiskError) -> Result<()> {
        self.directory.probe()?;
        if let DiskError::Damaged(Volume::State, _) = failure {
            self.directory.set_state_aside()?;
            self.report.has_state_set_aside = true;
        }
        Ok(())
    }

    /// Whatever is not answered here is dropped, which its sender takes for a server that is down.
    fn stand_in(&self, input: Input, feeds: &Feeds) -> ControlFlow<()> {
        match input {
            Input::Event(Event::Connected(session, ..)) => {
                let goodbye = Delivery::Send(ToDevice::Goodbye(Goodbye::Disk));
                feeds.deliver(vec![(session, goodbye), (session, Delivery::Close)]);
            }
            Input::Report(reply) => {
                let (status, disk) =
                    (Status::without_a_disk(self.settings.id, self.directory.format()), self.report.clone());
                let report = Report {
                    serving: false,
                    status,
                    disk,
                    traffic: Traffic::default(),
                    longest_turn_cpu_us: 0,
                };
                reply.send((report, None)).ok();
            }
            Input::Operator(_, OperatorCall::Health, reply) => {
                let status = Status::without_a_disk(self.settings.id, self.directory.format());
                reply.send(OperatorAnswer::Health(status.into(), self.report.clone())).ok();
            }
            Input::Stop(Ok(())) => return ControlFlow::Break(()),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
