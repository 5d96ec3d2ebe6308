# recheck-2: refunds overtook their sales, and old devices lost groups in silence

Five faults of [the one way to start over](../decisions/one-way-to-start-over.md).

- **A device that offered over 16 MB again did not wait for causes.** It is shown no cut then, and dropped the answers to its reads with the cuts. It now counts those cuts as applied, and takes its own answers.
- **The 20 seconds ran while a device uploaded its own earlier groups,** so a long backlog used them up before the refund's turn. Each receipt now starts them again.
- **Kept groups made room only when a cut came.** An offline till whose disk filled would have refused sales while it kept groups that it could drop. It now looks every second.
- **A device of format 33 dropped its delivered groups at a restore, with no alarm.** No server can tell whether the backup had them, so `LostHistory` names each such device that had been shown a cut, unless the restore went back. A device that first calls a server which no longer hosts its home hears of the restore before it greets, and is not named.
- **An honest restore paged.** A resale may come back before its refund, and its seat is then out twice for a moment. The counter still counts that, since the books were so. The alert `DoubleSpend` now keeps quiet while a fresh audit finds none, and `BooksAreWrong` waits five minutes. With `promtool`, a double spend that lasts one scrape fired both before and neither now, and a lasting one fires both.

**Tests.** The last three of the device's scripted `starting_over`, and `starting_over::a_device_of_format_33_cannot_bring_its_groups_back_so_an_alarm_names_it_unless_the_cluster_went_back`.

**Guessed wrong.** That a made-up sale with its refund raised no alarm, if its till had no seals. The audit does name it. `LostHistory` for every sale without a seal was tried first, and also named an honest till of format 33.
