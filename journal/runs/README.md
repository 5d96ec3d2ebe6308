# Runs

`scripts/journal-index` writes this list.

- [A rush on one machine](a-rush-on-one-machine.md)
- [The audit's runs](audit-runs.md)
- [Comparing with PostgreSQL](comparing-with-postgres.md)
- [What a device costs](cost-of-a-device.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [Full size, to a verdict](full-size-again.md)
- [The first run at full size](full-size.md)
- [Half-way through the redesigns, nothing was faster](half-way-figures.md)
- [What the first full-size runs showed](lab-first-runs.md)
- [An hour of random faults](random-faults.md)
- [The sell-out at full size, twice](sellout-at-full-size.md)
- [What a sale costs a server](server-cost.md)
- [A verdict at full size](verdict-at-full-size.md)
