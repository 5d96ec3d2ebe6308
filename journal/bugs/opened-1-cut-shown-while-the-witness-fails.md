# opened-1: a cut that was shown while the witness failed could be taken back

**How it showed.** By reading the fix for [twice-2](twice-2-copy-from-the-middle-of-a-sale.md), and then on real files. A till's witness cannot be written, and it goes on showing cuts, such as a refund. It is killed.
If the end of its journal is then damaged, it opens with no error and without the refund. So it does, with no damage at all, if the witness that had failed is removed.

**Cause.** A cut was shown once the journal was synced, even if the rest of that sync failed. Since twice-2 the note of what is saved follows the witness, so it did not cover those cuts.
Damage to them passed for a tear, and an open with no witness left them out. A note that could not be written had always had that effect.

**Fix.** A cut waits for a sync that succeeds, as a group does. The status says that the device waits for its disk.

A second number in the note would have caught the damage. But it could not keep the cuts of a journal that has lost its witness, since they follow a sale that a copy must not have.

**Cost.** While its witness or its note cannot be written, a device gets no news, rights or fetched pages. It could save no sale or scan then anyway. It still reads its view and uploads what it had saved.

**Test.** `a_cut_is_not_shown_while_the_witness_fails`, in the device's `scripted/arrivals.rs`.
`a_sale_stays_out_of_sight_while_the_disk_cannot_save_it_and_reads_go_on` had asked for such a cut to be shown, which is this bug. It now asks for the cut before it until the disk works, and then for both the cut and the sale, as it did.
That a cut which is applied leaves an unsaved sale out of sight, which it had also shown, is now `a_cut_does_not_bring_an_unsaved_sale_into_sight`.
