# seeds-5: a server that was just wiped gives an empty backup

**How it showed.** In the simulator, a restored cluster had no items at all. The oracle was content, since an empty backup is some cut.

**Cause.** A server gave a snapshot without asking whether it had caught up.

**Fix.** It gives none unless it serves. The cut must also include [all that the members held](recovery-12-false-success.md), and the oracle now requires that.

**Cost.** None.

**Test.** The scene `a_server_that_was_wiped_gives_no_backup_until_it_has_caught_up`, with the fail point `unfit-server-gives-backup`.
