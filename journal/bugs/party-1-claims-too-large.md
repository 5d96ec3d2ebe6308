# party-1: every party's claim named all that its till held

The third fix of [trade-2](trade-2-held-neighbours.md) caused this.

**How it showed.** A till held 9,000 seats, no two side by side, and sold parties that fitted on free ones. On an uplink of 64 kbit/s such a sale was refused as `unavailable`, where with 1,000 held it took a second.
With labels of 24 bytes and no limit on the link, 200 such pending sales took 26 s to settle in place of 1.6 s, and servers ended the till's connections for sending too much.

**Cause.** Each claim named all 9,000, although the answer depends on them only if it would otherwise be a refusal.

**Fix.** A claim names at most 1,000 at first, as it did before. A till already claimed again after a refusal if it had seats that the claim did not name, and that claim names them all. The same runs now take 1.1 s and 1.5 s.

**What is left.** If many such parties are refused at once, all their large claims are sent at once. Of 200 pending sales that did not fit, 115 were declined in the 30 s that we watched, and servers again ended the till's connections.
With 1,000 held, all were in 1.4 s. Sending only a few large claims at a time should end it. That was not tried, for lack of time. The fix of trade-2 stays, since without it a sale that fits is declined for good.

**Cost.** At a till that holds over 1,000 seats of an item, a party that needs the others, or does not fit at all, takes one more round trip, and still sends the large claim.

**Test.** In the device's scripted tests, `a_party_names_thousands_of_held_seats_only_once_it_has_been_refused_with_fewer`. `many_refused_parties_do_not_flood_a_server` is expected to fail.

**The ending.** A till has two such claims open at most, and makes each only when its turn comes. That test now passes.
