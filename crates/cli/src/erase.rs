//! `seamline erase`: takes a person's details out of orders, and keeps the list by which a restore repeats that.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::ArgGroup;
use seamline_core::erasure::{Erasure, RECORD_PREFIX};
use seamline_core::{Format, ServerId, codec};
use seamline_device::{Device, Entry, Proxy, Read, Role, Shape};
use seamline_output::Readers;
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{Finding, Inquiry};
use seamline_tickets::archive::{Stage, Standing};
use seamline_tickets::{Books, Customer, Erased, Error, Name, SaleName, Sample, Till, sale_naming};

use crate::archive::file::{Reader, Writer};
use crate::cluster::{Operator, ensure_all_decided, shred_decided};
use crate::config::{ClusterDirectory, DEFAULT_DIRECTORY, read_list};
use crate::errand::{self, Meter, Rows};
use crate::terminal::printable;

/// In the cluster's directory: one erasure a line. It has keys and offsets, and nothing that was erased.
const LIST_NAME: &str = "erasures";

#[derive(clap::Args)]
#[command(group(ArgGroup::new("whom").required(true).multiple(true)))]
pub struct Arguments {
    /// Erase the buyer, every holder and the notes of these sales
    #[arg(value_name = "SALE", group = "whom")]
    sales: Vec<SaleName>,
    /// Erase only people with this field, whatever its case, and the notes of their orders. With several, a person must
    /// have them all. Unless sales are named, every site's orders are searched
    #[arg(long, value_name = "FIELD=VALUE", value_parser = field, group = "whom")]
    matching: Vec<(String, String)>,
    /// Look in this archive, as well as in the cluster's orders. Give it once for each. The file is rewritten, and tills that
    /// keep its sales erase them too
    #[arg(long = "archive", value_name = "FILE")]
    archives: Vec<PathBuf>,
    /// List the sales, and erase nothing
    #[arg(long)]
    dry_run: bool,
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Connect through socks5://USER:PASS@HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
}

fn field(text: &str) -> Result<(String, String), &'static str> {
    let field = text.split_once('=').filter(|(name, value)| !name.is_empty() && !value.trim().is_empty());
    field
        .map(|(name, value)| (name.into(), value.into()))
        .ok_or("write a field and its value, as in email=ada@example.com")
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(
    Arguments { sales, matching: fields, archives, dry_run, cluster, proxy }: Arguments,
) -> Result<()> {
    let matching = Customer::from_iter(fields.iter().cloned());
    ensure!(matching.len() == fields.len(), "--matching names a field twice: erase one person at a time");
    let directory = ClusterDirectory(&cluster);
    let token = errand::token(&directory, "eraser", directory.topology()?.root, Role::Operator)?;
    let work = async |device: &Device| {
        ensure!(dry_run || device.format()? >= Format::V34, seamline_device::Error::NotFinalized);
        errand::hear_all_receipts(device).await?.context("nothing was searched or erased")?;
        let outcome = erase_everywhere(device, &archives, (&sales, &matching), dry_run).await;
        keep_records(device, &directory).await.and(outcome)
    };
    errand::run(token, proxy.clone(), "stopped: run this again to finish", work).await?;
    let mut operator = Operator::open(&directory, proxy, false).await?;
    if !dry_run {
        shred_decided(&mut operator).await?;
    }
    if sales.is_empty() { ensure_all_decided(&mut operator).await } else { Ok(()) }
}

async fn erase_everywhere(
    device: &Device,
    archives: &[PathBuf],
    whom @ (sales, matching): (&[SaleName], &Customer),
    is_dry_run: bool,
) -> Result<()> {
    let ids =
        archives.iter().map(|path| Ok(Reader::open(path)?.label.archive.id)).collect::<Result<Vec<_>>>()?;
    let mut archived = BTreeSet::new();
    for path in archives {
        archived.extend(erase_from_archive(device, path, whom, is_dry_run).await?);
    }
    if is_dry_run {
        search(device, whom, &ids).await?.iter().for_each(|sale| println!("{sale}"));
        Ok(())
    } else if sales.is_empty() {
        erase(device, &search(device, whom, &ids).await?, matching, &archived).await
    } else {
        erase(device, sales, matching, &archived).await
    }
}

async fn keep_records(device: &Device, directory: &ClusterDirectory<'_>) -> Result<()> {
    errand::sync(device).await?;
    let records = Rows::new(device, Shape::new(device.root(), RECORD_PREFIX)).all().await?;
    add_to_list(directory, records.iter().filter_map(|record| Erasure::of_record(&record.row)).collect())
}

/// Those of some sales that name such a person. With no sales, it searches all, and names the archives that were not given.
async fn search(
    device: &Device,
    (sales, matching): (&[SaleName], &Customer),
    given_archives: &[Name],
) -> Result<Vec<SaleName>> {
    let mut shapes = Vec::from_iter(sales.iter().map(|sale| Sample::sale(sale).orders()));
    if sales.is_empty() {
        shapes.extend(device.topology()?.scopes.keys().map(|&site| Books { site, day: None }.orders()));
    }
    let (mut found, mut meter) = (BTreeSet::new(), Meter::new("rows of orders searched", None));
    for shape in shapes {
        let mut rows = Rows::new(device, shape);
        while let Some(page) = rows.next_page().await? {
            found.extend(page.iter().filter_map(|entry| sale_naming(entry, matching)));
            for Standing { id, stage, path, .. } in page.iter().filter_map(Standing::of) {
                if stage != Stage::Withdrawn && !given_archives.contains(&id) {
                    eprintln!("The archive {} was NOT searched: add it with --archive.", printable(&path));
                }
            }
            meter.add(page.len() as u64);
        }
    }
    if found.is_empty() {
        eprintln!("No order on the servers names such a person.");
    }
    Ok(found.into_iter().collect())
}

