# promises-9: a till showed a sale before it was saved

**How it showed.** In the check from outside, a till's live query showed a sale as confirmed. The sale's own call was never answered. The till's disk was then put back to a copy from 47 ms earlier, with its witness left alone.
It did not take itself for restored, lacked the sale, and the four units were sold again.

**Cause.** The view [showed a group as soon as it was written](../decisions/device-storage.md), and so before the witness had moved. Some callers waited for the disk before they answered, and the rest did not.

**Fix.** A group is shown only once it is saved.

- Unsaved groups lie in an overlay of their own, which only transactions and the wallet read. Reads, live queries, indexes, detached reads and `rehearse` leave it out, and so do memos, `pendings` and `holdings`.
- A transaction's error is held back like its value, in every SDK. If the disk cannot save what the transaction saw, the disk's error takes its place. Reads go on meanwhile.
- An open moves the witness before it returns. A run that was killed may have left a sale that the witness does not have.
- What must see an unsaved group to do a thing only once, such as a repeated sale or an idempotency key, uses `peek`, and waits before it answers.
- `abandon` reads the row under its commit's lock. Otherwise it could have declined a sale that its own device had just confirmed.

A refusal is not held back. An unsaved sale refuses just what its basket had refused while it reserved the units, and `sold_out` comes from servers, which have only saved groups.
`status` counts unsaved groups, and says that it waits for the disk.

Holding back every answer instead would have stopped reads on a full disk, and Rust's `read` may be on the thread that ends the sync.

**Cost.** In Rust, a `read` that follows a bare `commit` lacks that group until it is saved. In JSON lines and the other SDKs it waits for the sync, unless the disk is failing, and in Node that blocks the event loop.
A transaction that decides by a detached read must call `entries_in`.
Live queries and errors come up to one sync later, and an open takes one more. `commit` and `peek` still return at once, and say that nobody may be told yet.

**Tests.** `a_sale_that_the_view_has_shown_outlasts_a_power_cut` in `crates/device/tests/scripted/restore.rs`, all of `shown.rs` beside it, and the last three of `crates/device/tests/on_disk.rs`.
The simulator takes whatever a device shows of its own for saved, and catches the fail point `shown-before-saved`. The audit no longer excuses a view that loses an unsaved sale.
