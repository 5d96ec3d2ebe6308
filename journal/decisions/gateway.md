# A gateway that adds no promises of its own

A web shop needs three things that a handheld does not: to retry blindly, to resume a stream, and to take away a cut. Each could have been added to the
servers. All three are built on an ordinary device instead, so the servers and their proofs did not change. Options without figures were only reasoned about.

## Where an idempotency key lives

- **The sale's name as the key.** The till already refuses a name twice. But it cannot tell a retry from a different body, and refunds and refusals have no name.
- **A record written after the sale.** Tried, by taking the record out of the sale's group: the test that kills the gateway under load failed within 2 s, on a sale that existed and had no answer.
- **A row in the sale's own group.** Chosen. It needed `Till::sell_with`. It also makes the keys as durable as the sales, so a gateway with an empty disk gets them back by syncing.

Refusals are recorded too, or of two copies of one request the first could be refused and the second sold. "No seam could be asked" is not, or a blip would spoil the key for good.
What is left open: the rows are never removed, two gateways do not share keys, and one with a new disk knows only the keys that its one server shows. Closing the last two needs
agreement on every request, which is what the store exists to avoid.

## What a resume token names

A device has no log of groups, only a view and live queries. A ring of recent deliveries in memory would make every restart a full reset. So the gateway keeps each followed row
in SQLite with the number of the delivery that last changed it, and a token is such a number. Tokens then never age, and a slow reader queues nothing. The price is a second copy of the
rows, and states in place of history.

With 100,000 sales (400,000 rows), on a busy shared machine, a restart took 3.6 s and 223 MB. A reset was one event of 58 MB. Built as a tree of JSON it took the process to 833 MB, far more than guessed.
Turning each sale into text at once made that 407 MB. It still grows with what is followed, hence `--days`.

## One cut, however large

Each page of a detached read is from its own cut, and pinning one across pages would let a slow client hold a server's snapshot. But a device's view is always one cut, and is on disk.
So `export` enrols a device and pages through one `read`. The same data, as rows, orders and ledger (92 MB of files), took 7.8 s and 41 MB of memory.

## What an outside tool found

Schemathesis 4.32 was run on every route but the endless stream. It reported 6 valid requests as wrongly rejected: five named a scope that does not exist, which a schema cannot rule out,
and one wrote a price as `58744.0`, which JSON Schema calls an integer and the gateway does not. Both stay. With that check off, 2,771 cases found no server error and no answer outside the description.
Few of its refunds named a real sale.

## Where answers are kept

An answer is the row `gateway/NAME/KEY` in the gateway's home, with a `/` or `%` in the name written as `%2F` or `%25`. It is in the same group as its sale, or is written just after a change to stock. Up to 256 refusals share a group.
The row is JSON, compressed with zstd if it has over 16 KiB, which the largest orders need. A refusal that was given without `--forget-refusals-after` never expires.

The catch-up at a start brings back every key that got a 200, and any 202 that reached a server. In that wait, a server whose disk was emptied counts as silent until it has caught up with every other.
