# Format 36 against format 35, on one machine

`2eb13f9b` and `e030bf0b` took turns on an AMD EPYC with 32 virtual cores, both built without LTO, and both driven by the later lab. Each pair had a new seed: 5663591, 5663592 and 5663593. No run had a violation or a leaked unit.

## The peak

`seamline-lab run workloads/peak.toml --own-disks --seed N`. The servers had no cores of their own, and the machine was full, at about 28 cores.

| | `2eb13f9b` | `e030bf0b` |
| --- | ---: | ---: |
| servers short of CPU, % | 55; 16; 23 | 19; 22; 18 |
| the cores' wait for the host, s | 699; 13; 63 | 34; 61; 33 |
| edits a second | 16,303; 16,851; 16,765 | 16,610; 16,809; 16,757 |
| a held sale at the till, p50, ms | 94; 41; 49 | 32; 37; 30 |
| tap to gate, p50, ms | 360; 101; 116 | 97; 108; 93 |
| tap to gate, p99, ms | 10,188; 202; 247 | 237; 278; 202 |
| false refusals, % | 4.5; 0; 0.02 | 0; 0; 0 |
| devices' syncs for an action | 4.8; 7.4; 6.8 | 5.8; 5.3; 6.0 |
| for each sale: servers' CPU, ms | 1.37; 1.54; 1.60 | 1.67; 1.66; 1.59 |
| servers' writes, kB | 6.9; 7.4; 7.6 | 9.6; 8.5; 9.0 |
| between servers, kB | 1.7; 1.7; 1.7 | 1.9; 1.7; 1.8 |
| batches a second | 459; 831; 814 | 948; 809; 941 |

The host took much of the first run of `2eb13f9b`, so that one says nothing of the build. By the other two, tills answer sooner and sync less, and **tap to gate has not clearly changed**: it follows how starved each run was.
Servers write about a fifth more. We guess that far hosts are why. With six servers, half of the far ones then merge and copy each batch.

## A region that is down

`workloads/region-down.toml --own-disks`, once, with `e030bf0b` and the last seed. Servers were short of CPU for 9% of the time.

| | measured | limit |
| --- | ---: | ---: |
| `outage_receipt_p99_ms` | 2,377 | 5,000 |
| `outage_visible_s` | 5.4 | 15 |
| `other_regions_p99_ms` | **97,119** | 300 |
| `false_refusals` | **19.9%** | none in this workload |
| tap to gate outside the fault, p50; p99, ms | 75; 194 | |

**Other regions' worst five seconds miss by far.** The record was not kept, and the cause was [found later](../decisions/dark-scopes.md).
