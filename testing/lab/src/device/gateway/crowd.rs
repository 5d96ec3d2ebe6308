//! The customers of one gateway. Each reserves a seat, and if that succeeds pays and confirms.
//!
//! A winner's wait is that for the reservation plus that for the confirmation. The payment's own time is not the store's.
//!
//! The record has each as one `sell`: sent as the reservation is, and answered by its refusal or by the confirmation. So every
//! rule about sales applies. A 200 is recorded as a receipt too. A crowd has a thread of its own, so that it delays no proxy.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::oneshot;
use tokio::task::{JoinSet, LocalSet};
use tokio::time::{sleep, timeout};

use super::shop::{Address, Reply, Shop};
use crate::device::output::{Failure, Outcome, unit_of_each};
use crate::device::trade::Trader;
use crate::host::{Count, Venue};
use crate::random::{Stream, seeded};
use crate::timings::{Action, Answer, Reason};
use crate::world::{ActionId, DeviceIndex, Schedule};

/// The shop opens its connections so long before the first customer.
const WARM_UP_S: f64 = 2.0;
/// It opens one for each customer of so long a spell.
const WARMED_FOR_S: f64 = 0.2;
/// After this, a customer counts as never answered.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a payment takes. That is short for a person, so that confirmations come densely, and while the rush is still on.
const PAYMENT_S: Range<f64> = 1.0..3.0;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The customers, by their numbers, and how long each winner waited for the reservation alone.
type Visits = (Vec<Action>, Vec<f64>);

/// Dropping it sends the customers home.
pub(super) struct Crowd(oneshot::Receiver<Result<Visits>>);

struct Counter {
    venue: Arc<Venue>,
    gateway: DeviceIndex,
    shop: Shop,
    visits: RefCell<Visits>,
}

#[derive(Deserialize)]
struct Reserved {
    sale: String,
}

#[derive(Deserialize)]
struct Failed {
    error: Failure,
}

impl Crowd {
    pub fn gather(venue: Arc<Venue>, gateway: DeviceIndex, address: Address) -> Result<Self> {
        let (mut sender, receiver) = oneshot::channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        std::thread::Builder::new().name("crowd".into()).spawn(move || {
            let counter = Counter { venue, gateway, shop: Shop::new(address), visits: RefCell::default() };
            LocalSet::new().block_on(&runtime, async {
                tokio::select! {
                    visits = Rc::new(counter).serve_all() => drop(sender.send(visits)),
                    () = sender.closed() => {}
                }
            });
        })?;
        Ok(Self(receiver))
    }

    /// Waits until every customer has come and gone.
    pub async fn dispersed(self) -> Result<Visits> {
        self.0.await?
    }
}

impl Counter {
    async fn serve_all(self: Rc<Self>) -> Result<Visits> {
        let (venue, world) = (&self.venue, &self.venue.world);
        let schedule = Vec::from_iter(Schedule::new(world, self.gateway));
        let Some(&(first_s, _)) = schedule.first() else { return Ok(Visits::default()) };
        venue.clock.reach(first_s - WARM_UP_S).await;
        self.shop.warm_up(schedule.partition_point(|&(at_s, _)| at_s < first_s + WARMED_FOR_S)).await;
        self.visits.borrow_mut().0.reserve(schedule.len());

        let (mut trader, mut customers) = (Trader::new(world, self.gateway), JoinSet::new());
        let mut payments = seeded(world.workload.seed, Stream::Payments, self.gateway.0 as usize);
        for (number, (at_s, kind)) in (0..).zip(schedule) {
            if at_s > venue.clock.now_s() {
                venue.clock.reach(at_s).await;
            }
            let (id, mut action) = (ActionId { device: self.gateway, number }, Action::new(kind, at_s));
            let (request, _) =
                trader.act(world, &venue.noticeable, id, &mut action).context("it has no seats")?;
            self.visits.borrow_mut().0.push(action);
            let (counter, payment_s) = (Rc::clone(&self), payments.random_range(PAYMENT_S));
            customers.spawn_local(async move {
                timeout(PATIENCE, counter.serve(id, request, payment_s)).await.unwrap_or(Ok(()))
            });
            while let Some(served) = customers.try_join_next() {
                served??;
            }
        }
        customers.join_all().await.into_iter().collect::<Result<()>>()?;
        Ok(self.visits.take())
    }

