# turns-1: a full page never got through a thin downlink

**How it showed.** By going through the timeouts, and then on real processes. At 56 kbit/s, a `fetch` of 265 kB failed with `TimedOut`, although bytes came all the while. So would every repeat, and any read with a full page under about 70 kbit/s.

**Cause.** A part of a message counted only as a heartbeat. So three clocks ran while a page arrived: a request's 30 s, the wait for a receipt that was behind it, and the 30 s after which a doubled timeout is halved again.
And the host gave up the read's cut 30 s after it had sent the page.

**Fix.** Those three stand still while a message is arriving. A host keeps an idle cut for two minutes, unless it needs the room.

**Cost.** On a link that is kept full, a lost read or a server that gives no receipts is noticed later. An abandoned cut is held for longer. A shell of your own should report parts with `Replica::receive_part`.

**What it left.** A server's TLS records have 16 KiB, so a device on such a link left a few connections before its timeout sufficed. And if it changed its server between two pages, the read began again.
[server-7](server-7-thin-uplink.md) and [foreign-4](foreign-4-read-outlasts-its-cut.md) mended those.

**Tests.** `long_reads::a_full_page_gets_through_a_thin_downlink`, and the scripted `nothing_starts_again_while_a_large_message_arrives_and_a_lost_read_still_ends`.
