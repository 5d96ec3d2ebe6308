# Own disks in the lab

**The problem.** 3,000 handhelds on one disk want about 57,000 syncs a second, and that disk gives 6,500 to 14,000. So `peak.toml` measured the disk, with a p99 of minutes. With the files in memory a sync was free, which hid that a sale waits for eight in a row.
Real handhelds have a disk each, and a slow one. The lab had to impose that from outside, so that 0.1.0 could be the baseline.

| option | sees | why not |
| --- | --- | --- |
| A FUSE file system, or a delayed block device for each process | everything | Needs root or a daemon. Every write of 3,000 processes would cross it, on cores that the run needs. Not built. |
| Preload `fsync` and `fdatasync` | calls through the C library | `rustix` calls the kernel directly, and `O_DSYNC` needs no call at all. A redesign of the device's files could then look fast by accident. |
| A seccomp listener in the lab | every system call | Two more context switches for each sync, in the process that also runs the proxy and the clock. Not built. |
| **A preloaded seccomp filter that traps into the process itself** | every system call | Chosen. |

The filter traps the sync calls, `pwritev2` with a durable flag, and any `openat` with `O_DSYNC`, after which it traps writes to that descriptor. `io_uring` is refused, since its syncs could not be seen.
The library is in a memfd: a temporary folder may not allow programs, and the loader only warns when a preload fails. The lab also stops if it has seen no sync from a server.

Bytes written are the kernel's count on a real disk. The kernel counts nothing for files in memory, so there the library adds up the writes. The first is in whole pages and the second is not, so they do not compare.

`servers_level_s` cannot be read from the servers' status, since `batches_missing` is never 0 under trade. So the lab writes a marker at each server as a split ends, and waits until each shows them all. Causal order makes a marker stand for all that came before it.

**The baseline** is [here](../runs/baseline-on-own-disks.md). The trap's own cost was not measured apart.
