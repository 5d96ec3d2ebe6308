# Where the root's report, and the bytes between servers, go

Both were measured at `05bf0ab9` with counters added, once each, on a heavily loaded machine. **Neither has been changed**, since known wrong answers came first.

## The root's stock report

At full size it takes 54 to 59 s on idle servers, and as long the second time. To find out why, every page was logged in a lab run with 40 sites, 6 servers and 2 million items, whose 360 tills each had an assortment of 1,000.

The second report read for 18 s, and answered after 28:

| what it read | rows | MB | from, to, s |
| --- | ---: | ---: | ---: |
| the sites' slices, as summaries | | 4.4 | 0 to 4 |
| their open loans and pages | 248,280 | 30.9 | 1 to 5 |
| the listings, as summaries | | 3.7 | 5 to 6 |
| the right of each open loan, by key | 244,182 | 32.6 | until 15 |
| the holders' names, after 3 s of adding up | 401 | 0 | 18 |

The same device reported on its own site meanwhile, which is in those counts.

So the report pays for **open loans**, and not for items or history. Each costs 260 bytes and a lookup, and a device may take 8 MB and 200 ms of its server in a second.
We estimate 550,000 open loans of the tour's items at full size: 16,000 tills, 50 items each, and two thirds of those the tour's. That fits 59 s.

What we would build:

- A summary of open loans, which the host joins with their rights from the same cut. A site lends nearly all of them to its own tills, so it has both rows, and could send some 20 bytes for each. Such parts cannot be kept, since a sale changes only the right. The host must check that the asker may read rights.
- The checker needs both rounds of `stock`. But the lab could take them while it reads the books, which took 69 s in the same run.

## Bytes between servers

Shares of all bytes sent, with 30 servers and 900 actions a second, and with 6 and 2,000. Both runs' servers were short of CPU.

| % | 30 servers | 6 servers |
| --- | ---: | ---: |
| batches' bodies | 57.6 | 79.6 |
| their headers, and empty batches | 10.0 | 2.4 |
| gossip and acknowledgements | 22.7 | 2.2 |
| pulls, and their supplies | 4.6 | under 0.3 |
| Raft | 4.2 | 14.9 |

A group's body took about 120 bytes in both. At full size that would be 74 of the 109 MB a second, and gossip is only 1.4 there. We have not accounted for most of the rest.

Compression has little more to give. For 16 MB of one recorded lane:

| | bytes out for each kB | µs for each kB |
| --- | ---: | ---: |
| as it is: level 7, chains of 4 MiB | 204 | 13 |
| shortest matches of 3, 4 or 6 bytes | 203 to 204 | 13 to 14 |
| chains of 8 MiB; of 16 | 199; 197 | 15; 16 |
| chains of 16 MiB, with a window of 8 | 195 | 17 |
| level 9; level 12 | 201; 196 | 18; 55 |
| optimal parsing, with a shallow search | 203 to 204 | 78 to 107 |

The limit needs 9%. We suspect supplies: a pull says only what the log holds, so its answer repeats every batch that is waiting there for a cause. Count supplies' bytes at full size before changing that.

In the run of 30, half of all batches were empty, and metadata was 27.8 bytes a group. A host seals an empty batch for each sale of its sites, even if no device is waiting there. Putting that off would lower the idle figure, but might delay a failover.

## A trial that was not kept

The commit "Have hosts tell of open loans in brief" has a host join each open loan with its right. It came too late to be checked under faults, so the next commit takes it out.
