# The check of the first fixes

It ran on the build before the last change to `revoke`, on one machine of 32 cores whose load was 35 to 100 from the other tests.

## Clients' records, with no restore

Of seeds 910901 to 910920, **12 passed and 8 failed**. None lost a sale or oversold.

| seeds | breach | cause |
| --- | --- | --- |
| 910901 to 910903 | 43 and 50: many tills said that their disk does not answer, and answered 6 s late | They ran together, and all failed at once, as did the set-up of two other scripts. So the machine's disk probably stood still. That was not measured. |
| 910915 to 910917 | 50: one till's sales were answered up to 9 s late | Each was a restored till. By reading, its questions about its past take up to 6 s each, and later requests now wait their turn. It is open, and new with these fixes. |
| 910918 | 63: a restored till sold a retry again | It is what is left of design-4. |
| 910907 | 15: a `fetch` lacked 27 rows that another had shown | It began at 13.09 s and ended at 14.91 s. The other began at 13.91 s and ended 20 ms sooner. The rows that were traced are the till's own, from after the first began. It is open, and was not tried on `dff46a40`. |

## The rest

| check | result |
| --- | --- |
| 1,500 simulated seeds from 910900000 | Two failed, 910900241 and 910901313, on a unit that was never handed back. They look like the oracle's known impatience with late grants, and were not traced. |
| the 36 scripts of the worst bugs | All are gone. Two had to be run again, since their set-up failed. |
| the 22 scripts of restores | 13 are gone. |
| `scripts/audit upgrade`, from `dff46a40`, briefly | It passed. |
| the 156 scripts of earlier bugs | None showed its bug. Three could not revoke by a bare name in a split, which was then mended. Two need a step that a fix adds: `accept` fails in a split, and `discard` needs its flag for any group. |
