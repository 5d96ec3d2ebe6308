# minutes-5: a till that was refused during a doubt is not told to offer again (open)

**Found by** the check of clients' records.

**How it showed.** 25 s after the doubt had ended, the item was still among its shortages.

**Cause.** Those refusals come from the session, and not from the router that remembers whom to tell.

**What is left.** There was no time to try a fix.

**Test.** The case `minutes-5`, which is expected to fail.
