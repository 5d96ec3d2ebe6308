//! `seamline archive`: moves one site's sales of one day to a file.
//!
//! The file is written first. All that is removed is then read back from that file, once it is durable and has been checked.
//! So a run that finds the file there just goes on from it. [`seamline_tickets::archive`] says what stays in the books.

pub(crate) mod blank;
pub(crate) mod file;
mod gather;
pub(crate) mod list;
pub(crate) mod notes;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use seamline_console::Console;
use seamline_device::{Device, Entry, Error, Proxy, Role, Scope, Transaction};
use seamline_tickets::archive::{
    Archive, Remover, Stage, Standing, is_ending, keep_endings, keep_witnesses, marker_of,
};
use seamline_tickets::{Amounts, Books, Name, Roster, Sample};
use time::Date;
use tokio::time::timeout;

use self::file::{Label, Reader, Writer};
use self::list::Known;
use crate::Reporter;
use crate::config::ClusterDirectory;
use crate::errand::{self, Meter, PATIENCE, Rows};
use crate::lists::recorded;
use crate::terminal::printable;

/// So long after a date begins in UTC, it has ended in every time zone.
const DATE_LIFE: Duration = Duration::from_secs(36 * 60 * 60);

/// What to do.
pub struct Options {
    /// The archive.
    pub file: PathBuf,
    /// The site that made the sales.
    pub site: Scope,
    /// The day of sale.
    pub day: Name,
    /// The days that are past, besides the dates that have ended everywhere.
    pub past: Vec<Name>,
    /// The cluster's directory.
    pub cluster: PathBuf,
    /// The proxy to connect through.
    pub proxy: Option<Proxy>,
}

/// What an intact file holds.
struct Contents {
    label: Label,
    sales: u64,
    rows: u64,
    takings: Amounts,
}

/// Writes the archive, or goes on from one that is there, and removes its sales from the cluster.
pub async fn run(
    Options { file, site, day, past, cluster, proxy }: Options,
    reporter: &dyn Reporter,
) -> Result<()> {
    let check_past = |is_past| {
        ensure!(is_past, "nothing says that {day} is past. If it is, add --past {day}");
        Ok(())
    };
    check_past(past.contains(&day) || has_ended(&day, SystemTime::now()))?;
    let directory = ClusterDirectory(&cluster);
    // Nothing undoes an archive, so no one clock may end a day.
    let console = Console::new(directory.dialer(proxy.clone())?, directory.topology()?);
    let now = console.clock().await?.into_iter().fold(SystemTime::now(), Ord::min);
    let is_past = |day: &Name| past.contains(day) || has_ended(day, now);
    check_past(is_past(&day))?;
    let cluster = directory.signer(seamline_link::Power::Run)?.cluster_name();
    let token = errand::token(&directory, "archiver", site, Role::Operator)?;
    let work = async |device: &Device| {
        if !file.try_exists()?
            && !write(device, (&file, &directory), (cluster.clone(), day.clone()), is_past, reporter).await?
        {
            say!(reporter, "{site} has no sale of {day} to archive, so no file was written.");
            return Ok(());
        }
        file::make_durable(&file)?;
        let contents = check(&file)?;
        let Label { archive, .. } = &contents.label;
        ensure!(
            (&contents.label.cluster, archive.site, &archive.day) == (&cluster, site, &day),
            "{} is the archive of another day, site or cluster: name a new file",
            file.display()
        );
        let removal = remove(device, (&file, &directory), &contents, reporter);
        directory.noting(format!("seamline archive --site {site} --day {day}"), device, removal).await?;
        say!(reporter, "Archived {contents}. {} now has the only copy: keep it safe.", file.display());
        Ok(())
    };
    errand::run(token, proxy.clone(), "stopped: run this again to finish", reporter, work).await
}

/// Checks that a file is intact, and says what it holds. That needs no cluster.
pub fn verify(file: &Path, reporter: &dyn Reporter) -> Result<()> {
    check(file).map(|contents| say!(reporter, "{} is intact. It has {contents}.", file.display()))
}

