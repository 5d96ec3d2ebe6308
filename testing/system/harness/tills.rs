//! Tills that sell without a pause while a test does its worst, and an audit of what they sold.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use seamline_core::Scope;
use seamline_device::{Basket, Commit, Device, Error, Need, Outcome, Spend, Supply};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Cluster, eventually, in_time, receipt, until_count};

const ITEM: &str = "shirt";
const STOCK: u64 = 1_000_000;

/// The scope and number of each unit that was sold.
type Sales = Vec<Commit<(Scope, u64)>>;

/// Two tills of one home, one selling that scope's shirts and one the root's.
pub struct Tills {
    home: Scope,
    scopes: [Scope; 2],
    sales: [Arc<Mutex<Sales>>; 2],
    is_open: watch::Sender<bool>,
    tasks: JoinSet<Device>,
}

/// Puts shirts on sale in a scope, unless they are.
pub async fn stock_up(operator: &Device, scope: Scope) {
    eventually("shirts", async || operator.create_item(scope, ITEM, Supply::Count(STOCK)).await.is_ok())
        .await;
}

pub async fn hold_shirts(till: &Device, scope: Scope, count: u64) {
    let hold = async || till.hold(Need::count(scope, ITEM, count), Duration::from_secs(5)).await.unwrap();
    eventually("shirts to hold", async || hold().await.is_ok()).await;
}

/// Sells a shirt that the device holds.
pub async fn sell_held_shirt(till: &Device, scope: Scope) -> Commit<Spend> {
    let outcome = till.spend(Basket::new([Need::count(scope, ITEM, 1)]), |tx, spends| {
        tx.add(till.home(), "sold", 1).map(|()| spends[0][0].clone())
    });
    let Outcome::Confirmed(sale) = outcome.await.unwrap() else { panic!("{till:?} holds no shirt") };
    sale
}

/// Sells a shirt, and gives back any that came with it, so that each sale needs the seam.
pub async fn sell_shirt(till: &Device, scope: Scope) -> Option<Commit<(Scope, u64)>> {
    let (home, basket) = (till.identity().home, Basket::new([Need::count(scope, ITEM, 1)]));
    let outcome = till.spend(basket, |tx, spends| {
        tx.add(home, "sold", 1)?;
        Ok::<_, Error>((scope, spends[0][0].units.iter().next().unwrap()))
    });
    let Outcome::Confirmed(sale) = outcome.await.unwrap() else { return None };
    till.hand_back(scope, ITEM).await.unwrap();
    Some(sale)
}

impl Tills {
    pub async fn open(cluster: &Cluster, home: Scope) -> Self {
        let (is_open, mut tasks) = (watch::Sender::new(true), JoinSet::new());
        let (scopes, sales): (_, [Arc<Mutex<Sales>>; 2]) = ([home, super::tour()], Default::default());
        for (scope, sales) in scopes.into_iter().zip(sales.clone()) {
            let (till, is_open) =
                (cluster.operator(&format!("{home}-{scope}"), home).await, is_open.subscribe());
            stock_up(&till, scope).await;
            tasks.spawn(async move {
                while *is_open.borrow() {
                    let sale = sell_shirt(&till, scope).await;
                    sales.lock().unwrap().extend(sale);
                    sleep(Duration::from_millis(5)).await;
                }
                till
            });
        }
        let tills = Self { home, scopes, sales, is_open, tasks };
        tills.until_selling().await;
        tills
    }

    /// Waits until each till has had more sales received, which takes both seams and the home's hosts.
    pub async fn until_selling(&self) {
        for sales in &self.sales {
            let wanted = sales.lock().unwrap().len() + 10;
            eventually("ten more sales", async || sales.lock().unwrap().len() >= wanted).await;
            let last = sales.lock().unwrap()[wanted - 1].clone();
            in_time("a receipt", last.received()).await.unwrap();
        }
    }

    /// Stops, and checks with a new device that no sale was lost, no unit sold twice and none leaked.
    pub async fn audit(self, cluster: &Cluster) {
        self.until_selling().await;
        self.is_open.send_replace(false);
        let tills = self.tasks.join_all().await;
        for till in &tills {
            receipt(&in_time("the end of a shift", till.end_shift()).await.unwrap()).await;
        }
        let auditor = cluster.device("auditor", self.home).await;
        let mut total = 0;
        for (scope, sales) in self.scopes.into_iter().zip(self.sales) {
            let units: Vec<_> = sales.lock().unwrap().iter().map(|sale| sale.value).collect();
            assert_eq!(units.iter().collect::<BTreeSet<_>>().len(), units.len(), "a unit was sold twice");
            let (sold, free) = (units.len() as u64, STOCK - units.len() as u64);
            eventually("the books to balance", async || {
                let report = auditor.item_report(scope, ITEM).await.ok().flatten();
                report.is_some_and(|it| (it.sold, it.free, it.held, it.alarms.len()) == (sold, free, 0, 0))
            })
            .await;
            total += sold as i64;
        }
        until_count(&auditor, self.home, "sold", total).await;
    }
}
