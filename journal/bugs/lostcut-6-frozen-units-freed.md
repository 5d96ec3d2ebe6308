# lostcut-6: a stolen till could put frozen units on sale

**How it showed.** In a restored cluster, a tampered till with the shipped role made up a grant, spent seven frozen seats on it in a late group, and handed them back. They were then free, though nobody had released them.
Honest tills would have sold them, and any that was sold after the backup would have had two tickets. A refund did the same.

**Cause.** The fix of [lostcut-2](lostcut-2-lost-grant.md) books a sale on a lost grant from the frozen units as well as the free ones. But only a grant from before the restore gave its units back as frozen.

**Fix.** In a restored cluster, an item's keeper freezes whatever comes back from a lost grant (`escrow/src/returns.rs`). A site's slice has no frozen units, so it frees them as before.

**Cost.** The loan does not say which of its units were frozen. So in a cluster that was ever restored, those that were free must be released too, also after `release --unordered`.

**Tests.** `early_versions::no_till_puts_frozen_seats_on_sale_through_a_made_up_lost_grant`, on real processes, and `a_frozen_unit_is_frozen_again_once_it_is_back_from_a_lost_grant`, in the escrow.
