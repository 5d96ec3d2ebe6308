//! What a device can do to the books if nobody has thought about its role.

use std::fs;

use seamline_core::protocol::{Goodbye, ToDevice, ToServer, Upload};
use seamline_core::{Edit, Op};
use seamline_device::{Error, Forbidden};
use seamline_link::Token;
use serde_json::json;

use crate::harness::*;
use crate::revocation::until_quarantined;

#[tokio::test]
async fn a_new_cluster_has_the_shipped_roles_beside_its_own_and_a_token_is_a_tills() {
    let cluster = Cluster::configure(3).await;
    let own = "[role.clerk]\n[role.gate]\nread = [\"@home:door/\"]\n";
    fs::write(cluster.path("own.toml"), format!("{}\n{own}", cluster.secret("draft.toml"))).unwrap();
    output_of(&mut cluster.command("init", "new --config own.toml")).await;
    let config: toml::Table = toml::from_str(&cluster.secret("new/cluster.toml")).unwrap();
    let roles = Vec::from_iter(config["role"].as_table().unwrap().keys().cloned());
    assert_eq!(roles, ["cashier", "clerk", "follower", "gate", "gateway", "inspector", "supervisor", "till"]);
    assert_eq!(config["role"]["gate"]["read"][0].as_str(), Some("@home:door/"));

    let token = output_of(&mut cluster.command("token", "--cluster new --home north --name bar")).await;
    assert_eq!(token.parse::<Token>().unwrap().identity().role.to_string(), "till");
}

#[tokio::test]
async fn a_built_in_role_neither_erases_nor_rewrites_anothers_sale() {
    for (role, is_erased) in [("member", true), ("operator", false)] {
        let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
        let mut honest = Staff::join(&cluster, "honest", north()).await;
        honest.sell("s", &[json!({ "item": "beer", "price": 6, "unlimited": true })]).await;
        honest.sync().await;
        let other = cluster.device_as("other", north(), role).await;
        hold_everything(&other).await;
        for value in ["an app's own row", "may change"] {
            receipt(&other.transact(|tx| tx.put(north(), "order/17", value)).await.unwrap()).await;
        }
        let payments = || other.read(|view| view.scan(north(), "ledger/")).unwrap();
        eventually("the payment", async || !payments().is_empty()).await;
        assert!(!cluster.alarms().await.contains("Second Creation"));

        let key = payments()[0].key.clone();
        let change = other.transact(|tx| -> Result<(), Error> {
            if is_erased { tx.remove(north(), &key) } else { tx.put(north(), &key, "nothing") }
        });
        let refusal = change.await.err();
        assert!(matches!(refusal, Some(Error::Forbidden(Forbidden::Change(..)))), "{refusal:?}");

        // An earlier library does not refuse that.
        let (raw, replaces) = (RawDevice::join_as(&cluster, north(), role).await, payments()[0].row.dots());
        let op =
            if is_erased { Op::Remove { replaces } } else { Op::Write { replaces, value: "nothing".into() } };
        let before = payments();
        raw.upload(&cluster, 1, vec![Edit { scope: north(), key: key.clone(), op }]).await.unwrap();
        until_quarantined(&cluster, "raw", 1).await;
        in_time("a cut", other.sync_with_every_host()).await.unwrap();
        assert_eq!(payments(), before);

        // A write that replaces nothing is kept beside the sale.
        let raw = RawDevice::join_as(&cluster, north(), role).await;
        raw.upload(&cluster, 1, vec![blind_write(north(), &key, "nothing".into())]).await.unwrap();
        eventually("the alarm", async || cluster.alarms().await.contains("Second Creation")).await;
        let names_both = |line: &str| line.contains(&raw.id.to_string()) && line.contains(&key);
        eventually("the log to say who", async || cluster.log(1).lines().any(names_both)).await;
    }
}

#[tokio::test]
async fn a_till_cannot_replace_its_sale_while_that_is_on_its_way_into_a_cut() {
    let cluster = Cluster::start_with(3, SHIPPED_ROLES).await;
    let raw = RawDevice::join_as(&cluster, north(), "till").await;
    let key = format!("ledger/fri/main/x{}/", raw.id.tag());
    let groups = ["4500", "0"].map(|value| vec![blind_write(north(), &key, value.into())]).into();
    let upload = ToServer::Upload(Upload { run: RUN, first: 1, groups });
    eventually("a verdict", async || {
        let mut session = raw.welcomed(&cluster, 1).await;
        session.sender.send(&upload).await.unwrap();
        let answer = session.answer(|it| matches!(it, ToDevice::Receipt(dot) if dot.sequence == 2)).await;
        matches!(answer.expect_err("the sale was replaced"), Goodbye::Rejected(why) if why.contains("may only create"))
    })
    .await;
}
