# Pending sales were hardly ever declined under a low `claims_per_s`

**Found by.** The simulator: seed 15000000102 at release 0.5.0, and then 15008200003.

**How it showed.** A till whose role allows one claim a second still had nine pending sales after 90 s of calm. In a scene with 20 sales of items that were sold out, 15 were left after 200 s.

**Cause.** A router withholds a pending sale's refusal until a later copy of the same claim, once a census has passed. Each copy had to win the role's rate against all the till's other claims, and a turn mostly ended before one claim had won twice.

**Fix.** A copy that a router waits for costs nothing, unless it comes within half a second. A router waits for only a few, and a new connection pays afresh, so the rate still bounds a tampered till's claims, at a few times its figure.

**Test.** `pending_sales_of_what_is_sold_out_are_declined_at_a_third_of_a_roles_rate`.
