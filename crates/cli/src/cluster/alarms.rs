//! `seamline cluster acknowledge`.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use seamline_link::unix_seconds;
use seamline_server::{Acknowledgement, DeviceAnswer, DeviceCall, Progress};

use super::operator::Operator;
use crate::status::find_alarms;

#[derive(clap::Args)]
pub struct Arguments {
    /// As `seamline status alarms` and the console show them
    #[arg(value_name = "ID", required = true)]
    ids: Vec<String>,
    /// What was done about them, for whoever looks next
    #[arg(long)]
    note: Option<String>,
    /// Raise them again
    #[arg(long, conflicts_with = "note")]
    undo: bool,
}

pub async fn acknowledge(
    operator: &mut Operator<'_>,
    Arguments { ids, note, undo }: Arguments,
) -> Result<()> {
    let bytes_max = Acknowledgement::NOTE_BYTES_MAX;
    ensure!(note.as_ref().is_none_or(|note| note.len() <= bytes_max), "a note has at most {bytes_max} bytes");
    let found = find_alarms(&operator.console(), &ids).await?;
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
        println!("{} {id}: {kind}.", if undo { "Raised again" } else { "Acknowledged" });
    }
    Ok(())
}
