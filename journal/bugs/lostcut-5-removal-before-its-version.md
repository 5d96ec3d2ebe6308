# lostcut-5: after a lost cut, a removal that came before its version was ignored

This was what was left of [recovery-8](recovery-8-lost-cut.md). It takes the loss of both of a cut's disks, with no restore.

**How it showed.** A device saw a version in that cut, and removed or overwrote it. It delivered its outbox. The version then came again, from its writer's outbox or with the lost servers, and stayed.

**Cause.** A removal of a version that had not arrived [did nothing](device-11-early-version.md), since a server could not tell a device that saw the version from one that guessed its dot.

**Fix.** A version's name now has [a salt](lostcut-1-unchecked-versions.md), which a device learns only by being shown the version. So every removal counts, whenever its version comes, late or on time.

**Cost.** That of lostcut-1.

**Tests.** `a_removal_counts_although_its_version_was_in_a_lost_cut_and_comes_after_it`, in the store, and the trace `removal-outruns-its-version`, which is the scene of the fail point `replaced-version-comes-back`.
