//! The way in for a device's messages: past their limits, and then past its [budget](crate::budget).

use seamline_cluster::SessionId;
use seamline_core::Moment;
use seamline_core::protocol::{ToDevice, ToServer};
use seamline_seam::Seams;
use seamline_store::disk;

use super::{Sessions, Trouble};
use crate::budget::{Cost, SlowedDevice};
use crate::cuts::Context;

impl Sessions {
    pub fn on_message(
        &mut self,
        id: SessionId,
        mut message: ToServer,
        seams: &mut Seams,
        context: &mut Context,
    ) -> disk::Result<()> {
        let Some(session) = self.sessions.get_mut(&id) else { return Ok(()) };
        session.heard_at = context.now;
        let device = session.identity.device;
        self.charged(id, context, |sessions, context| {
            message.check().map_err(|error| error.to_string())?;
            if let ToServer::Hello(hello) = &mut message {
                hello.trim_bookmarks(context.topology.servers.len());
            }
            match sessions.budgets.admit((id, device), message, context.now) {
                Ok(Some(message)) => sessions.dispatch(id, message, seams, context),
                Ok(None) => {
                    context.output.counters.held_messages += 1;
                    Ok(())
                }
                Err(flooded) => Err(flooded.to_string().into()),
            }
        })
    }

    /// Acts on the held messages that can now be paid for. Returns when more can be.
    pub fn release_held(&mut self, seams: &mut Seams, context: &mut Context) -> disk::Result<Option<Moment>> {
        for (id, _) in self.budgets.held().collect::<Vec<_>>() {
            while let Some(message) = self.budgets.release(id, context.now) {
                self.charged(id, context, |sessions, context| {
                    sessions.dispatch(id, message, seams, context)
                })?;
            }
        }
        Ok(self.budgets.held().map(|(_, due_at)| due_at).min())
    }

    /// Does some work for a session, and charges its device for what that read.
    pub(super) fn charged(
        &mut self,
        id: SessionId,
        context: &mut Context,
        work: impl FnOnce(&mut Self, &mut Context) -> Result<(), Trouble>,
    ) -> disk::Result<()> {
        let (device, state) = (self.sessions[&id].identity.device, context.state);
        let read_bytes = state.meter.start();
        let outcome = work(self, context);
        if read_bytes() > 0 {
            self.budgets.charge(device, Cost::of_reading(read_bytes()), context.now);
        }
        self.settle(id, outcome, context)
    }

    /// Tells the devices that are being slowed to wait, or they would take this server for dead.
    pub(super) fn reassure_held(&self, context: &mut Context) {
        self.budgets.held().for_each(|(id, _)| context.tell_device(id, ToDevice::Waiting));
    }

    pub fn slowed(&self) -> Vec<SlowedDevice> {
        self.budgets.slowed()
    }
}
