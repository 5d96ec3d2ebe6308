//! A tampered till cannot put a sold unit back on sale unnoticed, nor grow a right's row without limit.

use seamline_core::limits::{GRANT_RUNS_MAX, GROUP_GRANTED_RUNS_MAX, SCATTER_MAX};
use seamline_core::protocol::{ToDevice, ToServer, Upload};
use seamline_core::rights::{Claim, ClaimId, Grant, Item, Page, Return, Right, Slice, Want};
use seamline_core::{Dot, Edit, Op, RunId, Scope, ServerId, Units, WriterId};
use seamline_device::{Device, Supply};
use seamline_link::{Authority, Dialer};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{DeviceAnswer, DeviceCall};

use crate::harness::*;

/// Creates an item, and has a raw device claim all of it.
pub async fn right_to_all(
    cluster: &Cluster,
    office: &Device,
    raw: &RawDevice,
    scope: Scope,
    count: u64,
) -> Right {
    in_time("an item", office.create_item(scope, "pass", Supply::Count(count))).await.unwrap();
    right_to(cluster, office, raw, scope, count).await
}

async fn right_to(cluster: &Cluster, office: &Device, raw: &RawDevice, scope: Scope, count: u64) -> Right {
    claimed(cluster, office, raw, Claim::new(ClaimId(1), scope, "pass", Want::Count(count))).await
}

async fn claimed(cluster: &Cluster, office: &Device, raw: &RawDevice, claim: Claim) -> Right {
    let (mut session, mut right) = (raw.welcomed(cluster, 1).await, None);
    eventually("a right", async || {
        session.sender.send(&ToServer::Claims(vec![claim.clone()])).await.unwrap();
        let rights = office.fetch(north(), &[], &[&Right::prefix_of_device(raw.id)]).await.unwrap().entries;
        let mut rights = rights.iter().filter_map(|entry| Right::from_row(&entry.row));
        right = rights.find(|(right, _)| right.grant.claim == claim.id);
        right.is_some()
    })
    .await;
    right.unwrap().0
}

fn using(key: &str, op: Op) -> Edit {
    Edit { scope: north(), key: key.to_owned(), op }
}

pub fn hand_back(Right { grant, units, .. }: &Right) -> Vec<Edit> {
    let returned = Return::new(grant.clone(), units.clone(), true);
    vec![returned.edit(), using(&grant.right_key(), Op::HandBack(units.clone()))]
}

/// A sale of every other unit.
pub fn scattered_sale(key: &str, first: u64, count: usize) -> Edit {
    using(key, Op::Spend((first..).step_by(2).take(count).collect(), Vec::new()))
}

#[tokio::test]
async fn a_second_group_under_one_dot_stays_out_of_the_lanes_and_its_device_is_named() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, tour(), 1).await;
    let sale = vec![using(&right.grant.right_key(), Op::Spend(right.units.clone(), Vec::new()))];
    raw.upload(&cluster, 1, sale.clone()).await.unwrap();
    raw.upload(&cluster, 1, sale).await.unwrap();

    let reason = raw.upload(&cluster, 1, hand_back(&right)).await.unwrap_err();
    assert!(reason.contains("a different group has already been merged"), "{reason}");
    let alarms = output_of(&mut cluster.command("status", "alarms --cluster .")).await;
    assert!(alarms.contains("Forged Group: raw.") && !alarms.contains("Diverged"), "{alarms}");
    assert_eq!(office.item_report(tour(), "pass").await.unwrap().unwrap().free, 0);
}

