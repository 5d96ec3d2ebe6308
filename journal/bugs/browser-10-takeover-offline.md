# browser-10: a takeover during an outage killed the tab

**Found by** a model's test of browsers.

**How it showed.** Every call failed with "could not load seamline_bg.wasm", long after the outage.

**Cause.** A worker fetched the module only once it had the lock, and any failure to open was final.

**Fix.** A worker loads the module as it starts. After a page's first opening, a failed start is tried again unless the device itself refuses.

**Test.** The case `browser-10`.
