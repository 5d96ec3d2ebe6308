# Races between refunds, upgrades and scans

**The problem.** Two offline tills can act on one ticket. Two refunds are easy: write the same keys. Upgrades are not, because
each one spends a right and tells a customer "confirmed". Every replica must reach the same result, no unit may be valid for two
tickets, money must be right, and no unit may be lost for ever.

The first two options were only reasoned about. The third is built, and `testing/system/races.rs` has a test for each race.

1. **A register per line, with a winner.** Order the writes (refund above all, then by depth of upgrade), and let the greatest stand.
   It converges, and a loser stays a loser, so giving its unit back is safe. But somebody has to see the race to do that. For another
   site's order, or yesterday's, no device may be watching, and servers know nothing of tickets: the seat is then lost. Worse, the loser
   was confirmed and paid for, and the store promises never to revoke that.
2. **Escrow the upgrade**: one right to amend each line. There is no race then, but a refund would need the network unless it happened at the
   till that holds that right, and edits with no stock limit must never be refused.
3. **No losers.** An upgrade is a refund of one line and the sale of another, in one group. Endings are keyed by the line, so they collapse into one.
   New lines have their own keys, so they all stand, each charged in full.

**The choice** is the third. Every unit that was spent is on a line that is either valid or was returned in the group that ended it, so
nothing needs repair. The price is that a customer who upgrades at two offline tills has two tickets, and one who refunds at one till and upgrades at
another keeps the upgrade. Both are charged for what they keep, and can have it refunded. It is the store's own rule for sets: a removal removes what it saw.

**Scans** are never refused, and are sorted by how many scans the gate had seen, then by its clock. Clocks alone would let a gate with a slow clock
make its "duplicate" the first scan.

**A wrong guess.** We took blind writes to be safe against a repeated sale name. They are not: a writer's later write replaces its own earlier one, so a till that
did not watch its stall and retried a sale would overwrite the first, whose units nobody could then refund. A test showed the second sale going
through. Transactions gained a local memo for this. The same name used on two *devices* at once is still the app's to avoid: both versions are kept, but readers show one.

**Since then** endings have keys of their own, the ledger records what was paid, and names are no longer the app's to keep apart: see [stamps](ticket-stamps.md).
