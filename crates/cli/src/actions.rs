//! The arguments of the commands that are actions of [`seamline_operator`], but for `cluster`.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use seamline_device::{Proxy, Role, Scope};
use seamline_operator::{
    DEFAULT_DIRECTORY, Reporter, archive, backup, erase, export, import, init, release_frozen, restore, token,
};
use seamline_tickets::{Name, SaleName};

use crate::reporter::{StandardError, Terminal};

/// An action's options, from the arguments of the same names, and a variable after any semicolon.
macro_rules! options {
    ($action:ident from $arguments:ident: $($field:ident)+ $(; $own:ident)?) => {
        $action::Options { $($field: $arguments.$field,)+ $($own)? }
    };
}

const NO_GOING_BACK: &str = "--go-back has been removed, since it revoked confirmed sales. After a rehearsal, found a new \
cluster. To undo what one device did, `revoke` and `discard` it, and then restore without the flag";

#[derive(clap::Args)]
pub struct Init {
    /// Where to write the configuration, the authority and the servers' identities
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// The TOML file that lists the servers and the scopes. Any roles in it are added to the shipped ones, or replace them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Allow a single server, although edits that have had receipts are then lost with its disk
    #[arg(long)]
    accept_one_disk: bool,
}

pub fn init(Init { directory, config, accept_one_disk }: Init) -> Result<()> {
    init::run(&init::Options { directory, config, accept_one_disk }, &Terminal)
}

#[derive(clap::Args)]
pub struct Backup {
    /// The file to write, or `-` for standard output. One that exists is replaced only if it is a backup, all of which the new one has
    #[arg(value_name = "FILE", required_unless_present = "pipe_to")]
    file: Option<PathBuf>,
    /// Instead of a file: feed the backup to this bash command line. The backup counts only if all of that succeeds
    #[arg(long, value_name = "COMMAND", conflicts_with = "file")]
    pipe_to: Option<String>,
    /// Only check that FILE is an intact backup, and say what it lacks. That needs no cluster. `-` is standard input
    #[arg(long, conflicts_with_all = ["pipe_to", "accept_missing_edits", "partial"])]
    verify: bool,
    /// The cluster's directory, from `seamline init`
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Reach the servers through socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
    /// Go ahead although silent servers may have the only copies of some edits, or only old rows of a scope are left. The
    /// backup may then lack any amount of what was received
    #[arg(long)]
    accept_missing_edits: bool,
    /// If some of the cluster is out of reach, back up the rest. Such a backup replaces no whole one, and `seamline restore` needs a
    /// backup of the missing scopes beside it
    #[arg(long, conflicts_with = "accept_missing_edits")]
    partial: bool,
    /// With --partial, where you reach both sides of a partition: back up the side that this server is on
    #[arg(long, value_name = "ID", requires = "partial")]
    side_of: Option<u16>,
}

pub fn backup(it: Backup) -> Result<()> {
    let destination = match it.file {
        Some(file) if it.verify => return backup::verify(&file, &Terminal),
        Some(file) => file.into(),
        None => backup::Destination::Command(it.pipe_to.unwrap_or_default()),
    };
    let is_output_taken = matches!(destination, backup::Destination::StandardOutput);
    let reporter: &dyn Reporter = if is_output_taken { &StandardError } else { &Terminal };
    let options = options!(backup from it: cluster proxy accept_missing_edits partial side_of; destination);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(backup::run(options, reporter));
    // A write to a pipe that nobody reads cannot be cancelled, so it must not be waited for.
    runtime.shutdown_background();
    outcome
}

