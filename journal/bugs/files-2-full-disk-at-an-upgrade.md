# files-2: an upgraded till refused every edit if its witness's disk was full

**Found by** the test pass on disks.

**How it showed.** The till opened read-only.

**Cause.** The witness must move to a new file before its first write, and that takes a block.

**Fix.** With no room, the old file is renamed to `witness.aside` and goes on there, and an empty file takes its name. That needs no block, and a backup that is put back lands in another inode all the same. Each sync tries the move again. A first attempt wrote in place until a right was used. It failed, because every sale moves the witness.

**Test.** The case `files-2`, and `with_no_room_for_a_new_witness_a_device_sells_on_and_notices_every_restore`.
