# server-7: a large group never got through a thin uplink (partly fixed)

**How it showed.** Large groups at the front of an outbox never got a receipt on an uplink of under about 280 kbit/s. With [small frames](device-12-slow-link.md), one group of 512 KiB still needed 140 kbit/s.

**Cause.** No heartbeat can pass a frame. The server gave up after 30 s without a whole one, and the device after 40 s without a receipt.

**Fix.** A server takes part of a frame as a sign of life. It answers with `Credit`, which tells the device to go on waiting, unless it owes that device a receipt.

That alone was not enough. TLS shows a server 16 KiB at a time, which at 64 kbit/s is every 2 s, so the device needs a doubled timeout. But it forgave a doubling after 30 s, timed out, and began the group again.
It now keeps its timeout for as long as a group is overdue.

**Cost.** None in format. A device on a thin link leaves two or three connections before its timeout suffices. The longest is 40 s for each 16 KiB, so links of under about 4 kbit/s still carry no large group.

**Test.** `a_device_is_told_to_go_on_waiting_while_a_large_group_arrives`, in [the process tests](../crates/cli/tests/processes/delivery.rs), for the server. `the_largest_group_and_a_backlog_of_large_ones_get_through_a_thin_uplink`, in [the scripted tests](../crates/device/tests/scripted/delivery.rs), for the device at 64 kbit/s.
`a_large_group_gets_through_the_thinnest_uplink`, at 2 kbit/s, is expected to fail.
