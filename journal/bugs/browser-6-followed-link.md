# browser-6: following a link stopped every other tab for ten minutes

**Found by** a model's test of browsers.

**How it showed.** The other tabs' calls failed as frozen.

**Cause.** The worker was still waiting for its hand-back's receipt when the browser froze it with the lock.

**Fix.** A page that leaves ends its worker after the 150 ms that it has to close. A hand-back that was saved and not sent goes with the next run. Firefox, which can crash on that and did not show the bug, is left as it was.

**Test.** The case `browser-6`.
