# Retiring rights

## The problem

The [soak](../runs/audit-runs.md#the-soak) edits a fixed set of keys, and its live rows grew from 166 to 1,220 KiB in 30 minutes. Nearly all of that was a `$right/` row for
every grant, which stayed after all its units had come back. The rest was a `$floor/` row for every start of a server.

## Rights

We had kept the row because "only it would show that a unit was used twice". That was a wrong guess. A right is finished only when each of its units has been used once, so
*any* later use is a second one, and the absence of the row shows that as well as the row did. Nor does freeing a unit once rest on the row: it rests on the loan, which always went.

The options were only reasoned about, except the last.

- **Remove it after a long time.** A device may be away for longer, and no clock may decide safety.
- **Subtract the uses that the seam saw.** Sums commute in any order. But a forced seam and its overruled voters may both retire a right, and would subtract twice.
- **An ordinary removal.** It leaves the usage behind, and a concurrent recall would bring the right back with all its units unsold.
- **A retirement that leaves only the alarm.** Chosen. The lender emits it in the decision that frees the last unit, so it costs no message of its own.

It needed [some more rules](../../crates/store/src/state/uses.rs):

| what can come after a retirement | what happens |
| --- | --- |
| An old outbox, from a restored disk, with the first use | The server used to refuse a use of a right that it lacked. It now takes one under the device's own prefix, and the writer's mark drops the repeat. |
| An old refund or return | It finds no loan, and frees nothing, as before. |
| A second use | It leaves a row with nothing but the alarm: the very row that results if it is merged before the retirement. |
| A recall by a forced seam's other voters | A recall now *revises* a right, which does nothing to one that is gone. |
| The first use of a right that a cluster's restore lost | It would look like a second use. So grants from before a restore are never retired, and are merged as they always were. |

The simulator now rolls a till back with its witness, and refunds its first sale before the second arrives or after. 5,100 seeds were clean, with 742 such double sales, and
five mutants are each caught within 22 seeds. A sixth, of the rule for recalls, **survived 4,000 seeds**, which never had both sides of a forced seam act on one loan in that way.
Only a property test guards that rule.

What it costs: an alarm on a retired right names the device and the grant, but no longer the item. A dishonest device can raise an alarm against itself for a right that never
existed, where it used to be refused. At first any device could. Now the seam keeps one row for each device that has had a right retired, and the others are refused again. And if a right was retired before a backup, and is used again after the restore, the only alarm is the log line for a late sale of units that are gone.

We looked at narrowing that exception further, by reasoning only. A row for each life and lender, or the highest number retired, leaves a forger to pick a key that fits. Only a row for each retired right is exact, and that is the
growth which this entry removed. Nor does a made-up right take a unit from anyone: no seam reads it, so it gains nothing over an order with no spend at all. We left it.

## Dead lanes

They stay, at about 65 bytes a start: 350 kB if 30 servers restart daily for half a year. Both ways that we saw to forget one were unsafe or slow. [A third](retiring-lanes.md) was built, lost edits, and was removed.

## What else the soak showed

- **Metadata per group** crept from 12.1 to 13.3 bytes. That is not restarts. The soak's devices never reopen, and a sequence number takes a third byte from 16,384 on, in
  an upload and in each dot that an edit names. A soak with 12 restarts in place of 200 crept alike. The next byte comes at two million groups of one run.
- **The server that never restarts** still gained 0.9 MiB of memory and 160 KiB of disk every 90 s once rows were flat. RocksDB kept the blocks of deleted files in its cache, and logged every
  flush. It now drops those blocks, logs only warnings, and rewrites its manifest when that is mostly history.
