# device-12: a backlog of large groups never moved on a slow link

**How it showed.** 16 groups of 60 KB waited on a link of 128 kbit/s, which needs 4 s for each. None arrived.

**Cause.** The device put its whole window, of up to 1 MiB, into one frame. A server heard nothing until a frame ended, and hung up after 30 s. Each connection started again from the first byte.

**Fix.** An upload takes no more groups once it has 16 KiB. [server-7](server-7-thin-uplink.md) has the rest, for one group that is large by itself.

**Cost.** A few more frames for a backlog.

**Test.** `the_largest_group_and_a_backlog_of_large_ones_get_through_a_thin_uplink`, in [the scripted tests](../../crates/device/tests/scripted/delivery.rs).
