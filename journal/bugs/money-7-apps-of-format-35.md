# money-7, N3, W13 and W26: apps of format 35 added up money that they could not read

**Found by.** A model's test of payments (money-7), and a review of the known issues and limits.

**How it showed.** An `inspector` of format 35 was told one sum of pounds and euros on a day with many drawers. A till of that format added a second currency to its own after a restore had lost that currency's row (N3), and paid back list prices beside a negative line (W13). One `set_item` could bar every such till as `expired` (W26), and a recovery then said to reinstate it.

**Cause.** Four places each guessed what such an app could safely be shown: a bar on tills by the root's currencies, a check in `import`, the commonest currency of each page of takings, and a screen on `archive`'s reads.

**Fix.** `Format::serves` is the one rule, and those four are deleted. From format 36 a server [sends such an app away](../decisions/keeping-out-apps-of-format-35.md) before it reads its greeting. W13 remains where the old app still has the order: in a cluster of format 35, and for an order that it was shown before it was kept out.

**Test.** The cases `money-7`, `currency-of-a-lost-desk`, `flag-for-a-second-currency`, `W13` and `W26`, the rest of `test_kept_out_apps.py`, and `scripts/audit upgrade --format 35`.
