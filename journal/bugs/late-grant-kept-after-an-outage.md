# A grant that had waited out a till's outage was kept for five more seconds

**Found by** the simulator, in seed 3 with `--upgrade`, once other fixes had changed its timing.

**How it showed.** A till lost its connection with a claim under way. Six seconds later it got the grant, and still had not handed it back when the cluster was at rest.

**Cause.** A late grant is kept for the next customer for as long as it took to come, since handing it back would be as slow. That holds where commits are slow, and not where the till was offline.

**Fix.** A till forgets which grants to keep when its connection ends.

**Test.** `a_grant_that_has_waited_out_an_outage_goes_back_at_once`, in `own_units.rs` of the scripted device tests.
