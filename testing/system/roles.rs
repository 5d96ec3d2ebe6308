//! A device does only what its role allows, with the library or without it.

use std::fs;
use std::time::Duration;

use seamline_core::limits::CONNECTIONS_MAX;
use seamline_core::protocol::{Goodbye, Read, ReadError, RequestId, ShapeId, ToDevice, ToServer};
use seamline_core::rights::{Claim, ClaimId, Refusal, Return, Right, StockRequest, Want};
use seamline_core::{Edit, Op, Scope, Shape, codec};
use seamline_device::{Device, Error, Expect, Forbidden, Forecast, Need, StockError, Supply};

use crate::harness::*;

const WAIT: Duration = Duration::from_secs(30);
const CLERK: &str = r#"
    [role.clerk]
    read = ["@home:desk/", "@home:shelf/"]
    write = ["@home:desk/", "@home:shelf/", "@home:sold"]
    sell = ["@home:"]
    units_max = 10
    hold_max = 10
"#;

async fn set_roles(cluster: &Cluster, roles: &str) {
    fs::write(cluster.path("roles.toml"), roles).unwrap();
    cluster.order("set-roles roles.toml").await;
}

fn claim(id: u64, scope: Scope, count: u64) -> Claim {
    Claim { for_later: true, ..Claim::new(ClaimId(id), scope, "shirt", Want::Count(count)) }
}

async fn refusals(session: &mut RawSession<ToServer>, claims: Vec<Claim>) -> Vec<(ClaimId, Refusal)> {
    let answer = session.ask(ToServer::Claims(claims), |answer| matches!(answer, ToDevice::Refused(_))).await;
    let ToDevice::Refused(refusals) = answer else { unreachable!("that is what was waited for") };
    refusals
}

/// Has a device hold two shirts of a scope and sell one of them, and returns its right.
async fn half_sold_right(holder: &Device, scope: Scope) -> Right {
    hold_shirts(holder, scope, 2).await;
    sell_held_shirt(holder, scope).await;
    in_time("a cut", holder.sync()).await.unwrap();
    let rights = holder.fetch(north(), &[], &[&Right::prefix(holder.holder())]).await.unwrap().entries;
    let mut rights = rights.iter().filter_map(|entry| codec::decode::<Right>(entry.row.value()?).ok());
    rights.find(|right| right.grant.scope == scope).unwrap()
}

#[tokio::test]
async fn the_library_refuses_what_the_role_forbids_before_saving_it() {
    let cluster = Cluster::start_with(3, CLERK).await;
    let office = cluster.operator("office", north()).await;
    tokio::join!(stock_up(&office, north()), stock_up(&office, tour()));
    let clerk = cluster.device_as("clerk", north(), "clerk").await;

    let is_forbidden = |error: Option<Error>| matches!(error, Some(Error::Forbidden(_)));
    assert!(is_forbidden(clerk.watch(north(), "").err()));
    assert!(is_forbidden(clerk.fetch(south(), &["desk/a"], &[]).await.err()));
    assert!(is_forbidden(clerk.transact(|tx| tx.add(north(), "safe/cash", 1)).await.err()));
    let stocked = clerk.create_item(north(), "cap", Supply::Count(1)).await;
    assert_eq!(stocked, Err(Error::Stock(StockError::NotAnOperator)));
    let refused = clerk.hold(Need::count(tour(), "shirt", 1), WAIT).await.unwrap().unwrap_err();
    assert_eq!(refused.reason, Refusal::NotAllowed);
    assert_eq!(clerk.status().unwrap().outbox_groups, 0);

    hold_shirts(&clerk, north(), 1).await;
    let spend = sell_held_shirt(&clerk, north()).await.value;
    let refund = clerk.transact(|tx| {
        tx.refund(&spend);
        Ok::<_, Error>(())
    });
    assert!(matches!(refund.await, Err(Error::Forbidden(Forbidden::Refund(_)))));
    assert_fails(&mut cluster.command("token", "--cluster . --home north --name x --role chef"), "no role")
        .await;
}

