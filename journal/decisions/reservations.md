# Reservations

A reservation is a record on the device's disk that names units of rights that it holds. No server hears of it, so it works offline, needs no new format, and costs one sync from held rights. `scripted/reservations.rs` counts that.

**Why it is safe.** Nothing is spent, so the witness need not move. A disk that is put back loses its rights as before, and its reservations then say `lost`. Confirming spends the units and removes the record in one batch.

**Confirming must not fail after the card is charged.** So the price, the role and the catalog are checked when the basket is reserved, and not again. What can still fail it is expiry, a lost or full disk, and a revocation that the till has heard of.

**Rejected.**

- A pending sale that is later declined. It writes books for every abandoned basket, and takes two syncs.
- A lease at the seam. An offline till could not confirm once the seam's clock had run out, or else the seat would sell twice.

**The price.** A till that is switched off keeps its reserved seats off sale, like any that it holds. They expire when it next runs.
