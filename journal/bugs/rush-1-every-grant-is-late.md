# rush-1: a rush sold almost nothing once commits outlasted its customers

**How it showed.** On one real disk that was already full, `flash.toml` sold 37% of its seats, with 92% idle refusals. That run's record is gone, so this cause is inferred for it.
Own disks with 900 ms syncs on the servers give the same picture: 200 devices, 300 seats and 600 requests a second for 10 s. Syncs of 2 s on the devices alone sold every seat.

**Cause.** A grant passes three syncs in a row, each behind one that is under way, so it takes about five. A customer waits for 4 s. The first 300 customers all left, and everybody else heard `none_now`.
Each till then handed its seat back, although it was refusing three customers a second. The next grant of that seat was late too.

**Fix.** A till that has refused a later customer for any unit of the item keeps such a grant, and offers the item again. It keeps the grant for as long as that took to come, and at most 5 s. A close, a restart or the end of a shift hands it back at once.

| seats sold, one run each | 750 ms syncs | 900 ms |
| --- | ---: | ---: |
| before | 56% | 5% |
| any late grant is kept for one second | 86% | |
| it is kept for as long as it took, but only if its customer left with nothing | 84% | |
| **also if an earlier grant has served its customer** | 100% | **100%** |

At 750 ms a grant takes about 4 s, so those runs vary, and in the last one the grants were in time anyway. Only the two runs at 900 ms, made side by side, show the gain.

**Limit.** The first customers still hear `unavailable`, and their seats go to later ones. While a seat waits at one till the others refuse, so 27% of requests at 900 ms were idle refusals, against 98% before.
Overlapping a server's syncs would shorten a grant to about three of them. It was not built: two syncs of one file can take each other's errors.

**Tests.** `in_a_rush_a_late_grant_is_sold_to_the_next_customer` and the three after it, in the device's `scripted/rights.rs`.
