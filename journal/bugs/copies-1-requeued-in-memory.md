# copies-1: putting covered groups back took many times their size in memory

**How it showed.** By measuring what [lostcut-4](lostcut-4-sold-in-a-lost-cut.md) had only guessed. A till on real files covers 200,000 groups of a kilobyte while no third host answers, and is told to start over.
A handheld that runs out of memory there does so at every start, and its newer sales never leave. The figures are the growth of the process's peak so far.

| | before, keeping 128 MiB | now, keeping all 200 MiB |
| --- | ---: | ---: |
| starting over | 624 MiB | 7 MiB |
| a first cut that lacks them all, and the upload | 624 MiB | 8 MiB |
| a salvage, and a cut that covers all | 1,122 MiB | 21 MiB |

**Cause.** Four things each had all the groups in memory: the write that moved them back, the cut that moved them out again, the overlay of those that the cut lacked, and a salvage.

**Fix.**

- A group's record [stays where it was committed](../../crates/device/src/outbox/recent.rs). One small record says where the outbox begins, so groups leave it and go back in one small write. They are deleted a few at a time.
- If the first cut lacks over 16 MiB of them, the device [takes only its marks](../../crates/device/src/replica/repeating.rs), uploads from there, and calls again. So each connection goes on from where the last had come.
- A salvage reads the damaged files a page at a time into a database of its own, and fills the new one from that.

**Cost.** The device's format changes, and each group is now written once, not twice. A device whose server lacks over 16 MiB gets no news, rights or pages until it has uploaded that.
Starting over, and the cut that covers those groups again, each read them all while the device waits: 0.3 s for 200 MiB. A salvage writes every record once more, and took 5 s.
A salvage that has lost the small record counts the covered groups among those that it has kept.

**Tests.** `crates/device/tests/memory.rs`, and `a_cut_that_lacks_too_much_to_lay_on_top_is_shown_only_after_the_upload` in the device's scripted tests.
