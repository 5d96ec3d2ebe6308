//! Making sure that a device has seen all that has a receipt, before it takes something missing for something that is not there.

use futures::future::join_all;
use seamline_core::protocol::ReadError;
use seamline_core::receipts::{Turnout, Whose};
use seamline_core::{Format, Position, ServerId};

use super::Device;
use crate::Error;

impl Device {
    /// Brings the view, and every later detached read, up to all that had a receipt when this was called. [`Self::sync`]
    /// goes only by one server, which knows nothing of the receipts that two others give while they are cut off from it.
    ///
    /// It can do without any one server. If more are silent, it fails after some seconds with [`ReadError::Unheard`].
    pub async fn hear_all_receipts(&self, whose: Whose) -> Result<(), Error> {
        if self.format()? < Format::V35 {
            return self.consult_every_server(whose).await;
        }
        self.request(|replica, now| replica.request_all_receipts(now, whose)).await.map(drop)
    }

    /// The name of the last cut that the device has taken. A backup that includes that cut has all that the device has seen.
    pub fn last_cut(&self) -> Result<Option<Position>, Error> {
        self.shared().look(|replica| Ok(replica.last_cut()))
    }

    /// Before format 35 no server takes a census, and a device can learn only what each member has merged.
    async fn consult_every_server(&self, whose: Whose) -> Result<(), Error> {
        let topology = self.topology()?;
        let members = Vec::from_iter(topology.servers.keys().copied());
        let answers = join_all(members.iter().map(|&member| self.catch_up_with(member))).await;
        let mut silent = Vec::new();
        for (member, answer) in members.into_iter().zip(answers) {
            match answer {
                Err(Error::Read(_) | Error::TimedOut) => silent.push(member),
                answer => answer?,
            }
        }
        let may_have_given = |server: ServerId| match whose {
            Whose::Anyone => true,
            Whose::DevicesOf(home) => topology.is_host(server, home),
        };
        let turnout = Turnout { silent, ..Turnout::default() };
        turnout
            .shortfall(may_have_given)
            .map_or(Ok(()), |shortfall| Err(ReadError::Unheard(shortfall).into()))
    }
}
