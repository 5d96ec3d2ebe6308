# field-22: the warehouse could not write to a database that publishes all its tables

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** The first step with a sale failed, since `payments` had no replica identity.

**Cause.** `lines` and `payments` have no key.

**Fix.** Both have `REPLICA IDENTITY FULL`. A key would have failed the migration of tables with field-11's repeated rows.

**Test.** `field-22`, and `test_warehouse_upgrade.py`.
