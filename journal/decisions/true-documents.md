# Which limits are bugs, and which promises go back

**Problem.** A review of 0.2.0 found 26 promises that had got weaker (W) and 27 contradictions (C). The limits said that they "are not bugs", while tests of several were expected to fail.

**Options.** Rewording the promises to fit the code makes every page true, and hides the bugs. Keeping a bug both as a limit and as a known issue lets the two drift apart, as the lost-history line had.
We keep each promise, and list each breach once, in the README. A limit stays only if it is impossible to avoid, takes two lost disks, is a risk that a flag names, or is a quick refusal past a stated size.

Verdicts rest on the tests' marks, the bugs' own files and the code's constants. Only those that say "run" were tried anew.

## Promises that had got weaker

| rows | verdict |
| --- | --- |
| W8, W13, W15, W17 | Fixed: K29, K17, disks-2 and K6. K29 and disks-2 each leave a known issue. |
| W1, W2, W3, W9, W11 | Open, wholly or in part. They are known issues, and no longer limits. |
| W4 | A killed till now opens. The sizes stay as quick refusals, and are also a known issue, since they break promise 10. Hidden values and refunds in parts are no refusals, and are only known issues. |
| W5 | A rebuild now gets through. The thin uplink and the new item are known issues, and the section on thin links is gone. |
| W6 | Open. Promise 85 has lost its three exceptions. The figures moved to the page on sizing. |
| W7 | The lost pull is fixed at format 35. The unmarked upgrade is a known issue. |
| W10 | Such a basket now sells if the first way fits. The rest is a known issue, and no size. |
| W12 | Promise 46 stands, so `sold_out` amid resales is now a known issue. |
| W14 | Deliberate, and in the changelog. |
| W16 | A limit: a device cannot tell a lone server from a shut-out key. |
| W18 | Open, as K72. It was a limit, and is a known issue. |
| W19, W21 | Deliberate, and now in the changelog. Promise 75 names the listings, and 50 keeps its 5 s. Promise 47 has "wherever they were dealt" again. |
| W20 | Promise 90 says again that orders and payments agree. That file is `--accounts`, which has its upgrade step. |
| W22 | Promise 97 covers all of others' work again. Long reads are a known issue. |
| W23 | Stays. `WrongClock` is true, and accuses no sale. `RemovedServerHeard` is a known issue. |
| W24 | A second refund of an archived ticket now raises an alarm. The alert's wait and its silence are now a known issue. |
| W25 | Stays. Both fail at once and say so, and the changelog has the 548 days. |
| W26 | The README has the real disk beside the modelled one, and the rush's refusals. |

## Against the promises of 0.2.0

| promise | verdict |
| --- | --- |
| 22, 23, 76 | They wait during a recovery, [for a reason that the page gives](recovering-from-a-restore.md). |
| 50 | Its words are those of 0.2.0. A restored till's sale misses its deadline, which is a known issue. |
| 94 | An exception for erasing had been added. It is gone, and the two roles' power is a known issue. Run: a supervisor erased a buyer at another site. |
| 102, 104 | They have "once" and "in no book until" again. |
| 103 | It stands. Run: with one server left `revoke` fails, and that server serves no device. |
| `not_held` for a list that a gate never had | It still holds for a day that the gate does not watch, and online. A gate that first watches a day offline goes by signatures, since promise 68 requires that (K94). The changelog has the step. |

## Contradictions

| rows | verdict |
| --- | --- |
| C3, C7, C11 | Already mended, by K23, the table of roles and K4. |
| C1, C4, C12, C24 | Mended by the changes above. |
| C5, C6, C9, C13, C14, C15, C19 | The promise stands. Part was fixed, and the rest is a known issue. |
| C8 | As W19. |
| C10 | Now a known issue. |
| C2, C22 | Sizing says eight cores, and has the room for erasing. |
| C16, C17, C18 | Corrected from the gateway's routes, its role and the audit. |
| C20, C21 | Each page now says how soon the limit is met. |
| C23, C25, C26 | Corrected. The flags were listed from every command's `--help`. |
| C27 | The glossary has both meanings of the three words. Nothing was renamed. |
| K116 | `CONTRIBUTING.md` no longer says that the browser tests are left out. The server's page was already mended. |

**A wrong guess.** We took it that servers of 0.2.0 refuse a directory from this release's `init`. Run: they found it and serve, and this release's devices then cannot enrol.
