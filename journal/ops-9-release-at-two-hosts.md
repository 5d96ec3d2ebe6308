# ops-9: one `release` raised a false `DoubleSpend` if its host was cut off meanwhile

**How it showed.** `cluster release` had given its order to a host that was then cut off. The command went on at another, and succeeded. When the link was back, `DoubleSpend` said that the lost till had used its units twice. It had sold none.

**Cause.** Each host sent the hand-backs under a dot of its own, so both were merged. [That was known](releasing-units.md) of two operators, but one command and one fault are enough.

**Fix.** The group's dot comes of its edits, and of how often the device has been released. So the second copy is skipped like any other.

**Cost.** One mark for each group of a release. Two hosts still send different groups, and raise the alarm, if a right or a sale of that revoked device has reached only one of them.

**Test.** `releasing::a_release_that_two_hosts_carry_out_raises_no_alarm`.
