# The stream in pages, and a follower for PostgreSQL

## The problem

For 200,000 sales the stream's first event was one line of 200 MB, and the gateway reached 1.25 GB. Four things each held the whole site in memory: the live query's first delivery, the feed's list of keys that it might lack, the event, and the index for searches.

## How a page is cut

| option | verdict |
| --- | --- |
| Hold one snapshot, and send it in pages. | A slow follower would then keep erased details in the file, and its log from being emptied, for as long as it liked. Not built. |
| Walk the sales by name, and then again for what changed meanwhile. | It needs a new column in every gateway's file, and passes that may never get short enough. Not built. |
| **Walk the rows by the number of their last change.** | That index exists. A row that changes moves to the end, so each page can come from its own snapshot, and whoever reaches the end is whole. |

The cost is that a sale whose rows lie far apart comes more than once. A large delivery is therefore written in order of sale. A file from an earlier release is in order of key, so its reset sends each sale four times.

Pages are asked for, with `pages=true`. A program that takes every event for a whole state would otherwise commit half a reset.

## The rest

- **A large delivery** comes from the device in parts, and waits in a scratch file until it is whole. Writing the parts straight into the feed would hold its one transaction open while the device is not holding its rows, as after a restore.
- **A gateway only reads if its role cannot keep answers.** A flag would add a way to disagree with the role. Such a gateway builds its search index only when it is asked to search.
- **The follower hands each page to PostgreSQL as one value,** which a procedure takes apart. That is one round trip for 500 sales, and no text is ever part of a statement.
- **It stores no customers.** An erasure of an archived sale never reaches a stream. We first dropped a day's customers at its archive, but a trial showed that this also blanked the sales that stay, and the stream does not say which those are.
- **Commands' own devices stay enrolled,** although their keys are deleted. Nothing removes an enrolment today, and a way to do so was not built. Revoking each would grow a list that every device keeps. So `cluster devices` only counts them.

## Figures

One run of `WAREHOUSE_SALES=200000 scripts/test-cases -k matches_the_takings`, on a busy machine and with little optimisation: PostgreSQL 15 matched the takings, and the gateway's peak memory was 124 MB. That gateway had been restarted about half-way through the sales.
