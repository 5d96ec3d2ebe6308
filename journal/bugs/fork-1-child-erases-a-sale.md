# fork-1: one edit by a forked child erased its parent's confirmed sale

**How it showed.** A Python till forked a worker, and sold a seat offline. The worker made one edit, and hung. After a clean close the sale was gone, with no error.

**Cause.** The child had the parent's open journal and its offset from before the sale, so its record overwrote the sale's.

**Fix.** A device records the process that opened it. In any other, taking its lock yields a closed state instead, so every call fails at once, even if a thread of the parent held the lock at the fork.
A drop there leaks the store, which would write, and leaves the file lock to the parent. Python, Kotlin and Swift share one thread for all devices, which a child lacks, so there a new open fails at once too.
Python now starts its own thread at the first call, so a child of a process that has only imported the SDK works.

**Tests.** `in_another_process_calls_fail_at_once_and_a_drop_writes_nothing`, and `sdk/python/tests/test_fork.py` with real forks.
