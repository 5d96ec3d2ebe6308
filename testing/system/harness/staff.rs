//! `seamline device --json` processes at work in the stall `main`, on the day `fri`.

use std::time::Duration;

use seamline_core::Scope;
use serde_json::{Value, json};
use tokio::process::Command;
use tokio::time::sleep;

use super::handheld::Handheld;
use super::{Cluster, in_time};

/// One device process. It is an operator, and watches its stall's orders and its site's gate list.
pub struct Staff {
    name: String,
    handheld: Handheld,
}

/// The name of a sale at `north`.
pub fn sale(id: &str) -> String {
    format!("north/fri/main/{id}")
}

/// A line for one seat of the item `arena`.
pub fn line(seat: &str, price: i64) -> Value {
    json!({ "item": "arena", "seats": [seat], "price": price })
}

/// Checks the fields that `expected` names, at any depth, and ignores the rest. Lists must be as long. A name
/// matches with any stamp.
#[track_caller]
pub fn assert_has(actual: &Value, expected: Value) {
    assert!(has(actual, &expected), "expected {expected}\n     got {actual}");
}

pub fn has(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(name, field)| has(&actual[name], field))
        }
        (Value::Array(these), Value::Array(those)) => {
            these.len() == those.len() && these.iter().zip(those).all(|(this, that)| has(this, that))
        }
        (Value::String(this), Value::String(that)) => this == that || unstamped(this) == that,
        _ => actual == expected,
    }
}

/// The name of a sale or a line, as the test asked for it.
pub fn unstamped(name: &str) -> &str {
    name.split('~').next().unwrap()
}

impl Staff {
    /// Joins, and watches nothing.
    pub async fn join_as(cluster: &Cluster, name: &str, home: Scope, role: &str) -> Self {
        Self::with_token(cluster, name, &cluster.token_as(name, home, role).await.to_string()).await
    }

    /// The same with a token of any name. `name` is that of its folder.
    pub async fn with_token(cluster: &Cluster, name: &str, token: &str) -> Self {
        Self::of_command(name, cluster.device_command(name).args(["--token", token])).await
    }

    /// The same with any `seamline device` command.
    pub async fn of_command(name: &str, command: &mut Command) -> Self {
        let handheld = in_time("enrolment", Handheld::start(command)).await.unwrap();
        Self { name: name.to_owned(), handheld }
    }

    pub async fn join(cluster: &Cluster, name: &str, home: Scope) -> Self {
        let mut staff = Self::join_as(cluster, name, home, "operator").await;
        staff.ask(json!({ "op": "watch_orders", "day": "fri", "stall": "main" })).await;
        staff.ask(json!({ "op": "watch_gate", "day": "fri" })).await;
        staff
    }

    /// Joins, and creates what the tests sell: eight seats in `arena` and ten of `tour`'s `shirt`.
    pub async fn open_shop(cluster: &Cluster, name: &str, home: Scope) -> Self {
        Self::open_shop_with(cluster, name, home, true).await
    }

    /// Unless the items are `listed`, an offline till cannot know that they have stock.
    pub async fn open_shop_with(cluster: &Cluster, name: &str, home: Scope, listed: bool) -> Self {
        let mut staff = Self::join(cluster, name, home).await;
        let arena = json!({ "item": "arena", "seats": [["1A", "1B", "1C", "1D"], ["2A", "2B", "2C", "2D"]] });
        staff.until(json!({ "op": "create_items", "items": [arena], "listed": listed }), json!({})).await;
        staff
            .until(
                json!({ "op": "create_items", "scope": "tour", "items": [{ "item": "shirt", "count": 10 }], "listed": listed }),
                json!({}),
            )
            .await;
        staff
    }

    pub async fn stop(self) {
        self.handheld.kill().await.unwrap();
    }

    /// Kills the process, does something to its files, and starts it again.
    pub async fn restart(self, cluster: &Cluster, meanwhile: impl FnOnce()) -> Self {
        let Self { name, handheld } = self;
        handheld.kill().await.unwrap();
        meanwhile();
        Self::reopen(cluster, &name).await
    }

    /// Starts a device that has enrolled before.
    pub async fn reopen(cluster: &Cluster, name: &str) -> Self {
        let handheld =
            in_time("a restart", Handheld::start(&mut cluster.device_command(name))).await.unwrap();
        Self { name: name.to_owned(), handheld }
    }

    /// The same where it can write no further than this into any file.
    pub async fn reopen_on_full_disk(cluster: &Cluster, name: &str, bytes: u64) -> Self {
        let (device, mut command) = (cluster.device_command(name), Command::new("prlimit"));
        let device = device.as_std();
        command.arg(format!("--fsize={bytes}:")).arg(device.get_program()).args(device.get_args());
        command.current_dir(cluster.path("")).kill_on_drop(true);
        let handheld = in_time("a restart", Handheld::start(&mut command)).await.expect("it does not open");
        Self { name: name.to_owned(), handheld }
    }