#[tokio::test]
async fn no_use_of_a_right_makes_its_row_large_whether_the_right_is_real_or_made_up() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let right = right_to_all(&cluster, &office, &raw, north(), 1 << 20).await;
    let (real, made_up) = (right.grant.right_key(), format!("{}0", right.grant.right_key()));
    let refused = async |first, edits, expected| {
        let reason = raw.upload_at(&cluster, 1, first, edits).await.unwrap_err();
        assert!(reason.contains(expected), "{reason}");
    };
    refused(1, vec![scattered_sale(&real, 0, 2 * SCATTER_MAX)], "too many runs").await;
    refused(1, vec![scattered_sale(&real, 0, 1); 2], "twice").await;
    refused(1, vec![scattered_sale(&real, 0, 0)], "names no units").await;
    let telling = |sold: Units| vec![Return::late_sale(right.grant.clone(), sold).edit()];
    refused(1, telling(Units::default()), "says nothing").await;
    refused(1, telling(right.units.clone()), "cannot be edited that way").await;
    refused(1, vec![scattered_sale(&made_up, 0, 1)], "never granted").await;

    raw.upload(&cluster, 1, hand_back(&right)).await.unwrap();
    let has_retired = async || {
        let key = Right::retired_key(raw.id);
        !office.fetch(north(), &[&key], &[]).await.unwrap().entries.is_empty()
    };
    eventually("the right to be retired", has_retired).await;
    let no_right = using(&Right::prefix_of_device(raw.id), Op::Spend(Units::from(0..1), Vec::new()));
    refused(2, vec![no_right], "never granted").await;
    // Copies of an honest device can make these uses too, so they are taken until a merge would be too dear.
    let taken = (GRANT_RUNS_MAX / SCATTER_MAX + 2) as u64;
    for sequence in 2..2 + taken {
        let sale = vec![scattered_sale(&made_up, (sequence - 2) << 20, SCATTER_MAX)];
        // Server 1 may be a moment behind the office's.
        let is_taken = async || raw.upload_at(&cluster, 1, sequence, sale.clone()).await.is_ok();
        eventually("a second use to be kept", is_taken).await;
    }
    refused(2 + taken, vec![scattered_sale(&made_up, taken << 20, 1)], "too many runs").await;
    eventually("the alarm", async || cluster.alarms().await.contains("Scattered Rights")).await;
}

#[tokio::test]
async fn no_group_scatters_many_rights_at_once() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let mut sales = Vec::new();
    for number in 1..=5 {
        let (item, count) = (format!("pass-{number}"), 2 * SCATTER_MAX as u64);
        in_time("an item", office.create_item(north(), &item, Supply::Count(count))).await.unwrap();
        let claim = Claim::new(ClaimId(number), north(), &item, Want::Count(count));
        let right = claimed(&cluster, &office, &raw, claim).await;
        sales.push(scattered_sale(&right.grant.right_key(), 0, SCATTER_MAX));
    }
    // Server 1 may be a moment behind the office's.
    let is_refused = async || {
        raw.upload(&cluster, 1, sales.clone()).await.unwrap_err().contains("the rights that one group uses")
    };
    eventually("a refusal", is_refused).await;
}

/// A device that has made up six rights. Any five of them, once filled, are too much for one merge.
struct Filler {
    cluster: Cluster,
    raw: RawDevice,
    keys: [String; 6],
    uploaded: u64,
}

impl Filler {
    const RUNS: usize = 120_000;

