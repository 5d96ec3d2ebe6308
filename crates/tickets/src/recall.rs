//! What a till does about the part of its past that a restore or a salvage has taken.
//!
//! Its memos and its view went back with its disk, so neither shows what it sold or paid back afterwards. Servers have that.
//! Once the till has heard every receipt, whatever it reads of the books has all of its past that was ever received.
//! It *recalls* its forgotten sales as soon as it has a server, and from then on knows their retries offline too.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, maybe_done};
use seamline_core::limits::READ_TARGETS_MAX;
use seamline_core::protocol::Read;
use seamline_core::summary::{ANSWER_BYTES, Parts, Summary};
use seamline_core::{Entry, codec};
use seamline_device::{Basket, Device, Error as DeviceError, Whose};
use seamline_platform::timer::{sleep, timeout};

use crate::books::{Book, Details, Slot, parse};
use crate::marks::Marks;
use crate::order_of_calls::{ASKING_TIME, asking};
use crate::standing::{Standing, forgotten_day_memo};
use crate::till::memo_name;
use crate::{Books, Doubt, Error, Order, Sale, SaleName, State, Till};

/// Before the name of a sale's memo, this says that the till made that sale and forgot it. It has the sale's [`Marks`].
pub(crate) const RECALLED_MEMO_PREFIX: &str = "till/recalled/";
/// Before the name of a sale's memo and a holder id, this says that a restored till has made that sale since.
pub(crate) const FRESH_MEMO_PREFIX: &str = "till/fresh/";
/// How long a call waits for the till's past. It outlasts a server's wait for a silent peer.
const PATIENCE: Duration = Duration::from_secs(6);
/// A sale spends half its wait on silent peers, and at least this, since a retry must sell nothing more however hasty it is.
const SALE_PATIENCE_MIN: Duration = Duration::from_millis(1500);
const RECALL_PAUSE_MAX: Duration = Duration::from_secs(60);
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Its detail is a device's tag. Its answer is the keys of that device's confirmed orders.
pub(crate) const SALES_OF_TILL: Summary = Summary { name: "sales-of-till", condense, answer };

impl Till {
    /// On a restored or salvaged till, waits up to `wait` until it has recalled the sales that it had forgotten.
    /// It does that by itself too.
    pub async fn recall_sales(&self, wait: Duration) {
        timeout(wait.min(PATIENCE), recall_all(&self.device)).await.ok();
    }

    /// Whether what the till reads has all of its own past. If not, it tries to make that so, which is needed once a restore.
    pub(crate) async fn recover_past(&self) -> Result<bool, Error> {
        if is_done(&self.device, &heard_memo(&self.device))? {
            return Ok(true);
        }
        Ok(matches!(
            asking(ASKING_TIME, patiently(&self.device, PATIENCE, hear_past(&self.device))).await,
            Some(Ok(()))
        ))
    }

    /// The memo that a new sale must leave for [`Self::has_sold_since_restore`], if the till was ever restored.
    pub(crate) fn fresh_memo(&self, sale: &SaleName) -> Result<Option<String>, Error> {
        if !self.device.may_have_forgotten_groups()? {
            return Ok(None);
        }
        Ok(Some(format!("{FRESH_MEMO_PREFIX}{} {}", memo_name(sale), self.device.holder_since_gap()?)))
    }

    /// Whether the till made a sale after its last restore, and so remembers all that it did to that sale.
    pub(crate) fn has_sold_since_restore(&self, sale: &SaleName) -> Result<bool, Error> {
        let Some(memo) = self.fresh_memo(sale)? else { return Ok(true) };
        Ok(self.device.peek(|view| view.has_memo(&memo))?)
    }

    /// Whether a sale that the memos lack repeats one that the till has forgotten. Another basket under the name is another
    /// sale, since the app's counter may have gone back too.
    pub(crate) async fn standing_before_restore(
        &self,
        name: &SaleName,
        sale: &Sale,
        is_reservation: bool,
        waited: Duration,
    ) -> Result<Standing, Error> {
        let device = &self.device;
        // The app has asked for the names of a forgotten day to be free.
        if !device.may_have_forgotten_groups()? || self.has_forgotten(&name.day)? {
            return Ok(Standing::Unsold);
        }
        let mut is_overdue = false;
        if !is_done(device, &all_recalled_memo(device))?
            && (device.is_connecting_since_opening(PATIENCE)? || !device.is_offline()?)
        {
            is_overdue = !asking(ASKING_TIME, self.recall_in_time(name, sale, waited)).await?;
        }
        Ok(match self.standing_as_recalled(name, &Marks::of_sale(sale, is_reservation))? {
            Standing::Unsold if is_overdue => {
                Standing::InDoubt(Error::InDoubt(name.clone(), Doubt::Recalling))
            }
            standing => standing,
        })
    }

