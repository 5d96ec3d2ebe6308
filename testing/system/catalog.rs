//! The catalog: prices and kinds from the store, closing, and deleting.

use std::fs;

use seamline_api::show::merged;
use serde_json::{Value, json};

use crate::harness::*;

const FILE: &str = "scope,item,stock,seats,title,price,admits,days
north,pass,10,,Weekend Pass,£120.00,,fri sat
north,hall,,A1-A2|B1,Main Hall,45.00,,
tour,beer,unlimited,,Beer,5.00,no,
tour,cup-return,Unlimited,,Cup back,-2.00,,
";

pub async fn shop() -> (Cluster, Staff, Staff) {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    import(&cluster, FILE).await;
    let office = Staff::join(&cluster, "office", north()).await;
    let mut till = Staff::join_as(&cluster, "till", north(), "till").await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    (cluster, office, till)
}

pub async fn import(cluster: &Cluster, text: &str) {
    fs::write(cluster.path("catalog.csv"), text).unwrap();
    output_of(&mut cluster.command("import", "catalog.csv --goods --cluster .")).await;
}

pub fn sell(id: &str, lines: Value) -> Value {
    Value::from_iter([("op", "sell".into()), ("sale", sale(id).into()), ("lines", lines)])
}

fn refused(reason: &str) -> Value {
    json!({ "outcome": "refused", "reason": reason })
}

/// Returns once every host has the change.
pub async fn set(office: &mut Staff, change: Value) {
    office.ask(merged(json!({ "op": "set_item" }), change)).await;
    office.ask(json!({ "op": "sync", "every_host": true })).await;
}

#[tokio::test]
async fn an_offline_till_sells_by_the_imported_catalog_and_a_new_price_reaches_it() {
    let (cluster, mut office, mut till) = shop().await;
    till.until(json!({ "op": "hold", "item": "pass", "count": 2 }), json!({ "outcome": "held" })).await;
    till.go_offline(&cluster).await;
    let mut till = till.restart(&cluster, || {}).await;
    let listed =
        json!([{ "title": "Main Hall" }, { "price": 12000 }, { "unlimited": true }, { "price": -200 }]);
    assert_has(&till.ask(json!({ "op": "catalog" })).await, json!({ "items": listed }));
    let bar = ["beer", "cup-return"].map(|item| json!({ "scope": "tour", "item": item }));
    assert_eq!(till.sell("1", &bar).await["total"], 300);
    let pass = json!({ "total": 12000, "lines": [{ "admits": true, "days": ["fri", "sat"] }] });
    assert_has(&till.sell("2", &[json!({ "item": "pass" })]).await, pass);

    set(&mut office, json!({ "item": "hall", "closed": true })).await;
    import(&cluster, &FILE.replace("120.00", "99.50")).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    let listed = json!([{ "closed": true }, { "price": 9950, "title": "Weekend Pass" }]);
    till.until(json!({ "op": "catalog", "scope": "north" }), json!({ "items": listed })).await;
    assert_eq!(till.sell("3", &[json!({ "item": "pass" })]).await["total"], 9950);
    office.until(json!({ "op": "takings", "site": "north", "day": "fri" }), json!({ "total": 22250 })).await;
    assert_eq!(office.ask(json!({ "op": "refund", "sale": sale("1") })).await["total"], 300);
    assert!(cluster.alarms().await.starts_with("Alarms: 0"));
}

#[tokio::test]
async fn only_a_role_that_says_so_departs_from_the_catalogs_price_and_none_from_its_kind() {
    let (cluster, mut office, mut till) = shop().await;
    let mut desk = Staff::join_as(&cluster, "desk", north(), "supervisor").await;
    desk.sync().await;
    let (cheap, discount) = (
        json!({ "item": "pass", "price": 100 }),
        json!({ "item": "goodwill", "unlimited": true, "price": -30 }),
    );
    for line in [&cheap, &discount] {
        assert_eq!(till.error(sell("1", json!([line]))).await, "rejected");
    }
    assert_eq!(desk.sell("2", &[cheap, discount]).await["total"], 70);
    till.sell("1", &[json!({ "item": "pass", "price": 12000, "days": ["sat", "fri"] })]).await;
    for line in [
        json!({ "item": "pass", "unlimited": true }),
        json!({ "item": "pass", "admits": false }),
        json!({ "item": "pass", "days": ["sun"] }),
        json!({ "item": "pass", "price": -1 }),
        json!({ "item": "pass", "price": null }),
        json!({ "item": "tip", "unlimited": true }),
        json!({ "item": "bribe", "unlimited": true, "price": -1, "admits": true }),
        json!({ "item": "jackpot", "unlimited": true, "price": i64::MIN }),
    ] {
        assert_eq!(desk.error(sell("3", json!([line]))).await, "bad_request", "{line}");
    }
    for (change, code) in [
        (json!({ "item": "pas", "closed": true }), "not_found"),
        (json!({ "item": "pass", "unlimited": true }), "rejected"),
        (json!({ "item": "pass", "price": -5 }), "bad_request"),
        (json!({ "item": "pass", "prize": 5 }), "bad_request"),
        (json!({ "item": "pass closed", "unlimited": true }), "bad_request"),
        (json!({ "item": "pass", "title": "x".repeat(257) }), "bad_request"),
    ] {
        assert_eq!(office.error(merged(json!({ "op": "set_item" }), change.clone())).await, code, "{change}");
    }
    assert_eq!(desk.error(json!({ "op": "set_item", "item": "pass", "price": 1 })).await, "rejected");
}

