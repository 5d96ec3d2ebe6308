# lostcut-1: an early removal in a scope that its server does not host (open)

This is what is left of [device-11](device-11-early-version.md) and [together-1](together-1-planted-notes.md).

**How it shows.** A tampered device removes a version in another site's scope, as that version is being written. Some hosts remove it and some keep it. They raise the alarm, which names the device, and mend.
After a restore, a revoked device's note also still drops a late write there, if the writer's own server does not host that scope either.

**Cause.** The server that takes a group says which versions had not arrived. It cannot know that of a scope which it does not host, and the hosts cannot tell afterwards.

**What was tried,** all by reasoning.

- *Take every such version for early.* Honest edits of another site's rows would then replace nothing.
- *Leave notes for them in every cluster.* That is together-1 again.
- *Ask a host of that scope first.* An upload would wait for a far server, with all the sales behind it.
- *Put the server's frontier into its remarks, and keep the position of every copy of every group.* Hosts could then work it out alike. It looks sound, but steps and replays do not carry their groups' positions.

**Test.** `an_early_removal_in_a_scope_that_its_server_does_not_host_merges_alike` is expected to fail. `hosts_that_differ_for_such_a_removal_can_mend_and_know_whom_to_blame` passes.
