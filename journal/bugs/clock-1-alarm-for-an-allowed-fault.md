# clock-1: a wrong clock raised an alarm

**How it showed.** The outside check skews clocks, and ends by asking for the alarms. At `67ec06dc` it failed on the new alarm for a wrong clock, in every run in which one was still listed. Each such alarm was true to the minute.

**Cause.** Promise 27 says that no fault raises an alarm, and a wrong clock is in the fault model. An alarm is for something that the store cannot put right, and it counts towards the alerts.

**Fix.** Wrong clocks are listed as `warnings`, beside the alarms and outside their count. The other choice was to teach the check the new alarm, which would have loosened a fault test.

**Test.** `wrong_clocks::a_server_names_a_device_whose_clock_is_far_off_until_it_is_set_right`.

**The same kind, once more.** The next 20 runs had one in which `replace` rightly left a dead server heard, since another was paused, and that alarm broke the same rule. It is now a warning too. Warnings are exported with the alarms, so it still pages.