    /// Asks the till's own server about one name, however hasty the sale is, since a slow link must sell no retry again.
    /// Returns whether the sale may go on. It may if there is no server to answer, since it may be a new one.
    async fn recall_in_time(&self, name: &SaleName, sale: &Sale, waited: Duration) -> Result<bool, Error> {
        let (device, prefixes) = (&self.device, [memo_name(name)]);
        let wait = sale.wait.unwrap_or(Basket::new([]).wait);
        let connecting = async || {
            while device.is_connecting_since_opening(PATIENCE) == Ok(true) {
                sleep(CONNECTION_CHECK_INTERVAL).await;
            }
        };
        let of_own_server = async {
            connecting().await;
            patiently(device, PATIENCE, recall(device, &prefixes)).await;
        };
        let of_all_servers = async {
            connecting().await;
            let at_last = async {
                hear_past(device).await?;
                recall(device, &prefixes).await
            };
            patiently(device, (wait / 2).clamp(SALE_PATIENCE_MIN, PATIENCE), at_last).await;
        };
        let mut of_own_server = pin!(maybe_done(of_own_server));
        let mut of_all_servers = pin!(maybe_done(of_all_servers));
        let mut time = wait.saturating_sub(waited).max(SALE_PATIENCE_MIN);
        while timeout(time, join(&mut of_own_server, &mut of_all_servers)).await.is_err() {
            // The other servers may be down, which must stop no sale.
            if of_own_server.as_mut().output_mut().is_some() {
                timeout(SALE_PATIENCE_MIN, of_all_servers).await.ok();
                break;
            }
            if self.must_keep_deadline(sale)? {
                return Ok(false);
            }
            time = DEADLINE_CHECK_INTERVAL;
        }
        Ok(true)
    }

    /// Whether a sale ends at its deadline, in doubt. One that may have no stock limit is only delayed. One from the till's own
    /// rights waits out a silent link, since a till that is cut off must sell those.
    fn must_keep_deadline(&self, sale: &Sale) -> Result<bool, Error> {
        let holds = self.catalog().holds_limited(&sale.lines)?;
        Ok(holds.contains(&false) || (!holds.is_empty() && self.device.is_catching_up()?))
    }

    /// Whether a restored till can tell, with no server, that no restore has taken a sale of its own under a name.
    pub(crate) fn is_surely_not_forgotten(&self, name: &SaleName) -> Result<bool, Error> {
        Ok(is_done(&self.device, &all_recalled_memo(&self.device))?
            && self.first_try(name, |_| true)?.is_none())
    }

    /// The forgotten sale that a reservation repeats, if its customer was corrected as that was confirmed.
    pub(crate) fn first_try_if_corrected(
        &self,
        name: &SaleName,
        sale: &Sale,
    ) -> Result<Option<SaleName>, Error> {
        if !self.device.may_have_forgotten_groups()? || self.has_forgotten(&name.day)? {
            return Ok(None);
        }
        let asked = Marks::of_sale(sale, true);
        self.first_try(name, |order| asked.may_repeat_corrected(order))
    }

    /// The same by what the till has recalled so far.
    pub(crate) fn standing_as_recalled(&self, name: &SaleName, asked: &Marks) -> Result<Standing, Error> {
        if let Some(sale) = self.first_try(name, |order| asked.may_repeat(order))? {
            return Ok(Standing::Confirmed(sale));
        }
        let erased = self.first_try(name, |order| asked.may_repeat_erased(order))?;
        Ok(erased.map_or(Standing::Unsold, |sale| Standing::InDoubt(Error::InDoubt(sale, Doubt::Erased))))
    }

    /// A recalled sale with a name, whose marks fit.
    fn first_try(&self, name: &SaleName, fits: impl Fn(&Marks) -> bool) -> Result<Option<SaleName>, Error> {
        let recalled = self.device.peek(|view| view.memos(&recalled_memo(name), usize::MAX))?;
        let found = recalled.iter().find(|(_, marks)| codec::decode(marks).is_ok_and(|order| fits(&order)));
        Ok(found.and_then(|(memo, _)| Some(parse(name.site, &memo[RECALLED_MEMO_PREFIX.len()..])?.0)))
    }
}

/// Has a till recall its forgotten sales once it has a server.
pub(crate) fn begin_recalling(device: &Device) {
    if is_done(device, &all_recalled_memo(device)) == Ok(false) {
        device.begin_chore("recall", RECALL_PAUSE_MAX, |device| Box::pin(recall_all(device)));
    }
}

/// Gives a question up after `patience`. Its answer comes behind the till's catch-up, so the time for that does not count.
async fn patiently<T>(device: &Device, patience: Duration, question: impl Future<Output = T>) -> Option<T> {
    let mut question = Box::pin(question);
    let mut was_catching_up = false;
    loop {
        if let Ok(answer) = timeout(patience, &mut question).await {
            return Some(answer);
        }
        let is_catching_up = device.is_catching_up() == Ok(true);
        if !is_catching_up && !was_catching_up {
            return None;
        }
        was_catching_up = is_catching_up;
    }
}

