# strain-8: a host was fully busy for as long as a roll call lasted

**Found by.** A model's test at size.

**How it showed.** With 1,800 tills, all their parked sales merged and no trade, one host's main thread had no time to spare.

**Cause.** No device leaves the list of parked ones during a roll call, and each courier searched its device's deleted rows again at every tick.

**Fix.** A courier that finds nothing to do rests until its device's row in the list changes, or the roll call moves on.

**Test.** The case `strain-8`, and a unit test in `courier.rs`.
