# outside-16: `backup` replaced a named pipe

**Found by** the test pass on other products' reported problems.

**How it showed.** The command succeeded. The pipe's reader got nothing, and an unencrypted file stood in its place.

**Cause.** The draft was renamed over whatever had the name.

**Fix.** Every output goes through [one type](../decisions/one-way-to-write-a-file.md), which refuses what is not a regular file.

**Test.** `no_command_replaces_a_file_of_another_kind_directly_or_through_a_link`.
