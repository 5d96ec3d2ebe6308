# rollcall-5: keyed retries hid a lost change to stock

**Found by** the test pass over the recovery.

**How it showed.** An office created an item after the backup, and then repeated 64 old deliveries. The recovery ended as whole without the item.

**Cause.** The last 64 requests stood for all earlier ones. But a retry's outcome is as old as its key.

**Fix.** A retry of a listed key takes no place. The list has 64 to 128 requests, and those that leave it are a [blank](../decisions/blanks-in-a-report.md). Only a cut that has them, or a later request with no key, stands for them.

**Cost.** One census for each 64 requests. If all the listed requests have keys, and the backup came before that census, the flag is needed although nothing may be lost.

**Test.** The cases `rollcall-5`.
