# blind-2: pending sales at a role's limit could keep each other pending for ever

**How it showed.** In seed 15061000147 of the simulator, whose role may hold 3 units and claim 7 times a second, six pending sales stayed pending on a healthy cluster. The till claimed for all six twice a second, without end.
It takes a till that holds all that its role allows, and more pending sales than half a second of its rate of claims.

**Cause.** "Holds too many" declines a pending sale only if no other basket has reserved units, since that one may sell them and make room. The sales took their turns together, oldest first.
The older ones used up the rate, and waited for a younger one that had reserved units. That one was over the rate at every turn, and so never had its verdict.

**Fix.** A sale that waits for other baskets makes way for them: its pause doubles each time, up to 16 s, while theirs stays at half a second.

**Cost.** At a busy till that is at its limit, a pending sale may settle up to 16 s later.

**Test.** The scene `pending_sales_at_a_roles_limit_leave_each_other_some_of_its_rate`, with the fail point `crowded-sale-stays-ahead`.
