//! Looking at what revoked devices have uploaded, and accepting it.

use anyhow::{Context, Result, bail};
use seamline_core::rights::REFUND_PREFIX;
use seamline_core::{DeviceId, Dot, Edit, Group, Op, key};
use seamline_server::{DeviceAnswer, DeviceCall, QuarantinedRun};
use serde_json::json;

use super::devices::standing;
use super::operator::Operator;

/// How much of a value is shown.
const VALUE_BYTES_SHOWN: usize = 120;

/// One line for each device.
pub async fn list(operator: &mut Operator<'_>, is_json: bool) -> Result<()> {
    let runs = runs(operator).await?;
    if runs.is_empty() && !is_json {
        println!("Nothing is in quarantine.");
    }
    for runs in runs.chunk_by(|one, other| one.identity == other.identity) {
        let (identity, groups) =
            (&runs[0].identity, runs.iter().map(|run| run.last + 1 - run.first).sum::<u64>());
        let (device, name, standing) =
            (identity.device.to_string(), &identity.name, standing(operator, identity.device));
        if is_json {
            println!("{}", json!({ "device": device, "name": name, "standing": standing, "groups": groups }));
        } else {
            println!("{device} {name:<24} {standing:<11} {groups} groups");
        }
    }
    Ok(())
}

/// One device's groups, oldest first.
pub async fn show(operator: &mut Operator<'_>, device: DeviceId, is_json: bool) -> Result<()> {
    for run in runs(operator).await?.into_iter().filter(|run| run.identity.device == device) {
        let mut after = Dot { writer: run.writer, sequence: run.first - 1 };
        while after.sequence < run.last {
            let answer = operator.ask_home(run.identity.home, DeviceCall::Groups(after)).await?;
            let DeviceAnswer::Groups(groups) = answer else { bail!("a server did not show the groups") };
            after = groups.last().context("that server does not have the groups yet: try again")?.dot;
            groups.iter().for_each(|group| print(group, is_json));
        }
    }
    Ok(())
}

/// Merges a device's groups in order, up to the one named or else the last.
pub async fn accept(operator: &mut Operator<'_>, device: DeviceId, through: Option<&str>) -> Result<()> {
    let mut runs = runs(operator).await?;
    runs.retain(|run| run.identity.device == device);
    if let Some(name) = through {
        let find = |(place, run): (usize, &QuarantinedRun)| {
            let sequence = name.strip_prefix(&format!("{}:", run.writer))?.parse().ok()?;
            (run.first..=run.last).contains(&sequence).then_some((place, sequence))
        };
        let found = runs.iter().enumerate().find_map(find);
        let (place, sequence) =
            found.with_context(|| format!("device {device} has no group {name} in quarantine"))?;
        runs.truncate(place + 1);
        runs[place].last = sequence;
    }
    for run in &runs {
        operator.until_accepted(run.identity.home, Dot { writer: run.writer, sequence: run.last }).await?;
    }
    println!("Merged {} groups.", runs.iter().map(|run| run.last + 1 - run.first).sum::<u64>());
    Ok(())
}

async fn runs(operator: &mut Operator<'_>) -> Result<Vec<QuarantinedRun>> {
    let mut all = Vec::new();
    for answer in operator.ask_every_home(DeviceCall::Quarantine).await? {
        let DeviceAnswer::Quarantine(runs) = answer else { bail!("a server did not list its quarantine") };
        all.extend(runs);
    }
    Ok(all)
}

fn print(group: &Group, is_json: bool) {
    let (name, edits) = (group.dot.to_string(), group.edits.iter().map(describe));
    if is_json {
        println!("{}", json!({ "group": name, "edits": edits.collect::<Vec<_>>() }));
    } else {
        println!("{name}");
        edits.for_each(|edit| println!("  {edit}"));
    }
}

/// A thief chose these keys and values, so all of them is escaped.
fn describe(Edit { scope, key, op }: &Edit) -> String {
    let action = match op {
        Op::Write { .. } if key.starts_with(REFUND_PREFIX) => "refund".to_owned(),
        Op::Write { .. } if key::is_system(key) => "tell the seam".to_owned(),
        Op::Write { value, .. } => {
            let value = seamline_core::register::value_of(value);
            format!("write \"{}\"", value[..value.len().min(VALUE_BYTES_SHOWN)].escape_ascii())
        }
        Op::Remove { .. } => "remove".to_owned(),
        Op::Add(amount) => format!("add {amount}"),
        Op::Spend(units) => format!("sell {} units", units.len()),
        Op::HandBack(units) => format!("hand back {} units", units.len()),
        Op::Revise(_) | Op::Retire | Op::ConfirmHandBack(_) => "act as a seam".to_owned(),
    };
    format!("{scope} {key:?}: {action}")
}
