# The journal

One file for each key decision, written when it was made: the problem, the options with their numbers, the choice, and what we got wrong.
Figures here are of their day. Current ones are in [docs/benchmarks.md](../docs/benchmarks.md).

**The causal store**

- [Causal metadata that does not grow with writers](causal-metadata.md)
- [A register in which the later write wins](later-write-wins.md)
- [Catching a device up](catching-up-a-device.md)
- [The server's storage engine](server-storage.md)
- [The device's database, and who waits for it](device-storage.md)
- [The device's view: folded edits over layered shapes](device-view.md)
- [When a device leaves its server](device-failover.md)
- [Secondary indexes](local-indexes.md)
- [One name for two groups](forged-dots.md)
- [A tampered till, and the rights that it can lie about](a-tampered-till.md)
- [Releasing stranded and frozen units](releasing-units.md)
- [Idempotent changes of stock](idempotent-stock.md)
- [A recall too large to commit, and two answers that came too soon](seam-limits.md)
- [Identity: who may connect, and as whom](identity.md)

**The seam and the sale**

- [The seam has no state of its own](seam-without-state.md)
- [The restart rule](restart-rule.md)
- [Vouching for a disk](vouching.md)
- [The grant policy](grant-policy.md)
- [Dealing the root's stock out to sites](dealing-stock.md)
- [Saying "sold out" of a best-seller, truthfully](selling-out.md)
- [Three answers, given at once](three-answers.md)
- [Rationing the root's stock to the end, and how much offline fill can be had](rations.md)
- [Levels: one rule shares stock among tills and sites](levels.md)
- [Stock scopes: the tour's items leave the root](stock-scopes.md)
- [The last units, traced one by one](last-units.md)
- [A decision's size follows what it changes](size-of-a-decision.md)
- [Claims that outlive their customers](claims-that-outlive.md)
- [Telling a restart from a restore](device-witness.md)
- [Damage on a device must not read as absence](device-damage.md)
- [Every pending sale must be able to end](ending-pending-sales.md)
- [The rows of a sale](ticket-rows.md)
- [Races between refunds, upgrades and scans](ticket-races.md)
- [Names with stamps, and a ledger that is the cash](ticket-stamps.md)
- [A detached read that has the device's own edits](own-edits-in-detached-reads.md)

**Real machines**

- [Forgetting, and coming back from below the floor](floor-and-rebuild.md)
- [Retiring rights](retiring-rights.md)
- [Retiring dead lanes, and why we took it out again](retiring-lanes.md)
- [Changing the cluster while it sells](changing-the-cluster.md)
- [Forcing a site whose old voters are still at work](forcing-a-site.md)
- [One floor, by a majority of all members](one-floor.md)
- [After a disk error, start afresh in the same process](disk-errors.md)
- [A bad bit in every log](damaged-logs.md)
- [Backup at one cut, and a restore that sells nothing twice](backup-and-restore.md)
- [When every machine is slow](slow-everywhere.md)

**Knowing that it is right**

- [The simulator: how it knows what a view shows, and what it found](simulator.md)
- [Fail points and scenes, in place of mutants and kept seeds](fail-points.md)
- [A crate for each of the server's parts](server-crates.md)
- [Scripts that print their messages, and assertions that nobody outside can trip](traces-and-invariants.md)
- [A seam row that makes no sense](unsound-rows.md)
- [Judging a record](judging-a-record.md)
- [The lab's network, and many hosts](lab-network.md)
- [What the first full-size runs showed](lab-first-runs.md)
- [Shelves, and figures that refusing cannot improve](shelves-and-due-customers.md)
- [Changes that made a check easier to pass](changes-taken-back.md)
- [An hour of random faults](random-faults.md)
- [One audit, and few ways to start a cluster](one-audit.md)
- [The audit's runs](audit-runs.md)
- [Faults in pairs: three planted bugs that the lab missed](double-faults.md)
- [A verdict at full size](verdict-at-full-size.md)

**Speed**

- [Telling the store from the machine](store-or-machine.md)
- [What a device costs](cost-of-a-device.md)
- [One sync for a sale](one-sync-for-a-sale.md)
- [A thousand devices fail over at once](failing-over-together.md)
- [A busy server, and how it stayed busy](a-busy-server.md)
- [A rush on one machine](a-rush-on-one-machine.md)
- [What a sale costs a server](server-cost.md)
- [The server's parts, and their threads](parts-and-threads.md)
- [A hot site: the cost of each sale](a-hot-site.md)
- [Comparing with PostgreSQL](comparing-with-postgres.md)
- [Bodies to hosts only](bodies-to-hosts.md)
- [A returning backlog, and the gates behind it](backlog-at-the-gates.md)
- [Bulk work only by credit](bulk-by-credit.md)
- [Shortest first, by the pressure on live work](shortest-first.md)
- [A server must catch up faster than the fleet writes](catching-up-with-the-flood.md)
- [The first run at full size](full-size.md)
- [Full size, to a verdict](full-size-again.md)
- [Half-way through the redesigns, nothing was faster](half-way-figures.md)
- [The sell-out at full size, twice](sellout-at-full-size.md)

**For others to use**

- [Transactions from Python and Kotlin](foreign-closures.md)
- [A gateway that adds no promises of its own](gateway.md)
- [The console asks, and keeps no books](console.md)
- [Takings and tap to gate, with no trusted clock](console-charts.md)
- [Permissions, for devices that were offline when the rules changed](permissions.md)
- [Roles that create and cannot erase](create-only-roles.md)
- [Idle sockets, and who leaves a full lobby](idle-sockets.md)
- [Rows that devices make large](large-rows.md)
- [A budget for each device](device-budgets.md)
- [One format number, and golden files that guard it](formats.md)
- [Checking dependencies](dependencies.md)
- [Signed tickets, places and takings](signed-tickets.md)
- [One lead host for a site, and one rule for health](lead-host.md)
- [A late leader, and a host of last resort](late-leaders.md)
- [One beat, and no waiting for far batches](one-beat.md)
- [Waking only for what a customer waits for](waking.md)
- [Servers that waited for a core while they had one](real-time.md)
- [The TypeScript SDK stands on the JSON requests](typescript-sdk.md)
- [What one device could still do](second-attack.md)
- [An audit of the tickets against the rights](ticket-audit.md)
- [A second attack: work that no budget saw, and ways round the audit](second-attack.md)
