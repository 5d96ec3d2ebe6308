# third-4: after a second restore, unsold units stay frozen (open)

**Found by** the test pass over the fixes of late sales.

**How it showed.** A late sale shared its numbers with a hold that was never sold. The next restore ended that hold. `release-frozen` left 2 of 6 frozen, and the item kept its alarm.

**Cause.** `freeze` rewrites the list of units that are out twice only if some still are.

**Fix.** None built. Always rewriting it is one line, but nobody has shown that closed loans name every double that the list does. A list that was wrongly emptied would release a sold unit, which is worse.

**Test.** The case `third-4` is expected to fail.
