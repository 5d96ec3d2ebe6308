//! Past sales that are loaded in bulk, on real servers. The `seamline` binary must have been built beside the lab.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

mod running;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use seamline_core::rights::{Loan, Right};
use seamline_core::{Entry, FingerprintKey, LaneId, Position, Scope, ServerId, codec};
use seamline_device::{Device, Need, Options};
use seamline_lab::cluster::{LocalCluster, ServerHandle};
use seamline_lab::machine::{Cores, Nursery};
use seamline_lab::past::Past;
use seamline_lab::plan::Plan;
use seamline_lab::workload::Workload;
use seamline_lab::world::{Line, World, past_sales_by_item};
use seamline_store::storage::Database;
use seamline_store::{Recount, State, Step};
use seamline_tickets::{Answer, Offer, Order, Refund, Sale, SaleName, Sample, Till};
use serde_json::Value;
use tempfile::TempDir;

const WORKLOAD: &str = include_str!("past.toml");
const PATIENCE: Duration = Duration::from_secs(120);

fn world() -> World {
    World::new(Workload::parse(WORKLOAD).unwrap(), 1).unwrap()
}

struct Season {
    _servers: Vec<ServerHandle>,
    local: LocalCluster,
    directory: TempDir,
}

impl Season {
    async fn start() -> Self {
        let (world, directory) = (world(), tempfile::tempdir().unwrap());
        let seamline = Path::new(env!("CARGO_BIN_EXE_seamline-lab")).with_file_name("seamline");
        let plan = Plan::on_loopback(world.workload.clone());
        let local = LocalCluster::prepare(plan, directory.path(), &seamline).unwrap();
        let now_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let past =
            Past::new(&world, local.cluster.fingerprint_key().unwrap(), now_unix_s, &|_| Ok(())).unwrap();
        past.load(&local.data_directories(), directory.path()).unwrap();
        let servers =
            local.found(&Arc::new(Nursery::new().unwrap()), &Cores::allowed().unwrap()).await.unwrap();
        Self { _servers: servers, local, directory }
    }

    async fn device(&self, role: &str) -> Device {
        let token = self.local.cluster.token(&format!("site0-{}", &role[..5]), "site0", role).unwrap();
        let options = Options::new(self.directory.path().join(role)).token(token.parse().unwrap());
        let device = Device::open(options).await.unwrap();
        device.sync().await.unwrap();
        device
    }

    /// What the audit and the other searches find. The world has only two regions, so each is vital.
    fn assert_no_alarm(&self) {
        let mut status = Command::new(&self.local.cluster.seamline);
        status.args(["status", "alarms", "--json", "--cluster"]).arg(&self.local.cluster.directory);
        let found: Value = serde_json::from_slice(&status.output().unwrap().stdout).unwrap();
        let is_of_layout = |warning: &Value| warning["kind"] == "vital_region";
        let warnings = found["warnings"].as_array().unwrap();
        assert!(found["alarm_count"] == 0 && warnings.iter().all(is_of_layout), "{found:#}");
    }
}

async fn rows(device: &Device, scope: Scope, prefix: &str) -> Vec<Entry> {
    device.fetch(scope, &[], &[prefix]).await.unwrap().entries
}

async fn past_orders(device: &Device) -> Vec<Order> {
    Order::read_all(&rows(device, device.home(), "order/past").await).map(Result::unwrap).collect()
}

async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let attempts = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(PATIENCE, attempts).await.unwrap()
}

