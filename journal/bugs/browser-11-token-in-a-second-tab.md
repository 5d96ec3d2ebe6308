# browser-11: a second tab ignored its token

**Found by** a model's test of browsers.

**How it showed.** A token for south opened the till of north, and failed every call after a takeover.

**Cause.** The token went only to the tab's own waiting worker.

**Fix.** The serving worker checks it by the rule that opening has, in `Device::check_token`. A new `web_url` in it still counts only once that tab serves.

**Test.** The case `browser-11`.
