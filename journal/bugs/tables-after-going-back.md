# An app that went back kept erased names in its tables

**What happened.** An app may go back to format 35 until `finalize`. That release does not know `device.tables`, so it left the file alone. With the real binary, a buyer whom it had erased was still in that file a minute later. The guide only told people to delete it.

**The fix.** A device whose cluster has not shown format 36 deletes its tables as it closes, and builds them again in the next run. Going back already needs a clean close.

We weighed refusing SQL until `finalize`. But tables need nothing of the servers, and apps are updated at other times than those. The cost of the fix is one rebuild at each start, for as long as the cluster is not finalized.

**The class.** A new local file that holds customers' details must not outlast a permitted roll-back.

**Test.** The case `tables-after-going-back`.
