# ops-9: one `release` raised a false `DoubleSpend` if its host was cut off meanwhile

**How it showed.** `cluster release` had given its order to a host that was then cut off. The command went on at another, and succeeded. When the link was back, `DoubleSpend` said that the lost till had used its units twice. It had sold none.

**Cause.** Each host sent the hand-backs under a dot of its own, so both were merged. [That was known](../decisions/releasing-units.md) of two operators, but one command and one fault are enough.

**Fix.** A release names a row beside the right, `$released/$right/<grant>`. Its merge notes the units there, and hands back on the right only those that no release has named before. So each unit is released once, in any order, whatever each host has seen.

We first gave the group a dot that came of its edits. But two hosts send different groups if a right or a sale has reached only one of them, and every unit that both named then raised the alarm.

**Cost.** One small row for good, for each right that is released. An older build would merge such a group differently. The till's own hand-back of a released unit is [orders-1](orders-1-release-and-hand-back.md).

**Tests.** In `releasing::`, `a_release_that_two_hosts_carry_out_raises_no_alarm` and `a_release_at_hosts_that_differ_raises_the_alarm_for_no_unit_that_was_only_released`.
In `store`, `releases_that_overlap_raise_the_alarm_only_for_a_unit_that_was_sold_in_any_order`.
