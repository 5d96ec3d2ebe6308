# device-3: one lost page made a salvage lose everything

**How it showed.** With the second page of `device.db` lost, a salvage kept none of 720 intact sales, and said that the key was destroyed.

**Cause.** It reached the blocks only through SQLite's tree, so a lost interior page hid all that was below it.

**Fix.** It now [reads the leaves straight from the file](../../crates/device-store/src/leaves.rs), and keeps whatever matches its checksum. A freed page could then bring back a deleted
block, such as a pending sale that was settled, so SQLite now erases what it frees.

**Cost.** A flush also writes the pages that it frees and does not reuse. A salvage holds the file in memory, as its copying did already.

**Test.** `a_lost_page_costs_only_the_blocks_on_it_and_brings_back_no_deleted_one` in `crates/device-store/src/tests.rs` loses each page in turn.