    pub fn process_id(&self) -> u32 {
        self.handheld.process.id().unwrap()
    }

    /// Makes a request whose answer will never be read.
    pub async fn send(&mut self, request: Value) {
        self.handheld.send(request).await.unwrap();
    }

    /// Sends some requests before it reads any answer. Gives what is under each `ok`, or else the whole answer.
    pub async fn pipeline(&mut self, requests: &[Value]) -> Vec<Value> {
        let answers = in_time(&format!("{requests:?}"), self.handheld.answers(requests)).await.unwrap();
        answers.into_iter().map(|answer| answer.get("ok").cloned().unwrap_or(answer)).collect()
    }

    pub async fn ask(&mut self, request: Value) -> Value {
        in_time(&request.to_string(), self.handheld.ask(request)).await.unwrap()
    }

    /// The code of the error with which a request must fail.
    pub async fn error(&mut self, request: Value) -> Value {
        self.whole_error(request).await["code"].take()
    }

    pub async fn whole_error(&mut self, request: Value) -> Value {
        in_time(&request.to_string(), self.handheld.answer(request)).await.unwrap()["error"].take()
    }

    /// Repeats a request until it succeeds with all that is expected. A confirmed sale is final, so one that was not
    /// expected fails the test: otherwise an oversell would pass for a slow answer, and be repeated.
    pub async fn until(&mut self, request: Value, expected: Value) -> Value {
        in_time(&format!("{request} to give {expected}"), async {
            loop {
                let answer = self.handheld.answer(request.clone()).await.unwrap()["ok"].take();
                if has(&answer, &expected) {
                    return answer;
                }
                assert_ne!(answer["outcome"], "confirmed", "{request} gave {answer}, and not {expected}");
                sleep(Duration::from_millis(20)).await;
            }
        })
        .await
    }

    /// The first event that has all that is expected.
    pub async fn event(&mut self, expected: Value) -> Value {
        in_time(&expected.to_string(), self.handheld.event(|event| has(event, &expected))).await.unwrap()
    }

    /// How many events so far have all that is expected.
    pub fn events_like(&self, expected: &Value) -> usize {
        self.handheld.events.iter().filter(|event| has(event, expected)).count()
    }

    /// Sells, however long a busy machine takes to answer.
    pub async fn sell(&mut self, id: &str, lines: &[Value]) -> Value {
        let request = json!({ "op": "sell", "sale": sale(id), "lines": lines });
        self.until(request, json!({ "outcome": "confirmed" })).await
    }

    /// Sells one of `arena` as if that had no stock limit. Only a till with no server to ask, and no listing, does that.
    pub async fn sell_arena_as_unlimited(&mut self, id: &str, admits: bool) {
        self.ask(json!({ "op": "set_offline", "offline": true })).await;
        self.until(json!({ "op": "status" }), json!({ "server": null })).await;
        self.sell(id, &[json!({ "item": "arena", "price": 1, "unlimited": true, "admits": admits })]).await;
        self.ask(json!({ "op": "set_offline", "offline": false })).await;
    }

    pub async fn hold(&mut self, seat: &str) {
        self.until(json!({ "op": "hold", "item": "arena", "seats": [seat] }), json!({ "outcome": "held" }))
            .await;
    }

    pub async fn sync(&mut self) {
        self.until(json!({ "op": "sync" }), json!({})).await;
    }

    /// Waits until an item's report has all that is expected.
    pub async fn until_stock(&mut self, scope: &str, item: &str, expected: Value) {
        self.until(json!({ "op": "stock", "scope": scope, "item": item }), json!({ "items": [expected] }))
            .await;
    }

    /// Cuts the device off, and waits until it knows.
    pub async fn go_offline(&mut self, cluster: &Cluster) {
        cluster.let_name_reach(&self.name, &[]);
        self.until(
            json!({ "op": "hold", "item": "no-such-item", "wait_ms": 0 }),
            json!({ "reason": "offline" }),
        )
        .await;
    }

    /// Lets the device reach only these servers, and waits until it is synced through one of them.
    pub async fn go_online(&mut self, cluster: &Cluster, servers: &[u16]) {
        cluster.let_name_reach(&self.name, servers);
        self.sync().await;
    }
}

/// Takes a device offline. A line with no stock limit is then sold at once, with no question to a server.
pub async fn disconnect(device: &seamline_device::Device) {
    device.set_offline(true).unwrap();
    super::eventually("the link's end", async || device.status().unwrap().server.is_none()).await;
}

/// A request without the fields that are `null`.
pub fn without_nulls(mut request: Value) -> Value {
    request.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    request
}
