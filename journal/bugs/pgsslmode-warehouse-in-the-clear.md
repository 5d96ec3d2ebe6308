# pgsslmode: the warehouse ignored `PGSSLMODE`

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** With `PGSSLMODE=require` it connected in the clear.

**Cause.** Its library for PostgreSQL reads no environment.

**Fix.** The variable applies unless `--postgres` names a mode. An unknown value is refused.

**Test.** `pgsslmode` in `test_warehouse_databases.py`.
