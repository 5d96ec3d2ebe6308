# Gates whose role reads one day heard nothing

**Found by** the test pass on clients.

**How it showed.** Two such neighbours both admitted one code.

**Cause.** A page goes only to a role that reads its whole channel, which was all of `gate/`.

**Fix.** Each narrower prefix that a role reads is a channel too, and authors write to both. No message changed. Such a site holds those hints twice. Filtering one channel's pages by reader was rejected, since a narrow gate would then swallow the other days' hints that are routed through it.

**Test.** `scripts/test-cases clients-5`.
