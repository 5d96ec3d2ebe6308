# field-23: a role that owns only the schema `seamline` was refused

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** The start failed with "permission denied for database".

**Cause.** `CREATE SCHEMA IF NOT EXISTS` needs that right even if the schema exists.

**Fix.** It creates the schema only if there is none.

**Test.** `field-23`.
