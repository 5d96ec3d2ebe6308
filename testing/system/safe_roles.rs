//! What a device can do to the books if nobody has thought about its role.

use std::fs;

use seamline_device::Error;
use seamline_link::Token;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn a_new_cluster_has_the_shipped_roles_beside_its_own_and_a_token_is_a_tills() {
    let cluster = Cluster::configure(3).await;
    let own = "[role.clerk]\n[role.gate]\nread = [\"@home:door/\"]\n";
    fs::write(cluster.path("own.toml"), format!("{}\n{own}", cluster.secret("draft.toml"))).unwrap();
    output_of(&mut cluster.command("init", "new --config own.toml")).await;
    let config: toml::Table = toml::from_str(&cluster.secret("new/cluster.toml")).unwrap();
    let roles = Vec::from_iter(config["role"].as_table().unwrap().keys().cloned());
    assert_eq!(roles, ["cashier", "clerk", "gate", "gateway", "inspector", "supervisor", "till"]);
    assert_eq!(config["role"]["gate"]["read"][0].as_str(), Some("@home:door/"));

    let token = output_of(&mut cluster.command("token", "--cluster new --home north --name bar")).await;
    assert_eq!(token.parse::<Token>().unwrap().identity().role.to_string(), "till");
}

#[tokio::test]
async fn a_built_in_role_that_erases_or_rewrites_a_sale_raises_an_alarm() {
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
        receipt(&change.await.unwrap()).await;
        eventually("the alarm", async || cluster.alarms().await.contains("Second Creation")).await;
        let device = other.identity().device.to_string();
        let names_both = |line: &str| line.contains(&device) && line.contains(&key);
        eventually("the log to say who", async || cluster.log(1).lines().any(names_both)).await;
    }
}
