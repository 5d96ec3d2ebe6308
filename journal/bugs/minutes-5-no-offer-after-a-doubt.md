# minutes-5: a till that was refused during a doubt was not told to offer again

**Found by** the check of clients' records.

**How it showed.** 25 s after the doubt had ended, the item was still among its shortages.

**Cause.** Those refusals come from the session, and not from the router that remembers whom to tell.

**Fix.** The host remembers up to 128 of them for each session, and offers them again when grants go on. Closing those sessions would be shorter, but a customer who was being served just then could hear `offline`.

**Test.** The case `minutes-5`.
