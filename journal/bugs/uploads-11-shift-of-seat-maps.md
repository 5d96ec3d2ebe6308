# uploads-11: a shift with many scattered seat maps could not end

**How it showed.** A till held 60 maps of 10,000 seats, each sold and handed back by turns but for one seat. Ending its shift failed: "split it".

**Cause.** The library splits hand-backs into groups by their bytes and granted runs. It did not count what [device-2](device-2-scattered-seat-maps.md) now checks at commit.

**Fix.** A group of hand-backs also ends once its rights have 65,536 seats.

**Cost.** None.

**Test.** `a_shift_ends_whatever_its_seat_maps_have_been_used_for`, in [the scripted tests](../../crates/device/tests/scripted/delivery.rs).
