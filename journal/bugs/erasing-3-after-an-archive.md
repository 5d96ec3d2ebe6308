# erasing-3: erasing an archived customer left copies behind

A gateway emptied the log of its `changes.db` only when it saw a blanked row. An archive removes the row, so a later erasure showed it nothing, and the log kept the name.
`erase --archive` also left the person's live orders alone, and any note that had come after the archive.

**Fixed.** The gateway empties its log whenever a row of an order is removed. `erase` always goes through the servers' orders, takes `--archive` once for each file, and judges an archived sale together with its late rows.
The test is `erasing::one_command_erases_archived_sales_live_ones_and_late_notes_also_from_a_gateway`.
