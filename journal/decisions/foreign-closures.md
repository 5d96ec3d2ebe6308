# Transactions from Python and Kotlin

**The problem.** In Rust a transaction is a closure that borrows the locked device. UniFFI can pass only owned, thread-safe handles, and a
foreign closure can keep its handle, throw, or call the device again. The last would hang for ever on the device's own lock.

**Options.** Only the last was built; the others were reasoned about.

- *Collect the edits, then commit the list.* No lock is held while app code runs, but the transaction cannot read, and a limited one cannot put its seats in its own rows.
- *`begin` and `commit`, with a Rust thread that holds the lock and serves calls.* This gives Python `with device.transaction() as tx:`. But every edit is two thread
  switches, every waiting sale needs a thread, and a forgotten `commit` stops the device for good.
- *A raw pointer in the handle, cleared afterwards.* It needs `unsafe`, and a transaction is not `Send`.
- *A handle that is only a number, with the borrow in a scoped thread-local.* No `unsafe` of ours, and no thread switch. The same thread-local tells a call that it is inside a closure.

**The choice** is the last, in `crates/ffi/src/loan.rs`. So Python has transaction functions, as other databases' drivers do, and context managers only for devices, queries and indexes.

Three things came from reading the generated code rather than from a failure:

- UniFFI's Python callbacks catch `Exception`, not `KeyboardInterrupt`, and ctypes then returns as if all were well. That would commit half a
  transaction. So a closure must *return true* to commit, and silence aborts.
- Dropping a live query takes the device's lock, and Python's collector may drop one inside a closure. Such objects are dropped on the runtime instead.
- Rust wakes a waiting call while it holds the lock, and an unconfined Kotlin coroutine would resume right there. Every Kotlin call runs on `Dispatchers.IO`.

The interface is `async` once, for all languages. Python blocks on a background event loop, which costs two thread switches for a call that waits, but makes Ctrl-C and timeouts work.
Measured once on a busy machine, a one-row `read` from Python took 0.08 ms, and a one-row `transact`, with its sync, 1.3 ms.

**What failed.** The first run of the tests hung: closing a Python live query from another thread could come just before its next wait was recorded, and so miss it. The waiter now looks again.
