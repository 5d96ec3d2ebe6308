# versions-1: a restart dropped the alarm for lost history

**How it showed.** Found by reading, and then in a trace. A server told a till to start over, and restarted before anybody had looked. `seamline status alarms` named nobody, although sales were lost.

**Cause.** The list was in memory. A device shows other servers that it has started over only while it has late groups to upload.

**Fix.** The server stores the list in its state, and tells the device only once a checkpoint has it. Each start raises the alarm again, and counts it. There is no command to dismiss an alarm, so a device leaves the stored list
once a server has shown it for a day on end, and the next restart then ends it as before.

**Cost.** One more key in the state. The device waits for one checkpoint more. The alarm is on one disk, and goes with that. The server's log has it too.

**Tests.** The trace `lost-history-outlasts-a-restart`, which is the scene of the fail point `restart-drops-lost-history`, and `an_alarm_is_stored_until_it_has_been_shown_for_a_day`.
