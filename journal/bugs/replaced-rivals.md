# replaced-rivals: replacing a forced root's old voters let a new scope oversell

**How it showed.** The root was forced while two of its voters ran on, cut off. One was replaced, which ended the refusal of `add-scope`. A stock scope was added, both sides created one item, and 1,500 of its 1,000 units sold.
The same happened with both replaced, and with one replaced and shut out. With a new site in place of the stock scope, that layout sold 1,000.

**Cause.** The refusal counted silent members, and a removed server is no member. But it goes on deciding, and its decisions are merged when it is back.

**Fix.** Removed servers count among the possible old voters, for as long as anybody can bring their decisions: a silent member, or a removed server that is not shut out.
A charter does not name the voters that it has overruled, so any removed server counts. After a force and a removal, one silent member therefore holds `add-scope` up.

**What is left.** If both old voters are shut out while they run, their decisions are never merged, and what they grant may sell twice. The force's flag accepts that.
[Detours](../decisions/detours.md) keep their rule. By reading, a scope is passed over only while two members are silent, and a forced root then makes none.

**Tests.** The case `replaced-rivals`, and `removing_a_forced_roots_old_voters_lets_no_scope_be_added_while_their_decisions_may_come`.
