# pager-7: a command beside `erase` dropped its erasure from the directory

**Found by.** A model's test of the operator's tools.

**How it showed.** After a restore an erased buyer was exported again.

**Cause.** A list was read before its writer took the lock. `cluster.toml` was rewritten in the same way.

**Fix.** `seamline_output::update` reads under the lock, and both use it.

**Test.** `scripts/test-cases pager-7`.
