//! `seamline export`: one cut of a scope, as CSV or JSON lines.
//!
//! A detached read will not do, since its cut is held for only so long. A device's view is always one
//! cut, however large, and it is on disk. So this enrols a device for the purpose, lets it catch up, and then writes
//! every file inside a single read of its view, a page at a time.

mod destination;
mod ledger;
mod sheet;
mod source;
mod table;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use seamline_core::Identity;
use seamline_device::{Device, Proxy, Role, Scope, Shape, Token, View};
use seamline_link::Power;
use seamline_output::OutputFile;
use seamline_tickets::archive::marker_for;
use seamline_tickets::{Books, Name, Roster};

pub use self::sheet::Format;
use self::sheet::Sheet;
use self::source::Source;
use self::table::Table;
use crate::Reporter;
use crate::archive::file::Reader;
use crate::config::{ClusterDirectory, is_read_only};
use crate::{errand, progress};

/// What to do.
pub struct Options {
    /// The scope to export.
    pub scope: Scope,
    /// The file for its rows. Here and below, `-` is standard output.
    pub rows: Option<PathBuf>,
    /// The file for its orders.
    pub orders: Option<PathBuf>,
    /// The file for the payments that its tills made.
    pub ledger: Option<PathBuf>,
    /// The file for the payments for its orders.
    pub accounts: Option<PathBuf>,
    /// Only the rows whose keys start with this.
    pub prefix: Option<String>,
    /// Only the books of this day.
    pub day: Option<Name>,
    /// Without it, a file's name decides.
    pub format: Option<Format>,
    /// The cluster's directory.
    pub cluster: PathBuf,
    /// A token to use in place of that directory.
    pub token: Option<Token>,
    /// An archive to read in place of any cluster.
    pub archive: Option<PathBuf>,
    /// The proxy to connect through.
    pub proxy: Option<Proxy>,
    /// Go ahead although silent servers may have the only copies of some sales.
    pub accept_missing_edits: bool,
}

/// One file to write.
struct Job {
    table: Table,
    shape: Shape,
    sheet: Sheet,
}

/// Writes all the files, or none.
pub async fn run(options: Options, reporter: &dyn Reporter) -> Result<()> {
    let mut jobs = jobs(&options)?;
    if let Some(path) = &options.archive {
        let label = Reader::open(path)?.label;
        ensure!(
            label.archive.site == options.scope,
            "{} is an archive of {}",
            path.display(),
            label.archive.site
        );
        for job in &mut jobs {
            // An archived sale may have been refunded on a later day.
            if let Table::Ledger { day } = &mut job.table {
                day.get_or_insert_with(|| label.archive.day.clone());
            }
        }
        write(Source::Archive(path), &label.roster(), &mut jobs, reporter)?;
    } else {
        let work = async |device: &Device, directory: &Path| {
            if let Err(doubt) = errand::hear_all_receipts(device).await? {
                ensure!(
                    options.accept_missing_edits,
                    "nothing was written, since {doubt}. To export what is in reach, add --accept-missing-edits"
                );
                warn!(reporter, "The export may lack sales that have receipts, since {doubt}.");
            }
            export(device, directory, &mut jobs, reporter).await
        };
        errand::run_with_directory(
            token(&options)?,
            options.proxy,
            "stopped, and no file was written",
            reporter,
            work,
        )
        .await?;
    }
    let files = jobs.into_iter().filter_map(|job| job.sheet.close().transpose());
    let files = files.collect::<Result<_>>().context("no file was written")?;
    OutputFile::finish_together(files).context("cannot write the files")
}

async fn export(device: &Device, directory: &Path, jobs: &mut [Job], reporter: &dyn Reporter) -> Result<()> {
    for Job { shape, .. } in jobs.iter() {
        device.watch(shape.scope, &shape.prefix)?;
    }
    for Job { shape, .. } in jobs.iter() {
        let fetching = device.held(shape.scope, &shape.prefix);
        progress::during(
            fetching,
            "Fetching: {decimal_bytes} on this disk",
            || bytes_in(directory),
            reporter,
        )
        .await?;
    }
    let roster = match jobs.iter().find(|job| matches!(job.table, Table::Ledger { .. } | Table::Accounts)) {
        Some(ledger) => Roster::fetch(device, ledger.shape.scope).await?,
        None => Roster::default(),
    };
    device.read(|view| {
        check_archives(view, jobs, reporter)?;
        write(Source::View(view), &roster, jobs, reporter)
    })
}