#[tokio::test]
async fn a_closed_item_stays_closed_after_a_refund_even_for_a_till_that_cannot_read_the_catalog() {
    let (cluster, mut office, mut till) = shop().await;
    let pass = json!([{ "item": "pass", "price": 12000 }]);
    till.until(json!({ "op": "hold", "item": "pass", "count": 2 }), json!({ "outcome": "held" })).await;
    till.ask(sell("1", pass.clone())).await;
    till.sync().await;
    fs::write(cluster.path("roles.toml"), "[role.blind]\nwrite = [\"@home:\"]\nsell = [\"@home:\"]").unwrap();
    cluster.order("set-roles roles.toml").await;
    let mut blind = Staff::join_as(&cluster, "blind", north(), "blind").await;

    set(&mut office, json!({ "item": "pass", "closed": true })).await;
    set(&mut office, json!({ "scope": "tour", "item": "beer", "closed": true })).await;
    office.until(json!({ "op": "refund", "sale": sale("1") }), json!({ "total": 12000 })).await;
    office.until_stock("north", "pass", json!({ "free": 9 })).await;
    till.ask(json!({ "op": "sync", "every_host": true })).await;
    assert_has(&till.ask(sell("2", pass.clone())).await, refused("closed"));
    assert_has(&till.ask(sell("2", json!([{ "scope": "tour", "item": "beer" }]))).await, refused("closed"));
    assert_eq!(till.whole_error(sell("1", pass.clone())).await["state"], "confirmed");
    blind.until(sell("3", pass.clone()), refused("closed")).await;

    set(&mut office, json!({ "item": "pass", "closed": false })).await;
    till.until(sell("2", pass.clone()), json!({ "outcome": "confirmed" })).await;
    blind.until(sell("3", pass), json!({ "outcome": "confirmed" })).await;
}

#[tokio::test]
async fn an_item_that_is_lent_on_demand_is_not_lent_ahead() {
    let cluster = Cluster::start(3).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    for scope in ["north", "tour"] {
        let poster = json!({ "scope": scope, "item": "poster" });
        let items = json!([{ "item": "poster", "count": 2000 }]);
        office.until(json!({ "op": "create_items", "scope": scope, "items": items }), json!({})).await;
        set(&mut office, merged(json!({ "on_demand": true, "price": 5 }), poster.clone())).await;
        for id in 0..4 {
            office.sell(&format!("{scope}{id}"), std::slice::from_ref(&poster)).await;
        }
        let forecast = json!({ "op": "prepare", "items": [merged(json!({ "per_hour": 50 }), poster.clone())], "hours": 1 });
        assert_has(&office.ask(forecast).await, json!({ "items": [{ "held": 0 }] }));
        office.until(merged(json!({ "op": "hold" }), poster), refused("none_now")).await;
        office.until_stock(scope, "poster", json!({ "sold": 4, "free": 1996 })).await;
    }
}

