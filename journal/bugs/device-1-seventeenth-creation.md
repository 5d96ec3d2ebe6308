# device-1: the 17th write of a create-only key blocked the outbox

**How it showed.** 17 devices each wrote one key that their role may only create. The last was told "saved". Every server then ended its connection, and none of its later groups arrived.

**Cause.** A server read at most 16 of the key's versions, to find one by the uploading run, and refused the group if there were that many. No device can know how many there are.

**Fix.** The server looks up the uploading run's own version, which a crowded row keeps under the writer's name. Other runs' versions only raise the alarm, as a second always did.
A first attempt read 16 and took the group. That let a tampered till replace its own row behind 16 others, so it was dropped.

**Cost.** One more lookup, and only for a key that exists.

**Test.** `a_key_that_many_have_created_takes_one_more_and_still_lets_nobody_replace_their_own`, in [the process tests](../../testing/system/delivery.rs).
