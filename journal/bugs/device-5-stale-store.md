# device-5: a device without the lock still wrote to the database

**How it showed.** An app dropped the runtime on which it had opened a device, opened the device again, and later dropped the first handle. After a kill, the second run's saved groups were gone.

**Cause.** A store writes as it is dropped, and nothing tied it to the directory's lock. The driver, which closes it, was made only at its first poll.

**Fix.** The store shares the lock, so no order of dropping can matter. And the driver is made at once.

**Cost.** None.

**Test.** `a_store_keeps_others_out_for_as_long_as_it_can_write` in `crates/device-store/src/tests.rs`, and `a_device_whose_runtime_has_gone_cannot_undo_its_successor` in the kit's tests.
