# device-7: a power cut during a sale stranded all the till's rights

**How it showed.** The till opened as a restored copy, with a new holder and no rights, in 16 of 1,100 modelled power cuts.

**Cause.** To [save a sale with one sync](../decisions/one-sync-for-a-sale.md), the witness file took a frame of several sectors, with a copy of the sale. If only part of it landed, there was no witness.

**Fix.** The journal is synced, then its note, and then a witness of 32 bytes in one sector. (The note has [since](twice-2-copy-from-the-middle-of-a-sale.md) moved to the end.) The frames are gone. This rests on a disk writing a sector whole.

**Cost.** A sale takes three syncs where it took one. The witness has a new format.

**Test.** `a_sale_changes_one_sector_of_the_witness_so_that_it_cannot_be_torn` in `crates/device-store/src/tests.rs`. It replaces a test that *expected* a torn frame to lose the witness.
