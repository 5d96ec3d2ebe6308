# uploads-5: no alarm for a sale in quarantine behind 1,024 merged runs

**How it showed.** A device had 1,025 runs in quarantine, and all but one were merged. The console and `seamline status alarms` showed nothing.

**Cause.** Since [security-1](security-1-quarantine-freeze.md) they read one page of each device's runs.

**Fix.** They go on, page by page, until one has a run of that device which is not merged. So the count in the alarm may still be too low, but the alarm is there.

**Cost.** One call for each page of merged runs, at each look. Only an operator can have those merged. An observer may now ask for pages.

**Test.** `a_run_in_quarantine_raises_the_alarm_behind_any_number_that_have_been_merged`, in [the process tests](../../testing/system/delivery.rs).
