# Causal metadata that does not grow with writers

## The problem

Every replica must show a group only after its causes. There are 18,000 writers, each gets a new id at every open, and the budget is
32 bytes a group on the wire. Half the fleet may be out of reach at any time, and must delay nobody.

## Options

The first three were only costed, on paper. The measurements of the one that was built are in [simulator.md](simulator.md) and
[../docs/benchmarks.md](../runs/benchmarks-before-0.1.0.md).

| option | a group carries | why not |
| --- | --- | --- |
| A vector clock over writers | 18,000 entries of about 12 bytes: 216 kB | Four orders of magnitude over budget. |
| The dots of its direct causes | a dot for each group that its device saw since its last edit | A gate sees hundreds of sales between two scans. And a server holding a group whose cause is on an absent device can only wait. |
| A global stable time, as in GentleRain | one timestamp | It is the minimum over all servers, so one silent server stops every gate. |
| A vector over servers, as in SwiftCloud | 30 entries, on every group | Close, but over budget, and a server with an old disk reuses its counter. |
| **Lanes** | its own dot | Chosen. The vector over servers is paid once a batch, and a device's context is one position. |

## What the first design had, and we dropped

**A position on every upload.** A device was to send the last cut it was shown with each upload, and the server to wait for it each time.
But after the greeting, every cut that a device sees comes from the very server that it uploads to. The position could only ever be one that the
server had already applied. So it is sent once a connection, and an upload's metadata is a run id and a sequence number.

**A second position for detached reads.** A device that has read another site's order must make its refund come after that read. Carrying the
read's position as well would do for servers, but not for the device itself: it would show its own refund over a cut that lacks the sale. Holding the answer back until the
device has a cut that includes it settles both, at the price of one more batch of latency on a rare operation.

**Tracking which batches are complete.** The plan was to store batches as they came and work out which had all their causes. Instead a batch waits in
memory until its causes are in the log. The log is then in causal order, and several things stopped being code: any surviving prefix is whole, a cut is
a prefix, a pull is a read forwards, and capping a batch's causes is taking fewer from a queue.

## Details that were not obvious

- **A writer id is 80 bits of a hash** of the device's id and a random run id. 64 random bits would collide with odds of one in ten thousand
  over a year of ten opens a day. Hashing in the device's id means that no device can write as another, with no table of who owns what.
- **A batch's header would have broken the budget alone.** At 30 servers and 4 ms a batch there are about 2.6 groups to a batch and 29 positions.
  Plain, at 13 bytes each, that is 145 bytes a group. Interned and delta-coded at two bytes each it is 22, which with the dot is still over 32. So the step
  through the table and the change of number share one byte: 31 bytes for the whole header, which a test in `wire.rs` pins.
- **A write replaces its own writer's earlier writes without naming them.** A till writes rows that it doesn't watch. Without this rule its second write to such a
  key would count as concurrent with its first, and could lose to it.
