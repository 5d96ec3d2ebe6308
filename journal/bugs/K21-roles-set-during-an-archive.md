# K21: `set-roles` missed an archive that ran meanwhile

**Found by.** The design of [the check itself](../decisions/old-gates-and-archives.md).

**How it showed.** A day was archived between the check of `set-roles` and its order. Both commands succeeded, and a reader of 0.1.0 could then scan for the thinned list.

**Cause.** `archive` acts and then checks, but `set-roles` only checked and then acted.

**Fix.** `set-roles` checks again once the roles are agreed. If that fails, it sets them back, and fails.

**What is left.** Servers still make no such check. The command may be killed between its order and its second check, or the reader may take the role in that moment and go offline.

**Test.** `scripts/test-cases K21`, which holds the command up in the middle of its first check. `K21-killed` is expected to fail.
