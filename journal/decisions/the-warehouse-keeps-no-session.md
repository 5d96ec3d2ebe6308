# The warehouse keeps nothing in a session

**The problem.** Behind PgBouncer two copies held one advisory lock, and counted 39500 of 20000. After a failover a quiet site stayed short. Both came of trusting a connection to mean "I am alone, and the tables are where I left them".

| option | why it lost |
| --- | --- |
| Keep the session's lock, beside a check of the token. | A pooler keeps a killed follower's lock on a connection that its successor may never get. |
| Hold a transaction open for the lock. | It pins one of the pool's connections for each site, so a small pool would starve the steps. |
| Only lock the site's row in each step, and compare tokens. | It is safe. But two copies with a gateway each would answer each other's tokens with resets, for ever. |
| Add a lease for the process. | A follower that is killed and started again would wait for its own lease. |

**The choice.** The row's lock and the token keep the tables right. A lease of 15 s, held by the *gateway*, only keeps a second gateway from causing resets. So a restart resumes at once, and two copies on one gateway take turns. Renewing the lease every 5 s is also what finds a failover.

**What it costs.** Three more statements in a step, and one small write every 5 s for each quiet site. A new gateway waits up to 15 s for its site. A first reading of 30,000 sales took 3.0 and 4.0 s, against 3.3 and 3.8 s before, on a busy machine.
