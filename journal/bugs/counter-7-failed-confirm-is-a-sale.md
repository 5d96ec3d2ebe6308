# counter-7: a `confirm` that ends as `failed` is a sale

**Found by** a second test pass on clients.

**How it showed.** The second sync of a confirmation failed. The error meant that the charge must be reversed, and the sale was in the books.

**Cause.** A device that has stopped gave the same code as a full disk, which writes nothing.

**Fix.** `confirm` is in doubt if the device has stopped, or cannot save an earlier try.

**Test.** `standings::a_device_that_has_stopped_does_not_say_to_reverse_a_charge`.
