# former-1: an older backup lost a moved device's earlier edits

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** A till sold, and moved. After one more backup, an earlier one was restored. The till's old id stayed absent, and the sale was lost.

**Cause.** Other devices keep their last 4 MiB whatever is backed up. A former device was deleted at the first backup that had its groups.

**Fix.** It stays, as a *spare*. So that this brings no new stall and keeps no erased buyer, `sync` does not wait for a spare, and one that is 45 s behind its successor's erasures is deleted.

**Cost.** Up to four more folders and connections for a device that has moved. Their keys stay on its disk.

**What is left.** A spare that was deleted brings nothing back.

**Tests.** The case `former-1`. Two system tests and `rollcall-4` waited for the deletion, and now wait for the spare's mark. Those that need the folder gone then delete it.
