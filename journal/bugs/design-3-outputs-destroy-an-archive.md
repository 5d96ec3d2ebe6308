# design-3: commands destroyed an archive

**Found by** the reading of the design.

**How it showed.** `backup` and `export` replaced an archive of the name that they were given. `backup X` consumed `X.partial`, and `archive X` emptied `X.draft`. An export through a symbolic link emptied its target, even if it then failed.

**Cause.** Each command had a draft of its own, and none looked at what it replaced.

**Fix.** Every output goes through [one type](../decisions/one-way-to-write-a-file.md), which never writes into a file that exists, and replaces one only after its writer has judged it.

**Test.** The tables in `testing/system/outputs.rs`.
