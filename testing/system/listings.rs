//! What a till sells by: an item is unlimited or stocked and never both, and a listing that is not held is not taken for none.

use std::fs;

use seamline_api::show::merged;
use serde_json::{Value, json};

use crate::catalog::{import, sell, shop};
use crate::harness::*;

fn create(scope: &str, item: &str) -> Value {
    json!({ "op": "create_items", "scope": scope, "items": [{ "item": item, "count": 2 }] })
}

fn list_unlimited(scope: &str, item: &str) -> Value {
    json!({ "op": "set_item", "scope": scope, "item": item, "price": 10, "unlimited": true })
}

#[tokio::test]
async fn a_name_that_was_ever_unlimited_gets_no_stock() {
    let (cluster, mut office, _till) = shop().await;
    for scope in ["north", "tour"] {
        let item = json!({ "scope": scope, "item": "caf\u{e9}" });
        office.ask(list_unlimited(scope, "caf\u{e9}")).await;
        assert_eq!(office.error(create(scope, "cafe\u{301}")).await, "rejected");
        let limit = merged(json!({ "op": "set_item", "unlimited": false }), item.clone());
        assert_eq!(office.error(limit).await, "rejected");

        // A till that is offline still has the listing.
        office.ask(merged(json!({ "op": "delete_item" }), item)).await;
        office.ask(json!({ "op": "sync", "every_host": true })).await;
        assert_eq!(office.error(create(scope, "caf\u{e9}")).await, "rejected");
        let path = cluster.path("stocked.csv");
        fs::write(&path, format!("scope,item,stock,price\n{scope},caf\u{e9},2,1.00\n")).unwrap();
        assert_eq!(office.error(json!({ "op": "import", "path": path, "goods": true })).await, "bad_request");
        office.ask(list_unlimited(scope, "caf\u{e9}")).await;
    }
}

#[tokio::test]
async fn of_a_stock_and_an_unlimited_listing_at_once_just_one_is_made() {
    let (cluster, mut office, _till) = shop().await;
    fs::write(
        cluster.path("roles.toml"),
        "[role.lister]\nread = [\"*:\", \"*:$\"]\nwrite = [\"*:catalog/\"]\n[role.till]",
    )
    .unwrap();
    cluster.order("set-roles roles.toml").await;
    let mut lister = Staff::join_as(&cluster, "lister", north(), "lister").await;
    lister.ask(list_unlimited("north", "water")).await;
    for item in (0..10).map(|number| format!("cap{number}")) {
        let errors =
            tokio::join!(office.error(create("north", &item)), lister.error(list_unlimited("north", &item)));
        assert_ne!(errors.0.is_null(), errors.1.is_null(), "{errors:?}");
    }
}

#[tokio::test]
async fn a_host_that_is_cut_off_from_a_stock_does_not_let_its_item_become_unlimited() {
    let (cluster, mut office, _till) = shop().await;
    let mut lister = Staff::join(&cluster, "lister", north()).await;
    for (staff, server) in [(&mut office, 1), (&mut lister, 3)] {
        staff.go_offline(&cluster).await;
        staff.go_online(&cluster, &[server]).await;
    }
    cluster.set_linked(&[1, 2], &[3], false);
    office.until(create("north", "cap"), json!({})).await;
    let heal = async {
        // The answer must be the same whenever the split ends.
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        cluster.set_linked(&[1, 2], &[3], true);
    };
    let (code, ()) = tokio::join!(lister.error(list_unlimited("north", "cap")), heal);
    assert!(code == "rejected" || code == "unavailable", "{code}");
}

#[tokio::test]
async fn an_offline_till_refuses_an_unlimited_line_of_a_stocked_item_that_it_never_heard_of() {
    let (cluster, mut office, mut till) = shop().await;
    office.ask(create("north", "cap")).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    till.go_offline(&cluster).await;
    let lines = json!([{ "item": "cap", "count": 3, "price": 1, "unlimited": true }]);
    assert!(!till.error(sell("1", lines)).await.is_null(), "3 were sold of a stock of 2");
}

