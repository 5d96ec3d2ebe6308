# promises-9: a till shows a sale before it is saved (open)

**How it showed.** In the check from outside, a till's live query showed a sale as confirmed. The sale's own call was never answered. The till's disk was then put back to a copy from 47 ms earlier, with its witness left alone.
It did not take itself for restored, lacked the sale, and the four units were sold again. The machine was overloaded.

**Cause,** inferred from that record and shown by the test. A view [shows a group before it is saved](device-storage.md), and so before the witness has moved. That was a known price, but whoever goes by the view has then been shown a sale.
[Three syncs for a sale](device-7-torn-witness.md) make the moment longer than it was.

**Not fixed, and no fix has been tried yet.** Reads and live queries could leave out the groups that are not yet saved, while transactions go on seeing them. Until then, tell a customer only what the sale's own call answers.

**Test.** `a_sale_that_the_view_has_shown_outlasts_a_power_cut` in `crates/device/tests/scripted/restore.rs`, which is expected to fail.
