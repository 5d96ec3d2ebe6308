# sales-10: a once-restored till could not void offline after its upgrade

**Found by** the test pass on sales.

**How it showed.** The void of a sale from after the restore was `unavailable`.

**Cause.** Format 34 did not note which sales came after a restore.

**Fix.** A sale that spent the present holder's rights came after it, since each restore changes the holder.

**What is left.** A last sale with no stock limit has no such proof, so its void still needs a server. Trusting its memo could pay twice.

**Test.** The case `sales-10`.
