# design-6: a gate forgot a revocation that was made on site

**Found by** the design review.

**How it showed.** A gate refused a stolen till's code, was restarted without `--nearby`, and admitted it. It never told the servers.

**Cause.** Only the mesh's file had the revocation, and only a run with `nearby` read that. Three more ways led to the same loss. The file is dropped if it is damaged, as if all in it could be had again. Neighbours' scans went with it. And a gate that had delivered a revocation never did so again in that run, even after a restore had lost it.

**Fix.** A device that has such a file opens its mesh in every run, with no socket if it has no `nearby`. The replica keeps a copy of the revocations, and gives it to the mesh at each start. A revocation is delivered again whenever a new topology does not list its device.

Refusing to open without `nearby` was the other option. It would stop a gate over a forgotten flag, and do nothing about damage.

**Cost.** One more record in the device's database. Such a device loads its hints at each start, until they expire.

**Tests.** The cases `design-6`: one in `test_nearby.py`, and three in `test_revocations.py`.
