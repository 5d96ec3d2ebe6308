# Runs

`scripts/journal-index` writes this list.

- [A bad day at full size](a-bad-day.md)
- [A check of every promise at 7332fcb6, after the redesigns](a-check-after-the-redesigns.md)
- [A check of every promise at 635fd0bc, after the season](a-check-after-the-season.md)
- [A check of every promise at 7ae7b907, on a crowded machine](a-check-before-the-redesigns.md)
- [A check of the promises at c36a108c, with far hosts and leases](a-check-of-far-hosts-and-leases.md)
- [A check of the promises at 9ff6fb0d, with payments, SQL and lost regions](a-check-of-payments-sql-and-lost-regions.md)
- [A check of the last fixes, from 05bf0ab9 to ea26dad6](a-check-of-the-last-fixes.md)
- [A check of every promise at 22ab91a1, and of the season's features](a-check-of-the-season.md)
- [A check of the promises, with regions and restores brought into the audit](a-check-with-disasters-in-the-audit.md)
- [A rush on one machine](a-rush-on-one-machine.md)
- [A season's operations](a-seasons-operations.md)
- [A second reading of the changes from 70cd9337 to eca74c4c](a-second-reading-of-format-36.md)
- [A second reading of the changes from a24aabcb to eb09ea71](a-second-reading-of-the-fixes-for-0.4.0.md)
- [Against the first version, and against PostgreSQL](against-the-first-version.md)
- [Against release 0.1.0](against-the-release.md)
- [Gates and the box office, tried as a festival would use them](attacking-hints-and-the-box-office.md)
- [Attacking the recovery design on paper](attacking-the-recovery-design.md)
- [Attacking the rings, and syncing only for a reason](attacking-the-rings.md)
- [The audit's runs](audit-runs.md)
- [The baseline: 0.1.0 on own disks](baseline-on-own-disks.md)
- [Benchmarks up to 0.1.0](benchmarks-before-0.1.0.md)
- [Benchmarks before the final build](benchmarks-before-the-final-build.md)
- [Trying to break the fixes to devices, gates, gateways and the operator's tools](breaking-the-clients-fixes.md)
- [A test of the fixes to give-ups, prices, gateways and the warehouse](breaking-the-give-up.md)
- [The check of the first fixes](check-of-the-first-fixes.md)
- [The check of the last fixes](check-of-the-last-fixes.md)
- [The check after five mechanisms were taken away](check-of-the-removals.md)
- [The check of the fixes of restores, gates, tills and stock](check-of-the-second-fixes.md)
- [The check of the fixes of stalls](check-of-the-third-fixes.md)
- [The checks before 0.1.0](checks-before-0.1.0.md)
- [Comparing with PostgreSQL](comparing-with-postgres.md)
- [What a device costs](cost-of-a-device.md)
- [What all the fixes cost](cost-of-all-the-fixes.md)
- [What the first fixes cost](cost-of-the-first-fixes.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [What the upgrades, the seals and the safe defaults cost](cost-of-the-safe-defaults.md)
- [What the fixes of restores, gates, tills and stock cost](cost-of-the-second-fixes.md)
- [What the third fixes cost](cost-of-the-third-fixes.md)
- [Dark gates, before handhelds can hear each other](dark-gates-baseline.md)
- [Every command, at a usual size and at ten times that](every-command.md)
- [Where the promises had exceptions, at `9136af7` and at 0.1.0](exceptions-at-0.1.0.md)
- [The first check after 0.1.0](first-check-after-0.1.0.md)
- [Format 36 against format 35, on one machine](format-36-against-35.md)
- [Full size, after the work on its limits](full-size-after-the-limits-work.md)
- [Full size, to a verdict](full-size-again.md)
- [Full size at 0.5.0, before the work on its limits](full-size-at-0.5.0.md)
- [Full size, on own disks](full-size-on-own-disks.md)
- [The first run at full size](full-size.md)
- [Fuzzing before 0.1.0](fuzzing-before-0.1.0.md)
- [Half-way through the redesigns, nothing was faster](half-way-figures.md)
- [A second test of the keepers and the census](keepers-and-census-second-test.md)
- [What the first full-size runs showed](lab-first-runs.md)
- [Whole workloads on one real disk](one-real-disk.md)
- [The bugs that were open at 0.1.0](open-at-0.1.0.md)
- [Promises and their outside checks](promises-and-their-outside-checks.md)
- [An hour of random faults](random-faults.md)
- [The second check after 0.1.0](second-check-after-0.1.0.md)
- [A second reading of the fault tests that were changed](second-reading-of-changed-tests.md)
- [The sell-out at full size, twice](sellout-at-full-size.md)
- [What a sale costs a server](server-cost.md)
- [Starved gates, and founders that stutter](starved-gates-and-stuttering-founders.md)
- [Tests that changed with the removals](tests-that-changed-with-the-removals.md)
- [The check of the work on speed](the-check-of-the-speed-work.md)
- [The final build, against format 35, Turso and PouchDB](the-final-build-and-its-peers.md)
- [The first check of 0.5.0](the-first-check-of-0.5.0.md)
- [The last check of 0.4.0](the-last-check-of-0.4.0.md)
- [A check of every promise at 149ab285](the-last-check.md)
- [The limits on one machine](the-limits-on-one-machine.md)
- [The peak after the speed work](the-peak-after-the-speed-work.md)
- [The peak, and a region that is away, with chains](the-peak-and-a-region-with-chains.md)
- [The peak, and three seeds with a region down](the-peak-and-three-owed-seeds.md)
- [Where the root's report, and the bytes between servers, go](the-roots-report-and-the-links.md)
- [The wait for rights, and the refusals](the-wait-for-rights.md)
- [A verdict at full size](verdict-at-full-size.md)
- [What a rush costs others](what-a-rush-costs.md)
- [Where the features of format 36 meet restores, erasures and upgrades](where-features-meet.md)
- [Where the time goes at full size](where-the-time-goes.md)
