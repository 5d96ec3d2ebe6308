# An audit of what has changed

## The problem

Each audit read all of history, with a pause after every 512 keys: 153 s for 290,000 sales, where peak trade is 14,600 a second. Two of its checks remember every grant, so it read all orders
again for each million grants, and again for each 65,000 runs of spent units.

Finding new rows is the easy half. Every row has the stamp of its last change, and [stretches](summaries.md) remember their greatest. The hard half is that a change can put an *old* sale in the wrong,
and no index leads from a unit to its sale.

## Options

| option | why not |
| --- | --- |
| Audit each closed day once | No day closes: a forger writes into any, and a refund frees any day's units. |
| Remember every grant's sales | Some 100 bytes for each of 60 million grants. |
| Name culprits from the accounts of open rights | A row that is rewritten, as by an erasure, looks like a repeat. That would accuse an honest till. |
| **Accounts only raise doubts, and a whole pass names the culprit** | Chosen. A wrong doubt costs time. Flaws of the new sales themselves are still named at once. |

For the whole pass, a Bloom filter of named units would need 300 MB at 200 million sales. A sum of spent less named units in each of four million buckets takes 16 MB, and rules out all but the grants
that are faulty, being sold from, or refunded. Refunded ones are still remembered a million at a time, so the pass is quadratic in those alone.

## Numbers

| | |
| --- | ---: |
| whole pass, before | 1,900 sales/s |
| with pauses only after the steps of walks, and larger steps | 7,300 sales/s, at 70 µs of the console's time for each |
| follower, which checks a plain sale against the rows that came with it | 30 µs for each |

The follower first looked up each sale's right, loan, payment and order, as the whole pass does. By that pass's profile it could not have kept up. [The timings](../runs/every-command.md) have it at peak trade.

## What failed

The test of honest trade found a false doubt: a lender's host showed a closed loan two rounds before the home's host showed its last spend. While anything is unmatched, a round now waits for its hosts to be in step.
It does not otherwise, since getting in step makes idle servers write.

Archiving took a day's lines out of the search for repeats, so a till could copy its own archived sale unnoticed. The units that archived orders had sold are now noted first.
A line that looks like a late transfer of an archived sale is still excused, since nothing is left to check it against.

## What only a whole pass finds

These wait for the next, and whole passes take a twentieth of the time:

- an order that a role with `write` has overwritten with another sound one;
- a refund that frees more of a settled grant than its honest ending does;
- a repeat of a right that was being sold from just as the follower started.

While a flaw stands, whole passes follow each other as they did before. Each run of `seamline status alarms` is a new console, and so makes one.
