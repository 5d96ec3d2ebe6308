# Shelves, and figures that refusing cannot improve

**Problem.** The lab's tills withdrew an item only when it was "sold out", so the store had to make customers wait until it could say that truthfully. And tap to gate counts only confirmed sales,
so a store could improve it by refusing the slow ones. Letting a till take an item off the shelf on "none now" cures the first and makes the second worse: a store could end the demand for an item by hiding it.

**The choice.** A customer who misses an item counts as refused, and [who was due](../../testing/lab/README.md#who-was-due) comes from a replay of the taps. `crates/lab/src/report/tests/cheats.rs` has a test for each cheat that we
thought of. On real processes, a store that said "none now" of every third item had a tap-to-gate p99 of 94 ms, with `idle_refusals` at 39% and an infinite `served_p99_ms`.

| question | chosen | not chosen (reasoned, not measured) |
| --- | --- | --- |
| How does a till know that an item has really been gone for 30 s? | The hosts add up what their tills were told, once a second | Asking the store, which is what is on trial; or each host's own count, which never reaches zero on many hosts |
| A customer draws again, and that item is off the shelf too | Refused again, once for each item | Once for each line, under which hiding a second item is partly free. The price is that a share can pass 1: on drawn world 3 on an overloaded machine, 82,478 customers were turned away 253,176 times. |
| Are flash requests in `due_refused`? | Yes, and `due_refused_in_trade` is without them | Leaving them out would hide a rush that sells nothing. They add some noise, since taps and claims arrive in different orders. |
| Which devices' catching up is timed? | All that a fault may strike keep their sightings | Only the timed gates, of which a fault may strike none |

**What we got wrong.** We took the answers that tills gave to be all that they had sold. A till that is killed between saving a sale and answering has sold a unit that the lab takes for idle, and one such unit of a
best-seller makes every later refusal of it false. So a restarted till is asked what became of its requests. To check that, we compared the lab's count of each item's unsold units with the servers' at the end:

| the till is asked about | run | unanswered sales | items whose counts differ |
| --- | --- | ---: | --- |
| unanswered sales only | drawn world 3 | 245 | 25 of 14,273, some each way |
| upgrades and pending sales too | drawn world 3 | 13 | 0 of 16,379 |
| the same | 48 devices, all killed every 2 s | 922 | 7 of 287, and in each the lab had too few |

Too few blames the store for nothing. We put it down to refunds that were saved but never answered, which are not asked about.

**One lab for two builds.** A new field in a line of a sale, and a new rule for ledgers, each stopped the lab from judging `d7c938a`. It now asks each device whether it knows the field, and holds a ledger that
lists no payments to the older rule. Nothing in `scripts/test` runs an older build, so try one after changing what the lab sends.
