# field-19: a backup hung if its command asked for a passphrase

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** `--pipe-to 'age -p >FILE'` showed the question, took no answer, and never ended.

**Cause.** The command was in a background group, which the terminal stops when it reads.

**Fix.** [Its session](field-18-failed-backup-stored.md) has no terminal, so such a command fails at once. `backup - | age -p` can still ask.

**Test.** `field-19`.
