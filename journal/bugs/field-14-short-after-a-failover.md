# field-14: after a failover, a quiet site's last sales stayed out of the tables

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** A replica that lacked the last commit took over. The tables said 500 of 1000 until the site next changed.

**Cause.** The warehouse waited only for its gateway.

**Fix.** A quiet site reads its token every 5 s, and starts over from the tables' own if that differs. Watching for the connection's end would not do, since a pooler keeps that open.

**Test.** `field-14`: a copy that replaces the primary, with and without PgBouncer, and a streaming standby that is promoted.
