//! The console's figures, as lines of text.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use comfy_table::Table;
use comfy_table::presets::NOTHING;
use indicatif::{HumanBytes, HumanDuration};
use seamline_console::{
    Alarm, Attention, DevicePage, DeviceRow, ItemDetail, ItemPage, ItemRow, ScopeRow, ServerRow, Standing,
};
use seamline_core::Format;
use seamline_device::{Need, Want};
use seamline_operator::printable;
use seamline_server::Formats;

use super::Summary;

pub fn summary(Summary { cluster, fleet, attention: found }: &Summary) -> Vec<String> {
    let server = |it: &ServerRow| {
        let condition = it.condition.map_or("NO ANSWER".to_owned(), |condition| condition.to_string());
        let state = list([condition].iter().chain(&it.trouble), ": ");
        let (lag, sessions) = (it.lag_batches.to_string(), it.sessions.to_string());
        [it.id.to_string(), it.address.clone(), it.region.clone(), lag, sessions, state]
    };
    let scope = |it: &ScopeRow| {
        let leader = it.leader.map_or("NONE".to_owned(), |leader| leader.to_string());
        let moving = it.moving_to.as_ref().map(|hosts| format!(", moving to {}", list(hosts, " ")));
        let voters = list(&it.voters, " ") + &moving.unwrap_or_default();
        [it.scope.to_string(), voters, list(&it.serving, " "), leader, HumanBytes(it.bytes).to_string()]
    };
    let mut lines = vec![
        table(["server", "address", "region", "lag", "devices", "state"], cluster.servers.iter().map(server)),
        table(["scope", "voters", "serving", "leader", "data"], cluster.scopes.iter().map(scope)),
        format!("Devices: {} connected, of {}", fleet.connected, fleet.enrolled),
    ];
    lines.extend(formats(&cluster.servers, fleet.outdated));
    lines.extend(way_out(&cluster.scopes));
    lines.extend(attention(found));
    lines
}

/// The cluster's format, and who is behind.
fn formats(servers: &[ServerRow], outdated_devices: usize) -> Vec<String> {
    let those = |is_wanted: fn(Formats) -> bool| {
        list(servers.iter().filter(|it| it.formats.is_some_and(is_wanted)).map(|it| it.id), " ")
    };
    let (outdated, latest) = (those(|it| it.latest < Format::LATEST), Format::LATEST);
    let current = servers.iter().filter_map(|it| Some(it.formats?.current)).max().unwrap_or(latest);
    let mut lines = vec![format!("Format: {current}")];
    if !outdated.is_empty() {
        lines.push(format!("  Servers whose release lacks format {latest}: {outdated}"));
    }
    let ready = those(|it| it.current < it.latest);
    if !ready.is_empty() {
        lines.push(format!("  Servers that wait for `seamline cluster finalize`: {ready}"));
    }
    if outdated_devices > 0 {
        lines.push(format!("  Devices whose release lacks format {latest}: {outdated_devices}"));
    }
    lines
}

/// What to do about seams that wait for a dead voter.
fn way_out(scopes: &[ScopeRow]) -> Option<String> {
    let paused = || scopes.iter().filter(|it| !it.to_vouch_for.is_empty());
    let servers: BTreeSet<_> = paused().flat_map(|it| &it.to_vouch_for).collect();
    (!servers.is_empty()).then(|| {
        format!(
            "Paused: {}. Voters have restarted, and wait for one that is silent. Start that one if you can.\n  \
             If not, and none of their disks was restored from a copy, run `seamline cluster vouch {}`.",
            list(paused().map(|it| it.scope), ", "),
            list(servers, ",")
        )
    })
}

pub fn attention(
    Attention { alarm_count, alarms, warnings, acknowledged, pending_count, pending, coverage }: &Attention,
) -> Vec<String> {
    let mut lines = vec![match alarm_count {
        _ if coverage.searching.is_empty() => format!("Alarms: {alarm_count}"),
        0 => "Alarms: not known yet".to_owned(),
        _ => format!("Alarms: {alarm_count} so far"),
    }];
    let told = |it: &Alarm| format!("{}: {}. {} [{}]", it.kind, it.subject, it.detail, it.id());
    lines.extend(alarms.iter().map(|it| format!("  {}", told(it))));
    lines.extend(warnings.iter().map(|it| format!("Warning: {}", told(it))));
    if !alarms.is_empty() {
        lines.push("Once one is dealt with: `seamline cluster acknowledge ID`.".to_owned());
    }
    lines.extend(
        acknowledged
            .iter()
            .map(|it| format!("Acknowledged: {} {}", told(&it.alarm), it.acknowledgement.note)),
    );
    lines.push(if coverage.is_recovering {
        "Pending sales, and alarms about the books: not known during a recovery".to_owned()
    } else {
        format!("Pending sales: {pending_count}")
    });
    lines
        .extend(pending.iter().map(|it| format!("  {}: {}", it.sale, list(it.needs.iter().map(need), ", "))));
    lines.extend(left_out("Not searched yet (`seamline status alarms` waits for them)", &coverage.searching));
    lines.extend(left_out("Not searched, since no host serves them", &coverage.unserved));
    lines.iter().map(|line| printable(line)).collect()
}

