# bounds-3: fingerprints grow while a member is away (open)

**How it shows.** With one server switched off and not shut out, every host's state grows by about 40 bytes for each group. It shrinks once that server is back, or removed and shut out.

**Cause.** A host [forgets a fingerprint](bounds-1-fingerprints.md) only when no member can have a namesake in its lane. One that is silent may be serving a forger on the far side of a partition.

**What we tried.** Going on without it, as the floor does. That is the fail point `forgets-without-a-member`, and it brings back [security-4](security-4-forgotten-forgery.md): the forger is not named.
The absent server may return with a copy of any one group, and to tell whether each is the same takes some bits for each. So we kept that fix.

**Test.** `state_stops_growing_although_a_member_stays_away` is expected to fail.
