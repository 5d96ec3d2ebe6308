# model-2: other users could read a server's small files

**Found by** the tests of the operator's promises.

**How it showed.** Under the usual umask, `stamp`, `starts` and five more were open to all. Rows and logs were not.

**Cause.** Only the folders of rows and logs were given a mode.

**Fix.** `seamline server` and `seamline restore` set their umask to 077. The data directory may be one that the operator made, so its mode is not changed.

**What is left.** Files that an earlier release made keep their modes, until `chmod go= DATA`.

**Test.** The case `model-2`.
