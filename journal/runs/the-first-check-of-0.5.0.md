# The first check of 0.5.0

All of it ran on one busy machine, on the product of commit c5125f48.

| check | result |
| --- | --- |
| `scripts/audit many`, seeds 826132085 to 826132104, half of them losing a region | 20 of 20 passed |
| the simulator's seeds in `scripts/test`, and every fail point | passed |
| `scripts/demo` | passed |
| the rest of `scripts/test` | passed, but for the case `far-10` |
| the cases, once more | three others failed |

## The four cases that failed now and then

- `far-10` and `badge-3` showed that their bugs are only partly gone. Both are open again, with their limits unchanged.
- In `stranded-receipts`, `release` refused because no host served. That is right, and the case did not know those words.
- In the second case of `ford-4`, the new server died before it had said what it hosts. The roll then rightly had a revoked device, so the case now gives the flag.

Nobody else has read those last two changes, nor the simulated operator's `shut-out` before a famine and before a backup.

## Not run

`peak.toml`, the scenario `shop`, and 5,000 seeds. Nothing was timed against 0.4.0.
