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

**Handshakes and lost packets.** That left a handshake 10 s, and at 3 kbit/s connections ended as TCP backed off for longer than either end waited. So:

- Bytes are [noted beneath TLS](../../crates/link/src/activity.rs), at both ends. A server gives a handshake 60 s of silence, and three minutes in all. A full lobby still turns the oldest out.
- An attempt that has reached its host gets more time with each packet. If it runs out all the same, the next on that host may be silent for twice as long, up to 48 s. One that reaches nobody is as short as ever.
- A server waits 150 s for the rest of a message. A device waits for a large group as long again as that has been on its way, up to the same.
- It does not move to the lead host meanwhile. That had thrown a minute's upload away, and its attempts took some of the link.
  Nor does it move until a cut covers the group, since each connection uploads all that none has. With only the first rule, seed 20000000274 uploaded one group, moved, and began again for ever.

Measured as above, but shaped before the device started, with its first connections in the time:

| uplink | group | before | after |
| --- | --- | --- | --- |
| 3 kbit/s | 20 kB | see above | 167 s |
| 3 kbit/s | 60 kB | not tried | 266 s |
| 2 kbit/s | 20 kB | not in 400 s; with only the first two changes, not in 500 s | 217 s and 222 s |
| 1 kbit/s | 5 kB | not tried | with the first two changes, not in 500 s |

A thin downlink, whose queue was full as the device started, took 20 s to sync at 8 kbit/s, 49 s at 4, 80 s at 3 and 334 s at 2.

**What is left.** At 1 kbit/s the device's calls to three hosts fill the link by themselves, as TCP's acknowledgements of heartbeats would. In the simulator, which has neither, the limit is the device's longest timeout of 32 s for its half of the handshake.
Fewer calls and heartbeats would slow every failover, and were not tried. A connection that does break still costs the part of the group that had arrived.

**Cost.** None in format. Large uploads take 4% more bytes. A device on a thin link still leaves a few connections before its timeout suffices, which at 2 kbit/s takes two minutes.
Strangers can stay in a lobby that has room for longer. A server that goes silent in the middle of a large group is left later, by up to as long as that group had taken. A shell of your own should call `Replica::connecting`.

**Tests.** `a_device_is_told_to_go_on_waiting_while_a_large_group_arrives` and `…once_a_little_of_a_large_group_has_arrived`, in [the process tests](../../testing/system/delivery.rs), for the server and the records.
`the_largest_group_and_a_backlog_of_large_ones_get_through_a_thin_uplink` and `a_large_group_gets_through_the_thinnest_uplink`, in [the scripted tests](../../crates/device/tests/scripted/delivery.rs), for the device at 64 and 2 kbit/s.
Those take the size of a record from the constant that the dialer uses. `a_device_connects_over_the_thinnest_uplink` and `…_downlink`, on processes, for the handshake.
The scene `a_large_group_gets_through_although_lost_packets_stall_it` (`stalled-upload-starts-again`, `device-drops-a-long-upload`), and the scripted `a_device_moves_to_the_lead_only_once_its_large_group_is_through`.
The scene `a_device_gets_through_however_thin_its_uplink_is` is expected to fail.
