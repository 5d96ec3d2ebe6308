# disks-5: a failed `password` left an empty one

**Found by** the test pass on disks.

**How it showed.** A later restore hashed the empty file, so anybody could log in to the console.

**Cause.** The file was truncated in place, and an empty one was read as a secret.

**Fix.** Every output goes through [one type](../decisions/one-way-to-write-a-file.md). An empty secret counts as unreadable, so a restore makes new ones.

**Test.** `scripts/test-cases disks-5`, and `a_command_whose_disk_takes_nothing_leaves_every_file_as_it_was`.
