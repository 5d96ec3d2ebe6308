# audit-3: the audit took a copy to have a group that was not yet saved

**How it showed.** Once, in the short audit: a restored till removed a key of a scope that it does not watch, and a value of its own earlier run stayed, as concurrent.

**Cause.** The disk had stalled, and that run was killed during the sale which wrote the value. The sale was never answered. The files were copied then. The original opened with the sale and uploaded it.
The copy opened without it, as it must since [twice-2](twice-2-copy-from-the-middle-of-a-sale.md). The judge knew that a copy cannot replace what came after it, but took all of a run's groups to come before.

**Fix.** In a copy, an unanswered group of the last run before it counts as one that may have come after. It must still be replaced if the copy could see it, or showed it before it had a server, which proves that it kept it. Every answered group is judged as before.

**Cost.** If the copy connects before its first read, or the group edits nothing that it watches, the record cannot tell whether it kept the group. Both are then accepted, for keys in scopes that the copy does not watch.

**Test.** That record passes `scripts/audit judge`, and `scripts/audit forge` still catches each forgery.
