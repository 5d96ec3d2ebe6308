//! `seamline erase`: takes a person's details out of orders.
//!
//! Every erasure goes to the cluster, also that of an archived sale, which tills may still keep and a restore may bring back.
//! Archives are then blanked by the cluster's records. The command erases all that it can, and fails if anything may be left.

mod search;

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use seamline_core::Units;
use seamline_core::erasure::GROUP_ERASURES_MAX;
use seamline_device::{Device, Entry, Proxy, Role, Transaction};
use seamline_tickets::{Books, Customer, Erased, Name, Namesakes, SaleName, Till, has_note, sale_naming};

use self::search::Search;
use crate::Reporter;
use crate::archive::blank::blank;
use crate::archive::file::Reader;
use crate::archive::list::{ARCHIVES, Known};
use crate::cluster::erase_from_quarantine;
use crate::config::ClusterDirectory;
use crate::errand;
use crate::lists::{ERASURES, recorded};
use crate::operator::Operator;

/// How many sales or devices a message names.
const NAMED_MAX: usize = 20;

/// What to do.
pub struct Options {
    /// The sales to erase from. With none, every site's orders are searched.
    pub sales: Vec<SaleName>,
    /// Erase only people with all these fields and values.
    pub matching: Vec<(String, String)>,
    /// The archives to search and rewrite.
    pub archives: Vec<PathBuf>,
    /// The ids of the archives of which no copy is left.
    pub deleted_archives: Vec<Name>,
    /// List the sales, and erase nothing.
    pub dry_run: bool,
    /// The cluster's directory.
    pub cluster: PathBuf,
    /// The proxy to connect through.
    pub proxy: Option<Proxy>,
}

/// One run of the command.
struct Eraser<'a> {
    options: &'a Options,
    reporter: &'a dyn Reporter,
    matching: Customer,
    directory: ClusterDirectory<'a>,
    /// The whole names of the sales that it has erased from.
    sales: BTreeSet<SaleName>,
    /// Why some details may be left.
    failures: Vec<anyhow::Error>,
}

/// Erases all that it can, and fails if anything may be left.
pub async fn run(options: Options, reporter: &dyn Reporter) -> Result<()> {
    ensure!(!options.sales.is_empty() || !options.matching.is_empty(), "name a sale or a person");
    ensure!(options.matching.iter().all(|(_, value)| !value.trim().is_empty()), "give each field a value");
    let matching = Customer::from_iter(options.matching.iter().cloned());
    ensure!(
        matching.len() == options.matching.len(),
        "--matching names a field twice: erase one person at a time"
    );
    let directory = ClusterDirectory(&options.cluster);
    let token = errand::token(&directory, "eraser", directory.topology()?.root, Role::Operator)?;
    let (sales, failures) = Default::default();
    let mut eraser = Eraser { options: &options, reporter, matching, directory, sales, failures };
    let work = async |device: &Device| eraser.erase_from_books(device).await;
    errand::run(token, options.proxy.clone(), "stopped: run this again to finish", reporter, work).await?;
    let outcome = eraser.erase_from_quarantine().await;
    eraser.failures.extend(outcome.err());
    let last = eraser.failures.pop();
    eraser.failures.iter().for_each(|failure| warn!(reporter, "{failure:#}"));
    last.map_or(Ok(()), Err)
}

