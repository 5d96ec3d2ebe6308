# uncovered-6: after a restore, a till was refused what it had saved

**How it showed.** A role changed twice after the backup, and a till enrolled. After the restore the role was narrowed while the till was offline. Its whole outbox then waited: "ask an operator to widen it".

**Cause.** A certificate named the device's first edition by its place in a list, and a restore makes that list shorter.

**Fix.** An edition is named by the incarnation and the version of the topology that it was added to. Whatever is made after a restore or a force is later than all that were lost. A device goes by the editions from the last one
that is no later than its certificate's. Gates judge a code's signer the same way.

**Cost.** The formats of certificates, badges and the topology change. A ticket's code is one byte longer, or five if its till enrolled under an edition made after a restore.

**Test.** `a_device_that_enrolled_under_a_lost_edition_goes_by_all_that_were_made_since_the_restore`, in [the process tests](../../testing/system/delivery.rs).
