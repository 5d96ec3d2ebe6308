//! A tampered till with the shipped role uses rights that no server has, as a salvaged or a late one honestly may.

use seamline_core::limits::{MERGE_USED_RUNS_MAX, SCATTER_MAX};
use seamline_core::protocol::{Goodbye, ToDevice, ToServer, Upload};
use seamline_core::rights::{ClaimId, Grant, Return, Right, Spend};
use seamline_core::{Edit, HolderId, Identity, Incarnation, LifeId, Op, Units};

use crate::forged_books::{seat_sale, sell};
use crate::harness::*;
use crate::stolen_tills::until_alarms;
use crate::tampering::scattered_sale;

/// Has it upload an order for seat 1A, in all four books. Another device's library makes the rows, and never uploads them.
async fn forge(cluster: &Cluster, thief: &RawDevice, id: &str, spend: Spend) {
    let scribe = cluster.device(id, north()).await;
    cluster.let_reach(&scribe, &[]);
    let till =
        Identity { device: thief.id, name: "raw".into(), home: north(), role: "till".parse().unwrap() };
    scribe.transact(|tx| seat_sale(id, "1A").write(tx, &till, vec![vec![spend]])).await.unwrap();
    let rows = scribe.read(|view| view.scan(north(), "")).unwrap();
    let rows = rows.iter().filter(|it| it.key.contains(&format!("/{id}~")));
    let edits =
        Vec::from_iter(rows.map(|it| blind_write(north(), &it.key, it.row.value().unwrap().to_vec())));
    let run = rand::random::<u32>().into();
    thief.upload_from_runs(cluster, run..run + 1, |_| edits.clone()).await;
}

fn made_up(thief: &RawDevice, item: &str) -> Grant {
    let (scope, holder) = (north(), HolderId::of_life(thief.id, LifeId(1)));
    let (claim, incarnation) = (ClaimId(1), Incarnation::FIRST);
    Grant { scope, item: item.into(), lender: scope, number: 1 << 40, holder, claim, incarnation }
}

fn using(grant: &Grant, op: Op) -> Edit {
    Edit { scope: north(), key: grant.right_key(), op }
}

fn hand_back(grant: &Grant, units: Units) -> Vec<Edit> {
    vec![Return::new(grant.clone(), units.clone(), false).edit(), using(grant, Op::HandBack(units))]
}

/// Says that it was salvaged, and uploads a group until the server takes it or rejects it.
async fn upload_as_salvaged(
    cluster: &Cluster,
    thief: &RawDevice,
    first: u64,
    edits: Vec<Edit>,
) -> Result<(), String> {
    let upload = ToServer::Upload(Upload { run: RUN, first, groups: vec![edits] });
    loop {
        let mut session = thief.welcomed(cluster, 1).await;
        session.sender.send(&ToServer::Canvass).await.unwrap();
        if session.answer(|it| matches!(it, ToDevice::AllHeard)).await.is_err() {
            continue;
        }
        session.sender.send(&upload).await.unwrap();
        match session.answer(|it| matches!(it, ToDevice::Receipt(_))).await {
            Ok(_) => return Ok(()),
            Err(Goodbye::Rejected(reason)) => return Err(reason),
            Err(_) => {}
        }
    }
}

/// The right's own row stays one run, since all the later uses lie within the first.
#[tokio::test]
async fn second_uses_on_trust_make_no_row_large() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let office = cluster.operator("office", north()).await;
    cluster.move_to(&office, 1).await;
    let thief = RawDevice::join_as(&cluster, north(), "till").await;
    let grant = made_up(&thief, "nothing");
    let (key, runs) = (grant.right_key(), 4 * SCATTER_MAX);
    let sale = vec![using(&grant, Op::Spend((0..1 << 40).into(), Vec::new()))];
    upload_as_salvaged(&cluster, &thief, 1, thief.with_seals(&cluster, sale)).await.unwrap();
    for sequence in 2..=(MERGE_USED_RUNS_MAX / runs + 2) as u64 {
        let sale = thief.with_seals(&cluster, vec![scattered_sale(&key, sequence << 20, runs)]);
        let is_taken = async || upload_as_salvaged(&cluster, &thief, sequence, sale.clone()).await.is_ok();
        eventually("a use to be taken", is_taken).await;
    }
    let rows = office.fetch(north(), &[&key, &Right::trusted_key(&key)], &[]).await.unwrap().entries;
    let runs: usize = rows.iter().filter_map(|it| it.row.usage.as_ref()).map(|usage| usage.runs()).sum();
    assert!(runs < MERGE_USED_RUNS_MAX, "every use rewrites {runs} runs");
    eventually("the alarm", async || cluster.alarms().await.contains("Double Spend: raw.")).await;
}

#[tokio::test]
async fn a_hand_back_on_trust_stands_behind_no_ticket() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    Staff::open_shop(&cluster, "office", north()).await;
    let real = sell(&cluster.device_as("honest", north(), "till").await, "real", "1A").await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let grant = made_up(&raw, "arena");
    upload_as_salvaged(&cluster, &raw, 1, hand_back(&grant, real.units.clone())).await.unwrap();
    forge(&cluster, &raw, "second", Spend { grant, ..real }).await;
    until_alarms(&cluster, 1, "Ticket Without Stock: raw.").await;
}

#[tokio::test]
async fn a_sale_on_trust_stands_behind_only_one_ticket() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    Staff::open_shop(&cluster, "office", north()).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let spend = Spend { grant: made_up(&raw, "arena"), units: (0..1).into(), seats: vec!["1A".into()] };
    let sale = using(&spend.grant, Op::Spend(spend.units.clone(), Vec::new()));
    upload_as_salvaged(&cluster, &raw, 1, vec![sale]).await.unwrap();
    forge(&cluster, &raw, "first", spend.clone()).await;
    forge(&cluster, &raw, "second", spend).await;
    until_alarms(&cluster, 2, "in another of its orders").await;
}
