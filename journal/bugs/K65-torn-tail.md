# K65: a log's torn tail passed for damage (partly fixed)

**Found by** the simulator's outages, in [damaged logs](../decisions/damaged-logs.md).

**How it showed.** After a power cut a server counted a disk failure, and refused a vouch.

**Cause.** A gap counted as torn only if nothing intact followed it. But the writes of one sync land in any order: a later sector without an earlier one, or a new file without the end of the last.

**Fix.** A gap is torn if it looks as a write that never landed leaves it, and no record says that it was synced. That covers a blank sector, a short file and a missing one.
The seam log already said how far it was synced, and is now cut off there. The lane log says so from format 35, and keeps the batches beyond the tear as stranded.

**Cost.** The lane log gains an entry of about 20 bytes in a sync, at most once in 512 bytes. A disk that blanks a sector of a log's very last sync raises no alert for it, as was already so if it blanked or cut that sync's end.

**What is left.** A tail with *wrong* bytes still counts as damage. A record that was synced, promised on and then rotted leaves the same disk as one that was garbled before its sync ended.
To take both for torn would accept a vouch for a voter that has forgotten a promise. To tell them apart takes a second sync, elsewhere, before every promise. Both were only reasoned about.

**Tests.** `writes_that_never_landed_are_no_damage_although_later_ones_did` and `the_same_harm_to_what_was_synced_is_damage` in the seam, and `a_blank_sector_is_damage_only_where_the_log_was_synced` in the log.
`a_garbled_byte_that_was_never_synced_is_no_damage` is expected to fail.
