//! Backing up one side of a partition while both sides sell, and completing that backup with another.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use futures::future::join_all;
use seamline_core::Scope;
use seamline_device::{Basket, Device, Error, Need, Outcome};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::sleep;

use super::{back_up, found, restore_with};
use crate::harness::*;
use crate::starting_over::{deliver_megabytes, deliver_one, fresh_count};

const NORTHERN: [u16; 3] = [1, 2, 3];
const SOUTHERN: [u16; 3] = [4, 5, 6];
const ALL: [u16; 6] = [1, 2, 3, 4, 5, 6];
const QUICK_PRUNING: &str =
    "page_bytes = 4096\nsegment_bytes = 4096\nlog_bytes_min = 1\ncheckpoint_interval_ms = 200\n";

/// Sells one scope's shirts. Each sale writes its order to every scope, under the number of its unit.
struct Till {
    device: Device,
    scope: Scope,
    orders: RefCell<Vec<String>>,
}

/// At each site, a till for the site's shirts and one for the tour's.
struct Trade(Vec<Till>);

impl Till {
    async fn sell(&self) {
        let outcome = self.device.spend(Basket::new([Need::count(self.scope, "shirt", 1)]), |tx, spends| {
            let key = format!("order/{}/{}", self.scope, spends[0][0].units.iter().next().unwrap());
            for scope in [tour(), north(), south()] {
                tx.put(scope, &key, "paid")?;
                tx.add(scope, "sold", 1)?;
            }
            Ok::<_, Error>(key)
        });
        if let Outcome::Confirmed(sale) = outcome.await.unwrap() {
            self.orders.borrow_mut().push(sale.value);
        }
    }
}

impl Trade {
    async fn open(cluster: &Cluster) -> Self {
        let mut tills = Vec::new();
        for (home, scope) in [(north(), north()), (north(), tour()), (south(), south()), (south(), tour())] {
            let device = cluster.operator(&format!("{home}-{scope}"), home).await;
            stock_up(&device, scope).await;
            tills.push(Till { device, scope, orders: RefCell::default() });
        }
        // The root's seam will be out of this till's reach.
        hold_shirts(&tills[3].device, tour(), 20_000).await;
        Self(tills)
    }

    async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let is_open = watch::Sender::new(true);
        let sell = async |till: &Till| {
            while *is_open.borrow() {
                till.sell().await;
                sleep(Duration::from_millis(10)).await;
            }
        };
        let work = async {
            let outcome = work.await;
            is_open.send_replace(false);
            outcome
        };
        tokio::join!(work, join_all(self.0.iter().map(sell))).0
    }

    /// Waits for more sales at some sites. Returns all their orders so far, which have had receipts.
    async fn received_at(&self, homes: &[Scope]) -> BTreeSet<String> {
        let mut received = BTreeSet::new();
        for till in self.0.iter().filter(|till| homes.contains(&till.device.home())) {
            let wanted = till.orders.borrow().len() + 20;
            eventually("more sales", async || till.orders.borrow().len() >= wanted).await;
            received.extend(till.orders.borrow().iter().cloned());
            in_time("a sync", till.device.sync()).await.unwrap();
        }
        received
    }

    fn let_reach(&self, cluster: &Cluster, servers: &[u16]) {
        self.0.iter().for_each(|till| cluster.let_reach(&till.device, servers));
    }

    /// Has the tills bring back what they keep, and checks that every sale is then there once, with its unit counted as sold.
    async fn assert_all_come_back(&self, cluster: &Cluster) {
        self.let_reach(cluster, &ALL);
        for till in &self.0 {
            in_time("a sync", till.device.sync()).await.unwrap();
        }
        let sold = Vec::from_iter(self.0.iter().flat_map(|till| till.orders.take()));
        let shown = whole_orders(cluster, "later", sold.len()).await;
        assert_eq!((shown.len(), &shown), (sold.len(), &sold.into_iter().collect()));
        for (home, scope) in [(north(), north()), (north(), tour()), (south(), south())] {
            let sold = shown.iter().filter(|key| key.starts_with(&format!("order/{scope}/"))).count();
            let mut office = Staff::join(cluster, &format!("office-{scope}"), home).await;
            let stock = json!({ "sold": sold, "free": 0, "held": 0, "alarms": [] });
            office.until_stock(&scope.to_string(), "shirt", stock).await;
        }
        let alarms = cluster.alarms().await;
        assert!(alarms.starts_with("Alarms: 0\n"), "{alarms}");
    }
}

/// The orders that new devices are shown once they have at least so many. Each must be in every scope, and counted once there.
async fn whole_orders(cluster: &Cluster, name: &str, awaited: usize) -> BTreeSet<String> {
    let mut shown = BTreeSet::new();
    for home in [north(), south()] {
        let reader = cluster.device(&format!("{name}-{home}"), home).await;
        in_time("a sync", reader.sync()).await.unwrap();
        eventually("the other site's orders", async || count(&reader, home, "sold") >= awaited as i64).await;
        for scope in [home, tour()] {
            let rows = reader.read(|view| view.scan(scope, "order/")).unwrap();
            assert_eq!(count(&reader, scope, "sold"), rows.len() as i64, "in {scope}");
            shown.insert(BTreeSet::from_iter(rows.into_iter().map(|row| row.key)));
        }
    }
    assert_eq!(shown.len(), 1, "scopes have {:?} orders", Vec::from_iter(shown.iter().map(BTreeSet::len)));
    shown.pop_first().unwrap()
}

async fn split(cluster: &Cluster) {
    cluster.set_linked(&NORTHERN, &SOUTHERN, false);
    for server in ALL {
        eventually("the other side to be missed", async || {
            let peers = cluster.report(server).await.unwrap().status.peers;
            peers.iter().filter(|peer| peer.silent_ms.is_none_or(|ms| ms > 3000)).count() >= 3
        })
        .await;
    }
}

