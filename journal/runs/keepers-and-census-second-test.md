# A second test of the keepers and the census

A model that wrote neither change tested both on real processes, and ran each failure on release 0.4.0 too. It found [ridge-1](../bugs/ridge-1-forced-site-stayed-on-dead-hosts.md) and [ridge-2](../bugs/ridge-2-stuck-host-kept-its-turn.md), which were new, and [ridge-3](../bugs/ridge-3-refund-behind-its-seams-backlog.md), which was not.

## What held, in one run each

- Nine servers in mid-upgrade from 0.4.0, after each of six restarts: `sold_out`, pending sales, takings, and backups by both releases' commands.
- A give-up while a host and the far host were draining, and one after the far host had restarted and a dead spare was replaced.
- A returning site whose first host had a full disk.
- 300 pending sales of a sold-out item ended in 4 s. On 0.4.0 they took 1 s.
- With round trips of 0.8 s between servers, an item was still `sold_out` and takings were whole. Behind a cut, the last false `sold_out` came 0.9 s after the refund's receipt.
- The operator's commands during a recovery. None waited for the census for good.

## The second reading

| test | verdict |
| --- | --- |
| `encore-3-sold-out` | As strict. Two silent servers may have given a refund its receipt, so the old demand was unsound. The new case pins the answer with one dead, with two, and after the remedy. It gave `shut-out` a flag that it did not need, which is now gone. |
| `encore-3-majority` | Rightly deleted. It wanted a force with three of five members dead, against promise 79, and then `sold_out`. |
| The scene of two voters in `restocks` | As strict, for the same reason. |
| The simulator's `shut-out` before its sell-off | Needed by the new rule. It acts only once two removed servers are still heard. |
| `shop-3` | Stricter. |
| The system test that removes the whole backup first | As strict: it restores the short one. |
| Scenes and a trace that now watch server 6, or count five copies | As strict. |
| `far-7`, from `==` to `>=` | A line of its set-up. Its verdict is unchanged. |

## Not followed

- Before `finalize`, a give-up waited for a device that was revoked long before, until it is reinstated or the flag is given.
- By reading, a gateway's lease can add its own time to the 3 s of promise 46.
- `show` does not say that a host waits for its turn.

## A seed that left pending sales waiting

In the simulator's seed 21000000014, two removed servers were switched off and never shut out. Every census then failed for that reason, so two pending sales waited, as the limits say. The simulated operator now shuts such servers out once rest is 45 s overdue, within the same deadline as before. Seed 3000000016 was reported with it, but passed after ridge-3's fix, and was not traced.

Seed 1000000050 met the same limit in its famine: the till's own census said that servers 3 and 4 were removed and not shut out. The operator now takes that step before a famine too, whose limit is unchanged.

In seeds 16000000027 and 17000000009 no backup was whole, for the same reason. The simulated backup had never counted removed servers, as the command did. It now asks the server's census, so its operator shuts those servers out first.
