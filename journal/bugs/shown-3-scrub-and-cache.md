# shown-3: the scrub passed over rot under a cached block

**How it showed.** A block of a server's state was read, and then overwritten in its file. A snapshot still read it as intact, so the scrub would have counted a clean pass for as long as the block stayed cached. Nothing wrong was served.

**Cause.** A scrub adds nothing to RocksDB's cache, but it took what was there.

**Fix.** Each pass over the state begins by emptying that cache. Every block that the pass sees has then been read from its file, and checked, since the pass began.

The operating system's cache is left alone, so rot in the medium shows only once that has let the page go. RocksDB's indexes and filters are checked when their file is opened.

**Cost.** Hot rows are read from their files again once a pass, which by default is at most every ten minutes.

**Test.** `rot_under_a_cached_block_is_found_once_the_cache_is_emptied` in `crates/store/src/storage/store.rs`. It tests the emptying, and not that the scrub asks for it.
