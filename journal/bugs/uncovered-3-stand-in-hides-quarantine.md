# uncovered-3: a salvage lost a sale from quarantine

**How it showed.** A revoked till had receipts for five sales. One record was damaged, and the till was reinstated and salvaged. That sale was then neither in the books nor listed in quarantine.

**Cause.** The empty stand-in was merged under the sale's dot, and a quarantine lists only what is not merged.

**Fix.** A server that has the real group in quarantine merges that in the stand-in's place, after checking it against the role like any upload.
The device cannot know its size, so it does not count against the upload window. It does count against the device's budget of bytes and the size of a parcel. Otherwise one window of stand-ins could have put 128 MiB into one batch.

**Cost.** One lookup for each stand-in.

**Test.** `a_stand_in_brings_its_group_out_of_quarantine`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs), with the fail point `stand-in-hides-quarantine`.
