# The journal

One file for each key decision, written when it was made: the problem, the options with their numbers, the choice, and what we got wrong.
Figures here are of their day. Current ones are in [docs/benchmarks.md](../docs/benchmarks.md).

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

## Bugs

A review of `9136af7` found about a hundred, and attacks on their fixes found more. Each has a file: how it showed, its cause, its fix, and its test.
Those that are still open are in [the README](../README.md#known-bugs). See also [what the fixes cost](runs/cost-of-the-fixes.md), and [what servers refuse](decisions/what-servers-refuse.md).

- again: [1](bugs/again-1-lazy-edits.md), [2](bugs/again-2-loan-later-than-head.md), [3](bugs/again-3-force-keeps-a-peer.md), [4](bugs/again-4-second-salvage-count.md), [5](bugs/again-5-reads-over-their-share.md)
- again4: [1](bugs/again4-1-feed-open-to-others.md)
- answers: [1](bugs/answers-1-long-reads.md), [2](bugs/answers-2-patient-customer.md), [3](bugs/answers-3-closures-that-have-not-run.md), [4](bugs/answers-4-refund-on-many-days.md), [5](bugs/answers-5-rush-at-a-stock-scope.md), [6](bugs/answers-6-basket-in-several-turns.md)
- audit: [1](bugs/audit-1-first-read.md), [2](bugs/audit-2-killed-in-a-sync.md), [3](bugs/audit-3-unsaved-in-a-copy.md)
- basket: [1](bugs/basket-1-lapsed-demand-keeps-its-share.md)
- blind: [1](bugs/blind-1-basket-above-the-rate.md), [2](bugs/blind-2-pending-sales-at-the-limit.md), [3](bugs/blind-3-shift-forgets-other-sites.md), [4](bugs/blind-4-put-off-claim-blocks-its-retries.md)
- bounds: [1](bugs/bounds-1-fingerprints.md), [2](bugs/bounds-2-notes.md), [3](bugs/bounds-3-absent-member.md), [4](bugs/bounds-4-repeated-refunds.md), [5](bugs/bounds-5-wide-salt.md), [6](bugs/bounds-6-pending-row.md)
- churn: [1](bugs/churn-1-demand-outlives-restart.md), [2](bugs/churn-2-unlimited-line-shown-as-none.md)
- copies: [1](bugs/copies-1-requeued-in-memory.md), [2](bugs/copies-2-false-too-many.md), [3](bugs/copies-3-hold-gives-back-its-own-grant.md), [4](bugs/copies-4-key-in-one-record.md)
- cuts: [1](bugs/cuts-1-endless-pass.md), [2](bugs/cuts-2-chasing-pieces.md), [3](bugs/cuts-3-unread-rows.md), [4](bugs/cuts-4-hidden-versions.md), [5](bugs/cuts-5-capped-lane.md), [6](bugs/cuts-6-piece-over-a-frame.md), [7](bugs/cuts-7-held-cuts-evicted.md), [8](bugs/cuts-8-large-reads-unpaid.md), [9](bugs/cuts-9-made-up-loans.md), [10](bugs/cuts-10-layers-pile-up.md), [11](bugs/cuts-11-dearest-removal.md)
- deletions: [1](bugs/deletions-1-edited-file.md), [2](bugs/deletions-2-overlapping-backups.md), [3](bugs/deletions-3-restored-directory.md), [4](bugs/deletions-4-last-host.md)
- device: [1](bugs/device-1-seventeenth-creation.md), [2](bugs/device-2-scattered-seat-maps.md), [3](bugs/device-3-lost-page.md), [4](bugs/device-4-silent-loss.md), [5](bugs/device-5-stale-store.md), [6](bugs/device-6-empty-database.md), [7](bugs/device-7-torn-witness.md), [8](bugs/device-8-shared-witness.md), [9](bugs/device-9-counted-twice.md), [10](bugs/device-10-half-a-group.md), [11](bugs/device-11-early-version.md), [12](bugs/device-12-slow-link.md), [13](bugs/device-13-notes-times-namesakes.md), [14](bugs/device-14-salvaged-shift.md), [15](bugs/device-15-salvaged-forger.md), [16](bugs/device-16-move-on-a-full-disk.md), [17](bugs/device-17-pending-after-narrowing.md)
- disk: [1](bugs/disk-1-neither-opens-nor-is-salvaged.md), [2](bugs/disk-2-cut-waits-for-a-covered-group.md), [3](bugs/disk-3-spare-key-open-to-others.md), [4](bugs/disk-4-given-up-only-in-memory.md)
- escrow: [1](bugs/escrow-1-scattered-frozen-units.md), [2](bugs/escrow-2-honest-till-accused.md), [3](bugs/escrow-3-lost-grant-that-is-then-made.md), [4](bugs/escrow-4-seam-waits-for-a-force.md)
- famine: [1](bugs/famine-1-doomed-sales-queue.md)
- forcing: [1](bugs/forcing-1-hasty-pruning-alarm.md), [2](bugs/forcing-2-replaced-proposal.md), [3](bugs/forcing-3-takeover-alarm.md), [4](bugs/forcing-4-emptied-disk-vouched-for.md)
- foreign: [1](bugs/foreign-1-request-after-a-sleep.md), [2](bugs/foreign-2-gateway-gives-up-a-page.md), [3](bugs/foreign-3-operator-on-a-thin-link.md), [4](bugs/foreign-4-read-outlasts-its-cut.md), [5](bugs/foreign-5-move-on-a-thin-link.md)
- fresh: [1](bugs/fresh-1-restarted-host-keeps-a-forgery.md), [2](bugs/fresh-2-word-stops-at-the-root.md), [3](bugs/fresh-3-late-refusal-ends-the-count.md), [4](bugs/fresh-4-salvage-drops-later-covered-groups.md), [5](bugs/fresh-5-sale-on-trust-fires-no-alert.md)
- gate4: [1](bugs/gate4-1-waits-for-a-host-of-long-ago.md)
- guards: [1](bugs/guards-1-last-units-of-a-slice.md), [2](bugs/guards-2-a-loosened-scene.md), [3](bugs/guards-3-far-supplier.md), [4](bugs/guards-4-false-sold-out.md), [5](bugs/guards-5-seeds-that-turn-work-away.md), [6](bugs/guards-6-missed-flip.md)
- hostile: [1](bugs/hostile-1-lone-hand-back.md), [2](bugs/hostile-2-shut-out-too-soon.md), [3](bugs/hostile-3-off-sale-unnoticed.md), [4](bugs/hostile-4-greetings-without-end.md), [5](bugs/hostile-5-sold-to-nobody.md)
- keeping: [1](bugs/keeping-1-mutual-drop.md), [2](bugs/keeping-2-old-rows-seam.md), [3](bugs/keeping-3-init-over-identities.md), [4](bugs/keeping-4-old-lender.md), [5](bugs/keeping-5-founders-never-met.md), [6](bugs/keeping-6-lone-file.md)
- kept: [1](bugs/kept-1-copies-keep-their-room.md), [2](bugs/kept-2-batches-put-the-lull-off.md)
- keyed: [1](bugs/keyed-1-unbounded-check.md), [2](bugs/keyed-2-dear-acceptance.md), [3](bugs/keyed-3-claim-reads-made-up-rights.md)
- keys: [1](bugs/keys-1-gateway-rolled-back-in-place.md), [2](bugs/keys-2-answer-on-no-server-in-reach.md), [3](bugs/keys-3-one-stolen-key-poses-as-a-server.md), [4](bugs/keys-4-lost-orders-outrun.md), [5](bugs/keys-5-restore-ignores-lost-orders.md), [6](bugs/keys-6-discard-repeated-unseen.md)
- labels: [1](bugs/labels-1-late-sales-held-up.md), [2](bugs/labels-2-honest-sales-dropped.md), [3](bugs/labels-3-refunds-of-an-item-to-come.md), [4](bugs/labels-4-lost-seats-and-a-force.md), [5](bugs/labels-5-refunds-kept-by-the-other-epoch.md), [6](bugs/labels-6-made-up-sale-and-refund.md), [7](bugs/labels-7-counted-item-with-seats.md)
- last: [1](bugs/last-1-digests-made-equal.md), [2](bugs/last-2-scattered-by-twins.md)
- late: [1](bugs/late-1-postponed-sale-freezes-a-seat.md), [2](bugs/late-2-large-sales-read-again.md), [3](bugs/late-3-postponed-sale-after-an-election.md)
- limits: [1](bugs/limits-1-refund-without-its-sale.md), [2](bugs/limits-2-pending-declined-unread.md), [3](bugs/limits-3-gateway-sells-again.md), [4](bugs/limits-4-damaged-logs.md), [5](bugs/limits-5-own-row-replaced.md), [6](bugs/limits-6-scattered-refunds.md), [7](bugs/limits-7-overlong-log.md), [8](bugs/limits-8-late-addition-twice.md), [9](bugs/limits-9-lone-founder.md), [10](bugs/limits-10-declined-on-one-hosts-word.md), [13](bugs/limits-13-lone-server.md), [14](bugs/limits-14-sizes.md), [15](bugs/limits-15-no-upgrade.md), [16](bugs/limits-16-one-device-delays-others.md), [17](bugs/limits-17-marks-and-lanes.md), [18](bugs/limits-18-honest-till-used-twice.md), [19](bugs/limits-19-shared-tag.md)
- lostcut: [1](bugs/lostcut-1-unchecked-versions.md), [2](bugs/lostcut-2-lost-grant.md), [3](bugs/lostcut-3-lost-topology.md), [4](bugs/lostcut-4-sold-in-a-lost-cut.md), [5](bugs/lostcut-5-removal-before-its-version.md), [6](bugs/lostcut-6-frozen-units-freed.md), [7](bugs/lostcut-7-early-refund-on-a-lost-grant.md)
- moved: [1](bugs/moved-1-doubted-seat-back-on-sale.md), [2](bugs/moved-2-stand-ins-for-dear-groups.md)
- numbers: [1](bugs/numbers-1-withdrawn-place.md), [2](bugs/numbers-2-whole-item-frozen.md)
- opened: [1](bugs/opened-1-cut-shown-while-the-witness-fails.md), [2](bugs/opened-2-noted-before-witnessed.md)
- ops: [1](bugs/ops-1-rollback-locks-operator-out.md), [2](bugs/ops-2-ready-without-its-sites.md), [3](bugs/ops-3-backup-forgets-removed-servers.md), [4](bugs/ops-4-second-restore-loses-rulings.md), [5](bugs/ops-5-restore-keeps-discard-without-accept.md), [6](bugs/ops-6-home-left-out.md), [7](bugs/ops-7-cancelled-drain.md), [8](bugs/ops-8-interrupted-force.md), [9](bugs/ops-9-release-at-two-hosts.md)
- orders: [1](bugs/orders-1-release-and-hand-back.md), [2](bugs/orders-2-revoked-again.md)
- pages: [1](bugs/pages-1-keys-sent-with-every-page.md)
- party: [1](bugs/party-1-claims-too-large.md), [2](bugs/party-2-claim-holds-up-a-server.md)
- patient: [1](bugs/patient-1-move-amid-news.md)
- probe: [1](bugs/probe-1-loans-that-take-turns.md), [2](bugs/probe-2-host-stops-serving.md), [3](bugs/probe-3-counted-sale-takes-a-seat.md)
- promises: [1](bugs/promises-1-force-forgets-a-decision.md), [2](bugs/promises-2-own-top-up.md), [3](bugs/promises-3-retry-told-of-no-sale.md), [4](bugs/promises-4-receipt-before-answer.md), [5](bugs/promises-5-repaired-without-a-vote.md), [6](bugs/promises-6-import-after-restock.md), [7](bugs/promises-7-gathering-ends-too-soon.md), [8](bugs/promises-8-force-beside-a-takeover.md), [9](bugs/promises-9-shown-before-saved.md)
- recovery: [1](bugs/recovery-1-death-in-a-handover.md), [2](bugs/recovery-2-scope-added-after-a-restore.md), [3](bugs/recovery-3-forced-keeper-sells-twice.md), [4](bugs/recovery-4-forced-keeper-leaks.md), [5](bugs/recovery-5-incarnation-guessed.md), [6](bugs/recovery-6-late-sale-not-counted.md), [7](bugs/recovery-7-lost-revocations.md), [8](bugs/recovery-8-lost-cut.md), [9](bugs/recovery-9-parted-root.md), [10](bugs/recovery-10-full-log.md), [11](bugs/recovery-11-force-locked-out.md), [12](bugs/recovery-12-false-success.md), [13](bugs/recovery-13-false-alarm-in-a-restore.md), [14](bugs/recovery-14-removed-server.md)
- reread: [1](bugs/reread-1-waiting-steps-multiply.md)
- restoring: [1](bugs/restoring-1-recall-hides-retirement.md), [2](bugs/restoring-2-late-sales-in-two-epochs.md), [3](bugs/restoring-3-late-sale-on-a-hidden-loan.md), [4](bugs/restoring-4-refund-before-its-late-sale.md), [5](bugs/restoring-5-seats-moved-after-two-forces.md), [6](bugs/restoring-6-twice-out-unit-leaks.md)
- rests: [1](bugs/rests-1-seats-added-again-after-a-lost-cut.md), [2](bugs/rests-2-salvage-drops-later-runs.md), [3](bugs/rests-3-refused-copies.md), [4](bugs/rests-4-accepted-sale-not-counted.md), [5](bugs/rests-5-salvaged-sale-in-quarantine.md)
- room: [1](bugs/room-1-sale-just-after-a-creation.md)
- seats: [1](bugs/seats-1-new-seats-frozen-unnoticed.md), [2](bugs/seats-2-stand-ins-for-made-up-rights.md)
- second: [1](bugs/second-1-forgery-under-load.md), [2](bugs/second-2-raw-json-and-dates.md), [3](bugs/second-3-held-seats-counted-ahead.md), [4](bugs/second-4-show-sees-lost-orders.md)
- security: [1](bugs/security-1-quarantine-freeze.md), [2](bugs/security-2-orders-exhaust-memory.md), [3](bugs/security-3-spent-on-nothing.md), [4](bugs/security-4-forgotten-forgery.md), [5](bugs/security-5-equal-digests.md), [6](bugs/security-6-pinned-watches.md), [7](bugs/security-7-outrun-audit.md), [8](bugs/security-8-empty-groups.md), [9](bugs/security-9-last-word-scan.md), [10](bugs/security-10-ways-round-limits.md), [11](bugs/security-11-removed-server.md)
- seeds: [1](bugs/seeds-1-endless-elections.md), [2](bugs/seeds-2-far-read.md), [3](bugs/seeds-3-slow-grants.md), [4](bugs/seeds-4-accept-again.md), [5](bugs/seeds-5-empty-backup.md), [6](bugs/seeds-6-many-runs.md), [7](bugs/seeds-7-voters-wait.md)
- server: [1](bugs/server-1-blocked-log.md), [2](bugs/server-2-unwritable-log.md), [3](bugs/server-3-slow-rebuild.md), [4](bugs/server-4-thin-link.md), [5](bugs/server-5-pruning-freeze.md), [6](bugs/server-6-pinned-floor.md), [7](bugs/server-7-thin-uplink.md), [8](bugs/server-8-deaf-below-the-floor.md)
- shown: [1](bugs/shown-1-lost-note.md), [2](bugs/shown-2-stand-ins-unbounded.md), [3](bugs/shown-3-scrub-and-cache.md), [4](bugs/shown-4-view-goes-back.md), [5](bugs/shown-5-torn-fetch.md), [6](bugs/shown-6-query-overtaken.md), [7](bugs/shown-7-scope-added-twice.md), [8](bugs/shown-8-torn-stock-report.md)
- slips: [1](bugs/slips-1-put-json-nan.md), [2](bugs/slips-2-null-count.md), [3](bugs/slips-3-key-twice.md), [4](bugs/slips-4-gateway-long-reports.md), [5](bugs/slips-5-failure-before-saved.md), [6](bugs/slips-6-generator-expression.md)
- starts: [1](bugs/starts-1-second-shut-out.md), [2](bugs/starts-2-unused-census.md), [3](bugs/starts-3-order-out-of-reach.md)
- stock: [1](bugs/stock-1-pending-in-its-own-way.md), [2](bugs/stock-2-too-many-claims.md), [3](bugs/stock-3-scattered-refunds.md), [4](bugs/stock-4-withdrawal-falsely-refused.md), [5](bugs/stock-5-stale-sold-out.md), [6](bugs/stock-6-report-hides-sales.md), [7](bugs/stock-7-refund-overwrites-refund.md), [8](bugs/stock-8-recall-ends-top-ups.md), [9](bugs/stock-9-restock-reaches-no-till.md), [10](bugs/stock-10-recall-outlives-leader.md), [11](bugs/stock-11-salvaged-shift.md), [12](bugs/stock-12-pending-keeps-seats.md), [13](bugs/stock-13-refused-hold-kept.md), [14](bugs/stock-14-hold-refused-for-ever.md), [15](bugs/stock-15-given-back-for-good.md), [16](bugs/stock-16-scattered-right.md), [17](bugs/stock-17-sold-out-with-units-left.md), [18](bugs/stock-18-refund-of-unknown-scope.md), [19](bugs/stock-19-declined-for-a-silent-site.md), [20](bugs/stock-20-replaced-leader-says-sold-out.md), [21](bugs/stock-21-pending-sale-against-top-ups.md), [22](bugs/stock-22-refused-for-its-own-claim.md), [23](bugs/stock-23-frozen-although-sold.md)
- stranded: [1](bugs/stranded-1-honest-till-spent-twice.md), [2](bugs/stranded-2-salvage-forgets-a-shown-cut.md)
- struck: [1](bugs/struck-1-copy-amid-other-bulk.md)
- taps: [1](bugs/taps-1-each-repeat-waits-again.md)
- thief: [1](bugs/thief-1-unbounded-notes.md), [2](bugs/thief-2-ticket-on-a-hand-back.md), [3](bugs/thief-3-use-before-its-grant.md)
- thin: [1](bugs/thin-1-backup-and-status.md), [2](bugs/thin-2-repeats-fill-the-link.md), [3](bugs/thin-3-page-between-servers.md)
- third: [1](bugs/third-1-told-before-its-sync.md), [2](bugs/third-2-stuck-at-a-slow-slice.md), [3](bugs/third-3-refund-lost-to-a-hand-back.md)
- tickets: [1](bugs/tickets-1-gate-after-a-restore.md), [2](bugs/tickets-2-numbers-changed.md), [3](bugs/tickets-3-async-closure.md), [4](bugs/tickets-4-events-dropped.md), [5](bugs/tickets-5-stale-takings.md), [6](bugs/tickets-6-partition-blames-a-till.md), [7](bugs/tickets-7-python-aborts-at-exit.md), [8](bugs/tickets-8-upgrade-charged-twice.md), [9](bugs/tickets-9-empty-list-refunds-all.md), [10](bugs/tickets-10-receipt-before-answer.md), [11](bugs/tickets-11-stream-reports-a-loss.md), [12](bugs/tickets-12-gateways-share-keys.md), [13](bugs/tickets-13-stock-routes-and-keys.md), [14](bugs/tickets-14-large-refund.md), [15](bugs/tickets-15-nan-sells-one.md), [16](bugs/tickets-16-note-taken-for-a-sale.md), [17](bugs/tickets-17-restored-till-says-declined.md), [18](bugs/tickets-18-booked-to-another-till.md), [19](bugs/tickets-19-leak-in-flight.md)
- till: [1](bugs/till-1-log-open-to-others.md)
- together: [1](bugs/together-1-planted-notes.md)
- trade: [1](bugs/trade-1-lines-in-each-others-way.md), [2](bugs/trade-2-held-neighbours.md), [3](bugs/trade-3-new-item-unavailable.md), [4](bugs/trade-4-prompt-hides-refunds.md)
- true: [1](bugs/true-1-release-that-left-units-frozen.md), [2](bugs/true-2-prompt-escapes-its-own-line.md)
- trust: [1](bugs/trust-1-short-prefix.md), [2](bugs/trust-2-made-up-date.md), [3](bugs/trust-3-badges-on-a-servers-word.md), [4](bugs/trust-4-borrowed-edition.md), [5](bugs/trust-5-second-enrolment.md), [6](bugs/trust-6-widened-role.md), [7](bugs/trust-7-force-loses-shut-out.md), [8](bugs/trust-8-roll-as-json.md)
- turns: [1](bugs/turns-1-thin-downlink.md), [2](bugs/turns-2-layers-during-a-filing.md), [3](bugs/turns-3-force-loses-a-drain.md), [4](bugs/turns-4-another-clusters-data.md), [5](bugs/turns-5-tasks-that-die-unseen.md), [6](bugs/turns-6-boxed-nan-from-to-json.md)
- twice: [1](bugs/twice-1-seat-added-again.md), [2](bugs/twice-2-copy-from-the-middle-of-a-sale.md), [3](bugs/twice-3-insisting-turn-too-short.md)
- uncovered: [1](bugs/uncovered-1-newer-file.md), [2](bugs/uncovered-2-uplink-returns.md), [3](bugs/uncovered-3-stand-in-hides-quarantine.md), [4](bugs/uncovered-4-quarantine-across-restore.md), [5](bugs/uncovered-5-salvage-in-partition.md), [6](bugs/uncovered-6-edition-after-restore.md), [7](bugs/uncovered-7-asking-the-way.md), [8](bugs/uncovered-8-barred-many-runs.md), [9](bugs/uncovered-9-slow-clock.md)
- unfounded: [1](bugs/unfounded-1-garbled-tails-add-up.md)
- unread: [1](bugs/unread-1-seam-log-pinned.md), [2](bugs/unread-2-lost-pull-amid-a-copy.md), [3](bugs/unread-3-garbled-tail-erases-the-starts.md), [4](bugs/unread-4-copy-from-a-deaf-source.md)
- uploads: [1](bugs/uploads-1-lost-edition.md), [2](bugs/uploads-2-mixed-editions.md), [3](bugs/uploads-3-dear-groups.md), [4](bugs/uploads-4-salvage-and-lost-cut.md), [5](bugs/uploads-5-quarantine-unseen.md), [6](bugs/uploads-6-late-stand-in.md), [7](bugs/uploads-7-only-in-the-log.md), [8](bugs/uploads-8-half-copied-log.md), [9](bugs/uploads-9-damaged-format.md), [10](bugs/uploads-10-scratch-fills-the-disk.md), [11](bugs/uploads-11-shift-of-seat-maps.md), [12](bugs/uploads-12-edition-lost-twice.md)
- versions: [1](bugs/versions-1-alarm-lost-in-a-restart.md), [2](bugs/versions-2-metadata-command.md)
- voters: [1](bugs/voters-1-slow-last-units.md), [2](bugs/voters-2-withdrawn-and-sold.md)
- waiting: [1](bugs/waiting-1-audit-of-a-whole-map.md), [2](bugs/waiting-2-sales-past-the-bound.md), [3](bugs/waiting-3-moved-seats-booked-slowly.md), [4](bugs/waiting-4-made-up-single-sales.md), [5](bugs/waiting-5-alarm-names-no-seat.md)
- writeoff: [1](bugs/writeoff-1-stale-digest.md), [2](bugs/writeoff-2-made-up-right-written-off.md), [3](bugs/writeoff-3-written-off-once.md), [4](bugs/writeoff-4-restore-sells-every-unit.md)
