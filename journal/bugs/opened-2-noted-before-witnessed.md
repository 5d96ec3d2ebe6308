# opened-2: an open on a full disk called a sale saved before it was witnessed

**How it showed.** By reading, and then on real files. A till is killed in the middle of a sale. An [open on a full disk](limits-14-open-on-a-full-disk.md) notes that sale as saved, and then dies or cannot write the witness.
A copy of those files now keeps the sale, while an earlier backup still passes for a restart and can sell its units. That is [twice-2](twice-2-copy-from-the-middle-of-a-sale.md)'s second way.

**Cause.** That open ends the last run's sync by itself, and kept the order that a sync had before twice-2.

**Fix.** It writes the witness, and then the note.

**Cost.** None.

**Test.** `a_read_only_open_calls_no_sale_saved_before_its_witness_has_it`, in the device's store.
