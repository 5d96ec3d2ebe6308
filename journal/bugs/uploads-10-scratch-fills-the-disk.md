# uploads-10: a salvage or a move that ran out of room left the disk full

**How it showed.** On a real, nearly full disk, each of 11 failed salvages left its copies behind.

**Cause.** The scratch folder was removed only after a success, and `damaged-N` was filled in place.

**Fix.** The folder is removed however the work ends. `damaged-N` gets its name once it is whole.

**Cost.** None.

**Test.** `a_salvage_that_fails_leaves_nothing_behind` in `crates/device-store/src/tests.rs`.
