# security-6: a gate pinned 18 MiB for each shape that it watched

**How it showed.** 48 shapes cost a server 849 MiB, and a device may have 1,024.

**Cause.** Each shape's recent changes were bounded, and nothing bounded their sum.

**Fix.** All together are kept to twelve full shapes. The first form of this shrank the largest shapes, so one device could make every other's catch-up [start again](cuts-1-endless-pass.md).
Now the devices that have the most kept give way, and a shape counts for the most modest of its watchers.

**Cost.** A device that needed what was dropped gets it by a scan.

**Test.** `a_device_with_many_shapes_pins_little_memory_and_takes_none_from_others` in `crates/sync/src/cuts/watches.rs`.
