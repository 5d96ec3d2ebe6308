//! `seamline cluster acknowledge`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use seamline_console::{AlarmKind, Attention, Console};
use seamline_link::unix_seconds;
use seamline_server::{Acknowledgement, DeviceAnswer, DeviceCall, Progress};

use crate::Reporter;
use crate::operator::Operator;
use crate::progress;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub async fn acknowledge(
    operator: &mut Operator<'_>,
    ids: Vec<String>,
    note: Option<String>,
    undo: bool,
) -> Result<()> {
    let bytes_max = Acknowledgement::NOTE_BYTES_MAX;
    ensure!(note.as_ref().is_none_or(|note| note.len() <= bytes_max), "a note has at most {bytes_max} bytes");
    let found = find_alarms(operator, &ids).await?;
    let find = |id| {
        found.get(id).with_context(|| {
            format!(
                "no alarm has the id {id:?}: it may have ended or changed, so see `seamline status alarms`"
            )
        })
    };
    let kinds: Vec<_> = ids.iter().map(find).collect::<Result<_>>()?;

    let root = operator.overview().placement.topology.root;
    for (id, (kind, earlier_note)) in ids.iter().zip(kinds) {
        let note = note.as_ref().unwrap_or(earlier_note).clone();
        let acknowledgement =
            (!undo).then(|| Acknowledgement { unix_s: unix_seconds(SystemTime::now()), note });
        let call = DeviceCall::Acknowledge(id.clone(), acknowledgement);
        operator.until_answered(root, &call, &DeviceAnswer::Acknowledge(Progress::Agreed)).await?;
        say!(operator, "{} {id}: {kind}.", if undo { "Raised again" } else { "Acknowledged" });
    }
    Ok(())
}

/// The kinds of the alarms, by id, searched for until these are among them.
async fn find_alarms(
    operator: &Operator<'_>,
    ids: &[String],
) -> Result<BTreeMap<String, (AlarmKind, String)>> {
    let kinds = |Attention { alarms, warnings, acknowledged, .. }: &Attention| {
        let raised = alarms.iter().chain(warnings).map(|alarm| (alarm, ""));
        let all = raised.chain(acknowledged.iter().map(|it| (&it.alarm, &*it.acknowledgement.note)));
        BTreeMap::from_iter(all.map(|(alarm, note)| (alarm.id(), (alarm.kind, note.to_owned()))))
    };
    let has_all = |attention: &Attention| {
        let found = kinds(attention);
        ids.iter().all(|id| found.contains_key(id))
    };
    Ok(kinds(&search_alarms(&operator.console(), operator.reporter(), has_all).await?))
}

/// Searches every scope for alarms, or until what has been found `will_do`.
pub async fn search_alarms(
    console: &Arc<Console>,
    reporter: &dyn Reporter,
    will_do: impl Fn(&Attention) -> bool,
) -> Result<Attention> {
    let searching = async {
        loop {
            let attention = console.attention().await?;
            if attention.coverage.searching.is_empty() || will_do(&attention) {
                return Ok(attention);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    progress::during(searching, "Searching for alarms: {human_pos} rows", || console.rows_walked(), reporter)
        .await
}
