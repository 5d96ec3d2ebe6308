# upgrade-3: `revoke --on-site` named the honest till

**Found by** the test pass on upgrades.

**How it showed.** A till of 0.1.0 was stolen, and its replacement was given its name. The code for that name revoked the replacement.

**Cause.** The command took the directory's `ids` for complete. Release 0.1.0 wrote only `names`.

**Fix.** A name that `names` has more often than `ids` is refused, and the error asks for the id. That covers a damaged line of `ids`, and a restored directory. A list that cannot be looked at is now an error, where it used to pass for absent.

**Tests.** The case `upgrade-3`.
