# Attacking the rings, and syncing only for a reason

Both redesigns, as of `bed207d5`, were held against each old bug of a device's disk. The processes were `seamline device --json` and three servers on loopback.
A preloaded library killed a device at a chosen write or sync, landed a random subset of a write's sectors, or made writes fail or wait. No real power was cut, and no real disk was filled.

**Found and fixed:** [rings-1](../bugs/rings-1-ring-lost-with-the-note.md) and [shown-9](../bugs/shown-9-answer-outruns-a-record.md). The processes were not run again after those fixes.

## The old bugs

The *random run* had 377 rounds on four tills. Each had sales, reservations, confirmations, cancellations, edits and reads under one fault, and then a kill, a close or a mended disk. 89 opens were killed or failed too.

| bug | how | result |
| --- | --- | --- |
| device-7 | ran: its outside case, and the random run | No till lost its holder or any of 293 confirmed sales. |
| device-4, device-damage | ran: its outside case, and the last frame flipped, zeroed, cut off or emptied | Each was reported as damage. |
| shown-1 | ran: the same four with the note deleted, and the store's own bench | **Back** if the whole current ring was gone: rings-1. |
| restore | ran: 24 backups from before a confirmed sale, put back after a kill at each of six points of the next | None held the sold unit. |
| twice-2 | only read, beside the store's own tests | A sale reaches a ring only after the witness. |
| opened-1, shown-4 | ran: 45 kills of a device that read, watched or fetched changing rows, 22 with a slow or failing ring | No view went back, or showed half a group. A failing *witness* under cuts was only read. |
| opened-2 | ran: a kill at four points of a sale, an open under a limit on file sizes, and then an earlier backup | The backup never held a unit that had been shown as sold. |
| promises-9 | ran: the random run | Every answered edit, read, reservation and cancellation was still true. **Forecasts and revocations were not:** shown-9. |
| stock-13 | ran: its outside case, and its random scripted test with cuts left unsynced | Still fixed. |
| disk-4 | ran: a restored cluster, and files limited to 512 and 0 bytes | The rights stayed given up. |

## Other attempts

- **An upgrade from format 33** was killed at each of its 51 writes and syncs. Each kept its sale and its rights.
- **Fourteen backups were taken file by file** from a working till. Thirteen opened with all that came before. One that spanned a turn was reported as damaged, as the store's README says.
- **Only read, with nothing found:** `Store::close`, `end_turn`, the rows that live queries keep, hints, the gateway's stream and keys, the catalog and `find_orders`.
  `Applied` only paces a session. A greeting or a claim that outruns a sync is what a power cut always left, and a lost certificate leaves the old one good.

## What remains

- `status`, `topology` and `format` do not wait for a sync. The link's format may be unsynced for 30 seconds, but any edit that needs it saves it too.
- A refusal waits for the device's unsaved groups, however long the disk takes. With a write held for 1.5 s, a sale with `wait_ms` 100 was refused only after that. A plain timeout does not wait.
- A till that was killed between a sale's two syncs does not open on a disk that cannot overwrite its ring. It says that the disk failed or is full, and loses nothing.
- By reading, a backup with no sale since passes for a restart, and so lacks the reservations made since.

## The tests that the redesigns changed

| change | verdict |
| --- | --- |
| The store's model test, `a_kill_before_the_first_sync_is_no_damage`, and the three tests of unwitnessed sales no longer expect a kill or a close to keep unsynced writes. | **Looser,** as the design is. Synced writes are checked as before. It is sound only if no answer outruns its sync, which shown-9 broke. |
| `nothing_is_saved_until_the_note_that_says_so_is_synced` is deleted. | The power tests are stricter about the order. **No test now shows** that a ring's failed write may be tried again. The random run did that. |
| `a_sale_changes_one_sector_of_the_witness…` and `after_a_power_cut_a_hole_is_damage…` are deleted. | Stricter: subsets of sectors land at every sync, and every sector is harmed. |
| `damage_to_the_last_record_and_to_the_note…` | As strict. Its new companion left out a lost ring with a lost note, which was rings-1. |
| Four tests of a killed sale use files of format 33. | As strict. Rings cannot reach that state, and the power tests check that. |
| Damage is aimed at sectors in use, or a sync comes before a close: the rest of the store's `tests.rs`, `on_disk.rs`, `memory.rs` and the system's `salvage.rs`. | As strict. |
| `arrivals.rs` (three), `salvage.rs` (two), `shown.rs`, `pending_backlogs.rs` | As strict. One now expects a later state, before and after a restart. |
| The scripted bench's sync covers only what was written when it began. | Stricter. |
| The scripted bench and the traces ask for every cut to be synced, and the bench's `restart` keeps unsynced writes. | **Kinder than the product.** Without the first 14 old tests fail, and without the second 8. Those that were read expect an unsynced write to be shown or kept. The two random tests of faults pass with neither, once they wait as the shell does. |
| The simulator's shown view must be one state with all that was told, where it had to be the latest. | **Looser** about freshness, as the design is. It missed `shown-before-saved` until `65031083`. Its scenes cut the power at more moments. |
| The simulator's bulk scenes give gates a live query. The fuzzer ignores an error from `holdings`. | As strict. |
| `3fd7e062` and `171b2e73` | No assertion changed. |
