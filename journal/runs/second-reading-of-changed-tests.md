# A second reading of the fault tests that were changed

The reader wrote none of these changes. Verdicts are by reading, unless a row says what was run.

## Changed with this round's last fixes

| change | verdict | what was done |
| --- | --- | --- |
| `a_device_has_one_limit_of_units_…` creates no stock | As strict. Hosts count a claim before they know its item, and the first assertion still requires that one was taken. With stock, a grant from the site's share hid the bug. Neither form would see a fix that counted at the seam. | Nothing. |
| `famines.rs` became `odd_units.rs` | Stricter about both causes, which it sets up directly. The two seeds had stopped showing the bug before the fix. No scene tells the story on a whole cluster, and neither rule has a fail point. | Nothing. |
| `kiosk-6` sleeps for a second | The sleep hid what is left of the bug. | `unseen-37` enrols both tills in one second, and `unseen-36` asks the later about the earlier's sale. Both are expected to fail. |
| `K67` skipped if `strace` could not attach | Looser: CI would have passed without running it. Two more places did the same. | They share one function, which fails in CI. |
| Four tests of a rush's rules were deleted | Looser. | They are back, amid resales, with the same clients and times. Breaking each of the five rules in turn failed its test. |
| `census-6` restores a later backup | Looser. With the first workload the recovery now needs its flag, and then raises `LostHistory` for sales that the operator had given up: 3 runs of 3. That is the cost of [rollcall-2](../bugs/rollcall-2-going-back-and-a-later-backup.md). The new workload was not seen to fail without the fix of census-6. | `census-6-again` has the first workload, and is expected to fail. |

Porting the rush's tests showed one thing more. A gateway alone keeps a rush going for only a second at a time, so 528 of its 1,000 customers waited for the item to sell through. Their answers were true.

## Expected failures that had been flipped, eased or deleted (K101 to K103)

| test | now |
| --- | --- |
| stock-20, two | The scenes require the true answer again. |
| trade-3, trade-2, keyed-3, labels-6, waiting-4 (two), limits-19 | Put back, in `restocks.rs`, `stock.rs`, `dear_uses.rs`, `lost_seats.rs` and `namesakes.rs`. |
| trade-1, keys-2 | Put back in another form: the case `K93-tight`, and the snapshot in `gateway_keys.rs`. |
| probe-3's reverse | [Fixed](../bugs/K30-item-made-again-as-the-other-kind.md). |
| trust-3, the till that waits for an operator | It had not been put back. It is now the case `K72`. |
| trust-3, the refused codes | Rightly an ordinary test: the shut-out now needs a flag that names that risk. |
| twice-2, two | Rightly deleted. They tested storage that no app can use, and the same stories pass on real files. |

## Checks that had been loosened (K105 to K109, and K112)

| change | verdict |
| --- | --- |
| K105: two alarms became warnings | Fair for a wrong clock, which harms nothing. A removed server that is still heard is an open bug, and has its own expected failure. |
| K105: `DoubleSpend` waits, and yields to an audit | Looser, and its reason has gone, since seams no longer count a resale during a recovery. The case `unseen-39` is expected to fail. |
| K106: the shown view may lag | Fair. No promise bounds that, and the view must still be a true state with all that was told. |
| K106: thin links drop what is queued at a hang-up | Fair, since TCP does. |
| K106: no blind write to a held key, no expansion of an abridged stage, format 33's lost cuts, and a device's word on its disk | Still blind spots of the simulator. Other tests cover the blind write, the alarm and the disk. Not undone. |
| K107: a replaced leader's claim comes 400 ms later | Looser. It now asks at both moments, and passes. |
| K107: `final_answers.rs` allowed `none_now` | Undone with the fix of K31. |
| K107: the stranded batch's author cannot change servers | Fair. It only holds the set-up still. |
| K107: the costs in the goodput scenes | Fair as a model: the change did not make the scene pass. But its 90% is the simulator's figure, and processes gave 80%. |
| K108: the scripted bench syncs every cut | Still kinder than the product. The random tests of faults and the power tests do not lean on that. Not undone, and a ring's failed write still has no test. |
| K109: the oracle forgets an excuse at a restore | Not looser: it could fail a sound run, and pass no unsound one. Not mended. |
| K112: `slow-disks.toml` has no limit on false refusals | Too loose: like workloads allow 1%, and it gave 29 to 34%. It now has that limit, and was not run again. |

## Failures that did not show

A gate had once said `left`, and not `void`, after three upgrades had crossed and a refund followed. With one to three upgrades, and the guest inside or not, it said `void` in all six runs whose refund had seen every upgrade.
It said `left` in the four in which an upgrade had crossed the refund too. That upgrade stands, so `left` is [the documented answer](../../docs/gates.md#what-a-gate-says). The first run's record was not compared with these.

Rights that come ahead of their listing sold no pass without a code, in eight runs. Four left 40 seats of another site pending. Four had a forecast, round trips of 600 ms, and a till that went offline as soon as it held a unit.