#[tokio::test]
async fn a_server_refuses_what_the_role_forbids_and_nothing_changes() {
    let cluster = Cluster::start_with(3, CLERK).await;
    let raw = RawDevice::join_as(&cluster, north(), "clerk").await;
    for outside in [add(north(), "safe/cash"), add(south(), "desk/a"), add(tour(), "desk/a")] {
        let reason = raw.upload(&cluster, 1, vec![add(north(), "sold"), outside]).await.unwrap_err();
        assert!(reason.contains("the role clerk may not write"), "{reason}");
    }
    for prefix in ["", "desk", "$right/", "$device/"] {
        let mut session = raw.welcomed(&cluster, 1).await;
        let watch = ToServer::Watch(ShapeId(0), Shape::new(north(), prefix), Duration::ZERO);
        session.sender.send(&watch).await.unwrap();
        assert!(matches!(session.goodbye().await, Goodbye::Rejected(why) if why.contains("may not read")));
    }

    let mut session = raw.welcomed(&cluster, 1).await;
    let read =
        Read { scope: north(), keys: vec!["desk/a".into()], prefixes: vec!["safe/".into()], after: None };
    let answer = session.ask(ToServer::Read(RequestId(1), read), |it| matches!(it, ToDevice::Read(..))).await;
    assert!(matches!(answer, ToDevice::Read(_, Err(ReadError::Forbidden(_)))), "{answer:?}");
    let request =
        StockRequest { id: RequestId(2), scope: north(), changes: Vec::new(), dry_run: false, key: None };
    let answer = session.ask(ToServer::Stock(request), |it| matches!(it, ToDevice::Stock(..))).await;
    assert_eq!(answer, ToDevice::Stock(RequestId(2), Err(StockError::NotAnOperator)));
    assert_eq!(refusals(&mut session, vec![claim(1, tour(), 1)]).await, [(ClaimId(1), Refusal::NotAllowed)]);

    let inspector = cluster.device_at("inspector", north(), 1).await;
    in_time("a cut", inspector.sync()).await.unwrap();
    assert_eq!(count(&inspector, north(), "sold"), 0);
}

#[tokio::test]
async fn nobody_can_spend_free_or_close_the_unsold_rights_of_another() {
    let cluster = Cluster::start(3).await;
    let holder = cluster.operator("holder", north()).await;
    // The site's seam can see what is sold. The root's has to ask.
    for scope in [north(), tour()] {
        stock_up(&holder, scope).await;
        let Right { grant, units, .. } = half_sold_right(&holder, scope).await;
        let before = holder.item_report(scope, "shirt").await.unwrap().unwrap();
        let raw = RawDevice::join(&cluster, north()).await;
        let using = |key: String, op| Edit { scope: north(), key, op };
        let giving_back = Return::new(grant.clone(), units.clone(), true);
        let cases = [
            (vec![using(grant.right_key(), Op::Spend(units.clone(), Vec::new()))], "never granted"),
            (
                vec![using(
                    format!("{}0/north/1", Right::prefix_of_device(raw.id)),
                    Op::Spend(units.clone(), Vec::new()),
                )],
                "never granted",
            ),
            (vec![using("$right/made/up/1".into(), Op::Spend(units.clone(), Vec::new()))], "never granted"),
            (
                vec![giving_back.edit(), using(grant.right_key(), Op::HandBack(units.clone()))],
                "never granted",
            ),
            (vec![giving_back.edit()], "cannot be edited that way"),
            (vec![giving_back.refund_edit()], "cannot be edited that way"),
            (vec![Return::new(grant.clone(), Default::default(), true).edit()], "cannot be edited that way"),
        ];
        for (edits, expected) in cases {
            let reason = raw.upload(&cluster, 1, edits).await.unwrap_err();
            assert!(reason.contains(expected), "{reason}");
        }
        assert_eq!(holder.item_report(scope, "shirt").await.unwrap().unwrap(), before);

        raw.upload(&cluster, 1, vec![Return::new(grant, units, false).refund_edit()]).await.unwrap();
        let report = async || holder.item_report(scope, "shirt").await.unwrap().unwrap();
        eventually("the sold shirt to be freed", async || report().await.sold == 0).await;
        assert_eq!((report().await.free, report().await.held), (before.free + 1, before.held));
    }
}

