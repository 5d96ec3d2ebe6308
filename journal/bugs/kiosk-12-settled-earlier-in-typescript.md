# kiosk-12: `settled_earlier` never reached a TypeScript app

**Found by** the test pass over clients and connectors.

**How it showed.** An app that listened at once after a kill did not get the event.

**Cause.** It is sent as the device opens, before the app can listen.

**Fix.** The SDK keeps those events for the app's first stream.

**Test.** The case `kiosk-12`. It first killed the app some time after the sale had settled, and failed about one run in six. The SDK had then passed the event on and forgotten it, so none was owed. It now kills the app as the event arrives, which is always before that. It passed 60 runs of 60, and fails without the fix.
