# thin-3: a server was never rebuilt over a link on which a page took 30 s (partly fixed)

**How it showed.** [server-4](server-4-thin-link.md) gave it as a cost. In the simulator, a copy of 1 MB at 48 kbit/s had not ended after half an hour.
On real processes it was worse, since two sources answer a copy that asks again, and share the link. There the kernel's `tc tbf` shaped all that came to the server, which had 600 kB to copy. Every run is given:

| link | before | after |
| --- | --- | --- |
| 200 kbit/s | no page in 120 s | rebuilt in 35 s and in 34 s |
| 128 kbit/s | not tried | in 61 s |
| 96 and 100 kbit/s | not tried | in 95 s and 91 s |
| 64 kbit/s | no page in 100 s | in 218 s; in a second run, not in 400 s |

**Cause.** A server gave up a peer's link if one frame took 30 s. A link for bulk was closed 20 s after the system had taken its last bytes, which threw those away.
A copy and a pull could not see that their answer was arriving, so they asked again, and a copy gave up after 32 s at most. Its source forgot it after 60 s.

**Fix.** A link is given up for silence, and only its receiver closes it as idle. While a frame of bulk is arriving, the shell says so in every tick, and neither a copy nor a pull asks again.
The copy tells its source to keep the snapshot. A link for bulk that has missed its pulse is followed by one that waits twice as long.

**What is left.** Two idle peers send about 35 kbit/s. In the run that failed, the link lost over 40% of its packets, one peer went unheard for over two minutes while its handshakes timed out, and the half-done copy was dropped.
A copy cannot go on from another source's snapshot. To keep it for longer would also wait for dead sources, and was not tried.

**Cost.** One new message, `Ask::Keep`, so the format changes. A source that goes silent amid a frame is given up later, by a second or as long as that frame had taken, up to 30 s.
An ask that was lost is repeated only once other bulk has stopped arriving, or [after five minutes](struck-1-copy-amid-other-bulk.md).

**Tests.** `disks::a_copy_waits_for_a_page_that_is_arriving`, on processes. The simulator has a second kind of thin link, whose receiver sees a frame come, and its older scenes keep the first.
The scenes are `a_copy_gets_through_however_long_a_page_takes` (`copy-gives-up-an-arriving-page`, `source-forgets-a-slow-copy`) and `a_catch_up_gets_through_however_long_a_reply_takes` (`arriving-supply-is-pulled-again`).
The idle link and the pulse have no test, since the tests' proxy takes all that it is sent. The scene `a_copy_gets_through_although_its_link_keeps_failing` is expected to fail.
