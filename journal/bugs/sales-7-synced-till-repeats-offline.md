# sales-7: a restored till that had synced sold a retry again offline

**Found by** the test pass on sales.

**How it showed.** One name was confirmed twice.

**Cause.** The till recalled a stall only at its first sale there, and kept too little to tell a retry from another basket.

**Fix.** It recalls all its forgotten sales in the background. A summary at its host names them, so it fetches no other till's orders. Each gets a memo of short digests, with 16 bits for each of the customer's fields, since no erasure reaches a memo.

**What is left.** A new sale with a forgotten one's id, lines and customer passes for its retry, now offline too.

**Test.** The case `sales-7`.
