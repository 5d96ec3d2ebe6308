//! Carrying out requests, whoever made them, and announcing what happens unasked.

mod limits;
mod stock;
mod store;
mod tickets;
mod watches;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use seamline_device::{Device, Error, Event, Scope, StockChange};
use seamline_tickets::{ORDERS_INTERVAL, Till};
use serde_json::{Value, json};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::RecvError;
use tokio::task::spawn_local;

use self::watches::{Subject, Watches};
use super::failure::Failure;
use super::request::{Op, Request};
use super::show;
use super::stdio::Output;

/// What goes under `ok` or under `error`.
type Reply = Result<Value, Failure>;

pub struct Commands {
    pub device: Device,
    pub output: Output,
    till: Till,
    watches: RefCell<Watches>,
}

impl Commands {
    /// Says that the device is ready, and from then on announces its receipts and settles its pending sales.
    pub async fn start(device: Device, output: Output) -> Result<Rc<Self>, Error> {
        let (events, identity) = (device.events(), device.identity());
        let ready = json!({
            "event": "ready", "name": identity.name, "device": identity.device.to_string(),
            "home": identity.home, "root": device.root(), "holder": device.holder().to_string(),
            "writer": device.writer().to_string(), "restored": device.status()?.restored,
        });
        output.send(ready).await;
        let commands =
            Rc::new(Self { till: Till::new(device.clone()), device, output, watches: RefCell::default() });
        spawn_local(Rc::clone(&commands).announce(events));
        spawn_local(Rc::clone(&commands).settle_for_ever());
        Ok(commands)
    }

    /// Carries out one request, and sends its answer.
    pub async fn answer(self: Rc<Self>, id: Value, request: Result<Request, Failure>) {
        let mut answer = json!({ "id": id });
        match async { self.carry_out(&id, request?).await }.await {
            Ok(result) => answer["ok"] = result,
            Err(failure) => answer["error"] = json!(failure),
        }
        self.output.send(answer).await;
    }

    /// Anything that writes a group has no timeout of its own here, so that "timed out" never hides a sale.
    pub async fn carry_out(self: &Rc<Self>, id: &Value, Request { op, timeout }: Request) -> Reply {
        match op {
            Op::Commit(commit) => self.commit(commit).await,
            Op::Read(read) => self.read(read),
            Op::Fetch(fetch) => within(timeout, self.fetch(fetch)).await,
            Op::Watch(watch) => {
                let subject = Subject::Rows(
                    self.shape(watch.scope, watch.prefix),
                    Duration::from_millis(watch.interval_ms.unwrap_or(0)),
                );
                self.watch(id, subject, watch.events.or(Some(false)), watch.initial).await
            }
            Op::Unwatch { watch, scope, prefix } => self.unwatch(watch, scope, prefix),
            Op::Status {} => self.status(),
            Op::Sync {} => within(timeout, self.device.sync()).await.map(done),
            Op::Spend(spend) => self.spend(spend).await,

            Op::CreateItems(items) => within(timeout, self.supply(items, StockChange::Create)).await,
            Op::AddStock(items) => within(timeout, self.supply(items, StockChange::Add)).await,
            Op::Release(units) => within(timeout, self.release(units)).await,
            Op::Withdraw(units) => within(timeout, self.withdraw(units)).await,
            Op::Import { path } => self.import(path).await,
            Op::Stock { scope, item, touched } => {
                within(timeout, self.stock(scope, item, touched == Some(true))).await
            }
            Op::Holdings {} => self.holdings(),
            Op::Prepare { items, hours } => self.prepare(items, hours).await,
            Op::Hold(hold) => self.hold(hold).await,
            Op::HandBack { scope, item } => self.hand_back(scope, item).await,

            Op::Sell(sell) => self.sell(sell).await,
            Op::Refund { sale, lines } => {
                let order = within(timeout, self.till.order(&sale)).await?;
                Ok(show::refunded(&self.till.refund(&order, &lines.unwrap_or_default()).await?))
            }
            Op::Upgrade(upgrade) => self.upgrade(upgrade, timeout).await,
            Op::Scan { sale, day, scan } => self.scan(sale, day, scan).await,
            Op::Note { sale, text, note } => self.note(sale, text, note).await,
            Op::Order { sale } => {
                Ok(json!({ "order": show::order(within(timeout, self.till.order(&sale)).await?) }))
            }
            Op::ForgetDay { day } => Ok(self.till.forget_day(day).await.map(done)?),
            Op::WatchGate { day, events, initial } => {
                self.watch(id, Subject::Gate(self.gate_list(None, day)), events, initial).await
            }
            Op::WatchOrders { day, stall, events, initial, interval_ms } => {
                let interval = interval_ms.map_or(ORDERS_INTERVAL, Duration::from_millis);
                self.watch(
                    id,
                    Subject::Orders(self.sample(None, day, Some(stall), None)?, interval),
                    events,
                    initial,
                )
                .await
            }
            Op::WatchAudit { day, stall, id_prefix, events, initial } => {
                self.watch(
                    id,
                    Subject::Audit(self.sample(None, day, Some(stall), id_prefix)?),
                    events,
                    initial,
                )
                .await
            }
            Op::Audit(audit) => within(timeout, self.audit(audit)).await,
            Op::GateList { site, day, detached } => {
                within(timeout, self.tickets(self.gate_list(site, day), detached == Some(true))).await
            }
            Op::Ticket { sale, day } => self.ticket(sale, day),
        }
    }

    async fn announce(self: Rc<Self>, mut events: Receiver<Event>) {
        loop {
            let event = match events.recv().await {
                Ok(Event::Received(dot)) => json!({ "event": "received", "group": show::group(dot) }),
                Ok(Event::Server(server)) => json!({ "event": "connection", "server": server }),
                // A receipt covers those before it.
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            self.output.send(event).await;
        }
    }

    fn scope(&self, scope: Option<Scope>) -> Scope {
        scope.unwrap_or(self.device.home())
    }
}

async fn within<T>(
    time: Duration,
    work: impl Future<Output = Result<T, impl Into<Failure>>>,
) -> Result<T, Failure> {
    tokio::time::timeout(time, work).await.map_err(|_| Error::TimedOut)?.map_err(Into::into)
}

fn done((): ()) -> Value {
    json!({})
}
