# cuts-10: held cuts piled up a layer each, and every read went through them all

**How it showed.** A till with the shipped role began a fetch of several pages, saved a note, and ended the fetch, 25 times a second. Its server's address space grew to 30 GB in 15 s, and its turns from 5 ms to 25.
A scan goes one call deeper for each layer, so with a longer `checkpoint_interval_ms` only the thread's stack would have ended it.

**Cause.** A snapshot freezes the store's top layer, and the next write starts another. Snapshots were rare until devices could ask for them. Layers were filed only when the *top* one was full, or at a checkpoint, so their memory had no bound either.

**Fix.** Once there are eight layers, a new one takes the place of the small ones below it. And layers are filed once they are full between them. The same attack now leaves 2.3 GB of address space and turns of 8 ms.

**Cost.** A write after a snapshot may copy up to 2 MiB.

**Tests.** `a_snapshot_between_every_two_writes_does_not_pile_up_layers` and `layers_that_are_full_between_them_are_filed` in `crates/store/src/storage/store.rs`.
