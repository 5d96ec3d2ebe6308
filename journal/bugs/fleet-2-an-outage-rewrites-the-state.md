# fleet-2: after a region's outage, servers rewrite their whole state, and fill their disks

**Open.** It has no test yet.

**Who found it.** The servers' meters, in [a run of `season-web.toml`](../runs/full-size-after-the-limits-work.md). [The run before](../runs/where-the-time-goes.md#through-gateways-with-a-region-down) filled a disk too, which was not traced.

**How it showed.** From about 70 s after the region's return, one of RocksDB's compacting threads ran without a break on servers 1 and 4. Each had 15 GB of files and 9 GB free, and lost 65 MB of that a second. The disk was full after 160 s. The server stopped, which freed it all, and served again within 2 s. Then it began anew, and the disk filled again 135 s later.

Servers 2 and 5 filled theirs once. Servers 1 and 2 are of the dead region, and 4 and 5 were its far hosts. No other region's server came within 8 GB of it, nor any in the run with no outage. Nothing was lost, but eight final reads had to be repeated.

**Cause, inferred from the code.** Parked rows are removed once they are merged. `storage/rocks.rs` has a file compacted at once if it has 65,536 deleted keys close together. With tiers, such a file overlaps every older run, so all of them are rewritten, and the old files stay until that ends. RocksDB's own log was not kept, so this is not proved.

**What to do meanwhile.** Keep as much disk free as `state/` takes.

**What a fix needs.** Those deleted keys must stop slowing scans without a rewrite of the oldest run. Parked rows are young, so compacting only the young runs would do. So would a column family of their own.
