# A seam row that makes no sense

**The problem.** A seam panicked on a row of its own that passed every checksum and could not be decoded, or did not add up. Three fuzz targets forged such rows, so they ignored every panic in `seam/decide/`. That
could hide any other bug there.

**Options.** The first two were only reasoned about.

- *Return a `Result` from every function of the draft.* That is most of its hundred or so, for something that should never happen.
- *Report it as damage.* A server sets a damaged state aside and copies the scope. But every host has the same row, so each would do that in turn as it came to lead.
- **Reject the row through the cut, as a failed read already is.** Chosen. The draft goes on as if the row were absent, and is then thrown away. The server stops with an error that names the row, and keeps its data.

A row is checked as it is decoded, for just what the arithmetic needs. A new target, `books`, forges these rows under a leader and nothing else.

**Found on the way, by reading.** Claims that wait are summed. Sixteen for an item of 2^60 units would overflow that sum and panic the leader, so a device that may change stock could stop a server. The sum now saturates.
