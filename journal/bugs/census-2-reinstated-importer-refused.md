# census-2: a reinstated importer was refused for good

**Found by** the check of the fixes.

**How it showed.** After one import was refused as revoked, all later ones were, although the device was reinstated.

**Cause.** `import` went by the stored revocation, and closed the device before it had met a server.

**Fix.** It gives up only once a server has barred the device.

**Test.** The case `reinstated_importer_is_refused.py`.
