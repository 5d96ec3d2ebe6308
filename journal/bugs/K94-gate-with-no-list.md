# A gate that first watched a day offline refused every code

**Found by** [the attack on hints](../runs/attacking-hints-and-the-box-office.md).

**How it showed.** Each scan was `not_held`, and an SDK's gate did not open.

**Cause.** A scan read the list before anything else.

**Fix.** An offline gate that watches the list and lacks it goes by signatures, hints and its own scans. It does not if it once held that list, as after a salvage, since it would contradict itself. The SDKs' gates open in that state.
A power cut can still take the last 30 s of hints. That breaks no promise: a neighbour in reach says them again.

**Test.** `scripts/test-cases K94`.
