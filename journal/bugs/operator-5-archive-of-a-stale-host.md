# operator-5: an archive kept a buyer who had been erased

**Found by.** The test pass on the operator's commands.

**How it showed.** `archive` wrote its file from a host that lacked an erasure and a refund, and only then failed for want of servers. The repeat took that file for the only copy.

**Cause.** Its own count of silent servers came after the file was written.

**Fix.** It takes [a census](../decisions/every-receipt.md) before it reads, and again before it removes. Its own count is deleted.

**Test.** `every_receipt::no_command_decides_without_two_servers_that_are_cut_off_and_each_does_without_one`.
