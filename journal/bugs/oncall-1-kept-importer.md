# oncall-1: a revoked certificate still imported

**Found by.** A model's test of the operator's tools.

**How it showed.** A directory whose only certificate was revoked changed the catalog.

**Cause.** `import` and `release-frozen` kept an `operator` device in the directory, and servers judged only that device.

**Fix.** Both enrol a device for one command, as `erase` does. They, `operator issue` and `operator revoke` revoke and delete a kept one. That costs an enrolment for each import, and leaves one more row in the roster. So no import works while the root's seam has no leader, where a new price of an unlimited item once did. `census-5` now pauses the site's seam alone.

**Test.** `scripts/test-cases oncall-1`. The case `census-2` reinstated the kept importer, and now checks that a revoked one keeps no later import out.
