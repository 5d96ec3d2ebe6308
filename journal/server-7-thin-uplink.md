# server-7: a large group never got through a thin uplink (partly fixed)

**How it showed.** Large groups at the front of an outbox never got a receipt on an uplink of under about 280 kbit/s. With [small frames](device-12-slow-link.md), one group of 512 KiB still needed 140 kbit/s.

**Cause.** No heartbeat can pass a frame. The server gave up after 30 s without a whole one, and the device after 40 s without a receipt.

**Fix.** A server takes part of a frame as a sign of life. It answers with `Credit`, which tells the device to go on waiting, unless it owes that device a receipt.

That alone was not enough. TLS showed a server 16 KiB at a time, which at 64 kbit/s is every 2 s, so the device needed a doubled timeout. But it forgave a doubling after 30 s, timed out, and began the group again.
It now keeps its timeout for as long as a group is overdue.

The longest timeout is 40 s, so under 4 kbit/s even that did not suffice. A device's TLS records now have at most 512 bytes, so a server sees each packet's worth as it comes.

Measured with real processes and the kernel's TCP, once each. The device's uplink was shaped by `tc tbf`, with a queue of two packets, just before it saved the group:

| uplink | group | records of 16 KiB | of 512 bytes |
| --- | --- | --- | --- |
| 8 kbit/s | 20 kB | 124 s, over 8 connections | 39 s, over 2 |
| 4 kbit/s | 20 kB | not in 300 s | 105 s, over 2 |
| 4 kbit/s | 100 kB | not tried | 363 s, over 2 |
| 3 kbit/s | 20 kB | not tried | not in 240 s; in a second run 317 s, over 4 |
| 2 kbit/s | 20 kB | never connected again | never connected again, in 240 s |

**What is left.** The scripted test passes at 2 kbit/s, but it has no handshake and loses no packet. On a real link that thin, a handshake must fit in 10 s, while the device tries up to three hosts at once.
At 3 kbit/s it connects, but connections end after about a minute, presumably as TCP backs off for longer than either end waits.

Neither cure was built. Longer handshakes, one at a time, would let strangers hold the lobby for longer, and slow a device's return when its network comes back. An upload that goes on where another connection left off
needs servers to keep parts of groups.

**Cost.** None in format. Large uploads take 4% more bytes. A device on a thin link still leaves a connection or two before its timeout suffices.

**Tests.** `a_device_is_told_to_go_on_waiting_while_a_large_group_arrives` and `…once_a_little_of_a_large_group_has_arrived`, in [the process tests](../crates/cli/tests/processes/delivery.rs), for the server and the records.
`the_largest_group_and_a_backlog_of_large_ones_get_through_a_thin_uplink` and `a_large_group_gets_through_the_thinnest_uplink`, in [the scripted tests](../crates/device/tests/scripted/delivery.rs), for the device at 64 and 2 kbit/s.
Those take the size of a record from the constant that the dialer uses. `a_device_connects_over_the_thinnest_uplink`, at 1 kbit/s, is expected to fail.
