# Knowing that one has every receipt

**The problem.** Two servers that are cut off together go on giving receipts. `discard`, `release`, `release-frozen`, `erase` and `archive` each asked one host elsewhere, and took "not here" for "nowhere". Seven scripts showed lost sales, seats sold twice, and buyers who were not erased. Only `backup` counted the silent servers.

## Options

Only the last was built. The others were ruled out by reading the code.

| option | why not |
| --- | --- |
| Each command dials every member, as `backup` does. | It guards no request of an app, and an operator who reaches one server of a healthy cluster could do nothing. |
| A device consults every member, as `archive` did. | That gives each one's cut. A survivor may have a dead partner's batch only in its log. It remains for clusters from before format 35. |
| The canvass of a salvaged device. | It goes by cuts too, and waits for every host, so one dead server would stop every command. |
| The server asks what each member's log holds, and merges that. | Chosen. |

## The choice

The rule is `Turnout::shortfall` in `core`, which `backup` now calls too. Callers share a server's rounds of questions, so a round costs one message to each member however many devices ask. A census takes two or three ticks of 100 ms, since the store learns what its log holds only at the log's ticks.

A release of frozen units also needs every quarantine, and no server has them all. So the server that takes the request has a host of each scope search. Those searches are not of one cut, and a sale can move from a scope that is yet to be searched to one that has been. It can move only three times, so four clear passes, each beyond the cuts of the last, are enough. A fifth comes first, to find a request that was decided before: a retry under its key must get the same answer in an outage too. `release-frozen` rehearses every request, so that a refusal leaves nothing half done, and so pays all this twice.

## What it costs

`backup` only warns when one server is silent and another has restarted, or when removed servers are not shut out. These commands refuse then too, since a second backup mends a short one, and nothing mends a seat that is sold twice. There is no flag to release regardless. The way on is to give those servers up, which says what is being lost.

## What was guessed wrong

- A census before every lookup of a device's name made `revoke` wait five seconds in an outage, and refuse a bare name with one server dead and another restarted. Two existing tests showed the second. An exact name now takes none.
- The simulator's operator removed servers and never shut them out, so seed 113 could never release. That operator now does what the refusal says.

## What is left

- A sale that reaches a server after the census, and before the seam decides, is like any that is still on its till. `--accept-selling-twice` is for those.
- A `discard` is still an order that the root takes unconditionally. Its command takes the census, since only that knows of the flag.
- `reinstate` does not merge a quarantine, and now says what stays there. To accept it unasked would take unsealed rights on trust, which an upload does not.

## When a census fails

It fails after 5 seconds, or after 20 if a server in touch is only behind. For one device, only pairs of servers with a host of its home count, unless that home has ever moved. The `release` request can be retried under the same key. It is also `unavailable` while a sale of the item waits in any quarantine, or at a seam with no leader. A device's bare name then means the one that the servers in reach know, so an operator gives the id if a copy of the directory may have used that name.
