# taps-1: each repeated tap waited its whole time again

**How it showed.** In the outside check's seed 24955345, a sale was tapped twice while its seam could not answer. With a wait of 4 s, the second tap was refused after 9 s. Five taps took five times the wait. The answers were true, and nothing was lost.

**Cause.** Since [promises-3](promises-3-retry-told-of-no-sale.md), a repeat waits for the tap before it. Its own wait began only after that.

**Fix.** The time that a sale or an upgrade has waited for its turn is taken off its wait for a seam. With none left it asks no seam: it sells from what the till holds, and is otherwise `unavailable` or pending.

**Cost.** A repeat that comes right behind a tap which ran out of time gets almost no try of its own. One with a shorter wait than the first tap's still waits for that, since only its end tells whether the sale was made.

**Test.** `retries::repeated_taps_do_not_wait_for_a_seam_one_after_the_other`.
