# reading-6: the order of a sale that was declined as closed said `not_allowed`

**Found by** the fix of [seam-4](seam-4-pending-sale-of-a-closed-item.md), which left it.

**How it showed.** The till's settlement said `closed`, and `order` said `not_allowed`.

**Cause.** A device of format 33 cannot read the reason `closed`, so the row has the other.

**Fix.** From format 35 such a row also keeps the need that was refused, which no other settled row has. This release reads that as `closed`. Earlier ones ignore it.

**Cost.** One need in such a row. Earlier rows and earlier readers still say `not_allowed`, as does a decline that is written again after `--go-back`.

**Test.** The case `reading-6`, in which both earlier releases read the row.
