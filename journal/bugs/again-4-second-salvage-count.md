# again-4: a second salvage said that nothing was missing where a group was

**How it showed.** By reading [shown-2](shown-2-stand-ins-unbounded.md), and then in a unit test. Damage took the group just after a stand-in, between two that were kept, and `groups_lost` was 0.

**Cause.** Since that fix, one stand-in answers for all the numbers up to the next group, and the count passed over those.

**Fix.** It counts every number between two groups that were kept.

**Cost.** A second salvage counts again what the first found missing, for as long as that is in the outbox.

**Test.** `a_group_that_is_lost_just_after_a_stand_in_is_counted` in `crates/device/src/replica/salvage.rs`.
