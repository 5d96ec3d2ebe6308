# field-11: behind a pooler, the warehouse counted payments twice

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** Two copies reached PostgreSQL through PgBouncer in transaction mode. A till took 20000, and `takings` said 39500.

**Cause.** A session's advisory lock kept copies apart, and both got it on one pooled connection. Nothing checked the token.

**Fix.** Nothing outlasts a transaction any more. Each step locks its site's row, and starts over unless the tables have the token that it follows. See [the decision](../decisions/the-warehouse-keeps-no-session.md). The migration reads each site again, which mends the rows of days that are not archived.

**Test.** `field-11`, with a real PgBouncer.
