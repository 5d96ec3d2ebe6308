# One allowance for each device

**The problem.** [Seals](sealed-rights.md) left an allowance for tills of format 33, which have none. Each host counted it in memory. So a tampered till that only ever spoke 33 took its role's `units_max` off sale at each of three hosts,
and again after each restart. It was also believed to break a firm hold after a restore.

**The choice.**

- The count is a row in the root, which every server has. A host puts each charge into its lane just ahead of the use, under a name that comes of the charge, so a group that two hosts take is charged once. A restore begins a new count, since it loses rights afresh.
- A till can upload to three hosts within the milliseconds in which they have not heard from each other. So the lender reads the same row, and books nothing unproven for a device that is overdrawn. The row counts a share of the allowance, so the lender needs no role.
  An honest till offers every host the same groups in the same order, and is never overdrawn.
- After a restore, the word of a sale is part of the device's group, which every host must make alike. So a row of its own, at the lender, says that the sale is unproven.
- A role with no `units_max` has 10,000, as before.

| other option | why not |
| --- | --- |
| A third of the allowance at each host | An honest till's sales would wait in quarantine at a third of what it may hold, with their units on sale. That is [lostcut-2](../bugs/lostcut-2-lost-grant.md). |
| The home's seam counts, and passes each word on | It is exact. But a lost cut means two lost disks, after which that seam is often paused, and the units would stay on sale at another. |
| Only the lead host takes such sales | A till that reaches another host would deliver nothing, and each side of a partition has a lead. |
| Count from the rows that format 33 already writes | After a restore those are among all of the device's rights, so the reading has no bound. |

## What was guessed wrong

That listing a firmly held unit as out twice recalls it. No recall touches a firm loan: its till keeps it, and sells it offline. On that belief, an unproven sale on a lost cut left out every unit that might be held firmly, and the first fix did the same after a restore.
Three of 50 simulated runs (`--upgrade --from 12000077000`) then had an honest old till's sold units frozen or free, because their other holder had handed them back. That is lostcut-2, and the rule for lost cuts had it too.
So the rule is gone. Such a unit is on both loans, with the alarm, and is off sale until both have given it back.

## What is left, and why

**The allowance itself.** Take an honest till of format 33 that was granted some units in a cut which was then lost, and sold them offline. A tampered till that was granted nothing can send the same bytes, to servers in the same state:
the grant is on no disk, and format 33 gave the till nothing that a server made. So servers must do the same in both cases. If they leave the units on sale, the honest till's are sold twice. So they take them off sale, name the till in an alarm, and leave
the ruling to an operator (`release --unordered`). No honest till can have sold more from what it held than its role may hold, which is the bound. The thief gains what one claim would have given it.

**Hosts that have not heard from each other.** Each sees just what it would see of an honest till, and must take it. Each lender books one allowance at most, and nothing once it has heard of more. So a till that picks a different lender for each host,
and has each lender hear from that host first, can have three allowances, once. Ending that takes a wait for every host, with the honest till's units on sale meanwhile.

**A cluster that is not finalized** writes no new row, so that it can be rolled back. There each host still counts in memory. Release 0.1.0 had no bound at all.

**Tests.** `neither_another_host_nor_a_restart_gives_a_till_a_second_allowance`, `a_till_that_uploads_to_every_host_at_once_takes_one_allowance_at_most` and `a_seat_that_was_sold_with_no_seal_stays_off_sale_when_its_firm_holder_gives_it_up` failed before.
`a_sale_with_no_seal_takes_no_seat_that_is_held_firmly_after_a_restore` passed before too.
