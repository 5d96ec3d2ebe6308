# Faults in pairs: three planted bugs that the lab missed

**The problem.** An outside check planted three bugs, and each passed `smoke.toml` and a small `faults.toml`. The checker also said that it had checked `read_your_writes` 0 times
in runs with thousands of restarts, in one row of a table, above the word PASSED.

## Why each was missed, and what we added

| the bug | why no run saw it | now |
| --- | --- | --- |
| A receipt before the second disk | A receipt matters only if the server and the device are both lost before either tells anyone. Faults chose their targets apart, and avoided each other. | The target `same-server`: a server is split, and wiped 0.7 s later with half the devices. |
| A restored device keeps its rights | It came back online, and learnt what it had sold before it sold again. | The target `same-devices`: it is restored while it is isolated. |
| A repeated group is merged twice | Ticketing writes only rows that merge twice with no trace. | `count` in the mix, and the rule `counters_add_up`. |

A `count` adds to a counter that its site shares, and to one of its own. A shared counter alone would not do: every addition that may have died with a wiped device leaves room for one that was doubled.

`read_your_writes` was skipped for any edit that the same view had shown before, and a till shows its own edits at once. A first event after a restart is now held against every edit on the disk, and devices read
a sample of their edits straight back. `saved_survives` counted only edits that never got a receipt, which in a run that comes to rest is none. It now also counts those whose process ended before the receipt came.
A rule that was checked 0 times is named in the verdict's last line, and `double-faults.toml` expects there to be none.

## The planted bugs, on real processes

Each was planted in a copy of the source that was never committed, behind an environment variable, and run with `seamline-lab run workloads/double-faults.toml --seed N --seamline COPY`.

| bug | the change | violations with seeds 8, 1 and 2 | `smoke.toml` |
| --- | --- | --- | --- |
| receipt | `take_safe` in `lanes/own.rs` ignores `acknowledged` | `received_survives`: 35, 36, 30 | passes |
| rights | `Life::resume` in `replica/life.rs` keeps any stored life | `one_owner`: 93, 4, 54 | passes |
| counter | `merge` in `state/merge.rs` applies an `Op::Add` of a group that is not new | `counters_add_up`: 20, 85, 5 | passes |
| none | | 0, 0, 0, with every rule exercised | passes |

The first two broke other rules as well, and with the first the fleet never came to rest. `read_your_writes` was checked over 3,000 times in each clean run, and 687 times in `smoke.toml`.

## What we guessed wrong

The receipt bug passed twice more before it was caught.

1. We first wiped the server 3 s into its partition, and two runs of two passed. A server finds itself isolated after 1 s, and we took it that its devices had by then uploaded everything again elsewhere.
2. At 0.7 s, three runs of three still passed, although the record showed receipts from the split server to devices that were then wiped. **The lab's own network had kept the data.** The proxy held the server's last batches
   behind the partition, and delivered them when it healed, 3 s after their sender had lost its disk. A lost machine retransmits nothing, so the proxy now drops what it holds for a process that is wiped or rolled back.
   Every earlier run in which a partition overlapped such a fault was kinder than it should have been.

## What it still does not see

Sets and removed keys, a counter that is wrong only for a while, and power loss. `--random-faults` does not draw pairs, except by chance.
