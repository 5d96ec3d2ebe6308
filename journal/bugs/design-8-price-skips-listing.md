# A line with a price skipped another site's listing

**Found by** the design review.

**How it showed.** A supervisor at north sold south's pass at its listed price. The buyer got no code.

**Cause.** `listing_for` gave an empty listing for one that the device did not hold.

**Fix.** It fetches the listing, at the cost of a round trip, and says when that is unknown. A counted line with a stock limit must then say `admits` or `days`. Seats and unlimited lines sell by their own word, so that a till still sells offline.

**Test.** `another_sites_pass_sells_as_listed_and_offline_only_if_its_line_says_what_it_is` in `testing/system/listings.rs`.
