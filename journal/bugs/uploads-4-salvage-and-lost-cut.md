# uploads-4: a salvaged device's sale from a lost right blocked its outbox

**How it showed.** By going through [what servers refuse](../decisions/what-servers-refuse.md) after [recovery-8](recovery-8-lost-cut.md). The test plays the device's part by hand.

**Cause.** A right that was lost with a cut is taken on trust only from a late run. A device learns that its runs are late by naming that cut, and a salvage may have lost the name, or the list of late runs. Its sale was then "never granted", for ever.

**Fix.** A session that has asked for a canvass, as every salvaged outbox does, is trusted like a late run. The sale is merged, and raises [an alarm](stranded-1-honest-till-spent-twice.md).

**Cost.** A tampered device can make up a right that way too. It could already, by calling its run late, and it raises the alarm against itself.

**Test.** `a_salvaged_outbox_may_have_sold_from_a_right_that_was_lost_with_a_cut`, in [the process tests](../../testing/system/delivery.rs).