/// All that a sale has left, less its names and numbers. The sizes of its rows come apart, since a number's varies.
async fn likeness(reader: &Device, order: &Order) -> (String, Vec<usize>) {
    let (site, purchase) = (order.sale.site, &order.lines[0].detail);
    let grant = &purchase.spends[0].grant;
    let loan = eventually(async || rows(reader, grant.lender, &Loan::closed_key(grant)).await.pop()).await;
    let loan: Loan = codec::decode(loan.row.value().unwrap()).unwrap();
    let right_row = rows(reader, site, &grant.right_key()).await.remove(0).row;
    let (right, left) = Right::from_row(&right_row).unwrap();
    let mut sizes = Vec::new();
    for book in Sample::sale(&order.sale).all_books() {
        let entries = rows(reader, book.scope, &book.prefix).await;
        sizes.extend(entries.iter().map(|entry| entry.key.len() + codec::encoded_len(&entry.row)));
    }
    let terms = (loan.terms, loan.out.len(), right.for_later, right.firm, right.units.len(), left);
    let sale = (order.state, &order.customer, purchase.price, purchase.admits, purchase.item(), grant.lender);
    (format!("{terms:?} {sale:?} {}", sizes.len()), sizes)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_past_sale_has_the_rows_that_a_till_leaves() {
    let season = Season::start().await;
    let (operator, device) = (season.device("operator").await, season.device("member").await);
    let (site, till) = (device.home(), Till::new(device.clone()));
    let kinds = async || {
        let all = [rows(&operator, site, "").await, rows(&operator, site, "$").await].concat();
        BTreeSet::from_iter(all.iter().map(|entry| entry.key.split('/').next().unwrap().to_owned()))
    };
    let (past_kinds, orders) = (kinds().await, past_orders(&operator).await);
    let mut by_grant = BTreeMap::<_, Vec<_>>::new();
    for order in &orders {
        let spend = &order.lines[0].detail.spends[0];
        if spend.grant.scope == site && spend.seats.is_empty() {
            by_grant.entry(&spend.grant).or_default().push(order);
        }
    }
    for units in [1, 3] {
        let (grant, models) = by_grant.iter().find(|(_, orders)| orders.len() == units).unwrap();
        let need = |count| Need::count(site, grant.item.clone(), count);
        if units > 1 {
            eventually(async || device.hold(need(units as u64), PATIENCE).await.unwrap().ok()).await;
        }
        let mut twins = Vec::new();
        for model in models {
            let name = SaleName {
                day: format!("today{units}{}", twins.len()).parse().unwrap(),
                ..model.sale.unstamped()
            };
            let sale = Sale::new(name.clone(), [Offer::pass(need(1), model.lines[0].detail.price)]);
            let sale = Sale { customer: model.customer.clone(), wait: Some(PATIENCE), ..sale };
            assert!(matches!(till.sell(sale).await.unwrap(), Answer::Confirmed(_)));
            twins.push(name);
        }
        device.sync_with_every_host().await.unwrap();
        for (model, twin) in models.iter().zip(&twins) {
            let (past, past_sizes) = likeness(&operator, model).await;
            let (real, real_sizes) = likeness(&operator, &till.order(twin).await.unwrap()).await;
            assert_eq!(past, real);
            let is_near = past_sizes.iter().zip(&real_sizes).all(|(past, real)| past.abs_diff(*real) <= 4);
            assert!(is_near && past_sizes.iter().sum::<usize>() > 900, "{past_sizes:?} and {real_sizes:?}");
        }
    }
    // A till that is still at work may have open loans.
    let new_kinds = &kinds().await - &past_kinds;
    assert!(new_kinds.iter().all(|kind| kind == "$open"), "{new_kinds:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn past_sales_count_against_stock_pass_the_audit_and_can_be_refunded() {
    let (season, world) = (Season::start().await, world());
    let operator = season.device("operator").await;
    let mut expected = BTreeMap::<(Scope, String), u64>::new();
    for (item, units) in past_sales_by_item(&world) {
        let listing = world.catalog.listing(Line::Item(item));
        *expected.entry((world.scope_of(listing.owner).parse().unwrap(), listing.item)).or_default() += units;
    }
    assert_eq!(expected.values().sum::<u64>(), 1500);
    let sold = async || {
        let mut sold = BTreeMap::new();
        for scope in ["tour", "site0", "site1"].map(|name| name.parse().unwrap()) {
            for report in operator.stock_report(scope, false).await.unwrap() {
                sold.insert((scope, report.item.clone()), report.sold);
            }
        }
        sold.retain(|_, units| *units > 0);
        sold
    };
    assert_eq!(sold().await, expected);
    season.assert_no_alarm();

    // The site's own counted items and seats, its slices, and a keeper's counted items and seats.
    let (till, orders) = (Till::new(operator.clone()), past_orders(&operator).await);
    let one_of_each_kind = BTreeMap::from_iter(orders.iter().map(|order| {
        let spend = &order.lines[0].detail.spends[0];
        ((spend.grant.scope, spend.grant.lender == order.sale.site, spend.seats.is_empty()), order)
    }));
    assert_eq!(one_of_each_kind.len(), 5);
    for order in one_of_each_kind.values() {
        till.refund(&till.open(&order.sale).await.unwrap(), &Refund::default()).await.unwrap();
        let (scope, item) = order.lines[0].detail.item().unwrap();
        *expected.get_mut(&(scope, item.to_owned())).unwrap() -= 1;
    }
    expected.retain(|_, units| *units > 0);
    eventually(async || (sold().await == expected).then_some(())).await;
    season.assert_no_alarm();
}

#[test]
fn servers_that_are_loaded_apart_have_the_same_scopes() {
    let (world, directory) = (world(), tempfile::tempdir().unwrap());
    let past = Past::new(&world, FingerprintKey([7; 16]), 1_800_000_000, &|_| Ok(())).unwrap();
    let mut copies = BTreeMap::<Scope, Vec<_>>::new();
    for server in world.fleet.server_indices() {
        let data = directory.path().join(server.id().to_string());
        past.load(&[(server, data.clone())].into(), directory.path()).unwrap();
        let mut state = State::open(Box::new(Database::open(&data.join("state")).unwrap()), 0).unwrap();
        let position = Position { lane: LaneId { server: ServerId(1), nonce: 1 }, number: 1 };
        state.apply(Step { position, causes: Vec::new(), groups: Vec::new() }).unwrap();
        for scope in state.scopes() {
            let snapshot = state.snapshot(scope).unwrap();
            let entries = codec::encode(&snapshot.page(&[], usize::MAX).unwrap().0);
            copies.entry(scope).or_default().push((snapshot.digest, entries));
            assert!(Recount::of(snapshot).step(usize::MAX).unwrap());
        }
    }
    assert_eq!(Vec::from_iter(copies.values().map(Vec::len)), [3, 3, 3, 3, 4]);
    assert!(copies.values().all(|copies| copies.iter().all(|copy| *copy == copies[0])));
}

#[test]
fn a_run_keeps_every_promise_whether_its_past_was_made_at_tills_or_in_bulk() {
    for report in [running::run(WORKLOAD), running::run_with(WORKLOAD, &["--preload", "bulk"])] {
        assert_eq!([&report["violations"], &report["leaked_units"]], [0, 0]);
    }
}
