# uploads-2: a group was refused if no one edition of its role allowed it all

**How it showed.** By going through [what servers refuse](../decisions/what-servers-refuse.md). A role's `write` on a key became `create`, and it gained another key. A device that had written the first key wrote both in one group. The library saved that, and servers refused it.

**Cause.** A server chose one edition for the whole group. Only the new one allowed the second key, and under that one the first was created twice.

**Fix.** Each edit is checked by itself. A key that any of the device's editions lets it rewrite is no creation. A dishonest device gains nothing, since it could have sent each edit in a group of its own.

**Cost.** None.

**Test.** `a_key_from_when_it_could_be_rewritten_may_share_a_group_with_one_that_only_the_new_role_allows`, in [the process tests](../../testing/system/delivery.rs).
