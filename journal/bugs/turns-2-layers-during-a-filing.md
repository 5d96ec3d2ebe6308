# turns-2: layers had no bound while a filing was under way

**How it showed.** By attacking [cuts-10](cuts-10-layers-pile-up.md). Unpaced large writes between held cuts reached 275 layers.

**Cause.** During a filing, layers were neither copied into one nor added up. With a snapshot between writes none filled by itself, so the writer never waited for the disk.
For as long as that was slow or blocked, memory grew, and so did the depth of a scan's calls.

**Fix.** The store knows which layers a filing has. The rest are copied into one, and are filed once they are full between them, whether a filing is under way or not.

**Cost.** The store's thread waits for a disk that is a whole filing behind, as it always did with no snapshots.

**Test.** `layers_do_not_pile_up_during_a_filing_either` in `crates/store/src/storage/store.rs`. Beside it, `no_write_is_lost_while_layers_are_filed_and_copied_at_once` races the writer against filings, and needed no fix.
