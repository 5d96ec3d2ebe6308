# lostcut-1: an early removal in a scope that its server did not host made hosts differ

This was what was left of [device-11](device-11-early-version.md) and [together-1](together-1-planted-notes.md).

**How it showed.** A tampered device removed a version in another site's scope, as that version was being written. Some hosts removed it and some kept it, until they mended.
After a restore, a revoked device's note also dropped a late write there.

**Cause.** The server that took a group said which versions had not arrived, and could not know that of a scope which it did not host. It had to say so only because a version's name could be guessed.

**Fix.** A version is now named by its group's dot and a *salt*: 32 bits of a hash of the run's id and the group's number. The run's id is random, and only the device and the servers that it uploads to know it.
So a device can name only what it was shown, or wrote. That makes one rule safe in every cluster: an edit leaves a note for each version that it names, and a version with a note is dropped whenever it comes.
No server judges anything, and a write commutes with its replacement.

That removed the lists of early and unchecked versions, the defying of notes, the second merge of a repeated group, the list of suspects, and what a server remembered of each connection's uploads.
It also fixes [lostcut-5](lostcut-5-removal-before-its-version.md).

We did not build the other idea, of putting the server's frontier into its remarks. It needs the position of every copy of every group for good, and does nothing for a lost cut.

**Cost.** The format changes, but no message of a device does. Each group that writes has remarks, with four bytes of salt. Each stored or named version takes four bytes more, and each write one more lookup, which the filter answers.
Each version that another run replaced left a note for good, until [bounds-2](bounds-2-notes.md). In the simulator, metadata between servers goes from 13 to 17 bytes a group, of the 32 allowed.
A status no longer has `suspects`. Throughput was not measured.

A guess hits once in 2^32, and is charged as 256 lookups, or a millisecond. A longer salt would leave too few bits for the group's number, which readers need. Whoever learns a run's id, from the device or from a server, can foresee its salts.

**Tests.** `an_early_removal_in_a_scope_that_its_server_does_not_host_merges_alike` in the store, and `copies_of_groups_merge_alike_in_any_order_that_lanes_allow`, whose groups now also name versions that are yet to be written.
On real processes, `a_removal_through_a_server_that_does_not_host_its_scope_counts_before_its_version_comes`.
