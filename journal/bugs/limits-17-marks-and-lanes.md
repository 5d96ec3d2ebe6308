# limits-17: a server's state grows with every start of a server or a device (open)

**How it shows.** Each start of a server leaves about 65 bytes for good, and 12 in each frontier. Each opening of a device that writes leaves a mark of about 20 bytes in each scope that it edits. What a group carries does not grow.

**Cause.** Every start takes a new name, so that no old disk can reuse one. Nothing says when a name can be forgotten.

**Why it is open.** We [built](../decisions/retiring-lanes.md) the retiring of lanes. It lost edits, and we took it out. A mark must stay while any backup of its device may be restored, unless older runs are refused or share one mark. That was not tried.

**Test.** The scene `a_servers_earlier_starts_are_forgotten` is expected to fail. Marks have no test of their own.
