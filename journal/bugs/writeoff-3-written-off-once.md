# writeoff-3: after a restore, a right that had been written off could grow again, and block an outbox for good

**How it showed.** In the store. A right that was gone was [written off](last-2-scattered-by-twins.md), and the cluster restored. Uses then scattered its row again, and a second write-off changed nothing. So a server would refuse its next use for ever, and `accept` would never end.

**Cause.** The row of a right that is gone keeps only second uses, unless the right is from before a restore. And a right's write-off had one dot for good, which the restored marks had already.

**Fix.** That dot comes of the incarnation too.

**Cost.** None.

**Test.** `a_right_that_is_gone_can_be_written_off_again_after_a_restore`, in the store.
