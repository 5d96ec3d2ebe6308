# ops-3: a backup passed for whole while removed servers held receipts

**How it showed.** Two servers gave a receipt while they were cut off, and died. `backup` refused, as it should. Once one of them was replaced it succeeded with no warning, and lacked that edit, although the server's disk could still bring it.

**Cause.** The census counted only members.

**Fix.** A server that was removed and is not shut out counts as one more that is silent. That gives a warning and no refusal, since a removed server seldom returns, and scheduled backups must go on.

**Cost.** The warning also comes if those servers hold nothing, until they are shut out.

**Test.** `procedures::a_backup_warns_while_removed_servers_may_hold_receipts`.