#[tokio::test]
async fn stock_outranks_a_line_or_a_listing_that_says_unlimited() {
    let (cluster, mut office, mut till) = shop().await;
    for item in ["cap", "hat"] {
        office.ask(create("north", item)).await;
    }
    // As a device of format 34 may, since it asks no seam.
    let edits =
        ["hat", "tea"].map(|item| json!({ "set": format!("catalog/{item} unlimited"), "value": "true" }));
    office.ask(json!({ "op": "commit", "edits": edits })).await;
    for staff in [&mut office, &mut till] {
        staff.ask(json!({ "op": "sync", "every_host": true })).await;
    }
    let careless = sell("cap", json!([{ "item": "cap", "price": 1, "unlimited": true }]));
    assert_eq!(till.error(careless.clone()).await, "bad_request");
    assert_eq!(office.error(create("north", "tea")).await, "rejected");
    till.sell("hats", &[json!({ "item": "hat", "count": 2, "price": 1 })]).await;
    assert_eq!(till.ask(sell("third", json!([{ "item": "hat", "price": 1 }]))).await["outcome"], "refused");

    till.until(json!({ "op": "hold", "item": "cap" }), json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    assert_eq!(till.error(careless).await, "bad_request");
    till.sell("water", &[json!({ "item": "water", "price": 1, "unlimited": true })]).await;
}

#[tokio::test]
async fn another_sites_pass_sells_as_listed_also_offline() {
    let (cluster, mut office, _till) = shop().await;
    import(&cluster, "scope,item,stock,price,days\nsouth,pass,10,120.00,fri sat\n").await;
    office.ask(json!({ "op": "sync", "every_host": true })).await;
    let pass = json!({ "scope": "south", "item": "pass", "price": 12000 });
    let as_listed = json!({ "lines": [{ "admits": true, "days": ["fri", "sat"] }] });
    assert_has(&office.sell("1", std::slice::from_ref(&pass)).await, as_listed.clone());

    office
        .until(
            json!({ "op": "hold", "scope": "south", "item": "pass", "count": 4 }),
            json!({ "outcome": "held" }),
        )
        .await;
    office.go_offline(&cluster).await;
    for request in [
        sell("sold", json!([{ "scope": "south", "item": "pass" }])),
        json!({ "op": "reserve", "sale": sale("reserved"), "lines": [pass] }),
        json!({ "op": "upgrade", "sale": sale("1"), "to": pass }),
    ] {
        assert_has(&office.ask(request).await, as_listed.clone());
    }
    let not_held = json!([{ "scope": "south", "item": "cap", "price": 1 }]);
    assert_has(&office.ask(sell("2", not_held)).await, json!({ "reason": "offline" }));
    assert_has(&office.sell("2", &[merged(pass, json!({ "days": ["fri", "sat"] }))]).await, as_listed);
    office.sell("3", &[json!({ "scope": "south", "item": "tea", "price": 3, "unlimited": true })]).await;
}

#[tokio::test]
async fn no_unwatch_takes_the_catalog_from_a_till() {
    let (cluster, _office, mut till) = shop().await;
    till.until(json!({ "op": "hold", "item": "pass" }), json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    till.ask(json!({ "op": "unwatch", "prefix": "catalog/" })).await;
    till.stop().await;

    // An app may tidy its shapes before it makes its till.
    let options = seamline_device::Options {
        is_offline: true,
        ..seamline_device::Options::new(cluster.path("till")).witness(cluster.path("till.witness"))
    };
    let device = seamline_device::Device::open(options).await.unwrap();
    for shape in device.shapes().unwrap() {
        device.unwatch(shape.scope, &shape.prefix).unwrap();
    }
    device.close().await;

    let mut till = Staff::reopen(&cluster, "till").await;
    let lines = json!([{ "item": "pass" }, { "scope": "tour", "item": "beer" }]);
    assert_has(
        &till.ask(sell("1", lines)).await,
        json!({ "total": 12500, "lines": [{ "admits": true }, {}] }),
    );
}

#[tokio::test]
async fn an_import_beats_an_earlier_price_that_it_could_not_see() {
    let (cluster, mut office, mut till) = shop().await;
    office.go_offline(&cluster).await;
    office.ask(json!({ "op": "commit", "edits": [{ "set": "catalog/pass price", "value": "1000" }] })).await;
    import(&cluster, "scope,item,stock,price\nnorth,pass,10,120.00\n").await;
    office.go_online(&cluster, &[1, 2, 3]).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    assert_eq!(till.sell("1", &[json!({ "item": "pass" })]).await["total"], 12000);
}

#[tokio::test]
async fn an_import_works_after_the_importers_certificate_has_expired() {
    let cluster = Cluster::start(3).await;
    cluster.order("certificate-life 10").await;
    import(&cluster, "scope,item,stock\nnorth,shirt,5\n").await;
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    import(&cluster, "scope,item,stock\nnorth,cap,5\n").await;
    Staff::join(&cluster, "office", north()).await.until_stock("north", "cap", json!({ "stock": 5 })).await;
}

#[tokio::test]
async fn an_offline_till_sells_no_item_of_create_item_as_unlimited() {
    let (cluster, _office, mut till) = shop().await;
    let operator = cluster.operator("rust", north()).await;
    operator.create_item(north(), "scarf", seamline_device::Supply::Count(2)).await.unwrap();
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    till.ask(json!({ "op": "set_offline", "offline": true })).await;
    let line = json!({ "item": "scarf", "count": 3, "price": 900, "unlimited": true });
    let answer = till.error(sell("1", json!([line]))).await;
    assert_eq!(answer, "bad_request");
}
