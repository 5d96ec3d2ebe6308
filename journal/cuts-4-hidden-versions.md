# cuts-4: past 1 MiB of concurrent values, half a group is shown (open)

**How it shows.** Nine devices each write a photo of 128 KiB and its caption, under the same two keys. A synced device is shown nine captions and eight photos.
It removes both rows, and is left with a photo. All replicas agree, and nothing is lost.

**Cause.** A [spilled row](large-rows.md) shows only its greatest versions, and does not say that it has more. A removal can name only those that are shown.

**Not fixed, and no fix has been tried yet.** The bound keeps one row within a frame and a handheld's memory, whatever a dishonest device writes. Two ways are open. A row could say how many versions
it hides, so that no reader takes it for whole. Or a row could travel in parts, with the bound moved to what a device keeps in memory. Both change the format.

**Test.** `every_group_is_whole_however_many_large_values_a_row_has` in `crates/testkit/tests/kit/crowded_rows.rs`, which is expected to fail.
