# K17: a sale was uploaded before its last sync

**Found by** [a check of the season](../runs/a-check-of-the-season.md).

**How it showed.** A power cut lost the journal's sync, and the witness was lost too. The servers had a sale that its till had never answered for, and the retry sold again.

**Cause.** [A trade](../decisions/upload-after-the-witness.md) of that case for 10 ms.

**Fix.** The trade is undone, and its code is deleted. Only saved groups are uploaded. A sale reaches a gate one sync later for that.

**Tests.** `lost_syncs::a_sale_is_not_uploaded_before_its_last_sync`.
