//! `seamline erase`: takes a person's details out of orders, and keeps the list by which a restore repeats that.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::ArgGroup;
use seamline_core::codec;
use seamline_core::erasure::{Erasure, RECORD_PREFIX};
use seamline_device::{Device, Entry, Proxy, Read, Role, Shape};
use seamline_stock_report::RowSource;
use seamline_tickets::{Books, Customer, Erased, Error, SaleName, Till, sale_naming};
use tempfile::NamedTempFile;

use crate::cluster::Operator;
use crate::config::{ClusterDirectory, DEFAULT_DIRECTORY, read_list};
use crate::errand::{self, Meter, Rows};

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
pub async fn run(Arguments { sales, matching: fields, dry_run, cluster, proxy }: Arguments) -> Result<()> {
    let matching = Customer::from_iter(fields.iter().cloned());
    ensure!(matching.len() == fields.len(), "--matching names a field twice: erase one person at a time");
    let directory = ClusterDirectory(&cluster);
    let token = errand::token(&directory, "eraser", directory.topology()?.root, Role::Operator)?;
    let work = async |device: &Device| {
        let sales = if sales.is_empty() { search(device, &matching).await? } else { sales };
        if dry_run {
            sales.iter().for_each(|sale| println!("{sale}"));
            return Ok(());
        }
        let outcome = erase(device, &sales, &matching).await;
        errand::sync(device).await?;
        let records = Rows::new(device, Shape::new(device.root(), RECORD_PREFIX)).all().await?;
        add_to_list(&directory, erasures_in(&records))?;
        outcome
    };
    errand::run(token, proxy, "stopped: run this again to finish", work).await
}

async fn search(device: &Device, matching: &Customer) -> Result<Vec<SaleName>> {
    let (mut sales, mut meter) = (BTreeSet::new(), Meter::new("rows of orders searched", None));
    for &site in device.topology()?.scopes.keys() {
        let mut rows = Rows::new(device, Books { site, day: None }.orders());
        while let Some(page) = rows.next_page().await? {
            sales.extend(page.iter().filter_map(|entry| sale_naming(entry, matching)));
            meter.add(page.len() as u64);
        }
    }
    if sales.is_empty() {
        eprintln!("No order on the servers names such a person.");
    }
    Ok(sales.into_iter().collect())
}

async fn erase(device: &Device, sales: &[SaleName], matching: &Customer) -> Result<()> {
    let (till, mut failures) = (Till::new(device.clone()), 0);
    for sale in sales {
        let erasing = async { till.erase(&till.open(sale).await?, matching).await };
        match erasing.await {
            Ok(Erased { sale, people, notes, .. }) => {
                println!("{sale}: erased {people} person(s) and {notes} note(s)")
            }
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
pub async fn update_list(operator: &Operator<'_>) -> Result<()> {
    let scope = operator.overview().placement.topology.root;
    let read = Read { scope, keys: Vec::new(), prefixes: vec![RECORD_PREFIX.into()], after: None };
    add_to_list(operator.directory(), erasures_in(&operator.console().read_all(read).await?))
}

fn erasures_in(records: &[Entry]) -> Vec<Erasure> {
    records.iter().filter_map(|record| Erasure::of_record(&record.row)).collect()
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
    if erasures.is_empty() {
        return Ok(());
    }
    let folder = File::open(directory.0)?;
    let all = listed(directory)?.into_iter().chain(erasures);
    let lines = BTreeSet::from_iter(all.map(|erasure| hex::encode(codec::encode(&erasure)) + "\n"));
    let mut draft = NamedTempFile::new_in(directory.0)?;
    draft.write_all(String::from_iter(lines).as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(directory.0.join(LIST_NAME))?;
    Ok(folder.sync_all()?)
}
