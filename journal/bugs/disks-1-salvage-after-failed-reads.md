# disks-1: a salvage destroyed the sales that a read had failed to return

**Found by** the test pass on disks.

**How it showed.** Reads of a till's journal failed for a while, with no byte damaged. `salvage` succeeded, kept a file of zeros, and deleted the journal. The servers got none of 12 confirmed sales.

**Cause.** Any error counted as damage, a page that could not be read was copied as zeros, and the originals were deleted once that copy existed. A witness that could not be read was ignored.

**Fix.** A read that fails twice ends the salvage, which then has changed nothing. Files count as damaged only if they fail twice and a whole copy of them fails too, since SQLite reports some failed reads as corruption.
The originals are renamed into `damaged-N`. Renames were chosen over hard links, which FAT and Android lack. They are several steps, so an open refuses a folder in which they were interrupted, and the next salvage puts the files back first.
A sector that is bad for good needs `--give-up-unreadable`, which gives up single sectors and still keeps the originals.

**What is left.** The SDKs other than Rust's have no way to give up unreadable sectors.

**Tests.** All of `crates/device-store/src/salvage_tests.rs`.
