# class-4: a backup passed for whole during a recovery

**Found by** a model's search for more instances of known classes.

**How it showed.** A restored cluster still waited for a till. `export` refused, but `backup` wrote a whole file without that till's received sale.

**Cause.** The backup had a census of its own, which asked only which servers were silent.

**Fix.** That is deleted, and the server's fails during a recovery: see [one rule](../decisions/one-rule-says-all.md). The backup is then short, and is not refused, since a recovery can last for days.

**Test.** The case `class-4`, and the fail points `census-ignores-the-recovery` and `canvass-awaits-its-own-device`.
