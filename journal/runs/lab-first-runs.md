# What the first full-size runs showed

All of these ran on one 32-core machine and one disk while builds and simulations took 11 to 21 of the cores. Only 52 to 66% of actions
were issued on time, so **none of the latencies counts**. They are kept for what broke.

| run | result |
| --- | --- |
| `peak.toml` | Stopped by hand: still not drained 60 s after traffic. |
| `flash.toml` | No violation, and converged. No flash seat was sold: the first rush found the tills offline, and the second got no grants. |
| `offline.toml` | No violation, and converged, but not proven: two final reads failed. For a while the lab tried those again, which only made the test looser, so it no longer does. Offline fill was 99.5%. |
| `faults.toml` | Failed: 50 convergence violations. 934 devices had not drained after 60 s, and saved 6,440 edits during the final reads. No other rule was broken. |

**The disk fills before the cores do.** At 2,500 actions a second, 308 gates wrote 549 MB/s and 2,708 tills 173 MB/s, to a disk that took about 500. Nearly 3,000
threads were blocked on it, and the servers' syncs waited behind them. The likely cause is that every cut is its own SQLite transaction, in which each sale dirties a page of its own on every gate.
We had expected syncs to be the limit, not bytes. With 1 kB pages, gates wrote 107 MB/s early in `faults.toml`, but that was not a like-for-like comparison and the
change was not kept. Writing several cuts at once has not been tried.

**Overload feeds itself.** A device that hears nothing for a second redials, and handshakes cost more than heartbeats. Several runs went from 3,040 devices online to under 100 in 10 s.
Devices now run at a lower priority than the servers and the proxy, which on real hardware they could not starve. That did not prevent the collapse, and its effect on a quiet machine is unmeasured.

**Grants stalled.** In `flash.toml`, sales left pending between 30 s and 90 s nearly all settled at about 97 s, although the devices were online from 50 s and refusals came promptly. The cause was not found.

**A leak that the check found.** Loaders called `end_shift`, waited for its receipt and left, as documented. Top-ups already on their way were then stranded. `end_shift` now waits for them.
