# sdk-4: in Python, `sys.exit` in a settlement hung the process

**Found by** a model's test of the SDKs.

**How it showed.** `settle` never returned, and no device answered again.

**Cause.** asyncio lets `SystemExit` in a task end its loop.

**Fix.** Every task of the loop returns its failure as a value, which its caller raises.

**Test.** The case `sdk-4`.
