# limits-19: two devices can share the tag that makes a key their own (open)

**How it shows.** By arithmetic: in a fleet of 18,000, some two devices share a tag with a chance of 0.3%. If one of them is tampered with, it can create keys in the other's name, and the audit may name the wrong one.

**Cause.** A tag is six characters of a random id, and a token is made with no list of the others.

**Why it is open.** A longer tag is in every key of every sale, and in each ticket's code. To refuse the second enrolment would take a list in the root. Neither was built.

**Test.** `no_two_devices_share_a_tag`, in `crates/core/tests/prefixes.rs`, is expected to fail.
