# restored-day: the warehouse listed a day as archived after a restore had brought it back

**Cause.** Only a reset took a day out of `archived_days`. A gateway that outlives the restore sends none, and its stream did not say that the day's marker had gone.

**Fix.** An event lists such days as `unarchived`, and the warehouse deletes their rows. A marker also goes when its day is no longer followed, which is not listed.

**What is left.** A sale that was made after the backup, archived, and never delivered again stays in the tables. The gateway has forgotten it, so it cannot say that it is lost.

**Test.** The case `restored-day`.
