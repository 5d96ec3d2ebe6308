# clients-4: a cancelled `settle` lost its answer

**Found by** the test pass on clients.

**How it showed.** Under short timeouts, Kotlin returned 792 to 981 of 1,000 confirmed sales.

**Cause.** Cancelling dropped the future that had the only copy of the answer.

**Fix.** The wait is now apart from the work, as `Device::until_answered`. In Kotlin and Python a till keeps the work that it has begun, and the next call returns its answer.
Letting the whole call go on would have settled a later sale with nobody to tell.

**Tests.** The case `clients-4`, and `test_ctrl_c_loses_no_settlement` in Python.

**`Device.settle`** keeps its result likewise, in Rust too. There the result waits in the device, by its type, which must therefore be `Send + 'static`.