async fn hear_past(device: &Device) -> Result<(), DeviceError> {
    let done = heard_memo(device);
    if !is_done(device, &done)? {
        device.hear_all_receipts(Whose::DevicesOf(device.home())).await?;
        device.leave_memo(&done)?;
    }
    Ok(())
}

async fn recall_all(device: &Device) -> Result<(), DeviceError> {
    let done = all_recalled_memo(device);
    if is_done(device, &done)? {
        return Ok(());
    }
    hear_past(device).await?;
    let tag = device.identity().device.tag();
    let mut read = Read::of(Books { site: device.home(), day: None }.orders());
    loop {
        let (answer, after) = device.summarize_page(&read, &SALES_OF_TILL, tag.as_bytes()).await?;
        let mut forgotten = Vec::new();
        for key in codec::decode::<Vec<String>>(&answer)? {
            if let Some((sale, _)) = parse(read.scope, &key)
                && needs_recalling(device, &sale)?
            {
                forgotten.push(key);
            }
        }
        recall(device, &forgotten).await?;
        read.after = after;
        if read.after.is_none() {
            device.save_memo(&done)?;
            return device.all_saved().await;
        }
    }
}

/// Gives a memo to each of the till's confirmed sales under some prefixes. One that is pending is never settled, so neither
/// it nor a declined one can be made twice.
async fn recall(device: &Device, prefixes: &[String]) -> Result<(), DeviceError> {
    for part in prefixes.chunks(READ_TARGETS_MAX) {
        let part = Vec::from_iter(part.iter().map(String::as_str));
        recall_among(device, &device.fetch_unordered(device.home(), &[], &part).await?.entries)?;
    }
    Ok(())
}

pub(crate) fn recall_among(device: &Device, entries: &[Entry]) -> Result<(), DeviceError> {
    let tag = device.identity().device.tag();
    for order in Order::read_all(entries).flatten() {
        if order.state == State::Confirmed && order.sale.id.device_tag() == tag {
            let customer = (!is_buyer_erased(&order.sale, entries)).then_some(&order.customer);
            let marks = Marks::of_order(&order.gate, &order.lines, customer);
            device.save_memo_with(&recalled_memo(&order.sale), &marks)?;
        }
    }
    Ok(())
}

fn is_buyer_erased(sale: &SaleName, entries: &[Entry]) -> bool {
    let (_, key) = Book::Orders.place(sale, &Slot::Sale);
    let value = entries.iter().find(|entry| entry.key == key).and_then(|entry| entry.row.value());
    let buyer = value.and_then(|value| Details::of((&key, &Slot::Sale), value));
    buyer.is_some_and(|buyer| buyer.person.is_empty() && !buyer.bytes.is_empty())
}

fn needs_recalling(device: &Device, sale: &SaleName) -> Result<bool, DeviceError> {
    device.peek(|view| {
        let is_known = view.has_memo(&memo_name(sale))? || view.has_memo(&recalled_memo(sale))?;
        Ok(!is_known && !view.has_memo(&forgotten_day_memo(&sale.day))?)
    })
}

/// Whether a step that follows each restore has left its memo, or there was no restore.
fn is_done(device: &Device, memo: &str) -> Result<bool, DeviceError> {
    Ok(!device.may_have_forgotten_groups()? || device.peek(|view| view.has_memo(memo))?)
}

fn heard_memo(device: &Device) -> String {
    format!("till/recovered/{}", device.holder())
}

fn all_recalled_memo(device: &Device) -> String {
    format!("{RECALLED_MEMO_PREFIX}all {}", device.holder())
}

fn recalled_memo(sale: &SaleName) -> String {
    format!("{RECALLED_MEMO_PREFIX}{}", memo_name(sale))
}

/// The keys of the sales' own rows.
fn condense(orders: &[Entry]) -> Vec<u8> {
    codec::encode(&Vec::from_iter(orders.iter().map(|entry| &entry.key).filter(|key| key.ends_with('/'))))
}

fn answer(tag: &[u8], parts: Parts<'_>) -> Vec<u8> {
    let ending = [tag, b"/"].concat();
    let (mut found, mut bytes) = (Vec::new(), 0);
    while bytes < ANSWER_BYTES
        && let Some(part) = parts.next()
    {
        let keys: Vec<&str> = codec::decode(&part).unwrap_or_default();
        for key in keys.into_iter().filter(|key| key.as_bytes().ends_with(&ending)) {
            bytes += key.len();
            found.push(key.to_owned());
        }
    }
    codec::encode(&found)
}
