//! The commands that an operator's last copy rests on lose nothing, and claim no success that they have not had.

use std::fs;

use seamline_core::ServerId;
use seamline_device::Device;
use seamline_server::Overview;
use serde_json::json;

use crate::harness::*;
use crate::restoring::{back_up, found, restore, restore_with};

pub const SHORT_LOGS: &str =
    "segment_bytes = 4096\nlog_bytes_min = 1\nlog_bytes_max = 16384\ncheckpoint_interval_ms = 100";

/// Writes until the floor has risen three more times at these servers, and they have deleted all their earlier logs.
pub async fn write_past_floor(cluster: &Cluster, device: &Device, servers: &[u16]) {
    let status = async |server| cluster.report(server).await.unwrap().status;
    let floor = status(servers[0]).await.floor;
    let files = |server| {
        let entries = fs::read_dir(cluster.path(&format!("data-{server}/lanes"))).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect::<Vec<_>>()
    };
    for &server in servers {
        let earlier = files(server);
        eventually("the floor to rise", async || {
            receipt(&bump(device, device.home(), "padding").await).await;
            status(server).await.floor >= floor + 3 && !earlier.iter().any(|file| file.exists())
        })
        .await;
    }
}

/// Runs a backup that must succeed, and returns its warnings.
pub async fn back_up_regardless(cluster: &Cluster) -> String {
    let mut command = cluster.command("backup", "backup.bin --cluster . --accept-missing-edits");
    let output = in_time("a backup", command.output()).await.unwrap();
    let warnings = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{warnings}");
    warnings
}

async fn overview(cluster: &Cluster) -> Overview {
    serde_json::from_str(&cluster.order("show --json").await).unwrap()
}

