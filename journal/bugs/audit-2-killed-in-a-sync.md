# audit-2: two more tests could fail by chance

**How it showed.** On a busy machine, the short audit's `power` had two devices exit as they opened: "already open". And `a_stock_report_ends_however_long_its_pages_take` got 4,200 items of 4,900.

**Cause.** Both answers were true. The disk had stalled for seconds, and a process that is killed during a sync keeps its locks until that ends. The rig waited for the devices' driver to die, and not for the devices.
The report lacked all the items of one other device's request, and nothing had made its server wait for that.

**Fix.** A cut waits until every killed device is gone, as it already did where it unmounts their disk. The office first waits until it sees one item of each request. No rule or limit has changed.

**Cost.** None.

**Test.** Those two. Neither failure was made to happen again.
