//! Devices that share a name or a tag.

use std::time::{Duration, SystemTime};

use seamline_core::{DeviceId, Identity, Scope};
use seamline_device::{Device, Options};
use seamline_link::{Authority, Token};
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn a_second_batch_of_tokens_goes_on_numbering() {
    let cluster = Cluster::configure(3).await;
    let names = async |home: &str| {
        let arguments = format!("--cluster . --home {home} --name bar --role member --count 2");
        let tokens = output_of(&mut cluster.command("token", &arguments)).await;
        Vec::from_iter(tokens.lines().map(|it| it.parse::<Token>().unwrap().identity().name.clone()))
    };
    assert_eq!(names("north").await, ["bar-1", "bar-2"]);
    assert_eq!(names("north").await, ["bar-3", "bar-4"]);
    assert_eq!(names("south").await, ["bar-1", "bar-2"]);
}

#[tokio::test]
async fn tills_of_one_name_have_a_cash_up_each_whoever_asks() {
    let roles = format!("{SHIPPED_ROLES}\n[role.accountant]\nread = [\"@home:ledger/\"]\n");
    let cluster = Cluster::start_with(3, &roles).await;
    let mut sums = Vec::new();
    for (folder, price) in [("old", 6), ("new", 7)] {
        let token = cluster.token_as("bar", north(), "till").await;
        sums.push((format!("bar~{}", token.identity().device.tag()), price));
        let mut till = Staff::with_token(&cluster, folder, &token.to_string()).await;
        till.sell(folder, &[json!({ "item": "beer", "price": price, "unlimited": true })]).await;
        till.sync().await;
    }
    sums.sort();
    let lines = Vec::from_iter(sums.iter().map(|(till, taken)| json!({ "till": till, "taken": taken })));
    for role in ["supervisor", "accountant"] {
        let mut reader = Staff::join_as(&cluster, role, north(), role).await;
        let request = json!({ "op": "takings", "day": "fri", "site": "north" });
        assert_has(&reader.until(request, json!({ "total": 13 })).await["takings"], json!(lines));
    }
    let export = output_of(&mut cluster.command("export", "north --cluster . --ledger - --format csv")).await;
    assert!(sums.iter().all(|(till, _)| export.contains(till)), "{export}");
}

/// What another copy of the directory may draw: a token for another device with the same tag.
async fn twin_of(cluster: &Cluster, first: &Identity, home: Scope) -> Token {
    let device = DeviceId(first.device.0 % 62_u64.pow(6));
    let twin = Identity { device, name: "twin".into(), home, ..first.clone() };
    let authority = Authority::from_pem(&cluster.secret("authority.pem")).unwrap();
    let topology = cluster.device("guide", home).await.topology().unwrap();
    authority.token_for(&topology, twin, SystemTime::now() + Duration::from_secs(3600)).unwrap()
}

/// A cluster whose two sites cannot hear each other, and a token for each, with one tag.
async fn sites_out_of_touch() -> (Cluster, [Token; 2]) {
    let cluster = Cluster::start(6).await;
    let tokens = part_with_twins(&cluster, "member").await;
    (cluster, tokens)
}

async fn part_with_twins(cluster: &Cluster, role: &str) -> [Token; 2] {
    let first = cluster.token_as("first", north(), role).await;
    let twin = twin_of(cluster, first.identity(), south()).await;
    assert!(!cluster.alarms().await.contains("Shared Tag"));
    cluster.set_linked(&[1, 2, 3], &[4, 5, 6], false);
    [first, twin]
}

#[tokio::test]
async fn two_devices_with_one_tag_raise_an_alarm_until_one_is_revoked() {
    let (cluster, [first, twin]) = sites_out_of_touch().await;
    let _twins = [cluster.bare_device("first", first).await, cluster.bare_device("twin", twin).await];
    cluster.set_linked(&[1, 2, 3], &[4, 5, 6], true);
    let names_both =
        |line: &str| ["Shared Tag", "north/first", "south/twin"].iter().all(|it| line.contains(it));
    eventually("the alarm", async || cluster.alarms().await.lines().any(names_both)).await;
    cluster.order("revoke south/twin").await;
    assert!(!cluster.alarms().await.contains("Shared Tag"));
}

/// Each twin would take the other's sale or scan for a repeat of its own.
#[tokio::test]
async fn a_site_enrols_only_one_device_with_a_tag() {
    let cluster = Cluster::start(3).await;
    let first = cluster.token_as("first", north(), "operator").await;
    let twin = twin_of(&cluster, first.identity(), north()).await;
    let open = |name, token| Device::open(Options::new(cluster.path(name)).token(token));
    let (first, twin) = tokio::join!(open("first", first), open("twin", twin));
    let refusals = Vec::from_iter([first, twin].into_iter().filter_map(Result::err));
    assert!(matches!(&refusals[..], [one] if one.to_string().contains("ask for a new one")), "{refusals:?}");
}

#[tokio::test]
async fn twins_of_two_sites_keep_their_sales_and_neither_is_blamed() {
    let cluster = Cluster::start(6).await;
    let mut desk = Staff::open_shop_with(&cluster, "desk", north(), false).await;
    let [first, twin] = part_with_twins(&cluster, "operator").await;
    let first = Staff::with_token(&cluster, "north-till", &first.to_string()).await;
    let twin = Staff::with_token(&cluster, "south-till", &twin.to_string()).await;
    cluster.set_linked(&[1, 2, 3], &[4, 5, 6], true);
    for (site, mut till, price) in [("north", first, 6), ("south", twin, 7)] {
        let pass = json!({ "scope": "tour", "item": "shirt", "admits": true, "price": price });
        let sell = json!({ "op": "sell", "sale": format!("{site}/fri/main/1"), "gate_site": "north", "lines": [pass] });
        till.until(sell, json!({ "outcome": "confirmed" })).await;
        till.sync().await;
    }
    for (site, price) in [("north", 6), ("south", 7)] {
        desk.until(json!({ "op": "takings", "day": "fri", "site": site }), json!({ "total": price })).await;
    }
    // The audit has been through both sales once it has found this later one.
    desk.sell_arena_as_unlimited("careless", false).await;
    eventually("the true alarm", async || cluster.alarms().await.contains("Without Stock: desk")).await;
    let alarms = cluster.alarms().await;
    assert_eq!(alarms.matches("Without Stock").count(), 1, "{alarms}");
}

/// K56.
#[tokio::test]
async fn two_sites_enrol_only_one_device_with_a_tag() {
    let cluster = Cluster::start(6).await;
    let first = cluster.device("first", north()).await;
    receipt(&bump(&first, tour(), "sold").await).await;
    let twin = twin_of(&cluster, first.identity(), south()).await;
    for host in [4, 5, 6] {
        let reader = cluster.device_at(&format!("reader-{host}"), south(), host).await;
        reader.watch(tour(), "sold").unwrap();
        eventually("word of the first", async || {
            reader.read(|it| it.count(tour(), "sold")).is_ok_and(|it| it == 1)
        })
        .await;
    }
    let outcome = RawDevice::enrol(&twin, &seamline_link::DeviceKey::generate()).await;
    assert!(outcome.is_err(), "two devices have one tag");
}

/// What is left of K56.
#[tokio::test]
#[should_panic(expected = "two devices have one tag")]
async fn so_do_two_sites_that_are_out_of_touch() {
    let (cluster, [first, twin]) = sites_out_of_touch().await;
    cluster.bare_device("first", first).await.sync().await.unwrap();
    let outcome = RawDevice::enrol(&twin, &seamline_link::DeviceKey::generate()).await;
    assert!(outcome.is_err(), "two devices have one tag");
}
