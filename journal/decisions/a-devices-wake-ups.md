# What a device's wake-ups cost

**The problem.** In `peak.toml` a till costs about 2 ms for each action, and a gate 55 to 70 µs for each row against a target of 22. The aim was half. **It was missed: tills gained 5 to 7% and gates 3%, and the lab's disks cost each 2 to 6% less.**

All figures are from one site of `peak.toml`, with 375 devices, 625 actions a second and own disks, without link-time optimisation. The machine was compiling meanwhile, and one build's CPU moved by a quarter between runs.
So the builds ran side by side in one run, on alternate devices. The error of such a difference is 1 to 2 points. No run had a violation.

## The count, before

| | a held sale | a till's second, apart from its sales | a gate's cut, of about 10 rows | an idle second |
| --- | ---: | ---: | ---: | ---: |
| wake-ups | 6 | about 10 | 4 | 4.8 |
| handovers between threads | 2 | 2 | 2 | 0 |
| syncs | 2 | 0.9 | 1 | 0 |
| system calls | about 97 | | about 43 | |
| of those, the lab's | 19 | | 8 | |
| `getpid`; looks for replaced files | 28; 17 | | 6; 17 | |

A till gets two cuts and two heartbeats a second, and a gate 67 cuts. No signature showed in the profile, and SQLite had 0.5% of a gate and nothing of a till. A sale writes 2 kB each to the marker, the witness and a ring, and 0.5 kB to the second copy.

| % of the samples | a till | a gate |
| --- | ---: | ---: |
| the kernel, wherever it is entered | 27 | 33 |
| the allocator, wherever it is called | 13 | 13 |
| JSON | 6 | 3 |
| the thread that syncs | 21 | 28 |
| of that, looking for replaced files | 4 | 10 |
| making the sale | 12 | |
| taking a cut in; publishing it | 8; 3 | 8; 11 |
| the app's events | 6 | 14 |

Tills had 1.3 cores, gates 1.6 and the lab 0.7. Of the lab, the proxy had 60%, the driving of devices 35% and the recorder 4%. A quarter of the lab is the proxy's `send`.

**The floor.** A cut needs a wake-up for the network and one for the disk, and a sale needs four. Two more for each keep a hung disk from stopping the device. A wake-up for a mere heartbeat costs about 100 µs here, since each process finds the caches cold.
So a gate's 67 cuts a second cost at least 27 ms, of the 30 to 40 that it uses. A till's 22 wake-ups cost 2.2 ms of 3 to 3.9.

## What was kept

| step | gain |
| --- | --- |
| The next cut ends a cut's wait for a sync. Cuts come an interval apart, and the device used to wake and sync just before each. | With the next row, 8 to 9% fewer wake-ups of a till. Its syncs fell by only 2 to 5%, since its own sales break the rhythm. |
| The driver's timer is made anew, where tokio's `reset` left the old time to wake it. | An idle device wakes 3.8 times a second, and uses 11% less. |
| An open file's inode is asked for once, and a sync of cuts looks at the names only afterwards. | 9 fewer calls for a cut and 6 for a sale. 1 to 3% of a gate, and at most 2% of a till. |
| A sale's name was written without cloning its parts. | It had 0.9% of a gate's samples. We took it back, since released formats pin that type's definition. |
| The lab's disk slows `fsync` and `fdatasync` with no signal, and spares some of its own calls. | 3 to 6% of a gate, and 2 to 3% of a till. **That is no gain of the product's.** |

The first step has a price. A watched cut that nothing follows now waits for its sync an eighth of its interval longer, and at most a second, as before.

## What was tried and removed

| option | outcome |
| --- | --- |
| "Keep a stack of freed blocks in front of a device's allocator" | 2 to 3%, for an allocator of our own. |
| "Sync on a thread of the device's own" | 4 to 7% fewer switches, and no CPU that could be measured. |
| "Remember the process's id until a fork" | About 1%, for unsafe code. |
| "Read an unmeasured gate's lines ten times a second" | The driving of devices had 35% of the lab before, and 34% after. We infer that one wake-up already serves a whole site's gates, which print together. |
| The program's code on huge pages | No gain for tills. |
| The heap on huge pages | At most 3% for tills, and 10 MB more for each. |
| Each device kept to one core | 10% worse for tills. |

The last three were imposed from outside, in one run whose devices were starved. Half of its gates synced far less often than the rest, for a reason that was not traced, so it says nothing of gates.

## What was guessed wrong

- That a step's share of the profile is what removing it gains. The looks for replaced files had 10% of a gate, and half of their calls were worth 1 to 3%. We infer that the first code to run after a sleep pays for the cold caches, whichever code that is. No hardware counters were available to show it.
- That missed translations of addresses were the cost, since [ordering the functions](../runs/a-rush-on-one-machine.md) had once gained 12%.

## What stands in the way

The number of wake-ups, and the limits on time set that. With CPU to spare, this one site has tap to gate at 73 to 77 ms and a p99 of 113 to 129, which is just the limit. Eight such sites need more than one machine of 32 cores has.

| to wake less | would cost |
| --- | --- |
| no hurried cuts, so 40 a second for a gate in place of 67 | by estimate 6 ms of the median, for a third of a gate's CPU |
| syncing on the driver's thread | two wake-ups of four would go, but a hung disk would stop refusals, `status` and uploads |
| a longer interval for a stall's orders | the documented half second |

None was built. A real handheld has a processor to itself, and a busy gate uses 4% of one core.
