# disks-6: `salvage` locked an old app out of a sound folder

**Found by** the test pass on failing disks.

**How it showed.** The new `salvage` said "Nothing is damaged", and the till's app of 0.1.0 then refused its folder.

**Cause.** It opened the device to upload the outbox, and an open migrates.

**Fix.** It leaves a sound folder of an earlier release unopened, as `move` does. A damaged one is still rebuilt in today's format, and then needs today's app.

**Cost.** That folder's outbox waits for its own app.

**Tests.** The case `disks-6`.