pub fn devices(page: &DevicePage, skipped: usize) -> Vec<String> {
    let device = |it: &DeviceRow| {
        let role = match it.terms.standing {
            Standing::Enrolled | Standing::Reinstated => it.role.to_string(),
            Standing::Revoked | Standing::Discarded => "REVOKED".to_owned(),
            other => format!("{} ({other})", it.role),
        };
        let server = it.server.map_or("-".to_owned(), |server| server.to_string());
        let format = it.format.map_or("-".to_owned(), |format| format.to_string());
        let waits = list(&it.waiting_for, ", ");
        [
            it.name.clone(),
            it.id.clone(),
            it.home.to_string(),
            role,
            server,
            last_contact(it.silent_ms),
            format,
            waits,
        ]
    };
    let headings = ["device", "id", "home", "role", "server", "last contact", "format", "waits for"];
    let mut lines = vec![table(headings, page.devices.iter().map(device))];
    let shown = skipped + page.devices.len();
    lines.extend(
        (shown < page.matching).then(|| format!("{} in all. For more: --skip {shown}", page.matching)),
    );
    lines.extend(left_out("Left out, since no host serves them", &page.unserved));
    lines
}

pub fn items(page: &ItemPage) -> Vec<String> {
    let more = page.next.as_ref().map(|next| format!("For more: --after {}", printable(next)));
    [stock_table(&page.items)].into_iter().chain(more).collect()
}

pub fn item(ItemDetail { sums, holder_count, holders, rows }: &ItemDetail) -> Vec<String> {
    let holders = holders.iter().map(|it| {
        let state = if it.stranded { "stranded" } else { "held" }.to_owned();
        [it.device.clone(), it.home.to_string(), it.units.to_string(), state, last_contact(it.silent_ms)]
    });
    let mut lines = vec![stock_table(std::slice::from_ref(sums))];
    if *holder_count > 0 {
        lines.push(table(
            [&format!("holder ({holder_count})"), "home", "units", "state", "last contact"],
            holders,
        ));
    }
    if !rows.is_empty() {
        let rows =
            rows.iter().map(|row| [row.labels.first().cloned().unwrap_or_default(), row.states.clone()]);
        lines.push(table(["from", ". free   h held   ! stranded   # sold   * frozen   - withdrawn"], rows));
    }
    lines
}

fn stock_table(items: &[ItemRow]) -> String {
    let row = |it: &ItemRow| {
        let figures: [&dyn Display; 7] = if it.unlimited {
            [&it.item, &"unlimited", &"-", &"-", &"-", &"-", &"-"]
        } else {
            [&it.item, &it.stock, &it.free, &it.held, &it.stranded, &it.sold, &it.frozen]
        };
        figures.map(ToString::to_string)
    };
    let gaps = items.iter().filter(|it| !it.missing.is_empty()).map(|ItemRow { item, missing, unknown, .. }| {
        let silent = list(missing, ", ");
        printable(&format!("PARTIAL: {item} lacks the books of {silent}, where no host answers. {unknown} units there are in no column."))
    });
    let figures =
        table(["item", "stock", "free", "held", "stranded", "sold", "frozen"], items.iter().map(row));
    list([figures].into_iter().chain(gaps), "\n")
}

fn need(Need { scope, item, want }: &Need) -> String {
    match want {
        Want::Count(count) => format!("{count} of {scope}:{item}"),
        Want::Together(count) => format!("{count} together of {scope}:{item}"),
        Want::Parties(_) => format!("{} of {scope}:{item}", want.count()),
        Want::Seats(seats) => format!("{} of {scope}:{item}", list(seats, " ")),
    }
}

fn last_contact(silent_ms: Option<u64>) -> String {
    silent_ms.map_or("unknown".to_owned(), |ms| format!("{} ago", HumanDuration(Duration::from_millis(ms))))
}

fn left_out(reason: &str, scopes: &[impl Display]) -> Option<String> {
    (!scopes.is_empty()).then(|| format!("{reason}: {}", list(scopes, ", ")))
}

fn list(things: impl IntoIterator<Item = impl Display>, separator: &str) -> String {
    things.into_iter().map(|thing| thing.to_string()).collect::<Vec<_>>().join(separator)
}

/// With a blank line after it.
fn table<const N: usize>(headings: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table
        .load_preset(NOTHING)
        .set_header(headings)
        .add_rows(rows.map(|row| row.map(|cell| printable(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt() + "\n"
}
