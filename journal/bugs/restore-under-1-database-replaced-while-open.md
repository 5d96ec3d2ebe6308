# restore-under-1: a database that was put back under a running device passed for the original

**How it showed.** On real files, with the witness outside the directory. A backup of an earlier run was copied over the directory while the device ran.
The device's next flush laid its latest records over that old database. The result had the current run, which the witness vouched for, and lacked the sales in between: a seat that was sold read as held.

**Cause.** An open checked the database's tag, and a flush did not.

**Fix.** A flush refuses a file whose tag is not the one that the last flush left. The database then stays as old as its backup, and the next open finds it restored.
Until then the device's writes fail once its journal is full. What it had not uploaded is lost, as with any restore, so close a device first.

**Test.** `a_database_that_is_put_back_under_an_open_device_takes_none_of_its_later_records`.