async fn back_up_side(cluster: &Cluster, file: &str, server: u16) -> String {
    output_of(&mut cluster.command("backup", &format!("{file} --cluster . --partial --side-of {server}")))
        .await
}

/// Waits until the floor has passed all that was sold so far.
async fn until_floor_rises(cluster: &Cluster, trade: &Trade) {
    for _ in 0..3 {
        trade.received_at(&[north(), south()]).await;
        let floor = async || cluster.report(1).await.unwrap().status.floor;
        let before = floor().await;
        eventually("the floor to rise", async || floor().await > before).await;
    }
}

/// Founds an undivided cluster from `backup.bin` and any other files.
async fn recover(cluster: &mut Cluster, other_files: &str) {
    restore_with(cluster, 6, "old", other_files).await;
    cluster.set_linked(&NORTHERN, &SOUTHERN, true);
    found(cluster, &ALL).await;
}

async fn assert_refused(cluster: &Cluster, files: &str, reason: &str) {
    assert_fails(&mut cluster.command("restore", &format!("{files} --cluster . --into new")), reason).await;
    assert_eq!(fs::read_dir(cluster.path("new")).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_latest_whole_backup_completes_a_partial_one_though_the_floor_has_passed_it() {
    let mut cluster = Cluster::start_tuned(6, QUICK_PRUNING).await;
    let trade = Trade::open(&cluster).await;
    let story = async {
        trade.received_at(&[north(), south()]).await;
        back_up(&cluster).await;
        until_floor_rises(&cluster, &trade).await;
        split(&cluster).await;
        let received = trade.received_at(&[north()]).await;
        let said = back_up_side(&cluster, "north.bin", 1).await;
        for words in ["PARTIAL", "scopes: south.", "have: 4, 5, 6.", "with the latest whole backup"] {
            assert!(said.contains(words), "{said}");
        }
        received
    };
    let received = trade.during(story).await;
    trade.let_reach(&cluster, &[]);

    assert_refused(&cluster, "north.bin", "one that has south").await;
    recover(&mut cluster, "north.bin").await;
    cluster.order("recovery --accept-losing-edits").await;
    assert!(whole_orders(&cluster, "reader", 0).await.is_superset(&received));
    trade.assert_all_come_back(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_other_side_completes_a_partial_backup_when_the_whole_one_is_too_old_to() {
    let mut cluster = Cluster::start_tuned(6, &format!("{QUICK_PRUNING}log_bytes_max = 4")).await;
    let trade = Trade::open(&cluster).await;
    back_up(&cluster).await;
    let story = async {
        until_floor_rises(&cluster, &trade).await;
        split(&cluster).await;
        let received = trade.received_at(&[north(), south()]).await;
        let said =
            tokio::join!(back_up_side(&cluster, "north.bin", 1), back_up_side(&cluster, "south.bin", 4));
        assert!(said.0.contains("does not reach back") && said.1.contains("scopes: north."), "{said:?}");
        received
    };
    let received = trade.during(story).await;
    trade.let_reach(&cluster, &[]);

    assert_refused(&cluster, "north.bin backup.bin", "no one cut, since none has the edits of scope south")
        .await;
    let config = cluster.secret("cluster.toml").replace("log_bytes_max = 4", "");
    fs::write(cluster.path("cluster.toml"), config).unwrap();
    fs::rename(cluster.path("south.bin"), cluster.path("backup.bin")).unwrap();
    recover(&mut cluster, "north.bin").await;
    cluster.order("recovery --accept-losing-edits").await;
    assert!(whole_orders(&cluster, "reader", 0).await.is_superset(&received));
    trade.assert_all_come_back(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partial_backup_replaces_only_its_own_kind_and_has_devices_drop_nothing() {
    let mut cluster = Cluster::start(6).await;
    let till = cluster.device("till", north()).await;
    let said = back_up_side(&cluster, "backup.bin", 1).await;
    assert!(said.starts_with("Backed up 3 scopes"), "with all in reach it is whole: {said}");
    deliver_megabytes(&till, 10).await;
    split(&cluster).await;
    tokio::join!(back_up_side(&cluster, "north.bin", 1), back_up_side(&cluster, "south.bin", 4));

    let assert_kept = async |file: &str, flags: &str, reason: &str| {
        let before = fs::read(cluster.path(file)).unwrap();
        assert_fails(&mut cluster.command("backup", &format!("{file} --cluster . {flags}")), reason).await;
        assert_eq!(fs::read(cluster.path(file)).unwrap(), before);
    };
    tokio::join!(
        assert_kept("backup.bin", "", "add --partial"),
        assert_kept("backup.bin", "--partial --side-of 1", "name a new one"),
        assert_kept("south.bin", "--partial --side-of 1", "name a new one"),
        back_up_side(&cluster, "north.bin", 2),
        // An earlier release asks about backups as it trades, and at most every ten seconds.
        sleep(Duration::from_secs(11)),
    );
    deliver_one(&till).await;
    deliver_one(&till).await;

    recover(&mut cluster, "").await;
    deliver_one(&till).await;
    assert_eq!(fresh_count(&cluster, "reader").await, 13);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_begins_with_the_partition_ends_as_a_partial_one() {
    let cluster = Cluster::start_tuned(6, "peer_timeout_ms = 3000").await;
    let till = cluster.device("till", south()).await;
    cluster.set_linked(&NORTHERN, &SOUTHERN, false);
    receipt(&bump(&till, south(), "sold").await).await;
    let said = back_up_side(&cluster, "north.bin", 1).await;
    assert!(said.contains("It lacks these scopes: south."), "{said}");
}