impl Eraser<'_> {
    async fn erase_from_books(&mut self, device: &Device) -> Result<()> {
        let Options { archives: files, deleted_archives, dry_run, .. } = self.options;
        errand::hear_all_receipts(device).await?.context("nothing was searched or erased")?;
        let given = files.iter().map(|path| Ok(Reader::open(path)?.label.archive.id));
        let accounted = given.chain(deleted_archives.iter().cloned().map(Ok)).collect::<Result<_>>()?;
        let archives = BTreeSet::from_iter(ARCHIVES.read(&self.directory)?);
        let (unsearched, declined, namesakes) = Default::default();
        let mut search = Search { device, files, accounted, archives, unsearched, declined, namesakes };
        self.erase_sales(&mut search).await?;
        self.fail_for_namesakes(&search.namesakes);
        if !dry_run {
            self.failures.extend(erase_declined(device, &search.declined).await.err());
            let erasures = recorded(device).await?;
            for path in files {
                let outcome =
                    blank(path, &erasures).with_context(|| format!("cannot rewrite {}", path.display()));
                self.failures.extend(outcome.err());
            }
            self.failures.extend(ERASURES.add(&self.directory, &erasures).err());
            self.failures
                .extend(ARCHIVES.add(&self.directory, &Vec::from_iter(search.archives.clone())).err());
        }
        let deleted = search.archives.iter().filter(|it| it.has_begun && deleted_archives.contains(&it.id));
        let days = BTreeSet::from_iter(deleted.map(|it| format!("{}/{}", it.site, it.day)));
        if !days.is_empty() {
            let stay = format!(
                "only a deleted archive could name the sales of {}, so their details STAY on the tills that made them, until \
                 those devices' folders are deleted",
                Vec::from_iter(days).join(", ")
            );
            // A sale that was named has been found elsewhere, or has failed by itself.
            if self.options.sales.is_empty() {
                self.failures.push(anyhow!(stay))
            } else {
                warn!(self.reporter, "Note: {stay}.")
            }
        }
        if !search.unsearched.is_empty() {
            self.failures.push(anyhow!(
                "these archives were NOT searched: {}. Add each with --archive FILE, or with --deleted-archive ID if no \
                 copy of it is left",
                Known::describe(&search.unsearched)
            ));
        }
        Ok(())
    }

    fn fail_for_namesakes(&mut self, sales: &BTreeSet<SaleName>) {
        if !sales.is_empty() {
            let named = Vec::from_iter(sales.iter().take(NAMED_MAX).map(SaleName::to_string));
            self.failures.push(anyhow!(
                "a search finds somebody in {} sale(s) whose fields are not just those that were given, and who was NOT erased: \
                 {}. If that is the same person, erase again with the fields that the order shows",
                sales.len(),
                named.join(", ")
            ));
        }
    }

    async fn erase_sales(&mut self, search: &mut Search<'_>) -> Result<()> {
        let named = &self.options.sales;
        // Before the rows, so that no archive can have taken a sale since it was seen on the servers, and count as finished.
        let finished = search.finished_archives(named).await?;
        let names = if named.is_empty() {
            search.sales_naming(&self.matching, self.reporter).await?
        } else {
            named.clone()
        };
        if names.is_empty() && search.namesakes.is_empty() {
            warn!(self.reporter, "No order that was searched names such a person.");
        }
        let mut all_rows = search.rows_of(&names).await?;
        for name in names {
            let rows = all_rows.entry(name.unstamped()).or_default();
            let erasing = async {
                let (sale, namesakes) =
                    (search.resolve(&name, rows, &finished)?, Namesakes::of(&self.matching));
                search
                    .namesakes
                    .extend(rows.iter().filter_map(|it| namesakes.sale_in(it)).find(|it| *it == sale));
                self.erase_sale(search.device, sale, rows).await
            };
            let outcome = erasing.await.with_context(|| format!("{name} was not erased"));
            self.failures.extend(outcome.err());
        }
        Ok(())
    }

    async fn erase_sale(&mut self, device: &Device, sale: SaleName, rows: &mut [Entry]) -> Result<()> {
        let is_meant = self.matching.is_empty()
            || rows.iter().any(|entry| sale_naming(entry, &self.matching).as_ref() == Some(&sale));
        if !self.options.dry_run {
            let Erased { people, notes, .. } =
                Till::new(device.clone()).erase_rows(&sale, rows, &self.matching).await?;
            say!(self.reporter, "{sale}: erased {people} person(s) and {notes} note(s)");
        } else if is_meant {
            say!(self.reporter, "{sale}");
        }
        self.sales.extend(is_meant.then_some(sale));
        Ok(())
    }

    async fn erase_from_quarantine(&self) -> Result<()> {
        let Options { sales: named, proxy, dry_run, .. } = self.options;
        let loose_names = BTreeSet::from_iter(self.sales.iter().map(SaleName::unstamped));
        let is_meant = |entry: &Entry| {
            let Some(sale) = Books::sale_of(entry) else { return false };
            let is_erased = self.sales.contains(&sale) || loose_names.contains(&sale);
            // A name without its stamp is no reason to take a namesake's buyer, unless that is the person.
            let is_named =
                named.contains(&sale) || (!self.matching.is_empty() && named.contains(&sale.unstamped()));
            let has_person = sale_naming(entry, &self.matching).is_some();
            (is_erased && has_note(entry)) || (has_person && (is_erased || is_named || named.is_empty()))
        };
        let mut operator = Operator::open(&self.directory, proxy.clone(), false, self.reporter).await?;
        if !dry_run {
            say_what_is_out_of_reach(&operator);
        }
        erase_from_quarantine(&mut operator, is_meant, named.is_empty(), *dry_run).await
    }
}

fn say_what_is_out_of_reach(operator: &Operator<'_>) {
    warn!(
        operator,
        "Details stay in earlier backups, exports and copies of archives, and on each device that has them until it syncs. \
         One that is lost or expired never does. Erase again once any device has synced that has been away since before \
         the cluster had format 35."
    );
    let revoked = operator.overview().placement.rulings.revoked();
    if !revoked.is_empty() {
        let named = Vec::from_iter(revoked.iter().take(NAMED_MAX).map(ToString::to_string));
        warn!(
            operator,
            "They also stay on {} revoked device(s), if those have them, until their folders are deleted: {}.",
            revoked.len(),
            named.join(", ")
        );
    }
}

/// Has tills forget whom their declined sales were for. No search can tell, and no book shows those buyers.
async fn erase_declined(device: &Device, rows: &[Entry]) -> Result<()> {
    let erased = BTreeSet::from_iter(recorded(device).await?.into_iter().map(|it| (it.version, it.key)));
    let versions = rows.iter().flat_map(|entry| entry.row.dots().into_iter().map(move |dot| (entry, dot)));
    let versions =
        Vec::from_iter(versions.filter(|(entry, dot)| !erased.contains(&(*dot, entry.key.clone()))));
    for part in versions.chunks(GROUP_ERASURES_MAX) {
        let erase = |transaction: &mut Transaction<'_>| {
            part.iter().try_for_each(|(entry, dot)| transaction.erase(entry, *dot, Units::default()))
        };
        device.transact(erase).await?;
    }
    Ok(())
}
