//! After a restore, the seals that a server made as a member count, although it has been shut out. Here that is server 4.

use seamline_core::rights::{Seal, SealedRight, Want};
use serde_json::json;

use super::{CUPS, claim_at, made_up, sale_of, upload_late};
use crate::harness::*;
use crate::removed_servers::identity_of;
use crate::restoring::{back_up, found, restore_with};
use crate::revocation::until_quarantined;
use crate::stolen_servers::until_known;

async fn sell(till: &mut Staff, seat: &str) {
    let sale = json!({ "op": "sell", "sale": format!("south/fri/main/{seat}"), "lines": [line(seat, 10)] });
    till.until(sale, json!({ "outcome": "confirmed" })).await;
    till.sync().await;
}

/// A till that uses server 4. The backup knows that the till has seals, and so takes no sale without one.
async fn backed_up_till(cluster: &Cluster) -> Staff {
    let mut till = Staff::open_shop(cluster, "till", south()).await;
    till.go_offline(cluster).await;
    till.go_online(cluster, &[4]).await;
    sell(&mut till, "1A").await;
    back_up(cluster).await;
    till
}

async fn shut_out(cluster: &mut Cluster) {
    cluster.kill(4).await;
    cluster.order("replace 4").await;
    cluster.order("shut-out 4").await;
    until_known(cluster, &[1, 2, 3]).await;
}

async fn restore(cluster: &mut Cluster) {
    restore_with(cluster, 3, "old", "").await;
    found(cluster, &[1, 2, 3]).await;
    cluster.order("recovery --accept-losing-edits").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sale_through_a_replaced_server_comes_back_after_a_restore_of_an_earlier_backup() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut till = backed_up_till(&cluster).await;
    sell(&mut till, "1B").await;

    shut_out(&mut cluster).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    sell(&mut till, "1C").await;

    restore(&mut cluster).await;
    till.sync().await;
    till.until_stock("south", "arena", json!({ "sold": 3 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_do_the_sales_of_a_till_that_was_offline_also_a_refunded_one_under_a_key_that_the_backup_lacks() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut till = backed_up_till(&cluster).await;
    sell(&mut till, "1B").await;
    cluster.kill(4).await;
    cluster.spawn(4, &mut cluster.server_command(4));
    sell(&mut till, "1C").await;
    till.until(json!({ "op": "refund", "sale": "south/fri/main/1C" }), json!({ "total": 10 })).await;
    till.until_stock("south", "arena", json!({ "sold": 2 })).await;
    sell(&mut till, "1D").await;
    till.go_offline(&cluster).await;

    shut_out(&mut cluster).await;
    restore(&mut cluster).await;
    till.go_online(&cluster, &[1, 2, 3]).await;
    till.sync().await;
    till.until_stock("south", "arena", json!({ "sold": 3 })).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn its_key_file_makes_up_no_sale_after_that_restore() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    office
        .until(json!({ "op": "create_items", "items": [{ "item": "cup", "count": CUPS }] }), json!({}))
        .await;
    let mut thieves = Vec::new();
    for _ in 0..3 {
        thieves.push(RawDevice::join_as(&cluster, north(), "till").await);
    }
    backed_up_till(&cluster).await;
    let accomplice = RawDevice::join_as(&cluster, south(), "till").await;
    let seat = Want::Seats(vec!["1B".into()]);
    let true_seal = claim_at(&cluster, (4, south()), &accomplice, "arena", seat).await.seal.unwrap();
    let stolen = identity_of(&cluster, 4);
    shut_out(&mut cluster).await;
    restore(&mut cluster).await;

    // The last trick counts on a check that remembers a signed root, and not the key that signed it.
    for (thief, borrows) in thieves.iter().zip([&[false][..], &[true], &[false, true]]) {
        let mut sale =
            thief.with_seals_of(&stolen, vec![sale_of(&made_up(thief, "cup", 1 << 40), 0..CUPS, &[])]);
        let forged = SealedRight::take_from(&mut sale).remove(0);
        let seal = forged.seal.clone().map(|seal| Seal { commission: true_seal.commission.clone(), ..seal });
        let disguised = SealedRight { seal, ..forged.clone() };
        sale.extend(borrows.iter().map(|&it| if it { &disguised } else { &forged }.edit(north())));
        upload_late(&cluster, thief, 1, vec![sale]).await.unwrap();
        until_quarantined(&cluster, &thief.id.to_string(), 1).await;
    }
}

/// K54.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn its_sealing_key_makes_up_no_sale_of_an_item_that_the_device_could_never_claim() {
    sell_with_its_sealing_key("gate").await;
}

/// What is left of K54.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a made-up sale was taken")]
async fn its_sealing_key_makes_up_no_sale_after_that_restore() {
    sell_with_its_sealing_key("till").await;
}

/// A test cannot read a running server's memory, so it puts a key of its own where the shut-out put that server's.
async fn sell_with_its_sealing_key(role: &str) {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let thief = RawDevice::join_as(&cluster, north(), role).await;
    backed_up_till(&cluster).await;
    let stolen = identity_of(&cluster, 4);
    shut_out(&mut cluster).await;
    let mut config: toml::Table = toml::from_str(&cluster.secret("cluster.toml")).unwrap();
    let entry = format!("{}/0", data_encoding::HEXLOWER.encode(&stolen.sealing_key().0));
    config["roll"].as_array_mut().unwrap().push(entry.into());
    std::fs::write(cluster.path("cluster.toml"), config.to_string()).unwrap();
    restore(&mut cluster).await;

    let sale = thief.with_seals_of(&stolen, vec![sale_of(&made_up(&thief, "cup", 1 << 40), 0..CUPS, &[])]);
    upload_late(&cluster, &thief, 1, vec![sale]).await.unwrap();
    let kept = cluster.order(&format!("quarantine {} --json", thief.id)).await;
    assert_eq!(kept.lines().count(), 1, "a made-up sale was taken");
}
