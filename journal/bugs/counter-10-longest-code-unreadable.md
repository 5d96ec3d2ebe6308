# The longest code was unreadable

**Found by** the second test pass on clients.

**How it showed.** A code with 32 days and the longest names had 4,478 characters.

**Cause.** Gates read at most 4,296.

**Fix.** They read 8,192, so codes that are already printed admit too.

**Test.** `scripts/test-cases counter-10`.
