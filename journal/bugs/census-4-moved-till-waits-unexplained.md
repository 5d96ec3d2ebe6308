# census-4: a moved till's `sync` waited, while its status said that it was synced

**Found by** the check of the fixes.

**How it showed.** After a restore it could not reach its old site, to which its former self had sales to deliver.

**Cause.** `sync` waited for the former self, and `status` did not look at that.

**Fix.** Both ask one function, and `status` says that it waits for a server of the site that it has moved from. The wait stays, since those sales have no other copy.

**Tests.** The case `census-4`.