/// The cluster is told too, since tills may still keep those sales, and a restore may bring them back. The file is replaced
/// only after that, so that a repeat still finds the person. Returns those of the named sales that the file has.
async fn erase_from_archive(
    device: &Device,
    path: &Path,
    (sales, matching): (&[SaleName], &Customer),
    is_dry_run: bool,
) -> Result<Vec<SaleName>> {
    let (label, mut count) = (Reader::open(path)?.label, 0);
    // The draft is locked, so what is read from here on has any other run's erasures.
    let mut writer = Writer::create(path, &label)?;
    let mut reader = Reader::open(path)?;
    let is_meant =
        |sale: &SaleName| sales.is_empty() || sales.contains(sale) || sales.contains(&sale.unstamped());
    let mut named = Vec::new();
    while let Some(mut lot) = reader.next_lot()? {
        let names = lot.iter().filter_map(Books::sale_of).flat_map(|sale| [sale.unstamped(), sale]);
        named.extend(names.filter(|name| sales.contains(name)));
        for sale in
            BTreeSet::from_iter(lot.iter().filter_map(|entry| sale_naming(entry, matching)).filter(is_meant))
        {
            count += 1;
            if is_dry_run {
                println!("{sale}")
            } else {
                tell(&erase_archived(device, &sale, &mut lot, matching).await?)
            }
        }
        writer.add_lot(&lot)?;
    }
    if count == 0 {
        eprintln!("No order in {} names such a person.", path.display());
    }
    errand::sync(device).await?;
    if count > 0 && !is_dry_run {
        writer.finish()?;
    }
    Ok(named)
}

/// A note that came after the archive is on the servers, where nothing else says whom it is about.
async fn erase_archived(
    device: &Device,
    sale: &SaleName,
    lot: &mut Vec<Entry>,
    matching: &Customer,
) -> Result<Erased> {
    let archived_rows = lot.len();
    let mut late = Rows::new(device, Sample::sale(&sale.unstamped()).orders()).all().await?;
    late.retain(|entry| !lot.contains(entry));
    lot.append(&mut late);
    let erased = Till::new(device.clone()).erase_rows(sale, lot, matching).await?;
    lot.truncate(archived_rows);
    Ok(erased)
}

fn tell(Erased { sale, people, notes, .. }: &Erased) {
    println!("{sale}: erased {people} person(s) and {notes} note(s)");
}

/// Erases on the servers, which need not have the sales that are `archived`.
async fn erase(
    device: &Device,
    sales: &[SaleName],
    matching: &Customer,
    archived: &BTreeSet<SaleName>,
) -> Result<()> {
    let (till, mut failures) = (Till::new(device.clone()), 0);
    for sale in sales {
        let whom = (!matching.is_empty()).then_some(matching);
        let erasing = async { till.erase(&till.open(sale).await?, whom).await };
        match erasing.await {
            Ok(erased) => tell(&erased),
            Err(Error::Archived(_)) if archived.contains(sale) => {}
            Err(Error::Device(error)) => return Err(error).context(format!("cannot erase {sale}")),
            Err(error) => {
                eprintln!("{error}");
                failures += 1;
            }
        }
    }
    ensure!(failures == 0, "{failures} of {} sales were not erased", sales.len());
    Ok(())
}

/// Adds to the directory's list all that the cluster has recorded, whichever device ordered it.
pub async fn update_list(operator: &Operator<'_>, server: ServerId) -> Result<()> {
    let (topology, mut erasures) = (&operator.overview().placement.topology, Vec::new());
    let address = &topology.servers.get(&server).context("no member answers")?.address;
    let mut read =
        Read { scope: topology.root, keys: Vec::new(), prefixes: vec![RECORD_PREFIX.into()], after: None };
    loop {
        let call = OperatorCall::Inquiry(Inquiry::Read(read.clone()));
        let OperatorAnswer::Inquiry(Finding::Page(page)) = operator.ask_once(server, address, &call).await?
        else {
            bail!("server {server} does not serve the root");
        };
        erasures.extend(page.rows.iter().filter_map(|record| Erasure::of_record(&record.1)));
        read.after = page.stopped_at;
        if read.after.is_none() {
            return add_to_list(operator.directory(), erasures);
        }
    }
}

/// The erasures that a restore must repeat.
pub fn listed(directory: &ClusterDirectory<'_>) -> Result<Vec<Erasure>> {
    let path = directory.0.join(LIST_NAME);
    let parse = |(line, number): (&str, u64)| {
        let erasure = hex::decode(line).ok().and_then(|bytes| codec::decode(&bytes).ok());
        erasure.with_context(|| format!("line {number} of {} is damaged: delete it", path.display()))
    };
    read_list(&path)?.unwrap_or_default().lines().zip(1..).map(parse).collect()
}

pub fn add_to_list(directory: &ClusterDirectory<'_>, erasures: Vec<Erasure>) -> Result<()> {
    let line = |erasure: &Erasure| hex::encode(codec::encode(erasure)) + "\n";
    let mut lines = BTreeSet::from_iter(listed(directory)?.iter().map(line));
    if erasures.iter().filter(|erasure| lines.insert(line(erasure))).count() == 0 {
        return Ok(());
    }
    Ok(seamline_output::write(&directory.0.join(LIST_NAME), &String::from_iter(lines), Readers::Owner)?)
}
