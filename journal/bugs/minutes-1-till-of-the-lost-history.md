# minutes-1: a doubt ended without a till that enrolled in the lost history

**Found by** the test pass over restores and lost history.

**How it showed.** Its seat was granted again, with no flag.

**Cause.** The doubt went by the enrolments in the state that had gone back.

**Fix.** A device that starts over reports the count of enrolments that it was told. The doubt lasts until the root's count reaches that. A device whose enrolment was lost is counted again when it calls, and must then be heard.

This is a count and not a list. A till that no returning device had heard of is unknown.

**Cost.** A lost gate that stays away also holds the doubt until the flag.

**Test.** The case `minutes-1`. A new device could hide such a till, until [minutes-6](minutes-6-newcomer-hides-a-lost-till.md).
