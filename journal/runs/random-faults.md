# An hour of random faults

## The problem

The lab could draw a schedule of faults, but nobody had run such schedules for long. `scripts/random-faults` does: 15 seeds of four minutes, with 6 servers, 200 devices
and 300 actions a second. The hand-written workloads seldom strike one device twice. These do so all the time.

## The first hour: 8 of 15 runs did not pass

None of the eight was the store's doing. They ran three at a time, at the lowest priority, on a machine that now and then starved them for seconds.

| seeds | what was seen | the cause | the change |
| --- | --- | --- | --- |
| 4, 6, 13 | Up to 2,321 violations, of reading one's own edits and of causal order | A device's disk was copied while it was down after an earlier wipe or rollback. The checker took the copy to have all that its last run had saved. | The checker follows what was really on the disk. |
| 1, 2, 7, 15 | Devices that never came back | They were rolled back to a copy of an empty disk, and the lab gave them the token that they had used since. The cluster rightly refused it. | A new token after every rollback. |
| 3 | A sale "taken as valid, but never confirmed", and two declines out of order | A till showed its own settlement, and was rolled back before that was on disk and told. Its copy then settled again. The checker allowed for a lost event, but not for a second settlement after it. | It does, if the disk went back in between. |

The records of 3, 4, 6 and 13 pass when judged again. The same 15 seeds were then run afresh, and 15 new ones: all 30 passed.

## Final reads that failed

We had blamed the end of the faults, and for a while [tried such reads again](../decisions/changes-taken-back.md). That was a wrong guess. In 60 runs of 14 s, a final read failed in one, which had only clock
faults. The whole machine had stalled, and the lab is the network. Freezing the lab for 1.4 s during its final reads made them fail in 5 runs of 5.

The device was at fault. It left its silent host, found that it could not reach the other two, and called itself offline at once, with the host that it had just left counted as a third failure.
A till would do the same whenever two hosts are down and the third hiccups.

- Not counting the host that it had left: still 5 of 5. The servers had lost each other too, and said "not now" for half a second.
- Counting only hosts that cannot be reached at all: 0 of 5. Chosen. It waits the usual 2 s at most.

A longer stall still fails those reads, as it should, and the verdict now quotes the failure.

## Lag or leak

One overloaded run reported 2 violations and 10 leaked units, and its record is lost, so we cannot say why. But the lab waited only for the devices, and not for the seams: a unit in a return that no
seam has acted on is neither free nor held. It now waits for those too, within the same 60 s. If anything is late, the record says what, the verdict repeats it, and the report has `at_rest: false`.
Such a run fails all the same. With four of six servers killed for good, it reports 74 leaked units, and that it was not at rest.
