# K47, K49 and K50: what an offline store cannot prevent (open)

**Found by** the review of known bugs and limits.

**How it showed.** A tampered device writes what its role no longer allows (K47), takes back an earlier sale or charges what it likes (K49), and spends stock on nothing (K50).

**Cause.** A sale is final on the device, before any server has seen it. A server must take whatever an honest device can have saved, and sees only bytes.

**Why no fix is possible.** For each forgery there is an honest device that sends the same bytes to servers in the same state.

- **K47.** The honest twin went offline a minute before the role was narrowed, and sold under the old terms. Its date is its own word, and nothing that a server signs can prove that an edit was made *before* some moment. The same holds for expiry. A server could hold a device to the new terms once it has acknowledged them, but a tampered one never does.
- **K49.** The twin had an older catalog, or made its sales and its void in that order. A till numbers its own groups, so a tampered one that stays offline can write its history with the void right after the sale. Whether cash changed hands is in no byte. A server that read values could refuse only the clumsy case, in which a later sale has already arrived.
- **K50.** The twin sold those units to customers. A rule that each spend needs an order has the thief write orders for nobody.

What remains is to bound and to name: `units_max`, `seamline_outdated_groups_total`, the audit, and revocation.

**Tests.** Three in `dishonest_roles` are expected to fail. They show the plainest form of each.