#[derive(clap::Args)]
pub struct Restore {
    /// The file that `seamline backup` wrote, or `-` for standard input. Beside a partial backup, name one or more that have the scopes which it lacks
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The directory of the cluster that was backed up. It is only read
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// A new directory, for the restored cluster's configuration, identities and data
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// The servers and scopes to restore onto, if not those of the cluster's cluster.toml
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Allow a single server, although edits that have had receipts are then lost with its disk
    #[arg(long)]
    accept_one_disk: bool,
    /// Allow the backup of a cluster with another authority.pem, as when its own is lost. None of its devices can connect
    #[arg(long)]
    accept_another_cluster: bool,
    /// That other cluster's directory, for its erasures, revocations and roles since the backup. It is only read
    #[arg(long, value_name = "DIR", requires = "accept_another_cluster")]
    old_cluster: Option<PathBuf>,
    /// Do without that directory, although erased buyers and revoked devices may then come back
    #[arg(long, requires = "accept_another_cluster", conflicts_with = "old_cluster")]
    accept_losing_records: bool,
    /// Refused, with word of what to do instead
    #[arg(long, hide = true)]
    go_back: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn restore(it: Restore) -> Result<()> {
    ensure!(!it.go_back, NO_GOING_BACK);
    let options = options!(restore from it: files cluster into config accept_one_disk accept_another_cluster old_cluster accept_losing_records);
    restore::run(options, &Terminal).await
}

#[derive(clap::Args)]
pub struct ReleaseFrozen {
    /// Only this scope's items. It may be given several times
    #[arg(long)]
    scope: Vec<Scope>,
    /// Only the items whose names start with this
    #[arg(long, default_value = "")]
    prefix: String,
    /// Leave this item frozen. It may be given several times
    #[arg(long, value_name = "ITEM")]
    except: Vec<String>,
    /// Go ahead, although the units may have been sold after the backup. Without it, they are only counted
    #[arg(long)]
    accept_selling_twice: bool,
    /// The directory that `seamline restore` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn release_frozen(it: ReleaseFrozen) -> Result<()> {
    let options = options!(release_frozen from it: scope prefix except accept_selling_twice cluster);
    release_frozen::run(&options, &Terminal).await
}

#[derive(clap::Args)]
pub struct Token {
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// The scope whose hosts the device syncs through
    #[arg(long, value_name = "SCOPE")]
    home: Scope,
    /// What people call the device. Several are numbered NAME-1, NAME-2 and so on, after any that this directory has named so
    #[arg(long)]
    name: String,
    /// How many tokens to make
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: u32,
    /// What the device may do: till, cashier, gate, supervisor, inspector, gateway, or a role of your own. Give no handheld
    /// member or operator, which can change and erase any row. An operator also changes stock
    #[arg(long, default_value = "till")]
    role: Role,
    /// For how many days an unused token is good
    #[arg(long, value_name = "N", default_value_t = 30)]
    days: u16,
    /// For a device in a browser, which finds the servers by `web_url` in cluster.toml
    #[arg(long)]
    browser: bool,
}

pub fn token(Token { cluster, home, name, count, role, days, browser }: Token) -> Result<()> {
    let tokens = token::run(&token::Options { cluster, home, name, count, role, days, browser })?;
    Ok(tokens.iter().try_for_each(|token| writeln!(io::stdout(), "{token}"))?)
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Csv,
    Jsonl,
}

#[derive(clap::Args)]
#[command(group(ArgGroup::new("files").required(true).multiple(true)))]
pub struct Export {
    /// The scope to export
    scope: Scope,
    /// Write its rows, undecoded, to this file. `-` is standard output
    #[arg(long, value_name = "FILE", group = "files")]
    rows: Option<PathBuf>,
    /// Write its orders to this file
    #[arg(long, value_name = "FILE", group = "files")]
    orders: Option<PathBuf>,
    /// Write the payments that its tills made to this file. They add up to its takings
    #[arg(long, value_name = "FILE", group = "files")]
    ledger: Option<PathBuf>,
    /// Write the payments for its orders to this file, wherever and whenever they were made. They agree with --orders
    #[arg(long, value_name = "FILE", group = "files")]
    accounts: Option<PathBuf>,
    /// Only the rows whose keys start with this
    #[arg(long, requires = "rows")]
    prefix: Option<String>,
    /// Only the ledger of this trading day, and the orders and accounts of the sales that were made on it
    #[arg(long)]
    day: Option<Name>,
    /// [default: csv for a file named *.csv, or else jsonl]
    #[arg(long)]
    format: Option<Format>,
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Instead of --cluster: a token from `seamline token`, whose home is the scope
    #[arg(long, conflicts_with = "cluster")]
    token: Option<seamline_device::Token>,
    /// Instead of a cluster: a file that `seamline archive` wrote of the scope
    #[arg(long, value_name = "FILE", conflicts_with_all = ["token", "proxy"])]
    archive: Option<PathBuf>,
    /// Connect through socks5://USER:PASS@HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
    /// Go ahead although silent servers may have the only copies of some sales. The files may then lack any amount of what
    /// was received
    #[arg(long, conflicts_with = "archive")]
    accept_missing_edits: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn export(it: Export) -> Result<()> {
    let format = it.format.map(|format| match format {
        Format::Csv => export::Format::Csv,
        Format::Jsonl => export::Format::Jsonl,
    });
    let options = options!(export from it: scope rows orders ledger accounts prefix day
        cluster token archive proxy accept_missing_edits; format);
    export::run(options, &Terminal).await
}

#[derive(clap::Args)]
pub struct Archive {
    /// The archive. A run that was interrupted is finished by repeating it with the same file
    #[arg(value_name = "FILE")]
    file: PathBuf,
    /// The site that made the sales
    #[arg(long, required_unless_present = "check")]
    site: Option<Scope>,
    /// The day of sale. Sales that are pending, or that admit on a day which is not past, stay in the cluster
    #[arg(long, required_unless_present = "check")]
    day: Option<Name>,
    /// The days that are past, with commas between. One that is named like 2026-07-31 need not be listed once it has ended
    /// in every time zone
    #[arg(long, value_name = "DAYS", value_delimiter = ',')]
    past: Vec<Name>,
    /// Only check that the file is intact, and say what it holds. That needs no cluster
    #[arg(long, conflicts_with_all = ["site", "day", "past"])]
    check: bool,
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
    /// Connect through socks5://USER:PASS@HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Proxy>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn archive(Archive { file, site, day, past, cluster, proxy, .. }: Archive) -> Result<()> {
    let Some((site, day)) = site.zip(day) else { return archive::verify(&file, &Terminal) };
    archive::run(archive::Options { file, site, day, past, cluster, proxy }, &Terminal).await
}

#[derive(clap::Args)]
#[command(group(ArgGroup::new("whom").required(true).multiple(true)))]
pub struct Erase {
    /// Erase the buyer, every holder and the notes of these sales
    #[arg(value_name = "SALE", group = "whom")]
    sales: Vec<SaleName>,
    /// Erase only people with this field, whatever its case and spacing, and the notes of their orders. With several, a person must
    /// have them all. Unless sales are named, every site's orders are searched
    #[arg(long, value_name = "FIELD=VALUE", value_parser = field, group = "whom")]
    matching: Vec<(String, String)>,
    /// Look in this archive, as well as in the cluster's orders. Give it once for each. The file is rewritten, and tills that
    /// keep its sales erase them too
    #[arg(long = "archive", value_name = "FILE")]
    archives: Vec<PathBuf>,
    /// The archive with this id and every copy of it have been deleted. Its sales cannot be found, so tills may keep their
    /// details, and a search by --matching alone still fails
    #[arg(long = "deleted-archive", value_name = "ID", allow_hyphen_values = true)]
    deleted_archives: Vec<Name>,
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

#[tokio::main(flavor = "current_thread")]
pub async fn erase(it: Erase) -> Result<()> {
    let options = options!(erase from it: sales matching archives deleted_archives dry_run cluster proxy);
    erase::run(options, &Terminal).await
}

#[derive(clap::Args)]
pub struct Import {
    /// The catalog: a CSV, xlsx, xls or ods file with the columns scope and item, and stock or seats.
    /// Seats are written as in A1-A20|B1 B2 'Royal Box', with | between rows
    ///
    /// A stock may be `unlimited`. The columns title, price, admits and days go into the catalog that tills sell by
    file: PathBuf,
    /// Check the file against the cluster and show its stocks, seat maps and prices, but create nothing
    #[arg(long)]
    dry_run: bool,
    /// The encoding of a CSV file that is not UTF-8, such as windows-1252
    #[arg(long, value_name = "NAME")]
    encoding: Option<String>,
    /// The sheet to read, if several have a catalog
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    /// How many decimal places the currency has, for prices that leave some out: with 2, 45 is 4500 cents
    #[arg(long, value_name = "N")]
    decimals: Option<u32>,
    /// New counted items are goods, and get no code, unless their lines say `admits` or `days`
    #[arg(long)]
    goods: bool,
    /// The directory that `seamline init` or `seamline up` made
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DIRECTORY)]
    cluster: PathBuf,
}

#[tokio::main(flavor = "current_thread")]
pub async fn import(
    Import { file, dry_run, encoding, sheet, decimals, goods, cluster }: Import,
) -> Result<()> {
    import::run(&import::Options { file, dry_run, encoding, sheet, decimals, goods, cluster }, &Terminal)
        .await
}

fn field(text: &str) -> Result<(String, String), &'static str> {
    let field = text.split_once('=').filter(|(name, value)| !name.is_empty() && !value.trim().is_empty());
    field
        .map(|(name, value)| (name.into(), value.into()))
        .ok_or("write a field and its value, as in email=ada@example.com")
}
