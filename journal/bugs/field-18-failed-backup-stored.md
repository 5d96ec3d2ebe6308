# field-18: a failed backup was stored if the upload had a time limit

**Found by.** A model's test of the warehouse, uploads and renewals beside other programs.

**How it showed.** With `--pipe-to 'cat | timeout 1h UPLOAD'`, a stopped backup failed, but the upload saw its input end, and stored the part.

**Cause.** Only the command's process group was killed, and `timeout` makes its own.

**Fix.** The command has a session of its own. All of that, and all that it has started, is stopped and then killed. No kill reaches the far end of an `ssh`, where `--verify` still refuses the part.

**Test.** `field-18`.
