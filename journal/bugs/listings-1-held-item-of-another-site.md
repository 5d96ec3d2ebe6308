# listings-1: an offline till refused another site's item that it held

**Found by** the check of the fixes.

**How it showed.** A counted line failed as `unavailable` unless it said `admits` (promise 20).

**Cause.** A till watches no other site's catalog, and would not guess.

**Fix.** `Device::hold` saves the listing before it asks for rights. `prepare` has it fetched as soon as there is a server, also in a later run. Each sale and sync renews it.

**Test.** The case `listings-1`, and `another_sites_pass_sells_as_listed_also_offline`.
