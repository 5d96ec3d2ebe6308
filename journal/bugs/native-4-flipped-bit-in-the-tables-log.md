# native-4: a flipped bit in the tables' log was a wrong answer for good

**Found by** a model's test of the native device.

**How it showed.** A row said 4500 and SQL said 5500, also after a restart.

**Cause.** Only the main file's pages had checksums. SQLite checks its log only in a recovery, and a checkpoint gave the damaged page a fresh one.

**Fix.** A page has its checksum in the log too, and each read checks it, a checkpoint's included. The log's index had the same gap, and is now kept in memory.

**Tests.** `native-4` in `test_tables_damage.py`, and `a_flipped_bit_in_the_log_is_no_wrong_answer_and_does_not_reach_the_file`.
