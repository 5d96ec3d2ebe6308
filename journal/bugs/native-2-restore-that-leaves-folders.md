# native-2: a restore that left folders alone sold a seat twice

**Found by** a model's test of the native device.

**How it showed.** With no creation times and reused inodes, `rm till/*; cp -a backup/. till` went unnoticed.

**Cause.** The live birthmark stayed, with its old `ctime`, and nothing compared its number with the witness's.

**Fix.** A birthmark that is ahead of the witness is a restore. It moves only to a durable mark, so no crash leaves it there, except at a postscript, which is allowed for. Counting folders was rejected: one that cannot be deleted would be a restore at every open.

**Tests.** `test_restoring_tools.py`, and `a_birthmark_is_a_restore_if_it_is_ahead_of_the_witness_and_none_if_it_is_behind`.
