# An inspector printed codes that gates refuse

**Found by** the stress test pass.

**How it showed.** `codes` succeeded, and the gate said `forbidden`.

**Cause.** Signing checked only for a revocation.

**Fix.** As for [design-7](design-7-code-from-another-sites-gateway.md).

**Test.** `scripts/test-cases stress-12`.
