# rollcall-11: of two lost changes that began alike, one was named

**Found by** a tester of the new recovery.

**How it showed.** Two rows with long keys were removed after the backup. `cluster recovery` listed only the second.

**Cause.** A loss's row was keyed by the first 100 characters of its command.

**Fix.** It is keyed by a hash of the whole.

**Test.** The case `rollcall-11`.
