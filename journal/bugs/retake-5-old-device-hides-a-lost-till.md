# retake-5: a lost device of 0.2.0 hid another lost till

**Found by** the test pass that tried to break [the fix of minutes-6](minutes-6-newcomer-hides-a-lost-till.md).

**How it showed.** The doubt ended by itself, and the absent till's seat sold again.

**Cause.** A device whose enrolment was lost was counted again with no date, so it passed for any that a witness had been told of. Its library reported no higher count of its own.

**Fix.** It is counted with its certificate's date, and an earlier library with a second more.

**Cost.** The doubt needs its flag if such a library was the last to enrol in the lost history, or if a lost device's certificate was renewed there.

**Test.** The case `retake-5`.
