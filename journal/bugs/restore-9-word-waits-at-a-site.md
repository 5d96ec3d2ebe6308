# restore-9: the keeper missed sales whose word waited at a site with no leader

**Found by** the test pass on backups and restores.

**How it showed.** A southern till had sold 50 of 1,000 tour passes after the backup. After the restore the south's seam had no leader. The orders were in the books, but the report said none were sold, and all 1,000 were released and sold.

**Cause.** Word of a late sale went to its lender, the site. Only the site's leader passed it on to the item's keeper.

**Fix.** From format 35 the host also sends the word straight to the keeper, ahead of the sale. The keeper books it once, however it comes. And a leader lends, deals and changes nothing of an item while its cut has word of a sale of it that no decision has taken up.

**Tests.** `the_keeper_counts_a_sale_from_before_a_restore_although_the_seam_of_its_site_has_no_leader` on processes, and `a_claim_waits_for_the_sales_that_one_decision_has_no_room_to_book` in `seam`.
