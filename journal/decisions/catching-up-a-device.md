# Catching a device up

## The problem

A device returns after seconds or days, perhaps to another host, and watches up to 200,000 rows. It must be sent only what changed, show none of it until
it is whole, and be able to resume after a kill. The server must do this for 450 devices at once without holding up live sales.

## Options

These were reasoned about, not built side by side.

- **Replay the log from the device's position.** No stamps and no tombstones. But four hours of the whole cluster's log is tens of gigabytes, to find the changes to one stall.
- **An index by time of change.** Exact, but it doubles the writes of every sale, on the main job, to speed up a rare one.
- **A stamp on each row, and a scan of the shape.** Free on the main job. A resume costs a scan of the shape, which is too slow for the common case: when a
  server fails, its 15 gates of each site would each scan 200,000 rows to find the last second's.
- **Stamps, and the recent changes of each watched shape in memory.** Chosen. A site's gates are spread over its three hosts, so the host that they fail over to
  already has their shape's last seconds.

## No snapshots

The first idea was to scan a snapshot. But a snapshot can't be resumed on another host, and a sleeping device would pin it. A scan of the *moving* state leaves every row no older than
the cut at which the scan began, and that is the same claim that a bookmark makes. So the end of a scan is just a device that is a little behind, and the same code finishes the job.

## Tombstones by count, not by age

Keeping tombstones for a day needs a clock that survives restarts, and lets their number follow the rate of removals. A ring of 100,000 for each scope needs no clock and no
sweep, bounds the space, and never forces a resend in a quiet scope however long a device is away. The cost: in a scope that removes rows quickly, a short absence can mean a full resend.

## A bug that 130,000 seeds missed

One baseline run of `offline.toml` ended with two gates that had the same number of rows and different digests. We had only those three lines of the verdict, so what follows was found by reading. It is the only way that we could find to get that result.

A device too far behind for one cut was staged the recent changes in pieces, each row as it was at the end of its piece. After a failover, "recent" starts from the cut of the new host that the bookmark includes, which is
*older* than what the device shows. So a piece could carry an older version of a row than the device had. A later piece would mend that, unless the device moved again first, to a third host whose included cut already had the
newer version. That host saw no reason to send the row, and the stale one was switched in for good. It takes a row written twice, a large piece, and two failovers in quick succession.

The rule that was broken is the one at the top of "No snapshots": every staged row is no older than the bookmark. Pieces now carry each row as it is at present, and a unit test holds them to it.
([Later](a-busy-server.md), they came to leave out a row that has changed again, which keeps the same rule for less.)

**Teaching the simulator.** Its pages were small enough already. What it lacked was a connection that ends *between two pieces*, on a host that has the shape in memory. So a theme of its own gives all devices one home,
and resets a device's connection after 30% of its pieces. With the fix taken out, that failed first at the theme's seed 738. Putting the hosts 8 to 100 ms apart, so that their bookmarks of each other lag, brought it to seed 189.
That is now the fail point `piece-has-stale-rows`. It shows that the bug was real. It does not show that it was the one in that run, whose record is gone.

The same theme files a device's rows one to eight at a time. No simulated shape had ever reached the usual 200, so filing in several steps had never been simulated. Two mutants of it fall at the first seed.
With the fix in place, the theme has found nothing else.
