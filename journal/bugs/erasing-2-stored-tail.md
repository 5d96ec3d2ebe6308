# erasing-2: the stored tail of the log kept erased names

The first run of `scripts/audit put_away` found six of 223 erased names in one server's RocksDB, two minutes after that had been rewritten.
A snapshot that held up the compaction was the first guess, and was wrong. Decoding the file showed the names under the key `tail`, which only a lull replaces.
A server that did not host the sale's scope had such a tail too, and never rewrote its files.

**Fixed.** Once anything has been erased, a server drops from the stored tail what is below the floor, and rewrites its files when the floor has passed the erasure.
The test is `erasing::a_server_that_only_logged_the_sale_loses_the_name_too`.

The next run found a name in the seam log of a server whose seams were idle, since only growth started a new file there. That log is now rewritten at the same moment.