    /// Fills the rights, or quarantine if it is revoked first.
    async fn start(is_revoked_first: bool) -> Self {
        let cluster = Cluster::start(3).await;
        let (office, raw) =
            (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
        cluster.move_to(&office, 1).await;
        let right = right_to_all(&cluster, &office, &raw, north(), Self::RUNS as u64).await;
        raw.upload(&cluster, 1, hand_back(&right)).await.unwrap();
        let has_retired = async || {
            !office.fetch(north(), &[&Right::retired_key(raw.id)], &[]).await.unwrap().entries.is_empty()
        };
        eventually("the right to be retired", has_retired).await;
        let keys = std::array::from_fn(|number| format!("{}{number}", right.grant.right_key()));
        let mut filler = Self { cluster, raw, keys, uploaded: 1 };
        if is_revoked_first {
            filler.revoke().await;
        }
        for key in filler.keys.clone() {
            filler.deliver(vec![scattered_sale(&key, 0, Self::RUNS)]).await;
        }
        filler
    }

    async fn revoke(&self) {
        self.cluster.order("revoke raw").await;
        eventually("the revocation", async || self.raw.greeted(&self.cluster, 1).await.1.is_some()).await;
    }

    /// Uploads a group from a run of its own, and returns its dot.
    async fn deliver(&mut self, edits: Vec<Edit>) -> Dot {
        self.uploaded += 1;
        let run = RunId(RUN.0 + self.uploaded);
        self.raw.upload_from_runs(&self.cluster, run.0..run.0 + 1, |_| edits.clone()).await;
        Dot { writer: WriterId::of_run(self.raw.id, run), sequence: 1 }
    }

    fn small_uses(&self) -> Vec<Edit> {
        self.keys.iter().map(|key| scattered_sale(key, 1, 1)).collect()
    }

    async fn call(&self, call: DeviceCall) -> DeviceAnswer {
        let authority = Authority::from_pem(&self.cluster.secret("authority.pem")).unwrap();
        let dialer = Dialer::new(&authority.operator_credentials(), None).unwrap();
        let (mut calls, mut answers) =
            dialer.connect(ServerId(1), &self.cluster.address(1).to_string()).await.unwrap();
        calls.send(&OperatorCall::Devices(north(), call)).await.unwrap();
        match in_time("an answer", answers.receive()).await.unwrap() {
            OperatorAnswer::Devices(answer) => answer,
            other => panic!("{other:?}"),
        }
    }

    /// The first of a run's groups that is still in quarantine.
    async fn first_kept(&self, writer: WriterId) -> Option<u64> {
        let DeviceAnswer::Quarantine(runs) = self.call(DeviceCall::Quarantine).await else {
            panic!("there is no listing")
        };
        runs.iter().find(|run| run.writer == writer).map(|run| run.first)
    }
}

#[tokio::test]
async fn no_small_group_rewrites_many_large_rights_that_are_made_up() {
    let filler @ Filler { cluster, raw, .. } = &Filler::start(false).await;
    let reason = raw.upload_at(cluster, 1, 2, filler.small_uses()[1..].to_vec()).await.unwrap_err();
    assert!(reason.contains("the rights that one group uses"), "{reason}");
    raw.upload_at(cluster, 1, 2, filler.small_uses()[2..].to_vec()).await.unwrap();
}

/// Copies of an honest device could leave real rights so scattered.
#[tokio::test]
async fn quarantine_takes_a_sale_from_however_many_scattered_rights() {
    let filler = Filler::start(false).await;
    filler.revoke().await;
    filler.raw.upload_at(&filler.cluster, 1, 2, filler.small_uses()).await.unwrap();
}

#[tokio::test]
async fn small_groups_that_use_large_rights_are_accepted_a_few_at_a_time() {
    let filler = Filler::start(false).await;
    filler.revoke().await;
    let last = Dot { writer: WriterId::of_run(filler.raw.id, RUN), sequence: 13 };
    let groups = filler.small_uses().into_iter().cycle().take(12).map(|edit| vec![edit]).collect();
    let upload = ToServer::Upload(Upload { run: RUN, first: 2, groups });
    eventually("receipts", async || {
        let (mut session, _) = filler.raw.greeted(&filler.cluster, 1).await;
        session.sender.send(&upload).await.is_ok()
            && session.until(|it| matches!(it, ToDevice::Receipt(dot) if *dot == last)).await.is_ok()
    })
    .await;
    filler.call(DeviceCall::Accept(last)).await;
    eventually("a page to be merged", async || filler.first_kept(last.writer).await != Some(2)).await;
    assert_eq!(filler.first_kept(last.writer).await, Some(7), "one merge rewrote too much");
    filler.cluster.order("accept raw").await;
    assert_eq!(filler.first_kept(last.writer).await, None);
}

#[tokio::test]
async fn no_accepted_group_rewrites_any_number_of_rights_that_were_filled_in_quarantine() {
    let mut filler = Filler::start(true).await;
    let dear = filler.deliver(filler.small_uses()).await;
    for sequence in 2..filler.uploaded {
        let dot = Dot { writer: WriterId::of_run(filler.raw.id, RunId(RUN.0 + sequence)), sequence: 1 };
        eventually("a right to be filled", async || {
            filler.call(DeviceCall::Accept(dot)).await;
            filler.first_kept(dot.writer).await.is_none()
        })
        .await;
    }
    filler.call(DeviceCall::Accept(dear)).await;
    let written_off = async || filler.cluster.alarms().await.matches("is written off").count();
    let is_merged = async || filler.first_kept(dear.writer).await.is_none();
    eventually("a merge", async || written_off().await > 0 || is_merged().await).await;
    assert!(!is_merged().await, "one merge rewrote too much");
    filler.cluster.order("accept raw").await;
    assert!(is_merged().await);
    eventually("two rights to be written off", async || written_off().await == 2).await;
}

#[tokio::test]
async fn a_small_group_that_uses_many_large_rights_is_taken_once_enough_are_written_off() {
    let mut filler = Filler::start(false).await;
    filler.deliver(filler.small_uses()).await;
    let written_off = async || filler.cluster.alarms().await.matches("is written off").count();
    eventually("two rights to be written off", async || written_off().await == 2).await;
}

#[tokio::test]
async fn a_release_finds_the_units_that_lie_behind_many_large_rights() {
    let filler @ Filler { cluster, raw, .. } = &Filler::start(false).await;
    let office = cluster.operator("stockist", north()).await;
    in_time("an item", office.create_item(north(), "cap", Supply::Count(3))).await.unwrap();
    let right = claimed(cluster, &office, raw, Claim::new(ClaimId(2), north(), "cap", Want::Count(3))).await;
    assert!(filler.keys.iter().all(|key| *key < right.grant.right_key()));
    filler.revoke().await;
    assert!(cluster.order("release raw --accept-selling-twice").await.contains("Released 3 units"));
    let is_free = async || office.item_report(north(), "cap").await.unwrap().unwrap().free == 3;
    eventually("its units", is_free).await;
}

#[tokio::test]
async fn no_small_group_rewrites_many_rights_that_were_granted_in_thousands_of_runs() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let mut sales = Vec::new();
    for number in 0..(GROUP_GRANTED_RUNS_MAX / SCATTER_MAX + 2) as u64 {
        let Right { grant, units, .. } = raw.splintered_right(&cluster, &office, number).await;
        sales.push(using(&grant.right_key(), Op::Spend(units.lowest(1), Vec::new())));
    }
    // Server 1 may be a moment behind the office's.
    let is_refused =
        async || raw.upload(&cluster, 1, sales.clone()).await.unwrap_err().contains("too many separate runs");
    eventually("a refusal", is_refused).await;
    raw.upload(&cluster, 1, sales[1..].to_vec()).await.unwrap();
}

