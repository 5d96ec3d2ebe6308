//! The part of `seamline cluster recovery` that is about history which servers have lost with no restore.

use anyhow::{Result, ensure};
use futures::future::join_all;
use seamline_core::{Identity, ServerId, ServerInfo, Topology};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{DeviceAnswer, DeviceCall, Doubt, Finding, Inquiry, Progress};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use super::SPREADING_TIME;
use crate::cluster::roster::roster_of;
use crate::operator::{Operator, POLL_INTERVAL};
use crate::terminal::printable;

const MISSED: &str = "A device was shown history that no server in reach has, so no stock is granted. Start or replace the servers
that are away. To go on without that history, withdraw what was sold in it, and add --accept-selling-twice.";
const LOST: &str = "History was lost, so the cluster shows no edit and grants no stock. Let every device sync. No list has those that
enrolled in the lost history. Withdraw what any till that stays away has sold, and then add --accept-selling-twice.";
const FORKED: &str = "A seam has forked: it went on deciding after servers' disks went back, and its lost decisions have turned up.
Its books may call sold units free, so no flag helps. Run `seamline backup`, and `seamline restore` that file.";
const ACCEPTED: &str =
    "Edits are shown and stock is granted again. A device that returns still delivers its edits.";

pub(super) struct LostHistory {
    /// None if nothing is stopped.
    pub stage: Option<Stage>,
    /// The tills that are known not to have delivered since. There may be others.
    pub unheard: Vec<Identity>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Stage {
    Missed,
    Lost,
    Forked,
    /// This command has given it up.
    Accepted,
}

impl LostHistory {
    /// Says that grants have stopped only once they have, at every server that is present.
    pub async fn find(operator: &mut Operator<'_>) -> Result<Self> {
        let doubt = read(operator).await?;
        if !doubt.stops_grants() {
            return Ok(Self { stage: None, unheard: Vec::new() });
        }
        until_all_have(operator, |theirs| theirs.stops_grants() || theirs.count > doubt.count).await;
        if !doubt.stops_cuts() {
            let mut unheard = Vec::from_iter(doubt.missed.into_iter().map(|(_, missed)| missed.shown_to));
            unheard.dedup();
            return Ok(Self { stage: Some(Stage::Missed), unheard });
        }
        let (unheard, _) = roster_of(operator, DeviceCall::Unheard).await?;
        Ok(Self { stage: Some(if doubt.is_forked { Stage::Forked } else { Stage::Lost }), unheard })
    }

    /// The operator's step.
    pub async fn give_up(&mut self, operator: &mut Operator<'_>) -> Result<()> {
        if self.stage.is_none() {
            return Ok(());
        }
        let root = operator.overview().placement.topology.root;
        while operator.tell_home(root, DeviceCall::EndDoubt).await?
            != DeviceAnswer::EndDoubt(Progress::Agreed)
        {
            ensure!(!read(operator).await?.is_forked, FORKED);
            sleep(POLL_INTERVAL).await;
        }
        let ended = read(operator).await?;
        ensure!(!ended.is_forked, FORKED);
        until_all_have(operator, |theirs| theirs.count >= ended.count).await;
        self.stage = Some(Stage::Accepted);
        Ok(())
    }

    pub fn report(&self, operator: &Operator<'_>) {
        for Identity { device, name, .. } in &self.unheard {
            say!(
                operator,
                "{} ({device}): It has not synced since servers' disks went back.",
                printable(name)
            );
        }
        match self.stage {
            None => {}
            Some(Stage::Missed) => say!(operator, "{MISSED}"),
            Some(Stage::Lost) => say!(operator, "{LOST}"),
            Some(Stage::Forked) => say!(operator, "{FORKED}"),
            Some(Stage::Accepted) => say!(operator, "{ACCEPTED}"),
        }
    }
}

pub(super) async fn read(operator: &mut Operator<'_>) -> Result<Doubt> {
    let Topology { root, incarnation, .. } = operator.overview().placement.topology;
    let rows = operator.read_all(Doubt::read(root, incarnation)).await?;
    Ok(Doubt::of_rows(incarnation, rows.iter().map(|it| (it.key.as_str(), &it.row))))
}

/// Waits until the cut of each server that is present has some news, and names any that is slow to get it.
pub(super) async fn until_all_have(operator: &Operator<'_>, has_news: impl Fn(&Doubt) -> bool) {
    let overview = operator.overview();
    let Topology { root, incarnation, ref servers, .. } = overview.placement.topology;
    let call = OperatorCall::Inquiry(Inquiry::Read(Doubt::read(root, incarnation)));
    let has_heard =
        async |server: ServerId, address: &str| match operator.ask_once(server, address, &call).await {
            Ok(OperatorAnswer::Inquiry(Finding::Page(page))) => {
                has_news(&Doubt::of_rows(incarnation, page.rows.iter().map(|it| (it.0.as_str(), &it.1))))
            }
            _ => false,
        };
    let wait = async |(&server, ServerInfo { address, .. }): (&ServerId, &ServerInfo)| {
        let heard = async {
            while !has_heard(server, address).await {
                sleep(POLL_INTERVAL).await;
            }
        };
        if timeout(SPREADING_TIME, heard).await.is_err() {
            warn!(operator, "Server {server} may not have heard of this yet.");
        }
    };
    join_all(servers.iter().filter(|(id, _)| overview.serves(**id, root)).map(wait)).await;
}
