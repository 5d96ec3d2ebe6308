# guards-6: the test of the scrub could wait for damage that it had not done

**How it showed.** `the_scrub_finds_rot_that_nobody_reads` gave up waiting for the damage to the state to be found, once in a full run and once in 24 copies side by side.

**Cause.** The test flips a bit in each new file of the state, once. A compaction had just made its file, which stays empty while RocksDB buffers the first megabyte. The test could flip nothing, and counted it as done.
That is inferred from the file's time. What was seen is that the file had no damage: a server that started afresh on it scrubbed it three times.

**Fix.** A file counts as done only once its bit is flipped. The limits, the load and what the test requires are the same.