#[tokio::test]
async fn a_return_goes_only_to_its_lender_and_replaces_no_other() {
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    let Right { grant, units, .. } = right_to_all(&cluster, &office, &raw, north(), 1).await;
    let refund = |grant: Grant| Return::new(grant, units.clone(), false).refund_edit();
    let mut replacing = refund(grant.clone());
    if let Op::Write { replaces, .. } = &mut replacing.op {
        replaces.push(Dot { writer: WriterId([1; 10]), sequence: 1 });
    }
    let elsewhere = Edit { scope: tour(), ..refund(grant.clone()) };
    let of_nowhere = refund(Grant { scope: "nowhere".parse().unwrap(), ..grant.clone() });
    for edit in [replacing, elsewhere, of_nowhere] {
        let reason = raw.upload(&cluster, 1, vec![edit]).await.unwrap_err();
        assert!(reason.contains("cannot be edited that way"), "{reason}");
    }
    raw.upload(&cluster, 1, vec![refund(grant)]).await.unwrap();
}

#[tokio::test]
async fn scattered_refunds_do_not_pile_up_in_what_a_site_has_given_back() {
    const REFUNDS: u64 = 20_000;
    let cluster = Cluster::start(3).await;
    let (office, raw) = (cluster.operator("office", north()).await, RawDevice::join(&cluster, north()).await);
    in_time("an item", office.create_item(tour(), "pass", Supply::Count(400_000))).await.unwrap();
    // A server that lacks the item knows of no slice, and would pass the claim to the root.
    for server in [3, 2, 1] {
        cluster.move_to(&office, server).await;
        let item = async || office.fetch(tour(), &[&Item::key("pass")], &[]).await.unwrap().entries;
        eventually("the item", async || !item().await.is_empty()).await;
    }
    let Right { grant, units, .. } = right_to(&cluster, &office, &raw, tour(), 2 * REFUNDS).await;
    assert_eq!(grant.lender, north());
    let refund = Return::new(grant.clone(), units.iter().step_by(2).collect(), false);
    raw.upload(&cluster, 1, vec![using(&grant.right_key(), Op::Spend(units, Vec::new()))]).await.unwrap();
    raw.upload_at(&cluster, 1, 2, vec![refund.refund_edit()]).await.unwrap();
    let free = async || office.item_report(tour(), "pass").await.unwrap().unwrap().free;
    eventually("the refunds", async || free().await == 400_000 - REFUNDS).await;

    // This takes all the long runs, so the root must gather the slices.
    let buyer = RawDevice::join(&cluster, north()).await;
    right_to(&cluster, &office, &buyer, tour(), 400_000 - 2 * REFUNDS).await;
    let name = Slice::name(tour(), "pass");
    let rows = office.fetch(north(), &[&Item::key(&name)], &[&Page::prefix(&name)]).await.unwrap().entries;
    let slice = Item::from_rows(&rows[0].row, rows[1..].iter().map(|page| &page.row)).unwrap().slice.unwrap();
    let runs = slice.given_back.ranges().len();
    assert!((1..SCATTER_MAX).contains(&runs), "{runs} runs were given back");
    assert_eq!(slice.reply.totals.open, 2 * REFUNDS, "the root must not take the rest for sold");
    assert_eq!(free().await, REFUNDS);
}
