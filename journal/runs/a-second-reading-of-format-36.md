# A second reading of the changes from 70cd9337 to eca74c4c

A model that wrote none of the code made this check, on a machine with a load of about 250 on 32 cores. Each drill ran once.

## The tests that changed

| test | verdict |
| --- | --- |
| the oracle's `require_whole` | **Looser, in every theme.** Units that are booked as a debt need not be out. Only a lost region needs that. |
| `require_no_false_alarm` | **Wider than needed.** After a lost region it excuses forgeries with lost cuts, though only those are true. No older seed loses one. |
| the theme `Regions` | Its seeds draw other worlds, with stock scopes and a new item. Every old check stays. |
| the scenes in `giving_up` | Stricter, with larger backlogs. Their partition went one way and now goes both. One scene and half of the seeds of `Abandonment` keep the former. |
| `claims_earn_waiting_uploads_a_share…` | Narrower, as the rule is: it now needs most devices behind. |
| the key filter's property | As strict on missed keys. Its share of false passes is now taken only where it has counted. |
| the oracle's `loans`; `founding`, `last_copies`, `export`; the tables' deleted rows | Stricter. |
| the simulator's other oracles and worlds | Each new excuse needs a lost region, a copied device or rights for one run. |
| `test_regions` | As strict. They now drill the command without its flag, and the interrupted one cannot skip. |
| `test_keepers` | As strict. `new-scope-new-deal` goes on if `add-scope` is refused, adds the site after healing, and keeps its last check. |
| the box office's model | Stricter. Its old seeds draw the same steps. |
| `test_payments` | Two cases of mending format 35's archive gave way to its refusal. Unchanged takings are still required. |
| `test_warehouse`, `user-3` | They follow the features: no customer is stored, and a backup may go to a pipe. |
| the festival app's | Rewritten for devices in the browser, from 24 tests to 30, and some were merged. Only their titles and a sample were compared, and no subject was found missing. **One is looser:** the warning before a used ticket's transfer may now be "cannot find out", as well as "already been used". |
| `stress-2` | As strict. It copies an order's row without its clock. |
| the rest | New fields and helpers. No trace or workload changed. |

The figures for [a region that is down](../decisions/dark-scopes.md#measured) are from three new seeds. The three that had missed were not run whole again, so they are still owed.

## Rows that became limits

| row | verdict |
| --- | --- |
| Nothing is `sold_out` while a site is silent. | A true limit. |
| A new item can go to a silent stock scope. | True with no majority. After a force it lasts for good, even with the old voters shut out. That is a fault, and is a known issue again: `forced-for-good`. |
| A gateway gives no 200 while its region is down. | A chosen trade, and no impossibility. No answer is wrong. |

## Giving a region up

Ten drills on twelve servers took two or three commands. They had a region that ran on while cut off, late tills, a `run` certificate, a till of format 35, a gateway's repeated key, and erasures and refunds in the last moments. No sale with a receipt was lost.

Seats sold twice in two drills. Each had released stock before a listed till had called, and `DoubleSpend` named them. Another site paused for over 2 s in one: 17 s, for 40,000 sales that only the region had.

## The key filter, and overload

Reading found no false "absent". Some 100,000 counters in a state of 40 to 100 MB stayed exact through kills, two moves, an emptied disk and a restore. That is too few keys to fill a filter, which only unit tests do.

Claims give way to uploads only once most *connected* devices are behind. So they never do where half are idle, as gates are before the doors open. Uploads keep their earned room, and the scenes of goodput have only tills. A server that has said nothing of its load for a second counts as idle, so a full one whose word is late is sent devices. Both are from reading alone.
