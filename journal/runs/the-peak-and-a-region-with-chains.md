# The peak, and a region that is away, with chains

These ran on an idle AMD EPYC with 32 virtual cores, without link-time optimisation, under one lab.

`peak.toml` was cut to 30 s with no past sales, on own disks, with seed 73016038. The builds alternated. Servers were short of CPU for 9 to 12% of the time, and no run had a violation.

| three runs each | before chains, `7c75832a` | `73016038` |
| --- | ---: | ---: |
| tap to gate, p50, ms | 67; 69; 66 | 66; 68; 68 |
| tap to gate, p99, ms | 199; 195; 192 | 193; 201; 198 |
| servers' CPU for each sale, µs | 1,531; 1,486; 1,478 | 1,536; 1,580; 1,572 |
| their writes, kB | 11.1; 11.1; 11.1 | 5.1; 5.1; 5.1 |
| their links, kB | 3.3; 3.3; 3.3 | 1.7; 1.7; 1.7 |

So chains halve the bytes for about 6% more CPU. On a busy machine, three earlier pairs had shown twice the p99 with chains. That did not come again here, and harder starvation was not tried.

`region-cut.toml` ran once, as it is, and met its limits. The p99 was 116 ms to the gate and 68 ms to the answer, and 695 ms in the worst 5 s of the split. The region was level after 6.9 s. Servers were short of CPU for 7% of the time.

At `d1cb1635`, one `saturate --against postgres` sustained 21,052 sales a second at 176 µs each, with a p99 of 439 ms. PostgreSQL 15 sustained 7,500 at 412 µs, with 26 ms. That is 2.3 times its sales for each CPU-second, or 2.2 against its best step.
