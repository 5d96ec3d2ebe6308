# cuts-7: one device could end every slow fetch of the others

**How it showed.** By reading [shown-5](shown-5-torn-fetch.md), and then in a unit test. A device that asked for a fifth held cut made the server drop all that had been idle for 3 s, whoever's they were, although it had room for 16.
A device whose pages take that long then began its fetch again, for as long as its rows were written and the other kept asking.

**Cause.** One test said both that the server was full and that the device had used up its share.

**Fix.** A device that has used up its share can give up only its own. A full server gives up one cut, the idlest.

**Cost.** None.

**Test.** `a_device_that_asks_for_more_than_its_share_ends_no_slow_read_of_another` in `crates/sync/src/cuts/holds.rs`.