fn has_ended(day: &Name, now: SystemTime) -> bool {
    let date = || {
        let [year, month, day] = day.as_str().split('-').collect::<Vec<_>>()[..] else { return None };
        let year = year.parse().ok().filter(|_| year.len() == 4)?;
        Date::from_calendar_date(year, month.parse::<u8>().ok()?.try_into().ok()?, day.parse().ok()?).ok()
    };
    date().is_some_and(|date| SystemTime::from(date.midnight().assume_utc()) + DATE_LIFE <= now)
}

/// Returns whether there was anything to write.
async fn write(
    device: &Device,
    (path, directory): (&Path, &ClusterDirectory<'_>),
    (cluster, day): (String, Name),
    is_past: impl Fn(&Name) -> bool,
    reporter: &dyn Reporter,
) -> Result<bool> {
    errand::hear_all_receipts(device)
        .await?
        .context("not all of that day can be read, so no file was written")?;
    let (site, others) = (device.home(), standings(device, &day).await?);
    if let Some(Standing { path, key, .. }) = others.iter().find(|other| other.stage < Stage::Withdrawn) {
        bail!(
            "the archive {} of that day is unfinished: repeat its command first. If that file is lost, give it up with \
             `seamline cluster remove-row {site} {key}`",
            printable(path)
        );
    }
    let marker = Rows::new(device, marker_of(site, &day)).all().await?;
    let archive = Archive::after(site, day, others, marker.first());
    let roster = errand::patiently(async || Roster::fetch(device, site).await).await?;
    let tills = roster.devices().map(|(tag, name)| (tag.to_owned(), name.to_owned())).collect();
    let label = Label { cluster, incarnation: device.topology()?.incarnation, archive, tills };
    let cannot_write = || format!("cannot write {}", path.display());
    let mut writer = Writer::create(path, &label).with_context(cannot_write)?;
    let gathered = gather::gather(device, &label.archive, is_past, &mut writer, reporter).await?;
    for (reason, gather::Staying { count, names }) in &gathered.staying {
        say!(reporter, "{count} sale(s) stay, since {reason}.");
        let which = if *count > names.len() as u64 { "Among them" } else { "They" };
        say!(reporter, "  {which} are: {}", Vec::from_iter(names.iter().map(ToString::to_string)).join(", "));
    }
    if gathered.sales > 0 {
        Known::note(directory, &label.archive, path, false)?;
        writer.finish().with_context(cannot_write)?;
    }
    Ok(gathered.sales > 0)
}

fn check(path: &Path) -> Result<Contents> {
    let mut reader = Reader::open(path)?;
    let (mut remover, mut sales, mut rows) = (Remover::new(reader.label.archive.clone()), 0, 0);
    while let Some(lot) = reader.next_lot()? {
        remover.add(&lot);
        sales += sales_in(&lot);
        rows += lot.len() as u64;
    }
    Ok(Contents { label: reader.label, sales, rows, takings: remover.takings() })
}

fn sales_in(lot: &[Entry]) -> u64 {
    let mut sales = Vec::from_iter(lot.iter().filter_map(Books::sale_of));
    sales.dedup();
    sales.iter().filter(|sale| sale.id != sale.id.unstamped()).count() as u64
}

async fn remove(
    device: &Device,
    (path, directory): (&Path, &ClusterDirectory<'_>),
    Contents { label, sales, .. }: &Contents,
    reporter: &dyn Reporter,
) -> Result<()> {
    let (archive, name) = (&label.archive, std::path::absolute(path)?.display().to_string());
    let reached = begin(device, label, &name).await?;
    Known::note(directory, archive, path, true)?;
    // Somebody may have been erased since the file was written.
    let repeat_erasures = async || blank::blank(path, &recorded(device).await?);
    if reached == Stage::Finished {
        say!(reporter, "This archive was finished already. Sales that have come since need a new file.");
        check_late_endings(device, path, archive).await?;
        return repeat_erasures().await;
    }
    let (mut reader, mut remover) = (Reader::open(path)?, Remover::new(archive.clone()));
    let mut meter = Meter::new("sales removed", Some(*sales), reporter);
    while let Some(lot) = reader.next_lot()? {
        let stage = remover.add(&lot);
        if stage > reached {
            let mut endings = Vec::from_iter(lot.iter().filter(|entry| is_ending(entry)).cloned());
            while !endings.is_empty() {
                send(device, |it| keep_endings(it, &mut endings)).await?;
            }
            send(device, |it| remover.write(it, &lot).and_then(|()| archive.reach(it, stage, &name))).await?;
        }
        meter.add(sales_in(&lot));
    }
    repeat_erasures().await?;
    send(device, |it| archive.reach(it, Stage::Finished, &name)).await
}

/// Shows the alarms what the file has of each sale that has been refunded, upgraded or transferred since it was archived.
async fn check_late_endings(device: &Device, path: &Path, Archive { site, day, .. }: &Archive) -> Result<()> {
    let (mut rows, mut late) = (Rows::new(device, Sample::day(*site, day.clone()).orders()), BTreeSet::new());
    while let Some(page) = rows.next_page().await? {
        late.extend(page.iter().filter(|entry| is_ending(entry)).filter_map(Books::sale_of));
    }
    let mut reader = Reader::open(path)?;
    while let Some(mut lot) = reader.next_lot()? {
        lot.retain(|entry| Books::sale_of(entry).is_some_and(|sale| late.contains(&sale)));
        let mut sales = BTreeSet::from_iter(lot.iter().filter_map(Books::sale_of));
        lot.retain(is_ending);
        while !lot.is_empty() {
            send(device, |it| keep_endings(it, &mut lot)).await?;
        }
        while !sales.is_empty() {
            send(device, |it| keep_witnesses(it, &mut sales)).await?;
        }
    }
    Ok(())
}

/// Makes sure that the archive has the day to itself, and returns how far it has come.
async fn begin(device: &Device, Label { archive, incarnation, .. }: &Label, name: &str) -> Result<Stage> {
    send(device, |it| archive.reach(it, Stage::Announced, name)).await?;
    errand::hear_all_receipts(device)
        .await?
        .context("too few servers answer to rule out another archive of that day")?;
    let (own, others): (Vec<_>, Vec<_>) =
        standings(device, &archive.day).await?.into_iter().partition(|it| it.id == archive.id);
    let mut stage = own.first().map_or(Stage::Announced, |own| own.stage);
    if stage == Stage::Announced {
        let is_alone =
            others.iter().all(|other| other.stage == Stage::Withdrawn || archive.earlier.contains(&other.id));
        // A restore may have lost some of the file's sales, whose payments must not come back as totals.
        let is_current = is_alone && device.topology()?.incarnation == *incarnation;
        stage = if is_current { Stage::Removed(0) } else { Stage::Withdrawn };
        send(device, |it| archive.reach(it, stage, name)).await?;
    }
    ensure!(
        stage != Stage::Withdrawn,
        "nothing was removed, since another archive of that day has begun, or the cluster was restored, after {name} was \
         read. Name a new file"
    );
    Ok(stage)
}

/// Commits a group and waits for its receipt. With one group under way at a time, a sale waits behind no more than that.
async fn send(device: &Device, write: impl FnOnce(&mut Transaction<'_>) -> Result<(), Error>) -> Result<()> {
    let receipt = timeout(PATIENCE, device.commit(write)?.received()).await;
    Ok(receipt.context("no two servers have taken the last step: run this again to finish")??)
}

async fn standings(device: &Device, day: &Name) -> Result<Vec<Standing>> {
    let rows = Rows::new(device, Standing::shape(device.home(), day)).all().await?;
    Ok(rows.iter().filter_map(Standing::of).collect())
}

impl std::fmt::Display for Contents {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (Self { sales, rows, takings, .. }, Archive { site, day, .. }) = (self, &self.label.archive);
        write!(f, "{sales} sales that {site} made on {day}, in {rows} rows, with takings of {takings}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_date_that_has_ended_everywhere_is_past_by_itself() {
        let after = |hours: u64, day: &str| {
            has_ended(&day.parse().unwrap(), SystemTime::UNIX_EPOCH + Duration::from_secs(hours * 3600))
        };
        assert!(!after(35, "1970-01-01") && after(36, "1970-01-01"));
        assert!(!after(9999, "fri") && !after(9999, "1-1-1") && !after(9999, "1970-02-30"));
    }
}
