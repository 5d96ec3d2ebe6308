# restore-7: the transfer of a lost sale was called a forgery

**Found by** the test pass on backups and archives.

**How it showed.** The selling till was away after a restore. An alarm said to revoke the desk that had transferred the ticket.

**Cause.** A transfer's line names its seller's units. With the sale missing, the audit judged it as a sale of the desk's.

**Fix.** The audit leaves such a line out wherever it raises `LostSale`, as it did for an archived sale.

**What is left.** The transfer of a lost upgrade, whose sale is there, is still judged as the desk's. No other alarm would name it: that is record-6.

**Tests.** The case `restore-7`.
