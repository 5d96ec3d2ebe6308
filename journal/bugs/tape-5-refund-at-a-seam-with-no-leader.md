# tape-5: a refunded unit was "sold out" while another site's seam had no leader

**Found by** the check of clients' records against the promises.

**How it showed.** The north refunded a unit of a sold-out tour item while its seam had no leader. Ten seconds later a southern till still heard `sold_out`, and its pending sale was declined.

**Cause.** The refund's row waits in the north's scope. A router softens a refusal only for rows in its own cut, and the south's servers do not host the north.

**Fix.** From format 35, a voter that knows of no leader [tells all other servers](../../crates/seam/src/stranded_refunds.rs) which items' refunds wait there. Their routers then say `none_now`, and leave pending sales pending.
Withholding `sold_out` while any site has no leader needs no message. But one dead site would then end that answer for every tour item, as in [encore-3](encore-3-probe-gets-no-answer.md).

**Cost.** A new message, four times a second to each server, only while such refunds wait. `sold_out` returns up to 2 s after the seam does.

**Left.** Servers cannot know of a refund until the leader is missed, or while all the site's hosts are dead or cut off from them. A message names at most 1,024 items.

**Tests.** The case `tape-5`, and the test in `seam/src/refunds.rs`.
