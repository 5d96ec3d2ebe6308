# disk-3: a spare key that came from a backup stayed readable by other users

**How it showed.** By attacking [copies-4](copies-4-key-in-one-record.md). An open makes a restored device's files private again. It left `device.key` as it was, if that had the right key.

**Cause.** The file was opened in that way only to be written.

**Fix.** Every open does so, also on a full disk.

**Cost.** One more sync of the directory at each open.

**Test.** `no_other_user_can_read_its_files_even_in_a_directory_that_is_open_to_them` now opens that file to others too.
