# till-1: the database's log stayed readable by other users after a restore

**How it showed.** By attacking [disk-3](disk-3-spare-key-open-to-others.md), on processes. A killed till's files were opened to all, as a backup may bring them back. The next open made all private again but `device.db-wal` and `device.db-shm`.
The first of those has the pages that were last written, so it can have the device's key and its customers' details.

**Cause.** SQLite gives those files the database's permissions only when it makes them.

**Fix.** Every open makes them private, also on a full disk.

**Cost.** Two more system calls at each open.

**Test.** `nor_can_they_once_a_backup_of_an_open_device_has_come_back_open_to_them`, in the device's `on_disk`.
