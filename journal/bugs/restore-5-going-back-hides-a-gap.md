# restore-5: after going back, a till no longer kept what the backup had

**Found by** the test pass on backups and archives.

**How it showed.** Friday's backup was restored with `--go-back`, and later Thursday's without. Friday's sales were gone, with no alarm.

**Cause.** `GoBack` did not say where the backup ended, so the device gave up all that it kept, and its note of what it had dropped.

**Fix.** From format 35, `GoBackTo` names the last group that the servers have. The device keeps all up to there, and puts stand-ins in place of the rest. Renumbering the kept groups would have rewritten them all, and a list of holes would have had to be taught to every reader of the outbox.

**What is left.** A device of format 34 still gives up all. A stand-in that ends a run is uploaded after the next restore, and first waits for every host of the home, as after a salvage. A backup that ends beyond a device's first 1,024 kept runs is found over several greetings, which no test covers.

**Tests.** The case `restore-5`, and `going_back_keeps_what_the_backup_has_and_never_offers_the_rest`.
