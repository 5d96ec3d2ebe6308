# unseen-12: an entry that a revoked gate never uploaded stops counting (open)

**Found by** the search for known issues with no test.

**How it shows.** A gate admits a ticket, tells a neighbour, and is revoked before it uploads. Once a server confirms that, the neighbour admits the ticket again.

**Cause.** A device then drops all of that gate's hints. That is the only remedy for a thief's false hints.

**No fix.** We worked these through, and built none:

| option | why not |
| --- | --- |
| Keep its hints of entries | A stolen gate holds the whole list, and can hint an entry for every ticket before it is revoked. All those guests would then be refused at every gate, whatever the operator did. The simulator's guard `revoked-hints-kept` is there to catch that. |
| Keep those from before the theft | Nothing records when that was, and a hint's clock is its author's. |
| Keep those that have decided a `duplicate` | Those are just the guests whom a thief has locked out. It also misses a ticket that is first shown again after the revocation. |

A true hint and a false one are the same bytes, so only an operator can choose. That takes a new command, by which neighbours upload a revoked gate's hints to its quarantine, to be accepted or discarded there.

**Test.** The case `unseen-12` is expected to fail.
