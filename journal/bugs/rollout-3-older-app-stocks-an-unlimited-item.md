# rollout-3: an older office app gave an unlimited item stock

**Found by** the test pass on the operator's tools.

**How it showed.** An item was listed as unlimited at format 34. After `finalize`, an app of that format unset or deleted the listing, and created the item with a stock of 2. An offline till confirmed 5.

**Cause.** The listing was the only record of the item's kind, and only the newer library guarded it.

**Fix.** At format 35 a seam goes through its catalog, and records each name that is listed as unlimited. It does the same for each such listing that it sees written.

**Cost.** One pass through each catalog, 1,024 rows to a decision. It was not timed.

**Left.** A listing that is gone before the pass reaches it is not recorded. Nor is one that an older app writes while the seam has no leader, in a catalog of over 1,024 rows.

**Tests.** `an_item_that_was_unlimited_at_format_34_gets_no_stock_once_its_listing_is_gone`, in `escrow`, and its two cases on processes.