#[tokio::test]
async fn an_item_that_never_sold_is_deleted_and_imported_again_whoever_keeps_it() {
    let depot = "[[scope]]\nname = \"depot\"\nhosts = [1, 2, 3]\nstock = true";
    for (scope, tables) in [("north", ""), ("tour", ""), ("tour", depot)] {
        let cluster = Cluster::start_with(3, tables).await;
        let file = |seats, caps| {
            format!("scope,item,stock,seats,price\n{scope},hall,,{seats},1.00\n{scope},cap,{caps},,2.00")
        };
        import(&cluster, &file("A1 A2 B1", 5000)).await;
        let mut office = Staff::join(&cluster, "office", north()).await;
        let about = |op: &str, item: &str| json!({ "op": op, "scope": scope, "item": item });
        for item in ["hall", "cap", "hall"] {
            office.ask(about("delete_item", item)).await;
        }
        assert_eq!(office.error(about("delete_item", "hat")).await, "not_found");
        for op in ["stock", "items", "catalog"] {
            office.until(json!({ "op": op, "scope": scope }), json!({ "items": [] })).await;
        }
        office
            .until(sell("1", json!([{ "scope": scope, "item": "cap", "price": 1 }])), refused("unknown_item"))
            .await;

        for _ in 0..2 {
            import(&cluster, &file("A1|A2 B1", 500)).await;
        }
        office.ask(json!({ "op": "sync", "every_host": true })).await;
        let lines = [
            json!({ "scope": scope, "item": "hall", "together": 2 }),
            json!({ "scope": scope, "item": "cap" }),
        ];
        assert_has(
            &office.sell("1", &lines).await,
            json!({ "total": 400, "lines": [{ "seats": ["A2", "B1"] }, {}] }),
        );
        office.until_stock(scope, "cap", json!({ "stock": 500, "sold": 1, "free": 499 })).await;
        let rows = json!([[{ "label": "A1", "state": "free" }], [{ "state": "taken" }, { "label": "B1" }]]);
        office.until(about("seat_map", "hall"), json!({ "rows": rows })).await;
        assert_eq!(office.error(about("delete_item", "hall")).await, "rejected");
        office.sell("2", &[json!({ "scope": scope, "item": "hall", "seats": ["A1"] })]).await;
        office.sync().await;
        assert!(cluster.alarms().await.starts_with("Alarms: 0"));
    }
}

#[tokio::test]
async fn the_gateway_lists_items_in_pages_and_draws_a_seat_map() {
    let (cluster, _office, mut till) = shop().await;
    let more = String::from_iter(
        (0..250).map(|n| format!("north,z{n},{}\n", if n % 2 == 0 { "3" } else { "unlimited" })),
    );
    import(&cluster, &format!("scope,item,stock\n{more}")).await;
    let (_gateway, shop) = Gateway::start(&cluster).await;
    let sold = shop
        .post("/v1/sales", "1", &json!({ "sale": sale("1"), "lines": [{ "item": "hall", "seats": ["A2"] }] }))
        .await;
    assert_eq!(sold.body["total"], 4500);
    till.until(json!({ "op": "hold", "item": "hall", "seats": ["B1"] }), json!({ "outcome": "held" })).await;
    let rows = json!([[{ "label": "A1", "state": "free" }, { "state": "taken" }], [{ "label": "B1", "state": "held" }]]);
    eventually("the map", async || has(&shop.get("/v1/seats?item=hall").await.body["rows"], &rows)).await;
    assert_eq!(shop.get("/v1/seats?item=attic").await.error(), (404, "not_found"));

    let (mut items, mut page) = (Vec::new(), shop.get("/v1/items").await.body);
    loop {
        items.extend(page["items"].as_array().unwrap().clone());
        let Some(next) = page["next"].as_str() else { break };
        page = shop.get(&format!("/v1/items?after={next}")).await.body;
    }
    assert_eq!(items.len(), 252);
    assert!(items.is_sorted_by(|one, next| one["item"].as_str() < next["item"].as_str()));
    assert_has(
        &items[0],
        json!({ "item": "hall", "title": "Main Hall", "price": 4500, "seated": true, "stock": 3, "free": 1 }),
    );

    let close = json!({ "item": "hall", "closed": true });
    assert_eq!(shop.post("/v1/items", "2", &close).await.error(), (422, "rejected"));
    let roles = fs::read_to_string(cluster.path("roles.toml")).unwrap();
    let roles = roles.replace(
        "write = [\"@home:gateway/\"",
        "change_stock = true\nwrite = [\"*:catalog/\", \"@home:gateway/\"",
    );
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;
    eventually("the wider role", async || shop.post("/v1/items", "2", &close).await.status == 200).await;
    let answer =
        shop.post("/v1/sales", "3", &json!({ "sale": sale("3"), "lines": [{ "item": "hall" }] })).await;
    assert_has(&answer.body, refused("closed"));
    assert_eq!(shop.post("/v1/items/deletions", "4", &json!({ "item": "pass" })).await.status, 200);
    eventually("the deletion", async || shop.get("/v1/stock?item=pass").await.status == 404).await;
}
