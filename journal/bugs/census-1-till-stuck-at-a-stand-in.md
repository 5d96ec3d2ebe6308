# census-1: after going back and a later restore, a restarted till never delivered again

**Found by** the check of the fixes. The fix of [restore-5](restore-5-going-back-hides-a-gap.md) exposed it.

**How it showed.** After `--go-back`, a new backup and a plain restore, four tills restarted before they had delivered. They waited for a receipt for good, and the books had 16 orders of 28.

**Cause.** Going back leaves stand-ins, which a device uploads only once it knows its marks. A server that can give no cut tells the marks only to a device that has asked for a canvass. Starting over noted that need only in memory, so a restart forgot it.

**Fix.** Opening an outbox finds the need from its stand-ins, as starting over does.

**What is left.** A revoked device uploads such a stand-in to quarantine, which raises an alarm for an empty group.

**Test.** The case `census-1`.
