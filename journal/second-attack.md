# What one device could still do, once it had budgets and create-only roles

Someone who had written none of the defences attacked them from the source, on three real servers. The machine was busy, and each figure is of one run.

| who | what it sent | before | after | the fix |
| --- | --- | --- | --- | --- |
| a `till` | 800,000 removals of keys that never were, and then 3 KB of reads of their prefix | servers frozen for 4.6 s | 0.2 s | Scans are charged for the deleted keys that they step over. Files that are dense with those are compacted at once. |
| a `member` | 200 claims a second for seats that do not exist | 3 of 6 honest sales of that item `unavailable` | none, and 40 ms at most | The device that asks for most parks only its own claims. |
| a `supervisor` | sales of 2 million units, and refunds of every other one | sales of *other* items took 0.24 s at the median | 0.05 s | Returns wait while an item's free units are in 32,768 runs. |
| a `supervisor` | one senseless `add/` row in another till's sale | no order, no admission, no alarm | all read as before | Rows that others may add cannot break a sale. |
| any role | 32 MB of empty seat labels, while being slowed | 876 MiB | 374 MiB | A held message is weighed by its parts. |
| a `supervisor` | returns that name versions to replace, or another scope | taken | refused | Two devices' returns can share a key, so one could have erased the other. |

Two more were found by reading. After a restore, a run could rewrite a key that it may only create, under a lower sequence number. And the limit on claims under way was each life's, which a device names itself.

## What they have in common
Each defence counted what a message *says*, or what a read *returns*. The holes were in work that shows in neither: a scan that finds nothing, a claim that gets nothing, a set that is small in units and large in runs.

## Options that were not taken
- **Timing scans** in place of counting their deleted keys. A busy machine would blame devices, and RocksDB keeps the count anyway.
- **A limit on how long a claim is parked.** A slow leader would then be sent a whole rush.
- **Dropping the refunds that scatter an item.** Honest ones would go too. Only a return that splits *one loan* into 65,536 runs is dropped.

## A wrong guess
One device with many lives was expected to fill a desk and have every claim refused. It only slowed honest sales to about 60 ms.

## Left open
- **A copied order.** A tampered till copied another's order under a name of its own. An honest supervisor refunded the copy, the seat was sold again, and the gate admitted both tickets, with no alarm.
  Checking that a spend's holder is the order's author would not close it, since the till can copy its own orders. It is [a ticket with no spend](create-only-roles.md#a-ticket-with-no-spend) by another way, and needs the same audit, which [came later](ticket-audit.md).
- **Scattered slices.** By reading, what a site gives back to the root is remembered as one set, which only grows. A `member` that has a plentiful item gathered again and again can scatter that without limit.
  Postponing returns would not help, since no grant shrinks that set.
  It was reproduced later: one refund of every other unit left 20,001 runs there. Now `given_back` and `dealt` take only long runs once they have 16,384. The short ones stay where they are, and a gathered site
  reports them as out, so the root says "none now" and not "sold out". Refusing the refunds instead would have lost honest customers' units for good. The price is that such units do not sell while the slice is gathered,
  which gives a `member` no more than selling them to nobody does.

## After the redesigns

`cargo bench --workspace --bench hostile` at `6f78fe9`, on 16 cores of a machine that was also compiling: the longest turn of any attack took 49 ms of CPU, and median sales 13 to 19 ms against 14 with none.
One sale took 109 ms, during frames of empty groups whose longest turn was 22 ms. No other took over 66 ms. It was one run.

Each fuzzer ran for 20 s. One found that an outbox whose stored sequence numbers were too low underflowed a subtraction. That is now reported as damage.

The frames of empty seat labels took a server to 525 and 574 MiB. Each connection decoded its frame, to 24 times the size, and only then waited for room in the inbox.
It now waits first, and four runs peaked at 303 to 323 MiB.
