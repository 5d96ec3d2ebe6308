# browser-8: on a full disk a page did not open

**Found by** a model's test of browsers.

**How it showed.** Saved edits were neither shown nor sent.

**Cause.** `allocate` only set a length, which takes quota and no room, so a write into the hole failed later.

**Fix.** It writes the zeros. A hole that an earlier release left stays until it is written.

**Test.** The case `browser-8`.
