# security-8: frames of empty groups delayed honest sales

**How it showed.** While one device sent frames of two million empty groups, an honest upload waited 318 to 506 ms.

**The cause.** A frame was decoded whole, for 68 ms, on a thread that serves many devices. Meanwhile it held all of the budget through which every device's messages pass.

**The fix.** A frame over 32 KiB has a budget of its own, and is decoded, checked and if need be dropped on another thread.

**Afterwards.** In one run of the `hostile` benchmark, on 32 cores at a load of about 45, the longest sale under that attack took 49 ms, and under any attack 81 ms.

**The cost.** One more hand-over between threads for a large frame. An honest frame of that size, which is one large group or stock request, still waits its turn behind an attacker's: at most four of them.

**Test.** `device_limits::a_frame_of_empty_groups_is_not_decoded_on_a_thread_that_serves_other_devices`, and the budgets in `shell::inbox::tests`.
