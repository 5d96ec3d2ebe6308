# K77: over a link that kept failing, a rebuild started again for ever (partly fixed)

**Found by** the work on [thin-3](thin-3-page-between-servers.md), which left it open.

**How it showed.** A server copied 2 MB through a proxy at 256 kbit/s, which stalled for 15 s after every 30. It threw the copy away twice in 270 s, and never ended it. Now it is rebuilt in 187 s. Each was run once.
Through a steady 64 kbit/s, 600 kB now took 406 s and 414 s. The proxy loses no packets, so thin-3's failed run at that rate, which lost 40%, was not repeated.

**Cause.** The taker gave its source up after a silence of 5 to 32 s, and the source its snapshot after 60, however far they had come.

**Fix.** Each end [bears a silence](../decisions/waiting-for-an-answer.md) for as long as the copy has taken, up to five minutes. While the taker hears no peer at all, it neither gives up nor asks again.

**Cost.** A source that dies amid a copy is given up later, by as much. A source keeps a dead taker's snapshot as long.

**What is left.** A page that is cut off begins again, so a link must stay up for one page. Two sources may both answer a first ask, and share the link. Gossip is not thinned.
A device's uplink of 1 kbit/s, which is [server-7](server-7-thin-uplink.md), was not tried.

**Tests.** The scenes `a_copy_gets_through_although_its_link_keeps_failing`, which was expected to fail, and `a_slowly_paced_copy_ends_although_its_source_is_away_for_a_while` (`long-copy-is-dropped-in-haste`).
`a_device_gets_through_however_thin_its_uplink_is` is still expected to fail.
