//! Servers get new addresses. Their disks, and the devices' outboxes, are intact.

use std::fs;
use std::net::SocketAddr;

use seamline_device::{Device, Options};
use seamline_server::Overview;
use tokio::net::TcpStream;

use crate::harness::*;

/// The harness's proxy knows only the first addresses, so everything here dials directly.
fn start_directly(cluster: &mut Cluster, server: u16) {
    let arguments = format!("--config cluster.toml --identity server-{server}.pem --data data-{server}");
    cluster.spawn(
        server,
        cluster.command("server", &arguments).arg(format!("--admin={}", cluster.admin_address(server))),
    );
}

fn readdress(cluster: &Cluster, old: SocketAddr, new: &str) {
    let config = fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    assert!(config.contains(&old.to_string()));
    fs::write(cluster.path("cluster.toml"), config.replace(&old.to_string(), new)).unwrap();
}

async fn open(cluster: &Cluster, name: &str, token_name: Option<&str>) -> Device {
    let mut options = Options::new(cluster.path(name)).witness(cluster.path(&format!("{name}.witness")));
    if let Some(token_name) = token_name {
        options = options.token(cluster.token(token_name, north()).await);
    }
    Device::open(options).await.unwrap()
}

async fn run(cluster: &Cluster, arguments: &str) -> String {
    output_of(&mut cluster.command("cluster", &format!("{arguments} --cluster ."))).await
}

#[tokio::test]
async fn a_cluster_whose_addresses_all_change_meets_again_and_gets_its_tills_outboxes() {
    let mut cluster = Cluster::start(3).await;
    let till = open(&cluster, "till", Some("till")).await;
    run(&cluster, "replace-after 1000").await;
    for server in 1..=3 {
        cluster.stop(server).await;
        readdress(&cluster, cluster.address(server), &free_addresses()[0].to_string());
    }
    bump(&till, north(), "sold").await;
    till.close().await;
    (1..=3).for_each(|server| start_directly(&mut cluster, server));
    cluster.until_all_serve().await;
    // A command that rewrites the file keeps the operator's addresses in it.
    run(&cluster, "replace-after 1001").await;

    // One open with a new token is enough.
    open(&cluster, "till", Some("till-again")).await.close().await;
    let till = open(&cluster, "till", None).await;
    in_time("the outbox", till.sync()).await.unwrap();
    output_of(&mut cluster.command("backup", "backup.bin --cluster .")).await;
    assert!(run(&cluster, "set-addresses").await.contains("Server 3 moves from"));
    let overview: Overview = serde_json::from_str(&run(&cluster, "show --json").await).unwrap();
    let config = fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    for (server, info) in &overview.placement.topology.servers {
        assert!(info.address != cluster.address(server.0).to_string() && config.contains(&info.address));
    }
}

#[tokio::test]
async fn peers_and_devices_learn_one_servers_new_address_from_the_cluster_once_it_answers_there() {
    let mut cluster = Cluster::start(3).await;
    for server in 1..=3 {
        cluster.stop(server).await;
        start_directly(&mut cluster, server);
    }
    let till = open(&cluster, "till", Some("till")).await;
    cluster.stop(3).await;
    readdress(&cluster, cluster.address(3), &free_addresses()[0].to_string());
    assert_fails(&mut cluster.command("cluster", "set-addresses --cluster ."), "does not answer").await;
    start_directly(&mut cluster, 3);
    eventually("server 3 to listen", async || cluster.report(3).await.is_some()).await;
    run(&cluster, "set-addresses").await;
    eventually("server 3 to be repaired", async || cluster.report(3).await.unwrap().status.repaired).await;
    in_time("the news", till.sync()).await.unwrap();

    // A server with no peer turns devices away. So the others live on, at addresses that the till has not been told.
    for server in 1..=3 {
        cluster.stop(server).await;
    }
    for server in 1..=2 {
        readdress(&cluster, cluster.address(server), &free_addresses()[0].to_string());
    }
    (1..=3).for_each(|server| start_directly(&mut cluster, server));
    let syncs_at_the_new_address = async |till: &Device| {
        bump(till, north(), "sold").await;
        in_time("the till to sync at the new address", till.sync()).await.unwrap();
        assert_eq!(till.status().unwrap().server, Some(seamline_core::ServerId(3)));
    };
    syncs_at_the_new_address(&till).await;
    till.close().await;
    syncs_at_the_new_address(&open(&cluster, "till", None).await).await;
}

#[tokio::test]
async fn a_server_that_is_known_by_a_name_listens_on_both_families() {
    let mut cluster = Cluster::configure(3).await;
    // It will listen on all addresses, so no other test's server may have this port.
    let port = crate::harness::listen_within([0; 4].into(), 30_000..32_000).local_addr().unwrap().port();
    readdress(&cluster, cluster.address(1), &format!("localhost:{port}"));
    start_directly(&mut cluster, 1);
    let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
    for host in ["127.0.0.1"].into_iter().chain(has_ipv6.then_some("::1")) {
        eventually(host, async || TcpStream::connect((host, port)).await.is_ok()).await;
    }
}

#[tokio::test]
async fn two_servers_swap_addresses_and_a_stale_file_does_not_swap_them_back() {
    let mut cluster = Cluster::start(3).await;
    let till = open(&cluster, "till", Some("till")).await;
    run(&cluster, "replace-after 1000").await;
    fs::create_dir(cluster.path("stale")).unwrap();
    for name in ["cluster.toml", "authority.pem"] {
        fs::copy(cluster.path(name), cluster.path("stale").join(name)).unwrap();
    }
    let old_token = cluster.token("late", north()).await;
    for server in 1..=3 {
        cluster.stop(server).await;
    }
    bump(&till, north(), "sold").await;
    let [first, second, spare] = [1, 2, 4].map(|server| cluster.address(server));
    for (old, new) in [(first, spare), (second, first), (spare, second)] {
        readdress(&cluster, old, &new.to_string());
    }
    (1..=3).for_each(|server| start_directly(&mut cluster, server));
    cluster.until_all_serve().await;
    run(&cluster, "set-addresses").await;
    assert_fails(&mut cluster.command("cluster", "set-addresses --cluster stale"), "does not answer").await;
    let late = Device::open(Options::new(cluster.path("late")).token(old_token)).await.unwrap();
    in_time("the news", till.sync()).await.unwrap();
    cluster.stop(3).await;
    for device in [&till, &late] {
        receipt(&bump(device, north(), "sold").await).await;
    }
}
