# probe-2: `revoke` failed if its host had just stopped serving

**How it showed.** On processes, with one server of three paused for two seconds or cut off. `cluster revoke`, `reinstate` and `devices` now and then failed with "the server does not serve scope north: ask one of its hosts", although two hosts served.
Nothing was lost, and the command worked when it was run again.

**Cause.** A command picks a host by its overview, and then asks it. The host can stop serving before its overview says so, and the command took that refusal for final.

**Fix.** It asks again for up to 30 s, and so turns to another host. The host has done nothing about a call that it refuses so.

**Cost.** If no other host serves, the command now waits for one before it fails, as it does if none served to begin with. It still fails if its line breaks in the middle of the call.

**Test.** `revocation::a_command_about_devices_goes_on_at_another_host_if_its_own_stops_serving`. It depends on a race: without the fix it failed in four runs of four.