/// An archive leaves totals for the ledger, but takes orders and accounts whole. So one day's are refused, and a file of all
/// that is in the store says which days it lacks.
fn check_archives(view: &View<'_>, jobs: &[Job], reporter: &dyn Reporter) -> Result<()> {
    let mut archived = BTreeSet::new();
    for Job { shape, .. } in jobs.iter().filter(|job| matches!(job.table, Table::Orders | Table::Accounts)) {
        // It reads one row of each day, and that day's marker.
        let mut after = None;
        while let Some(entry) = view.scan_after(shape.scope, &shape.prefix, after.as_deref(), 1)?.pop() {
            if let Some(marker) = marker_for(&entry.key) {
                if view.entry(shape.scope, &marker)?.is_some() {
                    archived.extend(Books::day_of(&marker).map(|day| day.to_string()));
                }
                after = marker.rsplit_once('/').map(|(day, _)| format!("{day}/{}", char::MAX));
            }
            after = after.max(Some(entry.key));
        }
        if let Some(day) = Books::day_of(&shape.prefix).filter(|_| !archived.is_empty()) {
            bail!(
                "nothing was written, since {day} is archived: export each of its archives with --archive. To get the sales \
                 that are still in the store, leave out --day"
            );
        }
    }
    if !archived.is_empty() {
        let days = Vec::from_iter(archived).join(", ");
        warn!(reporter, "The export lacks the archived sales of {days}: export those with --archive.");
    }
    Ok(())
}

fn write(source: Source<'_>, roster: &Roster, jobs: &mut [Job], reporter: &dyn Reporter) -> Result<()> {
    jobs.iter_mut().try_for_each(|Job { table, shape, sheet }| {
        if sheet.is_file() {
            sheet.progress = progress::counter("Writing: {human_pos} records", reporter);
        }
        table.write(source, shape, roster, sheet).inspect(|()| sheet.progress.finish_and_clear())
    })
}

fn bytes_in(directory: &Path) -> u64 {
    let files = fs::read_dir(directory).into_iter().flatten();
    files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum()
}

fn jobs(
    Options { scope, rows, orders, ledger, accounts, prefix, day, format, .. }: &Options,
) -> Result<Vec<Job>> {
    ensure!(
        day.is_none() || orders.is_some() || ledger.is_some() || accounts.is_some(),
        "--day is for --orders, --ledger and --accounts: narrow --rows with --prefix"
    );
    let books = Books { site: *scope, day: day.clone() };
    let choices = [
        (rows, Table::Rows, Shape::new(*scope, prefix.clone().unwrap_or_default())),
        (orders, Table::Orders, books.orders()),
        (ledger, Table::Ledger { day: day.clone() }, books.ledger()),
        (accounts, Table::Accounts, books.ledger()),
    ];
    let (mut jobs, mut paths) = (Vec::new(), Vec::new());
    for (path, table, shape) in choices {
        let Some(path) = path else { continue };
        ensure!(!paths.contains(&path), "{} is named twice: give each its own file", path.display());
        paths.push(path);
        jobs.push(Job { sheet: Sheet::create(path, *format, table.columns())?, table, shape });
    }
    Ok(jobs)
}

fn token(Options { scope, cluster, token, .. }: &Options) -> Result<Token> {
    if let Some(token) = token {
        return Ok(token.clone());
    }
    let directory = ClusterDirectory(cluster);
    match errand::token(&directory, "exporter", *scope, Role::Member) {
        // It writes nothing under its tag, so it can do without the directory's list of those.
        Err(error) if is_read_only(&error) => {
            let signer = directory.signer(Power::Run)?;
            let device = signer.draw_device();
            let identity = Identity { device, name: "exporter".into(), home: *scope, role: Role::Member };
            let expires = SystemTime::now() + errand::TOKEN_LIFETIME;
            signer.token_for(&directory.topology()?, identity, expires)
        }
        token => token,
    }
}
