# shown-2: a salvage stored a stand-in for every group that the run had ever made

**How it showed.** A salvage of a run with 500,000 earlier groups took 196 MiB, and the first cut then read them all into memory again. Nothing bounded that, so a gateway that had run for weeks could not have been salvaged.

**Cause.** A salvage cannot know which of a run's earlier groups servers have, so each gets a stand-in until a mark tells. Each was a record.

**Fix.** Of stand-ins in a row only the first is stored, and it answers for the numbers up to the next group. A cut that covers some of them moves that record. Any other gap in the outbox is damage, and is now found at opening.

**Cost.** The outbox's layout changes. A salvaged device that is also revoked gets no marks, so it still uploads every stand-in, a window at a time.

**Test.** `a_till_with_a_million_earlier_groups_is_salvaged_in_a_few_records` in `crates/device/tests/scripted/salvage.rs`.
