# recovery-14: a removed server forgets the cluster in a crash

**How it showed.** After several replacements a removed server crashed. All the servers that it remembered were gone, so a till that knew only it stayed lost.

**Cause.** Only a new cut caused a checkpoint, and a removed server gets none. Nobody calls it, either.

**Fix.** A removed server makes a checkpoint whenever its cluster map changes. A member needs none, since the others call it.

**Cost.** None.

**Test.** The scene `a_removed_server_remembers_the_latest_members_through_a_crash`, with the fail point `removed-server-forgets`.
