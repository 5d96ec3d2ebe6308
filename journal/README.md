# The journal

One file for each key decision, written when it was made: the problem, the options with their numbers, the choice, and what we got wrong.
Figures here are of their day. Current ones are in [docs/benchmarks.md](../docs/benchmarks.md).

| folder | has |
| --- | --- |
| [decisions](decisions/README.md) | Why each part is the way that it is |
| [runs](runs/README.md) | Measurements and checks, with their commits and seeds |
| [bugs](bugs/README.md) | One file for each bug: how it showed, its cause, its fix and its test. [The README](../docs/known-issues.md) has those that are open. |

## A reading order, by topic

**The causal store**

- [Causal metadata that does not grow with writers](decisions/causal-metadata.md)
- [A register in which the later write wins](decisions/later-write-wins.md)
- [Catching a device up](decisions/catching-up-a-device.md)
- [The server's storage engine](decisions/server-storage.md)
- [The device's database, and who waits for it](decisions/device-storage.md)
- [The device's view: folded edits over layered shapes](decisions/device-view.md)
- [When a device leaves its server](decisions/device-failover.md)
- [Secondary indexes](decisions/local-indexes.md)
- [One name for two groups](decisions/forged-dots.md)
- [A tampered till, and the rights that it can lie about](decisions/a-tampered-till.md)
- [Releasing stranded and frozen units](decisions/releasing-units.md)
- [Idempotent changes of stock](decisions/idempotent-stock.md)
- [A recall too large to commit, and two answers that came too soon](decisions/seam-limits.md)
- [Identity: who may connect, and as whom](decisions/identity.md)

**The seam and the sale**

- [The seam has no state of its own](decisions/seam-without-state.md)
- [The restart rule](decisions/restart-rule.md)
- [Vouching for a disk](decisions/vouching.md)
- [The grant policy](decisions/grant-policy.md)
- [Dealing the root's stock out to sites](decisions/dealing-stock.md)
- [Saying "sold out" of a best-seller, truthfully](decisions/selling-out.md)
- [Three answers, given at once](decisions/three-answers.md)
- [Rationing the root's stock to the end, and how much offline fill can be had](decisions/rations.md)
- [Levels: one rule shares stock among tills and sites](decisions/levels.md)
- [Stock scopes: the tour's items leave the root](decisions/stock-scopes.md)
- [The last units, traced one by one](decisions/last-units.md)
- [A decision's size follows what it changes](decisions/size-of-a-decision.md)
- [Claims that outlive their customers](decisions/claims-that-outlive.md)
- [Telling a restart from a restore](decisions/device-witness.md)
- [Damage on a device must not read as absence](decisions/device-damage.md)
- [Every pending sale must be able to end](decisions/ending-pending-sales.md)
- [The rows of a sale](decisions/ticket-rows.md)
- [Races between refunds, upgrades and scans](decisions/ticket-races.md)
- [Names with stamps, and a ledger that is the cash](decisions/ticket-stamps.md)
- [A detached read that has the device's own edits](decisions/own-edits-in-detached-reads.md)

**Real machines**

- [Forgetting, and coming back from below the floor](decisions/floor-and-rebuild.md)
- [Retiring rights](decisions/retiring-rights.md)
- [Retiring dead lanes, and why we took it out again](decisions/retiring-lanes.md)
- [Changing the cluster while it sells](decisions/changing-the-cluster.md)
- [Forcing a site whose old voters are still at work](decisions/forcing-a-site.md)
- [One floor, by a majority of all members](decisions/one-floor.md)
- [After a disk error, start afresh in the same process](decisions/disk-errors.md)
- [A bad bit in every log](decisions/damaged-logs.md)
- [Backup at one cut, and a restore that sells nothing twice](decisions/backup-and-restore.md)
- [When every machine is slow](decisions/slow-everywhere.md)

**Knowing that it is right**

- [The simulator: how it knows what a view shows, and what it found](decisions/simulator.md)
- [Fail points and scenes, in place of mutants and kept seeds](decisions/fail-points.md)
- [A crate for each of the server's parts](decisions/server-crates.md)
- [Scripts that print their messages, and assertions that nobody outside can trip](decisions/traces-and-invariants.md)
- [A seam row that makes no sense](decisions/unsound-rows.md)
- [Judging a record](decisions/judging-a-record.md)
- [The lab's network, and many hosts](decisions/lab-network.md)
- [What the first full-size runs showed](runs/lab-first-runs.md)
- [Shelves, and figures that refusing cannot improve](decisions/shelves-and-due-customers.md)
- [Changes that made a check easier to pass](decisions/changes-taken-back.md)
- [An hour of random faults](runs/random-faults.md)
- [One audit, and few ways to start a cluster](decisions/one-audit.md)
- [The audit's runs](runs/audit-runs.md)
- [Faults in pairs: three planted bugs that the lab missed](decisions/double-faults.md)
- [A verdict at full size](runs/verdict-at-full-size.md)

**Speed**

- [Telling the store from the machine](decisions/store-or-machine.md)
- [What a device costs](runs/cost-of-a-device.md)
- [One sync for a sale](decisions/one-sync-for-a-sale.md)
- [A thousand devices fail over at once](decisions/failing-over-together.md)
- [A busy server, and how it stayed busy](decisions/a-busy-server.md)
- [A rush on one machine](runs/a-rush-on-one-machine.md)
- [What a sale costs a server](runs/server-cost.md)
- [The server's parts, and their threads](decisions/parts-and-threads.md)
- [A hot site: the cost of each sale](decisions/a-hot-site.md)
- [Comparing with PostgreSQL](runs/comparing-with-postgres.md)
- [Bodies to hosts only](decisions/bodies-to-hosts.md)
- [A returning backlog, and the gates behind it](decisions/backlog-at-the-gates.md)
- [Bulk work only by credit](decisions/bulk-by-credit.md)
- [Shortest first, by the pressure on live work](decisions/shortest-first.md)
- [A server must catch up faster than the fleet writes](decisions/catching-up-with-the-flood.md)
- [The first run at full size](runs/full-size.md)
- [Full size, to a verdict](runs/full-size-again.md)
- [Half-way through the redesigns, nothing was faster](runs/half-way-figures.md)
- [The sell-out at full size, twice](runs/sellout-at-full-size.md)

**For others to use**

- [Transactions from Python and Kotlin](decisions/foreign-closures.md)
- [A gateway that adds no promises of its own](decisions/gateway.md)
- [The console asks, and keeps no books](decisions/console.md)
- [Takings and tap to gate, with no trusted clock](decisions/console-charts.md)
- [Permissions, for devices that were offline when the rules changed](decisions/permissions.md)
- [Roles that create and cannot erase](decisions/create-only-roles.md)
- [Idle sockets, and who leaves a full lobby](decisions/idle-sockets.md)
- [Rows that devices make large](decisions/large-rows.md)
- [A budget for each device](decisions/device-budgets.md)
- [One format number, and golden files that guard it](decisions/formats.md)
- [Checking dependencies](decisions/dependencies.md)
- [Signed tickets, places and takings](decisions/signed-tickets.md)
- [One lead host for a site, and one rule for health](decisions/lead-host.md)
- [A late leader, and a host of last resort](decisions/late-leaders.md)
- [One beat, and no waiting for far batches](decisions/one-beat.md)
- [Waking only for what a customer waits for](decisions/waking.md)
- [Servers that waited for a core while they had one](decisions/real-time.md)
- [The TypeScript SDK stands on the JSON requests](decisions/typescript-sdk.md)
- [What one device could still do](decisions/second-attack.md)
- [An audit of the tickets against the rights](decisions/ticket-audit.md)
- [A second attack: work that no budget saw, and ways round the audit](decisions/second-attack.md)
