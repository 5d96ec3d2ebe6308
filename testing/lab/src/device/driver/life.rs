//! A device's starts and ends, and the faults in between.

use std::collections::HashMap;
use std::ffi::OsString;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};

use super::{Driver, Purpose, Run};
use crate::device::terminal::Terminal;
use crate::host::Count;
use crate::machine::{Blow, Exit, WITNESS_FOLDER};
use crate::network::nearby_address;
use crate::timings::Spell;
use crate::workload::{Cause, Harm};
use crate::world::{Job, Node};

impl Driver {
    pub(super) async fn start(&mut self) -> Result<()> {
        if self.admission.needs_token() {
            self.admission.token = Some(self.make_token().await?);
        }
        let process = &self.supervisor.process;
        let proxy = self.venue.proxy.url_for(&self.device().name);
        let mut arguments = ["device", "--json", "--proxy", &proxy].map(OsString::from).to_vec();
        arguments.extend(self.admission.token.iter().flat_map(|token| ["--token".into(), token.into()]));
        arguments.extend(["--data".into(), process.path("data").into()]);
        let witness_folder = process.path(WITNESS_FOLDER);
        std::fs::create_dir_all(&witness_folder)?;
        arguments.extend(["--witness".into(), witness_folder.join("witness").into()]);
        if self.venue.has_neighbours && matches!(self.device().job, Job::Till { .. } | Job::Gate { .. }) {
            arguments.push(format!("--nearby={}", nearby_address(self.index)).into());
        }
        // Real handhelds take no CPU from the servers or from the network, which here is the lab. But a timed gate
        // that waited for a core would add that wait to every sale, and an office would to the final reads.
        let is_instrument = matches!(self.device().job, Job::Gate { is_timed: true } | Job::Office { .. });
        let process = &mut self.supervisor.process;
        let pipes =
            if is_instrument { process.start(&arguments) } else { process.start_in_crowd(&arguments) };
        let terminal = Terminal::new(pipes?)?;
        self.run = Some(Run { terminal, is_ready: false, is_connected: false, open: HashMap::new() });
        Ok(())
    }

    async fn make_token(&mut self) -> Result<String> {
        let (venue, index) = (Arc::clone(&self.venue), self.index);
        let making = move || {
            let device = &venue.world.fleet[index];
            let role = match device.job {
                Job::Office { .. } => "operator",
                _ if !venue.world.workload.fleet.shipped_roles => "member",
                // Every till here also refunds and upgrades.
                Job::Till { .. } => "supervisor",
                Job::Gate { .. } if device.is_auditor => "inspector",
                Job::Gate { .. } => "gate",
                Job::Loader | Job::Gateway { .. } => "member",
            };
            venue.cluster.token(&device.name, &venue.world.fleet[device.site].name, role)
        };
        tokio::task::spawn_blocking(making).await?
    }

    /// The process has said `ready`: do what its app does at every start.
    pub(super) fn start_up(&mut self) {
        if let Some(run) = &mut self.run {
            run.is_ready = true;
        }
        self.admission.on_ready();
        if let Some(question) = self.dialect.question() {
            self.send(question, Purpose::Dialect, false);
        }
        self.trader.forget_sales();
        for watch in self.trader.watches(&self.venue.world) {
            self.send(watch, Purpose::StartUp, self.device().is_watch_recorded);
        }
        if let Some(preparation) = self.trader.preparation(&self.venue.world) {
            self.send(preparation, Purpose::StartUp, false);
        }
        self.look_up_undecided();
        self.close_spells();
        self.announce_if_idle();
    }

    pub(super) fn announce_if_idle(&mut self) {
        let is_idle = |run: &Run| run.is_ready && run.open.is_empty();
        if self.run.as_ref().is_some_and(is_idle)
            && let Some(reply) = self.awaiting_idle.take()
        {
            let _ = reply.send(Ok(()));
        }
    }

    /// The process has closed its output without being killed.
    pub(super) async fn mourn(&mut self) {
        self.end_run();
        let how = loop {
            match self.supervisor.notice_exit() {
                Some(how) => break how,
                None => tokio::time::sleep(Duration::from_millis(5)).await,
            }
        };
        if let Some(reply) = self.awaiting_idle.take() {
            let _ = reply.send(Err(anyhow!("{how}")));
        }
        let was_under_fault = self.timings.spells.iter().any(|spell| spell.until_s == f64::INFINITY);
        self.timings.exits.push(Exit { at_s: self.venue.clock.now_s(), was_under_fault, how });
    }

    pub(super) fn end_run(&mut self) {
        if self.run.take().is_some_and(|run| run.is_connected) {
            self.venue.progress.add(Count::Connected, -1);
        }
    }

    pub(super) async fn suffer(&mut self, blow: Blow) -> Result<()> {
        match blow {
            Blow::CopyDisk(cause) => {
                self.copied_us.insert(cause, self.venue.clock.unix_us());
                self.admission.on_copy(cause);
            }
            Blow::Strike(cause, harm) => {
                let (from_s, holdings) = (self.venue.clock.now_s(), self.braced.remove(&cause));
                self.timings.spells.push(Spell { cause, from_s, until_s: f64::INFINITY, holdings });
                if harm.kills() {
                    self.kill().await?;
                }
                if harm.loses_data() {
                    // What it held stays beyond reach for good.
                    self.stranded = None;
                }
                self.admission.on_harm(cause, harm);
                self.record_fault(cause, harm, false);
            }
            Blow::Heal(cause) => {
                if let Some(harm) = self.supervisor.harm(cause) {
                    self.record_fault(cause, harm, true);
                }
            }
        }
        self.supervisor.take(blow).await?;
        self.close_spells();
        Ok(())
    }

    /// Kills the process, and reads what it had said by then. Those answers bind it like any others.
    async fn kill(&mut self) -> Result<()> {
        self.supervisor.process.kill().await;
        while let Some(run) = &mut self.run
            && let Some(line) = run.terminal.next_line().await
        {
            self.hear(line)?;
        }
        self.end_run();
        Ok(())
    }

    fn record_fault(&self, cause: Cause, harm: Harm, is_healed: bool) {
        let copied_us = self.copied_us.get(&cause).copied().unwrap_or_default();
        self.venue.recorder.fault(Node::Device(self.index), harm, copied_us, is_healed);
    }

    /// Ends the spells whose faults have ended, if the device is running again.
    fn close_spells(&mut self) {
        if self.run.as_ref().is_some_and(|run| run.is_ready) {
            let ended =
                self.timings.spells.iter_mut().filter(|spell| self.supervisor.harm(spell.cause).is_none());
            ended.for_each(|spell| spell.until_s = spell.until_s.min(self.venue.clock.now_s()));
            self.release_stranded();
        }
    }
}