    async fn serve(&self, id: ActionId, mut request: Value, payment_s: f64) -> Result<()> {
        let (venue, address) = (&self.venue, &self.shop.address);
        request.as_object_mut().context("a request is an object")?.remove("op");
        let body = request.to_string();
        let as_sale = format!(r#"{{"id":{},"op":"sell",{}"#, id.number, &body[1..]);
        venue.recorder.sent(self.gateway, as_sale.into());
        self.change(id, |action| action.issued_s = venue.clock.now_s());
        venue.progress.add(Count::Issued, 1);
        let reply = self.insist(&address.post("/v1/reservations", None, &body), |_| true).await;
        if reply.status != 201 {
            return self.note_answer(id, &reply).map(drop);
        }
        let waited_s = self.change(id, |action| venue.clock.now_s() - action.scheduled_s);
        self.visits.borrow_mut().1.push(waited_s);

        sleep(Duration::from_secs_f64(payment_s)).await;
        let Reserved { sale } = serde_json::from_slice(&reply.body)?;
        let body = json!({"sale": sale}).to_string();
        let confirmation = address.post("/v1/reservations/confirmations", Some(&id.to_string()), &body);
        let first = self.insist(&confirmation, |status| status != 429 && status < 500).await;
        let Some(group) = self.note_answer(id, &first)? else { return Ok(()) };
        self.change(id, |action| action.answered_s -= payment_s);
        if first.status != 200 {
            let last = self.insist(&confirmation, |status| status == 200).await;
            ensure!(last.body == first.body, "the key {id} has two answers");
        }
        venue.recorder.got(self.gateway, json!({"event": "received", "group": group}).to_string().into());
        self.change(id, |action| {
            action.received_s = venue.clock.now_s();
            action.confirmation_received_s = action.received_s;
        });
        venue.progress.add(Count::Received, 1);
        Ok(())
    }

    /// Repeats a request until it has an answer whose status `is_final`.
    async fn insist(&self, request: &str, is_final: impl Fn(u16) -> bool) -> Reply {
        loop {
            match self.shop.ask(request).await {
                Ok(reply) if is_final(reply.status) => return reply,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Takes the answer that ends a customer's wait, and returns the group of a sale.
    fn note_answer(&self, id: ActionId, reply: &Reply) -> Result<Option<String>> {
        let (venue, body) = (&self.venue, str::from_utf8(&reply.body)?);
        let (now_s, mut group, mut taken) = (venue.clock.now_s(), None, Vec::new());
        let (answer, line) = if reply.status < 300 {
            let outcome: Outcome = serde_json::from_str(body)?;
            group = outcome.group.map(str::to_owned);
            taken = unit_of_each(&outcome.lines, &venue.world.catalog)?;
            let answer = outcome.reason.map_or(Answer::Confirmed, Answer::Refused);
            (answer, format!(r#"{{"id":{},"ok":{body}}}"#, id.number))
        } else {
            let answer = match serde_json::from_str::<Failed>(body)?.error.code.as_str() {
                "busy" => Answer::Refused(Reason::Busy),
                "unavailable" => Answer::Refused(Reason::Unavailable),
                "conflict" | "failed" => Answer::Failed,
                _ => bail!("the gateway and the lab disagree about HTTP: {body}"),
            };
            (answer, format!(r#"{{"id":{},{}"#, id.number, &body[1..]))
        };
        venue.recorder.got(self.gateway, line.into());
        taken.iter().for_each(|&(seat, _)| venue.tally.take(seat, 1));
        self.change(id, |action| {
            action.answer = answer;
            action.answered_s = now_s;
            action.confirmed_s = if answer == Answer::Confirmed { now_s } else { f64::INFINITY };
            action.taken = taken;
        });
        venue.progress.add(Count::of(answer), 1);
        Ok(group)
    }

    fn change<T>(&self, id: ActionId, change: impl FnOnce(&mut Action) -> T) -> T {
        change(&mut self.visits.borrow_mut().0[id.number as usize])
    }
}
