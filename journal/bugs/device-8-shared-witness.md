# device-8: a copy that shared the witness sold the same seat

**How it showed.** A backup was opened in another directory, with the witness of the device that was still running. Both confirmed seat 14C.

**Cause.** Only the directory was locked, and the witness vouched for both.

**Fix.** The witness is locked too, so the copy fails to open. If the original is closed, the copy moves the witness on, and it is the original that then counts as restored.

**Cost.** None.

**Test.** `a_copy_cannot_use_the_witness_of_a_device_that_is_open` in `crates/device-store/src/tests.rs`.