#[tokio::test]
async fn what_was_saved_under_a_wider_role_is_still_delivered() {
    let cluster = Cluster::start(3).await;
    set_roles(&cluster, CLERK).await;
    let (away, online) = (
        cluster.device_as("away", north(), "clerk").await,
        cluster.device_as("online", north(), "clerk").await,
    );
    for device in [&away, &online] {
        device.watch(north(), "shelf/").unwrap();
        in_time("a first sync", device.held(north(), "shelf/")).await.unwrap();
    }
    cluster.let_reach(&away, &[]);
    set_roles(&cluster, &CLERK.replace("\"@home:shelf/\"", "\"@home:bin/\"")).await;
    let late = bump(&away, north(), "shelf/mugs").await;

    cluster.let_reach(&away, &[1, 2, 3]);
    receipt(&late).await;
    for device in [&away, &online] {
        eventually("the shape to be dropped", async || device.shapes().unwrap().is_empty()).await;
        assert!(matches!(
            device.transact(|tx| tx.add(north(), "shelf/mugs", 1)).await,
            Err(Error::Forbidden(_))
        ));
        receipt(&bump(device, north(), "bin/mugs").await).await;
    }
    // A device that enrols now cannot have known the wider role.
    let newcomer = RawDevice::join_as(&cluster, north(), "clerk").await;
    newcomer.upload(&cluster, 1, vec![add(north(), "shelf/mugs")]).await.unwrap_err();
    until_count(&cluster.device("inspector", north()).await, north(), "shelf/mugs", 1).await;
}

#[tokio::test]
async fn a_device_holds_no_more_than_its_role_allows() {
    let cluster = Cluster::start_with(3, CLERK).await;
    let office = cluster.operator("office", north()).await;
    stock_up(&office, north()).await;
    let clerk = cluster.device_as("clerk", north(), "clerk").await;
    let hold = async |count| clerk.hold(Need::count(north(), "shirt", count), WAIT).await.unwrap();
    hold_shirts(&clerk, north(), 10).await;
    assert_eq!(hold(11).await.unwrap_err().reason, Refusal::HoldsTooMany);
    sell_held_shirt(&clerk, north()).await;
    in_time("a cut", clerk.sync()).await.unwrap();
    hold_shirts(&clerk, north(), 10).await;

    // Claims count before they are granted, and across connections.
    let raw = RawDevice::join_as(&cluster, north(), "clerk").await;
    let claims = vec![claim(1, north(), 6), claim(2, north(), 6)];
    assert_eq!(
        refusals(&mut raw.welcomed(&cluster, 1).await, claims).await,
        [(ClaimId(2), Refusal::Unavailable)]
    );
    // Each try must be refused, and for good once the first is held.
    eventually("too many", async || {
        let again = refusals(&mut raw.welcomed(&cluster, 1).await, vec![claim(3, north(), 5)]).await;
        assert!(
            matches!(again[..], [(ClaimId(3), Refusal::Unavailable | Refusal::HoldsTooMany)]),
            "{again:?}"
        );
        again[0].1 == Refusal::HoldsTooMany
    })
    .await;
}

#[tokio::test]
async fn holding_firmly_needs_leave_and_has_a_cap_and_stocking_up_stays_under_the_limit() {
    let roles = r#"
        [role.keeper]
        sell = ["@home:"]
        hold_max = 3

        [role.seller]
        sell = ["@home:"]
        units_max = 10
    "#;
    let cluster = Cluster::start_with(3, roles).await;
    stock_up(&cluster.operator("office", north()).await, north()).await;
    let hold = async |device: &Device, count| {
        device.hold(Need::count(north(), "shirt", count), WAIT).await.unwrap().unwrap_err().reason
    };
    let keeper = cluster.device_as("keeper", north(), "keeper").await;
    hold_shirts(&keeper, north(), 3).await;
    assert_eq!(hold(&keeper, 4).await, Refusal::HoldsTooMany);

    let seller = cluster.device_as("seller", north(), "seller").await;
    assert_eq!(hold(&seller, 1).await, Refusal::NotAllowed);
    let forecast = Forecast { scope: north(), item: "shirt".into(), expect: Expect::Units(1000) };
    assert_eq!(seller.prepare(&[forecast]).await.unwrap(), [9]);
}

#[tokio::test]
async fn connections_and_claims_are_limited_for_each_device() {
    let cluster =
        Cluster::start_with(3, "[role.slow]\nsell = [\"*:\"]\nhold_max = 100\nclaims_per_s = 5\n").await;
    let raw = RawDevice::join_as(&cluster, north(), "slow").await;
    let mut sessions = Vec::new();
    for _ in 0..=CONNECTIONS_MAX {
        sessions.push(raw.welcomed(&cluster, 1).await);
    }
    assert_eq!(sessions[0].goodbye().await, Goodbye::Replaced);

    let claims = (0..20).map(|id| claim(id, north(), 1)).collect();
    let refused = refusals(sessions.last_mut().unwrap(), claims).await;
    assert_eq!(refused, Vec::from_iter((5..20).map(|id| (ClaimId(id), Refusal::Unavailable))));
}
