//! `seamline cluster recovery`: lists what a cluster lacks after a restore or lost history, and gives that up on the operator's word.

mod admissions;
mod lost_history;
mod lost_region;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use seamline_core::protocol::Read;
use seamline_core::receipts::Whose;
use seamline_core::{ServerId, ServerInfo};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{DeviceAnswer, DeviceCall, Finding, Inquiry, Missing, Progress, RecoveryStage};
use serde_json::json;
use tokio::time::{sleep, timeout};

use self::admissions::LostAdmissions;
use self::lost_history::LostHistory;
pub use self::lost_region::give_up_region;
use crate::cluster::change::{Json, LoseEdits, SellTwice};
use crate::operator::{Operator, POLL_INTERVAL};
use crate::sightings::{self, Sighting};
use crate::terminal::printable;

/// How long the command waits for the other servers to hear of the end. They do so without it too.
const SPREADING_TIME: Duration = Duration::from_secs(5);
const OPEN: &str = "The cluster is recovering from a restore. It shows no edit and grants no stock until nothing is missing.
Let every device sync, and run this again. If the rest will not come back, add --accept-losing-edits. A refund may then show
without its sale, and a seat may have two tickets.";
const RELEASE: &str = "Next, unless that is done: take stock, and put what is really left back on sale. This counts what is frozen, and with
--accept-selling-twice releases it:";
const ACCEPTED: &str = "The recovery has ended, and whatever is missing was given up. A device that returns still delivers its edits.
Revoke those that will not, and unused tokens, by their ids, or the next restore will wait for them again.";

pub async fn run(
    operator: &mut Operator<'_>,
    LoseEdits(accept_losing_edits): LoseEdits,
    SellTwice(accept_selling_twice): SellTwice,
    Json(json): Json,
) -> Result<()> {
    if let Err(doubt) = operator.hear_all_servers(Whose::Anyone).await? {
        warn!(operator, "Some devices may have delivered to servers that are out of touch: {doubt}");
    }
    let mut history = LostHistory::find(operator).await?;
    if accept_selling_twice {
        history.give_up(operator).await?;
    }
    let (mut stage, mut missing) = read(operator).await?;
    if stage == Some(RecoveryStage::Open) {
        let admissions = LostAdmissions::find(operator).await?;
        if accept_losing_edits {
            admissions.repeat(operator).await?;
        }
        admissions.explain(&mut missing, operator);
    }
    let has_loss =
        stage == Some(RecoveryStage::Open) || (stage == Some(RecoveryStage::Whole) && !missing.is_empty());
    if accept_losing_edits && has_loss {
        let root = operator.overview().placement.topology.root;
        operator
            .until_answered(root, &DeviceCall::AcceptLosses, &DeviceAnswer::AcceptLosses(Progress::Agreed))
            .await?;
        let overview = operator.overview();
        let present =
            overview.placement.topology.servers.iter().filter(|(id, _)| overview.serves(**id, root));
        timeout(SPREADING_TIME, join_all(present.map(|server| until_heard(operator, server)))).await.ok();
        (stage, missing) = read(operator).await?;
    }
    let has_devices = missing.iter().any(|it| it.device.is_some());
    let sightings = if has_devices { sightings::all(operator).await? } else { BTreeMap::new() };
    let sighting = |missing: &Missing| sightings.get(&missing.device?);
    if json {
        let entry = |missing @ Missing { incarnation, device, subject, reason }: &Missing| {
            let sighting = sighting(missing);
            let (device, name) = (device.map(|it| it.to_string()), <&str>::from(reason));
            json!({
                "subject": subject, "device": device, "reason": name, "detail": reason.to_string(), "incarnation": incarnation,
                "site": sighting.map(|it| it.site), "role": sighting.map(|it| it.role),
                "last_contact_unix_s": sighting.and_then(|it| it.last_contact_unix_s),
            })
        };
        let (missing, unheard) = (
            Vec::from_iter(missing.iter().map(entry)),
            Vec::from_iter(history.unheard.iter().map(|it| &it.name)),
        );
        say!(
            operator,
            "{}",
            json!({ "stage": stage, "missing": missing, "unheard": unheard, "history": history.stage })
        );
        return Ok(());
    }
    history.report(operator);
    // By site, so that each site's staff get one run of lines.
    missing.sort_by_key(|it| sighting(it).map(|it| it.site));
    report(operator, stage, missing.iter().map(|it| (it, sighting(it))));
    Ok(())
}

fn report<'a>(
    operator: &Operator<'_>,
    stage: Option<RecoveryStage>,
    missing: impl Iterator<Item = (&'a Missing, Option<&'a Sighting>)>,
) {
    for (Missing { incarnation, device, subject, reason }, sighting) in missing {
        let sighting = sighting.map(|it| format!(", {}", it.in_words())).unwrap_or_default();
        let device = device.map(|device| format!(" ({device})")).unwrap_or_default();
        let is_earlier = *incarnation != operator.overview().placement.topology.incarnation;
        let when = if is_earlier { ", given up after an earlier restore" } else { "" };
        say!(operator, "{}", printable(&format!("{subject}{device}{sighting}{when}: {reason}")));
    }
    say!(
        operator,
        "{}",
        match stage {
            None => "No restore has opened a recovery.",
            Some(RecoveryStage::Open) => OPEN,
            Some(RecoveryStage::Whole) => "The recovery has ended, with every device on its roll back.",
            Some(RecoveryStage::Accepted) => ACCEPTED,
        }
    );
    if matches!(stage, Some(RecoveryStage::Whole | RecoveryStage::Accepted)) {
        say!(operator, "\n{RELEASE}\n\n  seamline release-frozen {}", operator.directory().option());
    }
}

async fn read(operator: &mut Operator<'_>) -> Result<(Option<RecoveryStage>, Vec<Missing>)> {
    let rows = operator.read_all(Missing::read(operator.overview().placement.topology.root)).await?;
    Ok(Missing::list(rows.iter().map(|it| (it.key.as_str(), &it.row))))
}

async fn until_heard(
    operator: &Operator<'_>,
    (&server, ServerInfo { address, .. }): (&ServerId, &ServerInfo),
) {
    let read = Read { prefixes: Vec::new(), ..Missing::read(operator.overview().placement.topology.root) };
    let call = OperatorCall::Inquiry(Inquiry::Read(read));
    while let Ok(OperatorAnswer::Inquiry(Finding::Page(page))) =
        operator.ask_once(server, address, &call).await
        && page.rows.iter().all(|keyed| RecoveryStage::of_row(&keyed.1) != Some(RecoveryStage::Accepted))
    {
        sleep(POLL_INTERVAL).await;
    }
}
