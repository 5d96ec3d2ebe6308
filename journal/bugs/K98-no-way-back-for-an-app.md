# K98: an app cannot be rolled back (open)

**Found by** a reading of the runbook.

**How it shows.** An app of 0.1.0 refuses a folder that a later one has opened.

**Cause.** An open replaces format 33's journal with rings, and relabels the database so that 0.1.0 refuses it.

**The attempt.** A clean close could undo both while the cluster is at format 33. A script did that to a closed till which held two units, and had sold one and reserved the other.
0.1.0 opened it and kept its rights. It knows of no reservations, so it sold the reserved unit, and after the next upgrade the reservation was gone.
It would likewise ignore revocations from neighbours, and the note that a till has been restored. Undoing only when there are no such records would pass the case, and still fail after a kill, which is how a phone ends an app. So nothing was changed.

**Test.** The case `K98` is expected to fail.
