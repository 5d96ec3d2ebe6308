//! Lending a transaction to a foreign closure.
//!
//! A Rust closure borrows its transaction, and the compiler sees that it is not kept. A foreign one can keep any
//! handle that it is given, so its handle is only a number. The borrow stays in a thread-local for as long as the
//! closure runs, and a handle works only on that thread and only then.
//!
//! The device is locked meanwhile, so calling it from the closure would hang for ever. [`Guarded`] makes that an
//! error instead. It covers every device, since two closures that each used the other's would hang too.

use std::cell::Cell;
use std::process;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use scoped_tls_hkt::scoped_thread_local;
use seamline_core::{Scope, codec};
use seamline_device::{Spend, Transaction, View};

use crate::error::{Result, SeamlineError, invalid, unsigned};
use crate::limited::{PendingTransaction, Refused, Spent};
use crate::rows::{Entry, entries};

static LOANS_MADE: AtomicU64 = AtomicU64::new(0);
/// The process that made the first call, and so has the thread on which all devices sync. Zero until then.
static PROCESS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    /// The loan whose closure this thread is running.
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}
scoped_thread_local!(static mut LENT: for<'a> &'a mut (dyn Lendable + 'a));

/// An app's closure.
#[uniffi::export(callback_interface)]
pub trait RawClosure: Send + Sync {
    /// Returns true if it ran to its end. So a closure that is cut short in any way commits nothing.
    fn run(&self, loan: Arc<RawLoan>, given: RawGiven) -> bool;
}

/// What a closure is told, besides its loan.
#[derive(Default, uniffi::Record)]
pub struct RawGiven {
    /// For each need, its units, if the transaction has them.
    pub spent: Option<Vec<Spent>>,
    /// The pending transaction that is being settled.
    pub pending: Option<PendingTransaction>,
    /// Why that one is declined.
    pub refused: Option<Refused>,
    /// What the till has written in this group.
    pub receipt: Option<crate::orders::Receipt>,
}

/// A view or a transaction, while its closure runs.
#[derive(uniffi::Object)]
pub struct RawLoan(u64);

/// Something that takes a device's lock, and so cannot be had inside a closure.
pub(crate) struct Guarded<T>(T);

pub(crate) trait Lendable {
    fn view(&self) -> &View<'_>;

    /// Calls `edit` once if this is a transaction.
    fn edit(&mut self, _edit: &mut dyn FnMut(&mut Transaction<'_>)) {}
}

impl Lendable for &View<'_> {
    fn view(&self) -> &View<'_> {
        self
    }
}

impl Lendable for Transaction<'_> {
    fn view(&self) -> &View<'_> {
        self
    }

    fn edit(&mut self, edit: &mut dyn FnMut(&mut Transaction<'_>)) {
        edit(self);
    }
}

impl<T> Guarded<T> {
    pub fn new(value: T) -> Self {
        Self(value)
    }

    pub fn get(&self) -> Result<&T> {
        raw_check_unlocked().map(|()| &self.0)
    }
}

/// Fails inside a closure, and in a child that was forked after the library was used. An SDK calls this before it waits for a call on another thread.
#[uniffi::export]
pub fn raw_check_unlocked() -> Result<()> {
    if is_forked() {
        let message = "this process was forked from one that had opened a device: fork before the first open, or spawn a new process";
        return Err(SeamlineError::Misuse(message.into()));
    }
    let message = "the device is locked while a closure runs: use what the closure is given, not the device";
    if RUNNING.get().is_some() { Err(SeamlineError::Misuse(message.into())) } else { Ok(()) }
}

pub(crate) fn is_forked() -> bool {
    let process = process::id();
    PROCESS.compare_exchange(0, process, Ordering::Relaxed, Ordering::Relaxed).is_err_and(|it| it != process)
}

pub(crate) fn lend(lent: &mut dyn Lendable, closure: &dyn RawClosure, given: RawGiven) -> Result<()> {
    let finished = LENT.set(lent, || while_locked(|number| closure.run(Arc::new(RawLoan(number)), given)));
    if finished { Ok(()) } else { Err(SeamlineError::Abandoned) }
}

/// Runs foreign code on a thread that holds a device's lock.
pub(crate) fn while_locked<T>(foreign: impl FnOnce(u64) -> T) -> T {
    struct Ends;
    impl Drop for Ends {
        fn drop(&mut self) {
            RUNNING.set(None);
        }
    }
    let (number, _ends) = (LOANS_MADE.fetch_add(1, Ordering::Relaxed), Ends);
    RUNNING.set(Some(number));
    foreign(number)
}

impl RawLoan {
    fn with<T>(&self, call: impl FnOnce(&mut dyn Lendable) -> Result<T>) -> Result<T> {
        if RUNNING.get() != Some(self.0) {
            let message = "a view or a transaction works only inside its closure, on the closure's thread";
            return Err(SeamlineError::Misuse(message.into()));
        }
        LENT.with(|lent| call(lent))
    }

    fn read<T>(&self, read: impl FnOnce(&View<'_>) -> Result<T, seamline_device::Error>) -> Result<T> {
        self.with(|lent| Ok(read(lent.view())?))
    }

    fn edit<T>(&self, edit: impl Fn(&mut Transaction<'_>) -> Result<T, seamline_device::Error>) -> Result<T> {
        let mut result = Err(SeamlineError::Misuse("a read cannot edit: use a transaction".into()));
        self.with(|lent| {
            lent.edit(&mut |transaction| result = edit(transaction).map_err(Into::into));
            result
        })
    }
}

/// Each is the method of that name on `View` or `Transaction`.
#[uniffi::export]
impl RawLoan {
    fn holds(&self, scope: Scope, key: &str) -> Result<bool> {
        self.read(|view| Ok(view.holds(scope, key)))
    }

    fn get(&self, scope: Scope, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(self.read(|view| view.get(scope, key))?.map(Vec::from))
    }

    fn count(&self, scope: Scope, key: &str) -> Result<i64> {
        self.read(|view| view.count(scope, key))
    }

    fn contains(&self, scope: Scope, key: &str, member: &str) -> Result<bool> {
        self.read(|view| view.contains(scope, key, member))
    }

    fn members(&self, scope: Scope, key: &str) -> Result<Vec<String>> {
        self.read(|view| view.members(scope, key))
    }

    fn has_memo(&self, name: &str) -> Result<bool> {
        self.read(|view| view.has_memo(name))
    }

    fn entry(&self, scope: Scope, key: &str) -> Result<Option<Entry>> {
        Ok(self.read(|view| view.entry(scope, key))?.map(Entry::from))
    }

    fn scan(
        &self,
        scope: Scope,
        prefix: &str,
        after: Option<String>,
        limit: Option<i64>,
    ) -> Result<Vec<Entry>> {
        let limit = limit.map_or(Ok(usize::MAX), unsigned)?;
        self.read(|view| view.scan_after(scope, prefix, after.as_deref(), limit)).map(entries)
    }

    fn dot(&self) -> Result<String> {
        self.edit(|transaction| Ok(transaction.dot().to_string()))
    }

    fn put(&self, scope: Scope, key: &str, value: Vec<u8>) -> Result<()> {
        self.edit(|transaction| transaction.put(scope, key, value.clone()))
    }

    fn put_greatest(&self, scope: Scope, key: &str, value: Vec<u8>) -> Result<()> {
        self.edit(|transaction| transaction.put_greatest(scope, key, value.clone()))
    }

    fn remove(&self, scope: Scope, key: &str) -> Result<()> {
        self.edit(|transaction| transaction.remove(scope, key))
    }

    fn add(&self, scope: Scope, key: &str, amount: i64) -> Result<()> {
        self.edit(|transaction| transaction.add(scope, key, amount))
    }

    fn insert_member(&self, scope: Scope, key: &str, member: &str) -> Result<()> {
        self.edit(|transaction| transaction.insert_member(scope, key, member))
    }

    fn remove_member(&self, scope: Scope, key: &str, member: &str) -> Result<()> {
        self.edit(|transaction| transaction.remove_member(scope, key, member))
    }

    fn put_over(&self, seen: Entry, value: Vec<u8>) -> Result<()> {
        let seen = seen.into_seen()?;
        self.edit(|transaction| transaction.put_over(&seen, value.clone()))
    }

    fn remove_seen(&self, seen: Entry) -> Result<()> {
        let seen = seen.into_seen()?;
        self.edit(|transaction| transaction.remove_seen(&seen))
    }

    fn refund(&self, voucher: Vec<u8>) -> Result<()> {
        let spends: Vec<Spend> =
            codec::decode(&voucher).map_err(|_| invalid("that is not a spend's voucher"))?;
        self.edit(|transaction| {
            spends.iter().for_each(|spend| transaction.refund(spend));
            Ok(())
        })
    }

    fn memo(&self, name: &str) -> Result<()> {
        self.edit(|transaction| {
            transaction.memo(name);
            Ok(())
        })
    }
}
