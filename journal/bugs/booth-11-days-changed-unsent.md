# booth-11: changing `--days` dropped the old day's last sales in silence

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** The warehouse was behind when its gateway moved on to Saturday. It then said 500 of Friday's 1000.

**Cause.** The feed emptied Friday's rows, and kept nothing of their numbers.

**Fix.** The feed keeps such a day's last number, and lists the day in `missed` for a follower that is further back. No gateway sees a sale that arrives later still, so the tables also have each site's `days`, and the warehouse says when those change. Following the day again brings it up to date.

**Test.** `booth-11`.
