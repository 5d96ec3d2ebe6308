//! `seamline cluster set-addresses`: has the cluster agree the addresses in cluster.toml, and so tell every device.

use anyhow::{Context, Result};
use seamline_core::Topology;
use seamline_server::Order;
use seamline_server::shell::OperatorCall;

use crate::config::moved;
use crate::operator::Operator;

/// Every server must answer at its new address first. Devices that were told a wrong one could not be told again.
pub async fn order_for(configured: &Topology, operator: &Operator<'_>) -> Result<Order> {
    let agreed = &operator.overview().placement.topology;
    let moved = moved(configured, agreed);
    for (&server, address) in &moved {
        operator.ask_once(server, address, &OperatorCall::Health).await.with_context(|| {
            format!("nothing was changed, since server {server} does not answer at {address}. Start it there first")
        })?;
        say!(operator, "Server {server} moves from {} to {address}.", agreed.servers[&server].address);
    }
    if moved.is_empty() {
        say!(operator, "The cluster already has the addresses that are in cluster.toml.");
    }
    Ok(Order::SetAddresses(moved))
}
