# cuts-4: past 1 MiB of concurrent values, half a group was shown

**How it showed.** Nine devices each wrote a photo of 128 KiB and its caption, under the same two keys. A synced device was shown nine captions and eight photos.
It removed both rows, and was left with a photo. A member that over 1,024 devices had put in a set came back after its removal in the same way. Counters were never affected.

**Cause.** A [spilled row](../decisions/large-rows.md) showed only its greatest versions, and did not say that it had more. A removal could name only those that were shown.

**Fix.** A row now has three parts, and only the first is ever silent.

| versions | are shown | one write or removal |
| --- | --- | --- |
| up to 19,456, and 3 MiB of values | whole | replaces them |
| the rest of those 19,456 | by their dots, and counted as `hidden` | replaces them too |
| any more | counted as `hidden` | leaves them. The key stays, marked, and the next edit takes the next 19,456 |

A handheld has one version of a key at most, unless it writes blindly with `put_greatest` in several runs. So 18,000 fit. A group may now replace 20,480 versions. One that would replace more fails at commit, and says to split it.
`hidden` is on the entry in Rust, JSON lines, the gateway, the export and every SDK. `get` fails with `Crowded` if a hidden value may be the winner.

Larger rows made [cuts-3](cuts-3-unread-rows.md) easier to meet: two crowded rows that change in every step were never both read at one cut. So once such rows outrun their pages, up to 16 MiB of them is read at once.

A row could instead have travelled in parts, but a handheld must still bound what it holds. A removal of "all that my cut had" would need no list, but a host cannot tell which versions were in another's cut.

**Cost.** A dishonest device can make one row take 3.5 MiB in a frame or on a handheld, where it was 1.1. The dearest removal is five times as large. In the `hostile` benchmark it took a turn of 132 ms, where it had taken 49,
and an honest sale waited 167 ms. That is over the benchmark's 100 ms, on a busy machine and a build with little optimisation, where the next dearest upload took 64 ms and had taken 50. The attacker must first write 20,000 versions, within its budget.

The format changes. A value of up to 256 bytes now lies in its version's place, so that one scan reads a crowd. A row that hides nothing is encoded as it was.

**Test.** `crowded_rows.rs` in the kit's tests, in the device's scripted tests, and in the tests on real processes, where 18,000 runs touch a register, a set and a counter.
`large_rows_that_change_in_every_step_are_all_read_at_some_cut` is in `crates/sync/src/cuts/watches.rs`.
