//! Reports that hosts work out, so that a device need not fetch all that they are about.

use std::ops::Range;

use seamline_core::rights::{CLOSED_PREFIX, Return, Right, StockChange, Supply};
use seamline_core::{Edit, Op};
use seamline_device::{Device, Need};
use seamline_tickets::{Money, Offer, Sale, Search, Takings, Till};

use crate::harness::*;

/// Sells a beer to each of some numbered guests, for as much as its number. It does not wait for a server.
async fn sell_beers(till: &Device, guests: Range<i64>) {
    for guests in Vec::from_iter(guests).chunks(200) {
        let commit = till.transact(|transaction| {
            guests.iter().try_for_each(|&guest| {
                let beer = Offer::new(Need::count(north(), "beer", 1), Money(guest)).unlimited();
                let customer = [("name".to_owned(), format!("Zoë Guest-{guest}."))].into();
                let sale = Sale { customer, ..Sale::new(sale(&guest.to_string()).parse().unwrap(), [beer]) };
                sale.write(transaction, till.identity(), Vec::new()).map(drop)
            })
        });
        commit.await.unwrap();
    }
}

async fn assert_books(desk: &Device, guests: i64) {
    let takings = in_time("takings", Takings::of_site(desk, north(), "fri".parse().unwrap())).await.unwrap();
    assert_eq!(takings.total(), Money((0..guests).sum()));
    let desk = Till::new(desk.clone());
    let find = async |text: String| {
        let found =
            in_time("a search", desk.find_orders(&Search { text, site: Some(north()), ..Search::default() }))
                .await
                .unwrap();
        (found.orders.len(), found.more)
    };
    assert_eq!(find(format!("ZOE guest-{}.", guests - 1)).await, (1, false));
    assert_eq!(find(format!("guest-{guests}.")).await, (0, false));
    assert_eq!(find("guest-9".into()).await, (20, true));
}

/// Fetching either book would take the far desk several minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn takings_and_searches_cross_a_thin_link_and_keep_up_with_the_books() {
    let mut cluster = Cluster::start(6).await;
    let open = async |name, home| cluster.bare_device(name, cluster.token(name, home).await).await;
    cluster.limit_downlink("desk", 8_000);
    let (till, desk) = (open("till", north()).await, open("desk", south()).await);
    for (guests, is_host_lost) in [(0..12_000, false), (12_000..12_001, false), (12_001..12_700, true)] {
        sell_beers(&till, guests.clone()).await;
        assert_books(&till, guests.end).await;
        bump(&till, tour(), &guests.end.to_string()).await;
        eventually("the far site to hear", async || {
            desk.fetch(tour(), &[&guests.end.to_string()], &[]).await.is_ok_and(|it| !it.entries.is_empty())
        })
        .await;
        if is_host_lost {
            cluster.kill(1).await;
        }
        assert_books(&desk, guests.end).await;
    }
}

#[tokio::test]
async fn a_second_use_of_a_right_is_reported_although_its_loan_has_closed() {
    let cluster = Cluster::start(3).await;
    let office = cluster.operator("office", north()).await;
    stock_up(&office, north()).await;
    let thief = RawDevice::join(&cluster, north()).await;
    let Right { grant, units, .. } = thief.right_to_shirts(&cluster, &office, 2).await;
    let spend = |units| Edit { scope: north(), key: grant.right_key(), op: Op::Spend(units, Vec::new()) };
    let closing = Return::new(grant.clone(), Default::default(), true).edit();
    thief.upload(&cluster, 1, thief.with_seals(&cluster, vec![closing, spend(units.clone())])).await.unwrap();
    eventually("the loan to close", async || {
        !office.fetch(north(), &[], &[CLOSED_PREFIX]).await.unwrap().entries.is_empty()
    })
    .await;
    let alarms = async || office.item_report(north(), "shirt").await.unwrap().unwrap().alarms;
    assert_eq!(alarms().await, []);

    thief.upload_at(&cluster, 1, 2, thief.with_seals(&cluster, vec![spend(units.lowest(1))])).await.unwrap();
    eventually("the alarm", async || !alarms().await.is_empty()).await;
    assert_eq!(alarms().await[0].units, units.lowest(1));
    for touched_only in [false, true] {
        assert_eq!(office.stock_report(north(), touched_only).await.unwrap()[0].alarms, alarms().await);
    }
}

/// Fetching the listings would take the desk several minutes.
#[tokio::test]
async fn the_few_items_of_the_root_that_have_sold_are_found_without_fetching_the_rest() {
    let cluster =
        Cluster::start_with(3, "[[scope]]\nname = 'keeper'\nhosts = [1, 2, 3]\nstock = true\n").await;
    let office = cluster.operator("office", north()).await;
    let items =
        (0..30_000).map(|number| (format!("poster-{number}"), StockChange::Create(Supply::Count(900))));
    stock_up(&office, tour()).await;
    office.change_stock_in_bulk(tour(), items, false, drop).await.unwrap();
    let till = cluster.device("till", south()).await;
    eventually("a sale", async || sell_shirt(&till, tour()).await.is_some()).await;
    cluster.limit_downlink("desk", 8_000);
    let desk = cluster.bare_device("desk", cluster.token_as("desk", north(), "operator").await).await;
    eventually("the sale to show", async || {
        let reports = desk.stock_report(tour(), true).await.unwrap();
        matches!(&reports[..], [it] if it.sold == 1 && Some(it) == desk.item_report(tour(), "shirt").await.unwrap().as_ref())
    })
    .await;
}
