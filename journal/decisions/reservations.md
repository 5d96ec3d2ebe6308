# Reservations

A reservation is a record on the device's disk that names units of rights that it holds. No server hears of it, so it works offline, needs no new format, and costs one sync from held rights. `scripted/reservations.rs` counts that.

**Why it is safe.** Nothing is spent, so the witness need not move. A disk that is put back loses its rights as before, and its reservations then say `lost`. Confirming spends the units and removes the record in one batch.

**Confirming must not fail after the card is charged.** So the price, the role and the catalog are checked when the basket is reserved, and not again. What can still fail it is expiry, a lost or full disk, and a revocation that the till has heard of.

**Rejected.**

- A pending sale that is later declined. It writes books for every abandoned basket, and takes two syncs.
- A lease at the seam. An offline till could not confirm once the seam's clock had run out, or else the seat would sell twice.

**The price.** A till that is switched off keeps its reserved seats off sale, like any that it holds. They expire when it next runs.

**A lost reservation and an erasure.** A lost reservation's record stays until it expires, since it is what says `lost`. It used to keep its intent too, with the buyer, where no erasure looked (`lost-reservation`). Nothing can read that intent. So a run whose rights end with it never stores one, and the device's round of erasures blanks those that a restore has taken. The first alone would have missed restores. The second alone would have missed a buyer who has no order to erase. A live reservation keeps its buyer, as a sale that is under way.
