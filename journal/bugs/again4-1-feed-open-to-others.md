# again4-1: the gateway's record of changes was readable by other users

**How it showed.** By attacking [till-1](till-1-log-open-to-others.md), on processes. A gateway's `changes.db`, with its `-wal` and `-shm`, had mode 644, even when new. It has a copy of every row that the gateway follows, such as orders.
Only its directory kept others out, and that is private only if Seamline has made it.

**Cause.** The gateway left it to SQLite to make those files.

**Fix.** The gateway makes the file private before SQLite opens it, and at every start makes all three so again.

**Cost.** Four more system calls at each start. A program that reads the file as another user no longer can.

**Test.** `no_other_user_can_read_it_even_once_a_backup_has_come_back_open_to_them`, in the gateway's `feed`.
