# webshop-9: a follower kept a sale that was only a note

**Found by** the test pass on connectors.

**How it showed.** A note under a name with no stamp was streamed as a broken sale, and never taken back once the real one came.

**Cause.** The two have different names.

**Fix.** Such a note waits for its sale. Taking the phantom back would have looked like a lost sale.

**Tests.** The case `webshop-9`.
