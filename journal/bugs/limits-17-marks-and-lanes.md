# limits-17: a server's state grows with every start of a server or a device (open)

**How it shows.** Each start of a server leaves about 65 bytes for good, and 12 in each frontier. Each opening of a device that writes leaves a mark of about 20 bytes in each scope that it edits. What a group carries does not grow.

**Cause.** Every start takes a new name, so that no old disk can reuse one. Nothing says when a name can be forgotten.

**Why it is open.** We [built](../decisions/retiring-lanes.md) the retiring of lanes. It lost edits, and we took it out. A mark must stay while any backup of its device may be restored, unless older runs are refused or share one mark. That was not tried.

A device could instead go on with its last run whenever its witness vouches for it. That was weighed, and not built: a snapshot of the whole disk passes for a restart, so its new sales would reuse dots, and servers would skip them. Today both are kept.

**Test.** The scene `a_servers_earlier_starts_are_forgotten` is expected to fail. So is `a_devices_earlier_openings_are_forgotten`.
