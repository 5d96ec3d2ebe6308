//! No command or request decides from the books on one host's word, and each can do without one server.
//!
//! Of five servers, 4 and 5 are two of the hosts of `south`. Cut off together, they go on giving its devices receipts.

use futures::future::join_all;
use seamline_device::{Error, ReadError, ServerId, Shortfall, Whose};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::harness::*;
use crate::recovery::accept_losing;
use crate::restoring::{back_up, found, restore_with};

const OFFICE: [u16; 3] = [1, 2, 3];
const SITE: [u16; 2] = [4, 5];
const ALL: [u16; 5] = [1, 2, 3, 4, 5];
const SILENT: &str = "servers 4, 5 are silent";

/// A command that reaches one side. That is the office's, unless it enrols a device at `south`, which takes that site's seam.
fn on_one_side(cluster: &Cluster, words: &str) -> Command {
    let (subcommand, rest) = words.split_once(' ').unwrap();
    let enrols_on_site = ["archive", "export"].contains(&subcommand);
    cluster.let_name_reach(subcommand, if enrols_on_site { &SITE } else { &OFFICE });
    cluster.command(subcommand, &format!("{rest} --cluster . --proxy {}", cluster.proxy_for(subcommand)))
}

/// Whether a command succeeded, and all that it printed.
async fn outcome(mut command: Command) -> (bool, String) {
    let output = in_time("a command to end", command.output()).await.unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

async fn until_repaired(cluster: &Cluster) {
    for server in ALL {
        eventually("a repair", async || cluster.report(server).await.is_some_and(|it| it.status.repaired))
            .await;
    }
}

async fn sell(till: &mut Staff, id: &str, line: Value, customer: Value) {
    let request = json!({ "op": "sell", "sale": format!("south/fri/main/{id}"), "lines": [line], "customer": customer });
    till.until(request, json!({ "outcome": "confirmed" })).await;
}

async fn until_quarantined_on_site(cluster: &Cluster) {
    cluster.let_name_reach("on-site", &SITE);
    let words = format!("quarantine --cluster . --proxy {}", cluster.proxy_for("on-site"));
    eventually("a quarantine", async || {
        outcome(cluster.command("cluster", &words)).await.1.contains(" groups")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_command_decides_without_two_servers_that_are_cut_off_and_each_does_without_one() {
    // Each command, whether it succeeds during the split, and its true answer.
    let table = [
        ("cluster quarantine", false, (true, "1 groups")),
        ("cluster quarantine south/lost", false, (true, "takes 700")),
        ("cluster discard south/lost", false, (false, "come to 700")),
        ("cluster accept south/lost", false, (true, "Merged 1 groups")),
        ("cluster release south/till --accept-selling-twice", false, (true, "Released 1 units")),
        ("cluster release south/till", false, (true, "Released 0 units")),
        ("cluster remove-row south menu", false, (false, "has 1 version(s)")),
        ("cluster revoke newcomer", false, (true, "")),
        ("export south --orders -", false, (true, "south/fri/main/elsewhere")),
        ("erase --matching email=ada@example.com --dry-run", false, (true, "south/fri/main/late")),
        ("erase --matching email=ada@example.com", false, (true, "erased 1 person(s)")),
        ("archive fri.archive --site south --day fri --past fri", false, (true, "Archived 4 sales")),
    ];
    let mut cluster = Cluster::start(5).await;
    let mut desk = Staff::open_shop(&cluster, "desk", south()).await;
    sell(&mut desk, "early", line("2A", 100), json!({})).await;
    desk.hold("2B").await;
    desk.go_online(&cluster, &OFFICE).await;
    let mut till = Staff::join_as(&cluster, "till", south(), "member").await;
    let mut lost = Staff::join_as(&cluster, "lost", south(), "member").await;
    till.hold("1A").await;
    till.hold("1B").await;
    lost.hold("1C").await;
    lost.sync().await;
    lost.go_offline(&cluster).await;
    sell(&mut lost, "offline", line("1C", 700), json!({})).await;
    cluster.order("revoke lost").await;
    let office = cluster.device("office", north()).await;
    until_repaired(&cluster).await;

    till.go_online(&cluster, &SITE).await;
    cluster.set_linked(&OFFICE, &SITE, false);
    sell(&mut desk, "elsewhere", line("2B", 100), json!({})).await;
    desk.sync().await;
    desk.stop().await;
    sell(&mut till, "late", line("1A", 4500), json!({ "email": "ada@example.com" })).await;
    till.ask(json!({ "op": "commit", "edits": [{ "set": "menu", "value": "tea" }] })).await;
    till.sync().await;
    till.stop().await;
    cluster.let_name_reach("newcomer", &SITE);
    Staff::join_as(&cluster, "newcomer", south(), "member").await.sync().await;
    cluster.let_name_reach("lost", &SITE);
    until_quarantined_on_site(&cluster).await;
    lost.stop().await;
    output_of(&mut on_one_side(&cluster, "cluster revoke south/till")).await;

    let outcomes = join_all(table.map(|(words, ..)| outcome(on_one_side(&cluster, words)))).await;
    let mut wrong = Vec::from_iter(table.iter().zip(outcomes));
    wrong.retain(|((_, succeeds, _), (has_succeeded, said))| {
        succeeds != has_succeeded || !said.contains("are silent")
    });
    assert!(wrong.is_empty(), "these went by one host: {wrong:#?}");
    assert!(!cluster.path("fri.archive").exists());
    let unheard = Err(Error::Read(ReadError::Unheard(Shortfall::Silent(SITE.map(ServerId).into()))));
    let hearings = [Whose::Anyone, Whose::DevicesOf(south()), Whose::DevicesOf(north())];
    assert_eq!(
        join_all(hearings.map(|it| office.hear_all_receipts(it))).await,
        [unheard.clone(), unheard, Ok(())]
    );

    cluster.kill(5).await;
    cluster.set_linked(&OFFICE, &SITE, true);
    eventually("the healing", async || office.hear_all_receipts(Whose::Anyone).await.is_ok()).await;
    assert_eq!(office.fetch(south(), &["menu"], &[]).await.unwrap().entries.len(), 1);
    for (words, _, (succeeds, answer)) in table {
        let (has_succeeded, said) = outcome(on_one_side(&cluster, words)).await;
        assert!(has_succeeded == succeeds && said.contains(answer), "{words}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn commands_work_again_once_two_lost_servers_are_replaced_and_shut_out() {
    let mut cluster = Cluster::start(5).await;
    until_repaired(&cluster).await;
    for server in SITE {
        cluster.kill(server).await;
    }
    let erase = || cluster.command("erase", "--matching email=ada@example.com --cluster .");
    assert_fails(&mut erase(), SILENT).await;
    cluster.order("force-seam south --accept-selling-twice").await;
    for server in SITE {
        cluster.order(&format!("replace {server}")).await;
        cluster.order(&format!("shut-out {server}")).await;
    }
    output_of(&mut erase()).await;
}

/// A restored cluster, and a till of `south` that is offline. It has sold a shirt of `tour`, on a grant of its site's seam.
async fn restored_with_late_sale(is_revoked: bool) -> (Cluster, Staff, Staff) {
    let mut cluster = Cluster::start(5).await;
    let mut office = Staff::join(&cluster, "office", north()).await;
    let items = json!([{ "item": "shirt", "count": 1000 }, { "item": "cap", "count": 10 }]);
    office.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;
    let mut till = Staff::join_as(&cluster, "till", south(), "member").await;
    let shirt = json!({ "scope": "tour", "item": "shirt", "count": 1, "price": 10 });
    till.until(
        json!({ "op": "hold", "scope": "tour", "item": "shirt", "count": 1 }),
        json!({ "outcome": "held" }),
    )
    .await;
    till.sync().await;
    office.sync().await;
    back_up(&cluster).await;
    till.go_offline(&cluster).await;
    sell(&mut till, "1", shirt, json!({})).await;
    if is_revoked {
        cluster.order("revoke till").await;
    }
    restore_with(&mut cluster, 5, "old", "").await;
    found(&mut cluster, &ALL).await;
    until_repaired(&cluster).await;
    accept_losing(&cluster, &["till: absent"]).await;
    office.sync().await;
    (cluster, office, till)
}

fn release(item: &str, count: u64) -> Value {
    json!({ "op": "release", "scope": "tour", "item": item, "count": count, "key": format!("{item}-{count}"), "timeout_ms": 60_000 })
}

async fn assert_held_back(office: &mut Staff, request: Value, reason: &str) {
    let error = office.whole_error(request).await;
    assert!(error["code"] == "unavailable" && error["message"].as_str().unwrap().contains(reason), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_frozen_unit_is_released_while_its_sale_may_be_in_quarantine() {
    let (mut cluster, mut office, _till) = restored_with_late_sale(true).await;
    let release_frozen =
        |cluster: &Cluster| cluster.command("release-frozen", "--accept-selling-twice --cluster .");
    office.until(release("cap", 1), json!({})).await;
    cluster.set_linked(&OFFICE, &SITE, false);
    cluster.let_name_reach("till", &SITE);
    until_quarantined_on_site(&cluster).await;
    assert_held_back(&mut office, release("shirt", 1000), SILENT).await;
    assert_fails(&mut release_frozen(&cluster), "are silent").await;
    assert_eq!(office.ask(release("cap", 1)).await, json!({}), "a repeat has the first answer");

    cluster.kill(3).await;
    cluster.set_linked(&OFFICE, &SITE, true);
    office.until(release("cap", 2), json!({})).await;
    assert_held_back(&mut office, release("shirt", 1000), "waiting in quarantine").await;
    assert_fails(&mut release_frozen(&cluster), "waiting in quarantine").await;
    cluster.order("accept south/till").await;
    output_of(&mut release_frozen(&cluster)).await;
    office.until_stock("tour", "shirt", json!({ "sold": 1, "frozen": 0 })).await;
}

/// Every server answers the census here, but the hosts of `south` do not reach each other, so its seam has no leader.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_frozen_unit_is_released_while_word_of_its_sale_waits_at_a_seam_with_no_leader() {
    let (cluster, mut office, _till) = restored_with_late_sale(false).await;
    let set_linked = |is_linked| {
        cluster.set_linked(&[3], &SITE, is_linked);
        cluster.set_linked(&[4], &[5], is_linked);
    };
    office.go_online(&cluster, &[1]).await;
    set_linked(false);
    cluster.let_name_reach("till", &ALL);
    let audit = json!({ "op": "audit", "site": "south", "day": "fri", "detached": true });
    office.until(audit, json!({ "sales": [{}] })).await;
    let error = office.whole_error(release("shirt", 1000)).await;
    assert!(!error.is_null(), "the shirt that was sold is released too");

    set_linked(true);
    office.until(release("shirt", 999), json!({})).await;
    office.until_stock("tour", "shirt", json!({ "sold": 1, "frozen": 0 })).await;
}
