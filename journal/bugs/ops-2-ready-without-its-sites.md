# ops-2: `/readyz` said 200 of servers that sent their devices away

**How it showed.** A server with an empty disk was ready as soon as it had the root, though it turned every till away until it had copied that till's site. A removed server stayed ready for good.

**Cause.** It went by the log's condition, which knows of no scope but the root.

**Fix.** It is 503 while the server is no member, or lacks a scope of which it is a host. One that is only being given a scope stays ready. `serving` in `/status` is as it was, since such a server does acknowledge batches.

**Cost.** None.

**Test.** In `procedures::`, `a_removed_server_is_not_ready` and `a_server_that_has_yet_to_copy_its_site_is_not_ready`.