/// Servers 4 and 5 lose their disks, and start again together with server 6, which has been left behind.
async fn lose_the_other_hosts_of_south(cluster: &mut Cluster) {
    for server in [4, 5] {
        cluster.kill(server).await;
        fs::remove_dir_all(cluster.path(&format!("data-{server}"))).unwrap();
    }
    [4, 5, 6].into_iter().for_each(|server| cluster.restart(server));
    cluster.until_all_serve().await;
    let is_known = async || overview(cluster).await.keeper_of_set_aside(south()) == Some(ServerId(6));
    eventually("the last host to set its rows aside", is_known).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_directory_is_refused_by_the_old_cluster_and_by_any_other_server() {
    let mut cluster = Cluster::start(3).await;
    back_up(&cluster).await;
    output_of(&mut cluster.command("restore", "backup.bin --cluster . --into new")).await;
    cluster.kill(3).await;
    for files in ["cluster.toml --identity server-3.pem", "new/cluster.toml --identity new/server-2.pem"] {
        let mut command = cluster.command("server", &format!("--config {files} --data new/data-3"));
        assert_fails(&mut command, "it belongs to").await;
    }

    // Copied over the server's own directory, it finds a stamp there that fits.
    fs::copy(cluster.path("data-3/stamp"), cluster.path("new/data-3/stamp")).unwrap();
    let arguments = "--config cluster.toml --identity server-3.pem --data new/data-3";
    assert_fails(&mut cluster.command("server", arguments), "it belongs to").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_of_one_side_of_a_partition_fails_or_says_what_it_may_lack() {
    let cluster = Cluster::start(5).await;
    back_up(&cluster).await;
    let before = fs::read(cluster.path("backup.bin")).unwrap();
    // Each side has a host of every scope, and most of each scope's voters are on the first.
    cluster.order("move south --to 1,3,4").await;
    cluster.order("move north --to 2,3,5").await;
    cluster.set_linked(&[1, 2, 3], &[4, 5], false);
    eventually("both sides to miss each other", async || overview(&cluster).await.absent.len() >= 2).await;
    for server in 1..=5 {
        let is_split = async || {
            let peers = cluster.report(server).await.unwrap().status.peers;
            peers.iter().filter(|peer| peer.silent_ms > Some(3000)).count() >= 2
        };
        eventually("every server to miss the other side", is_split).await;
    }
    assert_fails(&mut cluster.command("backup", "backup.bin --cluster ."), "--accept-missing-edits").await;
    assert_eq!(fs::read(cluster.path("backup.bin")).unwrap(), before);
    let mut regardless = cluster.command("backup", "backup.bin --cluster . --accept-missing-edits");
    assert_fails(&mut regardless, "this backup is short").await;
    assert_eq!(fs::read(cluster.path("backup.bin")).unwrap(), before);
    fs::remove_file(cluster.path("backup.bin")).unwrap();
    assert!(back_up_regardless(&cluster).await.contains("may lack edits"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_old_rows_of_a_scopes_last_host_can_be_backed_up_and_restored() {
    let mut cluster = Cluster::start_tuned(6, SHORT_LOGS).await;
    cluster.order("replace-after --never").await;
    let (till, other) = tokio::join!(cluster.device("till", south()), cluster.device("other", north()));
    cluster.move_to(&till, 6).await;
    receipt(&bump(&till, south(), "sold").await).await;
    write_past_floor(&cluster, &other, &[6]).await;
    cluster.stop(6).await;
    write_past_floor(&cluster, &other, &[1, 2, 3]).await;
    lose_the_other_hosts_of_south(&mut cluster).await;

    eventually("show to say so", async || cluster.order("show").await.contains("6 has OLD ROWS set aside"))
        .await;
    assert_fails(&mut cluster.command("backup", "backup.bin --cluster ."), "has only old rows").await;
    assert!(back_up_regardless(&cluster).await.contains("Of south it has only the old rows"));
    let mut again = cluster.command("backup", "backup.bin --cluster . --accept-missing-edits");
    assert_fails(&mut again, "replaces no other").await;
    restore(&mut cluster, 6, "old").await;
    until_count(&cluster.device("reader", south()).await, south(), "sold", 1).await;
}

/// A till edits south and the root in one group, while south's last host is away. Only that till has the whole group.
async fn restore_a_group_from_old_rows(does_till_return: bool) {
    let mut cluster = Cluster::start_tuned(6, SHORT_LOGS).await;
    cluster.order("replace-after --never").await;
    let (till, other) = tokio::join!(cluster.device("till", south()), cluster.device("other", north()));
    receipt(&bump(&till, south(), "earlier").await).await;
    write_past_floor(&cluster, &other, &[6]).await;
    cluster.stop(6).await;
    let scopes = [south(), till.root()];
    let sale = till.transact(|it| scopes.iter().try_for_each(|&scope| it.add(scope, "sold", 1)));
    receipt(&sale.await.unwrap()).await;
    in_time("a sync", till.sync()).await.unwrap();
    till.set_offline(true).unwrap();
    write_past_floor(&cluster, &other, &[1, 2, 3]).await;
    lose_the_other_hosts_of_south(&mut cluster).await;
    back_up_regardless(&cluster).await;
    restore_with(&mut cluster, 6, "old", "").await;
    found(&mut cluster, &[1, 2, 3, 4, 5, 6]).await;
    if does_till_return {
        till.set_offline(false).unwrap();
        crate::recovery::accept_losing(&cluster, &["the backup: torn"]).await;
        in_time("a sync", till.sync_with_every_host()).await.unwrap();
    } else {
        crate::recovery::until_recovery(&cluster, "open", &["the backup: torn", "till: absent"]).await;
        cluster.order("recovery --accept-losing-edits").await;
    }
    let (reader, mut is_shown) = (cluster.device("reader", south()).await, Vec::new());
    for scope in scopes {
        is_shown.push(!reader.fetch(scope, &["sold"], &[]).await.unwrap().entries.is_empty());
    }
    assert_eq!(is_shown, [does_till_return, true]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_till_makes_whole_the_group_that_old_rows_had_torn() {
    restore_a_group_from_old_rows(true).await;
}

/// A limit: the other half is on no server.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn half_a_group_shows_only_after_a_recovery_has_named_its_till_and_been_given_its_flag() {
    restore_a_group_from_old_rows(false).await;
}

/// The site's seam went on writing into the root after its last host went away, so the root has its later numbers.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_seam_that_is_restored_from_old_rows_is_still_heard_by_the_other_scopes() {
    let mut cluster = Cluster::start_tuned(6, SHORT_LOGS).await;
    cluster.order("replace-after --never").await;
    let (mut till, other) =
        tokio::join!(Staff::join_as(&cluster, "till", south(), "operator"), cluster.device("other", north()));
    let sell = async |till: &mut Staff, item: &str, id: &str, count: u64| {
        let lines = [json!({ "scope": "tour", "item": item, "count": count, "price": 5 })];
        let request = json!({ "op": "sell", "sale": format!("south/fri/main/{id}"), "lines": lines });
        till.until(request, json!({ "outcome": "confirmed" })).await;
        till.sync().await;
    };
    let items = ["cap", "scarf"].map(|item| json!({ "item": item, "count": 1000 }));
    till.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;
    sell(&mut till, "cap", "before", 10).await;
    write_past_floor(&cluster, &other, &[6]).await;
    cluster.stop(6).await;
    for sale in 0..40 {
        sell(&mut till, "scarf", &format!("after{sale}"), 25).await;
    }
    write_past_floor(&cluster, &other, &[1, 2, 3]).await;
    lose_the_other_hosts_of_south(&mut cluster).await;
    back_up_regardless(&cluster).await;
    restore(&mut cluster, 6, "old").await;

    let mut office = Staff::join_as(&cluster, "office", north(), "operator").await;
    let report = office.until(json!({ "op": "stock", "scope": "tour", "item": "cap" }), json!({})).await;
    assert_has(&report, json!({ "items": [{ "sold": 10, "frozen": 990 }] }));
}

/// Nothing was ever written to south, as to a stock scope that has only been sold from its first deal.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_host_of_a_scope_with_no_rows_lets_the_others_be_backed_up() {
    let mut cluster = Cluster::start_tuned(6, SHORT_LOGS).await;
    cluster.order("replace-after --never").await;
    let other = cluster.device("other", north()).await;
    receipt(&bump(&other, north(), "sold").await).await;
    write_past_floor(&cluster, &other, &[6]).await;
    cluster.stop(6).await;
    write_past_floor(&cluster, &other, &[1, 2, 3]).await;
    lose_the_other_hosts_of_south(&mut cluster).await;
    back_up_regardless(&cluster).await;
    restore(&mut cluster, 6, "old").await;
    until_count(&cluster.device("reader", north()).await, north(), "sold", 1).await;
}

/// The sales are in north's books, but the stock scope's rows are from before it lent the seats and dealt most of the caps.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_counts_as_sold_although_its_lender_is_restored_from_old_rows() {
    let tables =
        format!("[[scope]]\nname = \"stock\"\nhosts = [4, 5, 6]\nstock = true\n[tuning]\n{SHORT_LOGS}");
    let mut cluster = Cluster::start_with(6, &tables).await;
    cluster.order("replace-after --never").await;
    let (mut till, other) =
        tokio::join!(Staff::join(&cluster, "till", north()), cluster.device("other", north()));
    let arena = json!({ "item": "arena", "seats": [["1A", "1B", "1C"]] });
    let items = [arena, json!({ "item": "cap", "count": 1000 })];
    till.until(json!({ "op": "create_items", "scope": "tour", "items": items }), json!({})).await;
    write_past_floor(&cluster, &other, &[6]).await;
    cluster.stop(6).await;
    let seat = |seat| json!({ "scope": "tour", "item": "arena", "seats": [seat], "price": 5 });
    till.sell("pair", &[seat("1A"), seat("1B")]).await;
    till.until(json!({ "op": "refund", "sale": sale("pair"), "lines": ["2"] }), json!({})).await;
    till.sell("resold", &[seat("1B")]).await;
    for number in 0..36 {
        let lines = [json!({ "scope": "tour", "item": "cap", "count": 25, "price": 5 })];
        let request = json!({ "op": "sell", "sale": sale(&format!("caps{number}")), "lines": lines });
        till.until(request, json!({ "outcome": "confirmed" })).await;
    }
    till.sync().await;
    write_past_floor(&cluster, &other, &[1, 2, 3]).await;
    lose_the_other_hosts_of_south(&mut cluster).await;
    back_up_regardless(&cluster).await;
    restore(&mut cluster, 6, "old").await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    let mut counts = Vec::new();
    for item in ["arena", "cap"] {
        let report = office.until(json!({ "op": "stock", "scope": "tour", "item": item }), json!({})).await;
        counts.push(["sold", "frozen"].map(|field| report["items"][0][field].as_u64().unwrap()));
    }
    assert_eq!(counts, [[2, 1], [900, 100]], "units that the books have sold are frozen");

    output_of(&mut cluster.command("release-frozen", "--cluster . --accept-selling-twice")).await;
    office.until_stock("tour", "arena", json!({ "sold": 2, "frozen": 0 })).await;
    office.until(json!({ "op": "refund", "sale": sale("resold") }), json!({})).await;
    office.until_stock("tour", "arena", json!({ "sold": 1, "frozen": 1 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sold_seat_that_its_lenders_old_rows_lack_is_not_on_sale_when_it_is_added_again() {
    let tables =
        format!("[[scope]]\nname = \"stock\"\nhosts = [4, 5, 6]\nstock = true\n[tuning]\n{SHORT_LOGS}");
    let mut cluster = Cluster::start_with(6, &tables).await;
    cluster.order("replace-after --never").await;
    let (mut till, other) =
        tokio::join!(Staff::join(&cluster, "till", north()), cluster.device("other", north()));
    let items = |seat| json!([{ "item": "arena", "seats": [[seat]] }]);
    till.until(json!({ "op": "create_items", "scope": "tour", "items": items("1A") }), json!({})).await;
    write_past_floor(&cluster, &other, &[6]).await;
    cluster.stop(6).await;
    let add = |key| json!({ "op": "add_stock", "scope": "tour", "key": key, "items": items("2A") });
    till.until(add("first"), json!({})).await;
    till.sell("added", &[json!({ "scope": "tour", "item": "arena", "seats": ["2A"], "price": 5 })]).await;
    till.sync().await;
    write_past_floor(&cluster, &other, &[1, 2, 3]).await;
    lose_the_other_hosts_of_south(&mut cluster).await;
    back_up_regardless(&cluster).await;
    restore(&mut cluster, 6, "old").await;

    let mut office = Staff::join(&cluster, "office", north()).await;
    office.until(add("again"), json!({})).await;
    office.until_stock("tour", "arena", json!({ "stock": 2, "free": 0 })).await;
}

#[tokio::test]
async fn no_new_cluster_is_made_over_one_whose_authority_is_kept_elsewhere() {
    let cluster = Cluster::configure(3).await;
    let files =
        || ["cluster.toml", "server-1.pem", "console.password"].map(|it| fs::read(cluster.path(it)).unwrap());
    let before = files();
    fs::rename(cluster.path("authority.pem"), cluster.path("in-the-safe.pem")).unwrap();
    assert_fails(&mut cluster.command("init", ". --config draft.toml"), "put its authority.pem back").await;
    assert_fails(&mut cluster.command("up", "--dir ."), "put its authority.pem back").await;
    assert_eq!(files(), before);

    // This is what an attempt leaves that was cut short.
    fs::rename(cluster.path("in-the-safe.pem"), cluster.path("authority.pem.partial")).unwrap();
    output_of(&mut cluster.command("init", ". --config draft.toml")).await;
    assert!(cluster.path("authority.pem").exists() && !cluster.path("authority.pem.partial").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mistyped_exception_releases_nothing() {
    let mut cluster = Cluster::start(3).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    back_up(&cluster).await;
    restore(&mut cluster, 3, "old").await;
    let arguments = "--cluster . --except north:arena --accept-selling-twice";
    assert_fails(&mut cluster.command("release-frozen", arguments), "nothing was released").await;
    office.until_stock("north", "arena", json!({ "frozen": 8 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_move_that_is_called_off_is_not_reported_as_done() {
    // At this rate the newcomer's copy never ends. Nor would any other, so no server may be left behind for a stall.
    let logs = SHORT_LOGS.replace("log_bytes_max = 16384\n", "");
    let mut cluster = Cluster::start_tuned(4, &format!("{logs}\ncopy_bytes_per_s = 1\npage_bytes = 1")).await;
    let till = cluster.device("till", north()).await;
    for row in 0..40 {
        bump(&till, north(), &format!("row/{row}")).await;
    }
    write_past_floor(&cluster, &till, &[4]).await;
    let mut command = cluster.command("cluster", "--cluster . move north --to 1,2,4");
    let moving = tokio::spawn(async move { assert_fails(&mut command, "was not moved to server 4").await });
    eventually("the move to be agreed", async || !overview(&cluster).await.placement.moves.is_empty()).await;
    cluster.kill(4).await;
    cluster.order("replace-after 1").await;
    moving.await.unwrap();
}
