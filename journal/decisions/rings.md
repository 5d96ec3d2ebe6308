# A device's journal as rings of self-checking sectors

**Problem.** A torn record and a damaged one looked alike. So each sync was followed by a second, of a note that said how far the journal was saved, and a sale had the witness's between them.
With 10 ms syncs a sale took 32 ms at the till. [The design](../../crates/device-store/README.md) is beside the code.

**Options.**

| | syncs for an edit, a sale | |
| --- | --- | --- |
| The note as a ring, with copies of the journal's records | 1, 2 | It writes everything twice, and the journal needs syncs of its own. Not built here. |
| The journal, then the witness, with no note | 1, 2 | A copy cannot tell whether its last sale was witnessed. It brings back an undone sale, or drops a confirmed one. Not built. |
| A witness of one sector, then the journal | 1, 2 | A power cut between the two looks like a restore. Not built. |
| **The witness with the sale's records, then the journal** | 1, 2 | Chosen. |
| The same, with the journal's sync put off | 1, 1 | Built in `315d03b6`. A crash and a deleted witness lose a confirmed sale. |

**Measured.** One site of 350 devices with 10 ms syncs, and 650 actions a second, on 8 cores of a busy machine, without link-time optimisation. Cuts were still journalled twice in all three builds.

| | held sale, p50, ms | tap to gate, p50 / p99, ms | syncs for each action |
| --- | --- | --- | --- |
| before, 60 s | 32.4 | 101 / 184 | 6.7 |
| rings, 60 s | 22.6 | 75 / 144 | 3.8 |
| rings, two runs of 15 s | 23.2; 22.5 | 79 / 164; 75 / 145 | 3.8 |
| one sync, two runs of 15 s | 12.3; 12.2 | 64 / 127; 64 / 126 | 3.1 |

The servers were starved for 5.1% of the first short run. One sync gains 10 ms, and fails the power-cut tests with "only the witness had a sale".
Without that check it passed single cuts, and still lost a write in a cut during recovery, which was not looked into.

**What it deleted.** Nothing unwitnessed is in any file. So the journal no longer tells saved records from unsaved ones, the store need not know which keys are sales, and filing needs no sync of the journal. Format 33's reader keeps the first of those.

**The old bugs.**

| bug | why it stays fixed | test |
| --- | --- | --- |
| device-7 | A torn witness testifies to the one before. | `no_power_cut_loses_a_confirmed_write_or_passes_for_damage_or_a_restore` |
| twice-2 | A sale reaches the journal only after the witness. | the same, which also copies the files before each sync |
| device-4, shown-1 | A turn must end at an intact sector. | `damage_to_any_sector_of_a_ring_is_harmless_or_an_error_that_changes_nothing` |
| a restore | No damage makes a witness look torn. | `no_damage_makes_a_witness_read_short_even_together_with_a_tear` |
| opened-2 | Every open first ends the last sync. | `an_open_on_a_full_disk_shows_no_sale_that_only_the_witness_has` |
| disk-4 | A witness with no frame is still one sector. | `full_disks::` |
| promises-9, shown-4, opened-1, stock-13 | The replica shows nothing until its sync has succeeded. | the device's scripted tests |

**What it costs.**

- A ring is written twice the first time round, once with blanks. Over a new gate's first minute its writes *rose*, from 336 to 476 bytes a row. One copy of a row takes about 72 bytes, and 17 of padding.
  With cuts written once, that suggests about 220 bytes a row at first and 130 once the rings have grown. Neither was measured.
- The witness's file holds recent batches, so it is as private as the database.
- A kill loses unsynced batches, as a power cut does.
- A copy that is taken during an edit's one sync may have that edit, though a power cut then takes it from the original. Nobody was told of it, and it uses no right.

**Disk requests.** On ext4 with no journal, 1,000 syncs of 1 KiB took 3,247 requests as appends, 2,994 as overwrites, 3,110 when the file grew by 16 KiB at a time, and 3,006 by 64 KiB. So rings grow by 48 KiB or more.
We take the three to be the data, the inode's times and the flush, and found no portable way to avoid the second.

**CPU.** In a profile of gates, filing took 1%, and the syncing thread 16%, most of it in the kernel. The store's B-tree had at most 9%. The rest is above the store, so nothing here can halve a gate's CPU for a row. It was 58 µs before and 66 after, in one run each.

**Guessed wrong.**

- A head's frame was read even when the next frame had overwritten it. That replayed a sale which the witness did not cover. The test of every subset found it.
- Any backup that lacked only the last frame was completed from the witness. That is safe, but such a copy then did not open on a disk that could not be overwritten. The marker now moves a second time, when the journal has the frame.
