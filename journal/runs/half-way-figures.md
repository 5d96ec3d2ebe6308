# Half-way through the redesigns, nothing was faster

`5ac7f31` has the three answers, the sharing rule, credit and the servers' threads. It has neither the lead host nor stock scopes. It took turns with the baseline under one lab, on an otherwise idle
AMD EPYC with 32 virtual cores, with `--server-cores 0-17`. The three seeds follow from its hash. Each cell is the baseline's one run, and then `5ac7f31`'s.

| drawn world | 518169 | 258706 | 977321 |
| --- | ---: | ---: | ---: |
| tap to gate, p99 in ms | 762 → 832 | 223 → 295 | 513 → 412 |
| served | never → never | never → 336 | 609 → 563 |
| live answer | 501 → 284 | 169 → 222 | 277 → 148 |
| in a fault | 942 → 1,266 | 3,661 → 2,646 | 1,134 → 1,438 |
| passed over | 1,355 → 1,495 | 10,171 → 5,164 | 2,126 → 1,424 |
| idle refusals | 0 → 0% | 2.24 → 0.29% | 0 → 0% |
| due fill | 44 → 92% | 73 → 96% | 50 → 83% |
| due refused | 3.28 → 4.80% | 4.96 → 1.14% | 0.71 → 1.18% |
| server CPU a sale, µs | 5,762 → 8,142 | 2,831 → 2,877 | 2,204 → 2,636 |

| `peak.toml`, on the same seeds | 518169 | 258706 | 977321 |
| --- | ---: | ---: | ---: |
| tap to gate, p99 in ms | 903 → 202 | 1,013 → 833 | 342 → 155 |
| from held rights, median | 67 → 62 | 71 → 82 | 67 → 64 |
| from held rights, p99 | 526 → 151 | 725 → 438 | 273 → 120 |
| server CPU a sale, µs | 1,349 → 1,199 | 1,431 → 1,542 | 1,304 → 1,193 |

No run had a violation or a leaked unit. In every run the servers were starved 9 to 12% of the time, so the lab does not count the times.
Offline fill is much higher. On the drawn worlds, tap to gate is no better, a sale costs more, and none meets its limits.
