# answers-6: a long basket above its role's rate of claims still stayed pending for good

**How it showed.** By attacking [blind-1](blind-1-basket-above-the-rate.md) with longer baskets. At five claims a second, a pending sale of 24 lines took 18 s, and one of 32 had not settled after five minutes.

**Cause.** A server takes a long basket in several turns, and the leave to overdraw lasted for one. The first turn's lines overdrew, so the next turn's were refused.

**Fix.** A server remembers the last basket that a device could pay for, and lets its further lines overdraw, up to the 1,024 claims that a device may have under way. A retry pays afresh.

**Cost.** A device can send that many claims at once, and then waits them out. Its rate over time is as before.

**Test.** The scene `such_a_basket_is_sold_although_a_server_takes_it_in_several_turns`, with the fail point `basket-paid-turn-by-turn`.
