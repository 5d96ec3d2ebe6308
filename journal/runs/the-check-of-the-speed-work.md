# The check of the work on speed

**The question.** Do the changes that are now the default keep every promise? That takes 5,000 simulated seeds and the audit. **Neither was clean,** but we traced no failure to those changes.

| check | build | result |
| --- | --- | --- |
| the simulator, all themes | `70e82dfe`'s code, a few fixes before the last | 3 of 4,894 seeds failed. All three pass now: one was the product's fault, and two the simulator's. |
| the same, on other seeds | `107d76ce` with those fixes | 1 of 377 failed, as it does before this work. [That bug](../bugs/seed-9008300000-a-first-slice-is-lost.md) is open. |
| `scripts/audit many`, half with a region's loss | `107d76ce` | 18 of 20 passed. |
| the nine cases at size, as they were first written | `107d76ce` | All pass. [strain-1](../bugs/strain-1-restart-lengthened-the-pause.md) is only shorter, and stays open. |
| a model's test of the changes | `93461324` | Three bugs. Two were new, and are mended. [The third](../bugs/reader-2-a-pause-forgets-what-couriers-brought.md) is open. |

**The audit's two failures,** on a machine with a load of over 100:

- Seed 878884091 met the known false alarm of a server that catches up after a give-up.
- In seed 878884096, `replace` was refused, since only two of four members were in touch. The audit did not expect that answer, and stopped. Why they were not in touch was not traced.

**Not traced.**

- One run of `limits-slow-lease.toml`, seed 771, had 56,036 violations, and sold no seat. Its servers had no core for 96% of the time. Its output was overwritten, so we do not know which rule broke. The same seed on one core had none.
- `limits-return.toml` with seed 4417303 did not come to rest on a starved machine, since one till kept a pending sale. It has not run since [the likely cause](../bugs/replaced-claim-is-never-refused.md) was fixed.

**The suite starved itself.** In two of three runs of `scripts/test`, one or two cases failed, each time others. All ran while the system tests and the browsers did too, and their servers' logs have long waits for a core. So those steps now follow the cases. No test's limits have changed. Three other failures were races for a port or for a new cluster's first greeting, and are mended in those tests. A fourth run, in the new order, failed one other case: it kept repeating a force that had gone through. That is mended too, and no whole run has followed. So more cases may have such races.

**A second reading** of the changed tests found that several had lost a variant, and those are back. These points stand:

- The cases for strain-4 and 5 count bytes and batches, and have lost their limits on time.
- The simulator demands no offline sale of a till that has just been reinstated. Promise 20 names no such exception, though the manual does.
