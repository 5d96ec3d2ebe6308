# cuts-2: pieces chased the writers, and never reached a cut

**How it showed.** A device with a round trip of 600 ms, 200 quiet shapes and one busy one stood still for 39 of 40 s.

**Cause.** A cut was sent only once all that a shape lacked fitted one piece. Pieces never grew, and each was divided among all the device's shapes.

**Fix.** A device that has been sent all that it first lacked, and is still behind, gets the whole room of a cut.

A shape that grows faster than a device's link still holds up that device's rights and reads, since they follow its cuts.

**Cost.** A till may have to store one cut of up to 4 MiB.

**Test.** `a_far_gate_with_many_quiet_shapes_keeps_up_with_a_busy_one` in `testing/sim/src/scenes/standstills.rs`, with the fail point `pieces-never-grow`.
