# badge-3: an expired till that had delivered "has not called"

**Found by** a model's test of tokens and revocations.

**How it showed.** An expired till called during a roll call, and delivered everything. `give-up-region` went on saying that it had not called, and that the wait would end by itself.

**Cause.** Only open and parked sessions were asked, so nothing was ever written of a barred one.

**Fix.** A host notes an expired or unproven device as barred. The command lists it so, and says to `reinstate` it.

**Test.** The case `badge-3`.

**Still open.** In one run of four on a busy machine, the command still said that the till had not called. That is untraced. The case is unchanged, and is marked as an open bug that may pass.
