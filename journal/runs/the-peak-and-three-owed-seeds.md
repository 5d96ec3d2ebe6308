# The peak, and three seeds with a region down

`3c88eda8` ran on an AMD EPYC with 32 virtual cores, built without LTO. No earlier build took turns with it, so this compares nothing. No run had a violation or a leaked unit.

## A region that is down

`region-down.toml --own-disks --server-cores 0-17` had passed on three new seeds. These are the three that had missed before the last fix.

| seed | 5663593 | 48840041 | 48840042 | limit |
| --- | ---: | ---: | ---: | ---: |
| other regions' p99, ms | **650** | 194 | 203 | 300 |
| receipts in the outage, p99, ms | 2,454 | 2,370 | 2,377 | 5,000 |
| visible after the return, s | 5.4 | 4.9 | 4.2 | 15 |
| false refusals, % | 25.5 | 3.1 | 32.8 | |
| servers short of CPU, % | **33** | 3 | 5 | 5 |

The first is a miss. The host took 750 s of CPU during it, so it says little either way, and it was not run again. That seed had a p99 of 97 s before. Part of that gain is that a sale of stock which the silent region keeps is now refused at once, and such refusals count as false.

## The peak

`peak.toml --own-disks`, with no cores set aside for servers.

| seed | 7301101 | 7301102 | 7301103 | target |
| --- | ---: | ---: | ---: | ---: |
| a stocked sale at the till, p50, ms | **33** | **29** | **29** | 25 |
| tap to gate, p50, ms | **99** | **89** | **87** | 75 |
| tap to gate, p99, ms | **232** | **165** | **218** | 125 |
| devices' syncs for an action | 5.8 | 6.0 | 6.2 | 7 |
| false refusals, % | **1.6** | 0 | 0 | 1 |
| servers short of CPU, % | 18 | 15 | 14 | |

The first seed's false refusals were not traced. Devices use most of the machine. A profile of 120 of them had no hot function: the kernel took 26%, ordered maps 8%, allocation 8% and the runtime 7%. So a gain must come from fewer wake-ups.
