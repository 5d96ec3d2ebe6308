# ops-12: `vouch` took a directory that its server had left

**How it showed.** A server was moved to a new data directory, voted there, and was then started on its first one while another voter was dead. `vouch` asked for no flag, although that disk had forgotten its grants.

**Cause.** A directory was judged by its own files and the machine's boot. Nothing had touched this one.

**Fix.** Each directory lists the starts that ran on it, and those that it heard from other servers. A server cannot rejoin a seam unheard by the other voters, so one of them knows a start that the old directory lacks.

**What is left.** A file system that is rolled back beneath a running kernel, to a snapshot from the server's last run, is not noticed. Nor are the seams' files alone, put back by plain `cp`. Only a flag on every vouch would cover those.

**Later.** Both are [now noticed](../decisions/what-a-vouch-can-check.md), if anybody in reach can know.

**Test.** `unsafe_commands::a_vouch_for_a_directory_that_the_server_had_left_needs_its_flag`.
