# doors-9-clock: a wrong clock made an erasure destroy later notes and holders

**Found by** the test pass over the fixes of gates and erasing.

**How it showed.** A desk added both to a sale that it showed as erased. Hosts blanked them if the eraser's clock was fast, or the desk's slow.

**Cause.** A lasting erasure compares two devices' clocks, and the desk could not see the erasure's date.

**Fix.** The eraser leaves a blank note with that date, which readers take for an erased one. A device that is shown it keeps the date, and dates no row of that sale earlier. A later erasure is dated after it.

Two other ways were weighed. Going by servers' clocks lets one wrong server misdate every device. Counting the blanks that a writer saw cannot tell a repeated erasure from the first.

**What is left.** Clocks still decide for a device that has not synced since the erasure. One that has learns the date [from a dateline](../decisions/erasures-that-bind.md#telling-devices-the-date).

**Test.** The three cases of `doors-9-clock`.
