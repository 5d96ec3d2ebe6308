//! Requests in JSON: a program's lines, and the bodies that the gateway takes.

use seamline_api::request::{Op, Request};

use super::Target;
use crate::cluster::home;

pub const REQUESTS: Target = Target { name: "requests", seeds, run };

fn seeds() -> Vec<Vec<u8>> {
    let lines = [
        r#"{"op":"sell","sale":"leeds/d1/north/s1","lines":[{"item":"arena","seats":["14C"],"price":4500},{"item":"cap","count":2,"price":1}],"customer":{"name":"Ada"},"pending":true}"#,
        r#"{"op":"refund","sale":"leeds/d1/north/s1","lines":["0"],"timeout_ms":5}"#,
        r#"{"op":"spend","needs":[{"scope":"tour","item":"parking","together":2}],"edits":[{"set":"permit/9","value":"x"}],"wait_ms":2000}"#,
        r#"{"op":"commit","edits":[{"add":"visitors","amount":1}]}"#,
        r#"{"op":"create_items","items":[{"item":"cap","count":9}]}"#,
        r#"{"op":"prepare","items":[{"item":"cap","per_hour":1.5}],"hours":4}"#,
        r#"{"op":"watch_orders","day":"d1","stall":"north","interval_ms":5}"#,
    ];
    lines.map(Vec::from).into()
}

fn run(input: &[u8]) {
    let request = serde_json::from_slice(input).ok().and_then(|object| Request::from_object(object).ok());
    match request.map(|request| request.op) {
        Some(Op::Sell(sell)) => sell.lines.into_iter().for_each(|line| drop(line.offer(home()))),
        Some(Op::Spend(spend)) => spend.needs.into_iter().for_each(|units| drop(units.need(home()))),
        Some(Op::CreateItems(items)) => items.items.into_iter().for_each(|item| drop(item.supply())),
        _ => {}
    }
}
