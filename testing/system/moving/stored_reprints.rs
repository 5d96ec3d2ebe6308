//! The rows in which an earlier release's move listed a device's reprints still let those outlast its old id.

use seamline_core::codec;
use seamline_device::Device;
use seamline_tickets::Till;
use serde_json::json;

use crate::harness::*;

async fn join(cluster: &Cluster, name: &str, role: &str) -> Device {
    cluster.bare_device(name, cluster.token_as(name, north(), role).await).await
}

#[tokio::test]
async fn a_reprint_that_a_move_has_listed_admits_although_its_signer_is_revoked() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let successor = join(&cluster, "successor", "till").await;
    for (seat, role, is_listed) in [("1A", "supervisor", true), ("1B", "till", true), ("1C", "till", false)] {
        let sale = office.sell(seat, &[line(seat, 50)]).await["sale"].as_str().unwrap().to_owned();
        office.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
        let old = join(&cluster, seat, role).await;
        old.sync_with_every_host().await.unwrap();
        let code = Till::new(old.clone()).reprint(&sale.parse().unwrap()).await.unwrap().remove(0).text;
        let listing = old.transact(|transaction| {
            let dot = transaction.dot();
            let ending = format!("{}{:x}{}", dot.writer.tag(), dot.sequence, old.identity().device.tag());
            if role == "supervisor" {
                return transaction.put_unrecorded(north(), &format!("gate/fri/~{sale}/add/1:{ending}"), "");
            }
            let key = format!("gate/fri/~{sale}:1:{ending}/");
            let purpose = if is_listed { "parting" } else { "something else" };
            transaction.put_unrecorded(
                north(),
                &key,
                successor.sign(purpose, &codec::encode(&(north(), &key))),
            )
        });
        listing.await.unwrap();
        old.sync_with_every_host().await.unwrap();
        cluster.order(&format!("revoke {seat}")).await;

        let mut gate = Staff::join_as(&cluster, &format!("gate-{seat}"), north(), "gate").await;
        gate.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
        gate.until(json!({ "op": "sync", "every_host": true }), json!({})).await;
        let scan = gate.ask(json!({ "op": "scan", "day": "fri", "code": code })).await;
        assert_eq!(scan["verdict"] == "admitted", is_listed, "{role}: {scan}");
    }
}
