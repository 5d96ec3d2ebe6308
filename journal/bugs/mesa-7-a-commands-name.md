# mesa-7: a device that was named `importer` was left out of a roll call

**Found by** a model's test of late and parked groups.

**How it showed.** An office with that name and the role `operator` sold in its region's last moments. `give-up-region` did not wait for it, and a refund showed without its sale.

**Cause.** A command's own device is known only by its name and role.

**Fix.** `token` refuses those four pairs. A device that already has one must be moved to a new token.

**Test.** The case `mesa-7`.
