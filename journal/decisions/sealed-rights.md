# Rights that prove themselves

**The problem.** A server that lacked a right could not tell one that a restore or a lost cut had taken from one that a thief had made up, so it booked both. One group with a made-up right took 1,000,000 units off sale, also from an expired till and from one
whose role sold nothing, and broke another till's firm hold. Six known bugs had the same root: labels-6, waiting-4, late-3, keyed-3, and parts of probe-3 and cuts-9.

**The choice.** Each right comes with a *seal*: an HMAC of its key, units, seats, device and the cut that delivered it, under the servers' secret, which comes from the authority and so outlives a restore.
The device keeps it in a table of its own, and shows it only with late or salvaged groups. [`absent_rights.rs`](../../crates/sync/src/sessions/absent_rights.rs) has the verdicts.

## What attacking it on paper changed

The first design was: no true seal, quarantine; an unsealed right of format 33 freezes its units, within its role's limits, until an operator rules.

| attack | what it changed |
| --- | --- |
| A thief simply speaks format 33 | Whatever an old till may do, any thief may. So the allowance for unsealed sales is cumulative, is as large as the role's `units_max`, and needs a device that could claim that item now and was enrolled when the grant was made. It gains no stock that one claim would not give it. And the first sale on a link with seals writes `$sealed/<device>`, after which that device gets none. |
| The same thief names a seat that is held | An unsealed sale on a lost cut takes no unit that may be held firmly. |
| An unfinalized cluster has no seals, and may write no new op | "Freeze until an operator rules" would need one, and would stop every old till after a restore. Within the allowance the sale is booked as before, which also takes its units off sale. It raises the alarms that it did, and `release --unordered` is the ruling. The word to the lender is marked with a flag that format 33 ignores. |
| Claim and hand back, and call all those grants lost | The seal names its cut. If the server has that cut, the use is a second one, and no seam hears of it. It is charged to the allowance too, or true seals would fill rows as made-up rights did. |
| The same, and then wait for a restore | A restore forgets the old lanes, so every old cut looks lost. It therefore notes in each home how far that had heard from each seam. A sale on a right that the backup had, and has no longer, counts as unsealed. |
| A true seal, used twice | Nothing: the lender books each unit of a grant once, and the second use raises `DoubleSpend`. |
| A true right, with another seat's print | A lender books a late sale by its prints, and nobody had checked those, even against a right that was there. Both are checked now. |
| A stand-in for a quarantined group | A salvaged device's empty group brings the kept one out of quarantine. So the kept one is judged again. |
| Groups behind a quarantined one | They may depend on it, so the whole session goes into custody. That needs no stored state: a device that calls again begins with the same group. The session ends when that group is accepted. |
| A right delivered by a lost cut, and a power cut | The seal is written before its cut, so the cut's own sync saves it. |
| A salvage | It numbers the groups again, so a seal cannot be filed under its sale's number. A sweep notes the last group beside each dead right's seal, and distrusts a number from before a salvage. |
| Slices and forced seams | Nothing: the seal is made where the cut is sent, and not by a seam. |
| A shut-out server | "Name the server in each seal" is worth nothing with a shared key, since the forger names another. And it would quarantine honest sales just when they matter, since a lost cut's server is dead, and is then shut out. So that rule was dropped. **Whoever has both a server's key and an enrolled device can forge seals.** Ending that takes signatures by each server's own key, with its certificate kept beside each seal. That was built later: see [signed seals](signed-seals.md). |

## Other options

| option | why not |
| --- | --- |
| Keep the seal in the sale's record | A block of 3,000 seats that is sold one by one would store its 18 kB seal 3,000 times. |
| The server asks for a seal when it lacks a right | A round trip in the middle of an upload window. A device knows when its cluster may have lost something, and a connection remembers the last 32 seals. |
| Count the allowance in a row | A new row needs format 34, and the allowance is mostly for 33. Each host counts in memory, so a device can have it once at each of its home's hosts, and again after their restarts. |
| Hide the MAC in the grant's number, for old tills | A sale names only some of its right's units, so the server could not check it. |

## Cost

An upload is as it was, and so are a sale's syncs. A cut that grants a right is preceded by a frame of 22 bytes, and 16 more for each further right. The device writes the seal once, rewrites it once, and deletes it, all without a sync of their own.
After a loss, each right that is offered again takes about 100 bytes more, and 6 for each seat.

## What was guessed wrong

That seals would delete the seam's defences against made-up sales (`census.rs`, `audit_turns.rs`, `twice_lists.rs`, the bounds in `lost_seats.rs`). Devices of format 33 connect for ever, so a thief can still make some thousands of loans.
And honest tills now offer days of sales again after a restore, which is the same load. What went is `may_be_gone` and `is_surely_made_up`. `$retired/` stays, since it bounds an unsealed second use.
