# fresh-5: a sale that was taken on trust could fire no alert

**How it showed.** In the outside check. A till sold a seat and refunded it, which retired the right. It was rolled back, sold the seat again, and was salvaged. Only the console told of that: no counter behind an alert moved.
A tampered till could take free units off sale in the same way.

**Cause.** [stranded-1](stranded-1-honest-till-spent-twice.md) took such a sale out of `double_spends`. And `lost_cuts` counted only the devices that named a lost cut, which a salvaged or tampered one need not.

**Fix.** The server that takes such a sale counts it in `lost_cuts`, which fires `LostHistory`.

**Cost.** That counter is no longer a number of devices. It did not count a sale that an operator accepts from quarantine, until [rests-4](rests-4-accepted-sale-not-counted.md).
No server can tell a retired right from a lost one, so the alert says `LostHistory` where nothing may have been lost.

**Test.** The scene `nor_is_it_if_its_till_has_been_salvaged` had left out the trace's demand for that alarm, and now makes it.
