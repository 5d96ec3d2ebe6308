# Tests that changed with the removals

A model that had written none of them read every change to a test, an oracle, the audit and the scripts between `2eb13f9b` and `6611dc70`. It asked of each whether a limit, a workload or an assertion had merely become weaker. This is a reading: it ran only the tests that it made stricter.

## Loosened

| tests | what was lost | now |
| --- | --- | --- |
| `rollcall-3`, `rollcall-6` (put back), `rollcall-8`, `rollcall-13` | They passed if the recovery waited. For their backups it now always does, so they checked nothing. | Mended: it must name their device. |
| The simulator's `lost_disks.rs` | It gave the operator's step from before the first disk went back, which could hide a doubt that a restart or a cut had raised. | Mended: no step until disks have gone back or rotted. |
| `operator-8`: `finalize` names silent removed servers | It was deleted with format 33, but the guard is still there. | Mended: it runs on format 35. |
| The audit's `old_release_refuses` | It no longer checked that the old release leaves raised data unchanged, and neither restores nor takes a later backup. | Mended, in `test_format_floor.py`. |
| `gateway_keys`: a key sells again | It became a limit's test, on an *emptied* disk. The proof holds only for an old copy. | Mended: the limit has an old copy, and the emptied disk is an expected failure again. |
| The audit's `tickets` | Stock was judged after the restore of a backup from under load, and then only after one from rest. | Partly mended: both are judged. Its devices still return only to the second. Only `restore` and `chaos` bring them back to a backup from under load. |
| Three of `removed_servers`, and one of `gateway_keys` | They now wait until a new cluster is repaired before they kill a server. If one dies in the moment before that, `replace` does not shut it out, and a first gateway waits. | Not mended. Both are waits, and no test shows that moment. |

## Not loosened

| change | reason | verdict |
| --- | --- | --- |
| Tests of live programs of 33 and 34: the archive's wait for old gates, releases on both sides of a partition, a half-finalized cluster, the simulator's `--upgrade` | No such program connects. | Went with the feature. Those that write data first keep their last assertion. |
| Tests of `--go-back` | It is refused. | Went with the feature, or run on what `2eb13f9b` stored. |
| `restoring::restore` gives `--accept-losing-edits` | Going back skipped the recovery too. Where a loss was the point, its till now stays away. | An operator's step. The counts of alarms leave out only those of that flag. |
| The theme Twins allows *lost history* after its restore | Its devices now drop groups for lack of room, so the alarm is true. | Went with going back. It does not tell one device from another. Every other theme lost its excuse, and is stricter. |
| `check_alarms` allows differing digests | Only where a script has expected `forked` of that server, which one new trace does. | As strict. |
| Traces, cases and system tests of lost history | A doubt needs its flag, and shows nothing before it. | An operator's step. Several gained a check. |
| The cases' `export()` repeats with `--accept-missing-edits` | The flag does just what `export` did before. `every_receipt` requires the refusal. | An operator's step. No case that uses it can see a needless refusal. |
| `vouch` and `revoke` have flags, a replaced gateway is revoked, `archive` is repeated, a forced seam's voter is replaced, one `backup` has its flag, `census-3` says `admits` | Each is an upgrade step. | An operator's or an app's step. |
| Forces and orders have more servers, or another split | They need a majority. | The same assertions. The smaller side's force must fail. |
| Retries at another gateway, another till's reservation, reprints after a move, selling through, a seat that one side put back, dropping at a backup, a cancelled `settle`, seats with a line break | Each asserted the guess or the bug. | Turned round, or went with it. |
| `sealed_rights`: a seal from a cut that the servers have | An old copy of an honest till makes the same sale, so it is booked. | Turned round. A thief gains the allowance, and the test holds him to it. |
| `"listed":false` in the lab and in four files of system tests | Items are now listed by default. | The workload is as before. So the lab does not measure the default. |
| `formats::types` exempts `Progress` | That record never left a device, and nothing reads it. | Went with the checkpoints. |
| Raw devices call again after `Isolated`, and the rig's `full()` allows for a race | The library does the first, and the disk is full either way. | Faults of the rig. |
| The festival's gates show an item's name, and an offline transfer asks again | The screens changed. | As strict. |
| The seed of a pending sale's outdated claim | It is now a script. | Still an expected failure. |
| `scripts/test` runs steps side by side | Every test target, the examples' build, doc tests, fail points, workloads, cases, SDKs, browser and packages are still in it. A step that fails, or is not run, fails the whole. | As strict. The upgrade from 34 became its migration. |
| Expected failures that became [limits](../decisions/what-cannot-be-prevented.md) | Each has a proof. | They stand, but for the emptied disk above. The one for a second refund rests on reading promise 10 as covering refunds. |

## Later changes

Another model read these, having written none of them, and ran each.

| change | reason | verdict |
| --- | --- | --- |
| `formats::types` exempts the router's `Entry` | It is a cache's entry, with no encoding. The listings have it by its name alone. | As strict. The exemption names its first field, so both other `Entry` types, and `Availability`, are still checked. |
| `newer_app` leaves `catalog/` out of the rows that it grows | Items are now listed by default. | As strict: it grows and counts the same four rows. |
| `delivery`: a role that may only write learns that a row is gone | A restored till must not decline an archived sale. | Turned round for the absent key, on purpose. Such a role can now tell which of the keys that it may replace exist. It still gets no value but a settlement. |
| `reservations`: the wait for a closed item asks for north's catalog | The root's item is listed too. | As strict. |
| `reservations`: a restored till's unsold sale | Its role cannot see a namesake. | Stricter: the three old answers are required by the whole name, and `in_doubt` by the short one. No step asks the short name while a host is down. |
| `lanes-1` revokes the first gateway, and reinstates it | Its replacement takes no new key before that. | An operator's step. One key still sells twice, and must raise the alarm. |
| `locks-5` has a seventh server while the site is cut off | An order needs a majority. | The same assertion. The site's three hosts still miss their renewals. |
| `retake-6` is removed | It forced with two of five. | Went with the feature. `K29-minority` requires the refusal in the same split, and `K29-forced-side` has its assertion for three of five, for 20 s instead of 15. |
| `sealed_rights`: the sale past the allowance has a run of its own | The first run's second group was late, so no ordinary third could follow it. | A fault of the test. The same assertions. |

That reader changed two more, which nobody else has read:

- **`stolen_servers`' certificates are signed again, with their old date.** A first certificate is now dated by its token, so they were no longer due for renewal. One test waited in vain, and `only_a_key_that_has_enrolled_is_renewed_and_then_by_a_member` would have passed without its guard. No assertion changed.
- **The scene of a force that keeps a replaced proposal** read the hosts' rows as a device. That seam has forked, so no device is answered. It now compares them as an operator, and also requires that every host has stopped.

## Gaps that are not new

- `35/types.txt` lacks stored types that format 35 added, such as `Spares`, `MissedCut`, `Heritage` and `NotedChange`, and two keys that are no longer written. A comparison of the sources showed none of those types changed, but no test would notice.
- `finalize`'s refusal of a server that lacks the new format has no test until there is a format 36.
- `forge` missed `restart_with_an_older_view` in two short records. The fault was the forgery's, which touched only some restarts of one gate. It now touches every device's, and is caught in the second of those records.
