# restore-9: `release-frozen` freed units whose sales were in the books

**Found by.** The test pass on restores.

**How it showed.** After a restore, a site's seam had no leader. Its till delivered sales of 50 passes, all 1,000 stayed frozen, and all were released and sold.

**Cause.** Word of a late sale goes to its lender, and only that seam's leader passed it on to the item's keeper. No release looked for it.

**Fix.** [The search before a release](../decisions/every-receipt.md) also looks for such word in every other scope. The release waits up to 20 seconds for it to move on, and is then refused.

**Test.** `every_receipt::no_frozen_unit_is_released_while_word_of_its_sale_waits_at_a_seam_with_no_leader`.
