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

## Bugs

A review of `9136af7` found about a hundred, and attacks on their fixes found more. Each has a file: how it showed, its cause, its fix, and its test.
Those that are still open are in [the README](../README.md#known-bugs). See also [what the fixes cost](cost-of-the-fixes.md), and [what servers refuse](what-servers-refuse.md).

- again: [1](again-1-lazy-edits.md), [2](again-2-loan-later-than-head.md), [3](again-3-force-keeps-a-peer.md), [4](again-4-second-salvage-count.md), [5](again-5-reads-over-their-share.md)
- again4: [1](again4-1-feed-open-to-others.md)
- answers: [1](answers-1-long-reads.md), [2](answers-2-patient-customer.md), [3](answers-3-closures-that-have-not-run.md), [4](answers-4-refund-on-many-days.md), [5](answers-5-rush-at-a-stock-scope.md), [6](answers-6-basket-in-several-turns.md)
- audit: [1](audit-1-first-read.md), [2](audit-2-killed-in-a-sync.md), [3](audit-3-unsaved-in-a-copy.md)
- basket: [1](basket-1-lapsed-demand-keeps-its-share.md)
- blind: [1](blind-1-basket-above-the-rate.md), [2](blind-2-pending-sales-at-the-limit.md), [3](blind-3-shift-forgets-other-sites.md), [4](blind-4-put-off-claim-blocks-its-retries.md)
- bounds: [1](bounds-1-fingerprints.md), [2](bounds-2-notes.md), [3](bounds-3-absent-member.md), [4](bounds-4-repeated-refunds.md), [5](bounds-5-wide-salt.md), [6](bounds-6-pending-row.md)
- churn: [1](churn-1-demand-outlives-restart.md), [2](churn-2-unlimited-line-shown-as-none.md)
- copies: [1](copies-1-requeued-in-memory.md), [2](copies-2-false-too-many.md), [3](copies-3-hold-gives-back-its-own-grant.md), [4](copies-4-key-in-one-record.md)
- cuts: [1](cuts-1-endless-pass.md), [2](cuts-2-chasing-pieces.md), [3](cuts-3-unread-rows.md), [4](cuts-4-hidden-versions.md), [5](cuts-5-capped-lane.md), [6](cuts-6-piece-over-a-frame.md), [7](cuts-7-held-cuts-evicted.md), [8](cuts-8-large-reads-unpaid.md), [9](cuts-9-made-up-loans.md), [10](cuts-10-layers-pile-up.md), [11](cuts-11-dearest-removal.md)
- deletions: [1](deletions-1-edited-file.md), [2](deletions-2-overlapping-backups.md), [3](deletions-3-restored-directory.md), [4](deletions-4-last-host.md)
- device: [1](device-1-seventeenth-creation.md), [2](device-2-scattered-seat-maps.md), [3](device-3-lost-page.md), [4](device-4-silent-loss.md), [5](device-5-stale-store.md), [6](device-6-empty-database.md), [7](device-7-torn-witness.md), [8](device-8-shared-witness.md), [9](device-9-counted-twice.md), [10](device-10-half-a-group.md), [11](device-11-early-version.md), [12](device-12-slow-link.md), [13](device-13-notes-times-namesakes.md), [14](device-14-salvaged-shift.md), [15](device-15-salvaged-forger.md), [16](device-16-move-on-a-full-disk.md), [17](device-17-pending-after-narrowing.md)
- disk: [1](disk-1-neither-opens-nor-is-salvaged.md), [2](disk-2-cut-waits-for-a-covered-group.md), [3](disk-3-spare-key-open-to-others.md), [4](disk-4-given-up-only-in-memory.md)
- escrow: [1](escrow-1-scattered-frozen-units.md), [2](escrow-2-honest-till-accused.md), [3](escrow-3-lost-grant-that-is-then-made.md), [4](escrow-4-seam-waits-for-a-force.md)
- famine: [1](famine-1-doomed-sales-queue.md)
- forcing: [1](forcing-1-hasty-pruning-alarm.md), [2](forcing-2-replaced-proposal.md), [3](forcing-3-takeover-alarm.md), [4](forcing-4-emptied-disk-vouched-for.md)
- foreign: [1](foreign-1-request-after-a-sleep.md), [2](foreign-2-gateway-gives-up-a-page.md), [3](foreign-3-operator-on-a-thin-link.md), [4](foreign-4-read-outlasts-its-cut.md), [5](foreign-5-move-on-a-thin-link.md)
- fresh: [1](fresh-1-restarted-host-keeps-a-forgery.md), [2](fresh-2-word-stops-at-the-root.md), [3](fresh-3-late-refusal-ends-the-count.md), [4](fresh-4-salvage-drops-later-covered-groups.md), [5](fresh-5-sale-on-trust-fires-no-alert.md)
- gate4: [1](gate4-1-waits-for-a-host-of-long-ago.md)
- guards: [1](guards-1-last-units-of-a-slice.md), [2](guards-2-a-loosened-scene.md), [3](guards-3-far-supplier.md), [4](guards-4-false-sold-out.md), [5](guards-5-seeds-that-turn-work-away.md), [6](guards-6-missed-flip.md)
- hostile: [1](hostile-1-lone-hand-back.md), [2](hostile-2-shut-out-too-soon.md), [3](hostile-3-off-sale-unnoticed.md), [4](hostile-4-greetings-without-end.md), [5](hostile-5-sold-to-nobody.md)
- keeping: [1](keeping-1-mutual-drop.md), [2](keeping-2-old-rows-seam.md), [3](keeping-3-init-over-identities.md), [4](keeping-4-old-lender.md), [5](keeping-5-founders-never-met.md), [6](keeping-6-lone-file.md)
- kept: [1](kept-1-copies-keep-their-room.md), [2](kept-2-batches-put-the-lull-off.md)
- keyed: [1](keyed-1-unbounded-check.md), [2](keyed-2-dear-acceptance.md), [3](keyed-3-claim-reads-made-up-rights.md)
- keys: [1](keys-1-gateway-rolled-back-in-place.md), [2](keys-2-answer-on-no-server-in-reach.md), [3](keys-3-one-stolen-key-poses-as-a-server.md), [4](keys-4-lost-orders-outrun.md), [5](keys-5-restore-ignores-lost-orders.md), [6](keys-6-discard-repeated-unseen.md)
- labels: [1](labels-1-late-sales-held-up.md), [2](labels-2-honest-sales-dropped.md), [3](labels-3-refunds-of-an-item-to-come.md), [4](labels-4-lost-seats-and-a-force.md), [5](labels-5-refunds-kept-by-the-other-epoch.md), [6](labels-6-made-up-sale-and-refund.md), [7](labels-7-counted-item-with-seats.md)
- last: [1](last-1-digests-made-equal.md), [2](last-2-scattered-by-twins.md)
- late: [1](late-1-postponed-sale-freezes-a-seat.md), [2](late-2-large-sales-read-again.md), [3](late-3-postponed-sale-after-an-election.md)
- limits: [1](limits-1-refund-without-its-sale.md), [2](limits-2-pending-declined-unread.md), [3](limits-3-gateway-sells-again.md), [4](limits-4-damaged-logs.md), [5](limits-5-own-row-replaced.md), [6](limits-6-scattered-refunds.md), [7](limits-7-overlong-log.md), [8](limits-8-late-addition-twice.md), [9](limits-9-lone-founder.md), [10](limits-10-declined-on-one-hosts-word.md), [13](limits-13-lone-server.md), [14](limits-14-sizes.md), [15](limits-15-no-upgrade.md), [16](limits-16-one-device-delays-others.md), [17](limits-17-marks-and-lanes.md), [18](limits-18-honest-till-used-twice.md), [19](limits-19-shared-tag.md)
- lostcut: [1](lostcut-1-unchecked-versions.md), [2](lostcut-2-lost-grant.md), [3](lostcut-3-lost-topology.md), [4](lostcut-4-sold-in-a-lost-cut.md), [5](lostcut-5-removal-before-its-version.md), [6](lostcut-6-frozen-units-freed.md), [7](lostcut-7-early-refund-on-a-lost-grant.md)
- moved: [1](moved-1-doubted-seat-back-on-sale.md), [2](moved-2-stand-ins-for-dear-groups.md)
- numbers: [1](numbers-1-withdrawn-place.md), [2](numbers-2-whole-item-frozen.md)
- opened: [1](opened-1-cut-shown-while-the-witness-fails.md), [2](opened-2-noted-before-witnessed.md)
- ops: [1](ops-1-rollback-locks-operator-out.md), [2](ops-2-ready-without-its-sites.md), [3](ops-3-backup-forgets-removed-servers.md), [4](ops-4-second-restore-loses-rulings.md), [5](ops-5-restore-keeps-discard-without-accept.md), [6](ops-6-home-left-out.md), [7](ops-7-cancelled-drain.md), [8](ops-8-interrupted-force.md), [9](ops-9-release-at-two-hosts.md)
- orders: [1](orders-1-release-and-hand-back.md), [2](orders-2-revoked-again.md)
- pages: [1](pages-1-keys-sent-with-every-page.md)
- party: [1](party-1-claims-too-large.md), [2](party-2-claim-holds-up-a-server.md)
- patient: [1](patient-1-move-amid-news.md)
- probe: [1](probe-1-loans-that-take-turns.md), [2](probe-2-host-stops-serving.md), [3](probe-3-counted-sale-takes-a-seat.md)
- promises: [1](promises-1-force-forgets-a-decision.md), [2](promises-2-own-top-up.md), [3](promises-3-retry-told-of-no-sale.md), [4](promises-4-receipt-before-answer.md), [5](promises-5-repaired-without-a-vote.md), [6](promises-6-import-after-restock.md), [7](promises-7-gathering-ends-too-soon.md), [8](promises-8-force-beside-a-takeover.md), [9](promises-9-shown-before-saved.md)
- recovery: [1](recovery-1-death-in-a-handover.md), [2](recovery-2-scope-added-after-a-restore.md), [3](recovery-3-forced-keeper-sells-twice.md), [4](recovery-4-forced-keeper-leaks.md), [5](recovery-5-incarnation-guessed.md), [6](recovery-6-late-sale-not-counted.md), [7](recovery-7-lost-revocations.md), [8](recovery-8-lost-cut.md), [9](recovery-9-parted-root.md), [10](recovery-10-full-log.md), [11](recovery-11-force-locked-out.md), [12](recovery-12-false-success.md), [13](recovery-13-false-alarm-in-a-restore.md), [14](recovery-14-removed-server.md)
- reread: [1](reread-1-waiting-steps-multiply.md)
- restoring: [1](restoring-1-recall-hides-retirement.md), [2](restoring-2-late-sales-in-two-epochs.md), [3](restoring-3-late-sale-on-a-hidden-loan.md), [4](restoring-4-refund-before-its-late-sale.md), [5](restoring-5-seats-moved-after-two-forces.md), [6](restoring-6-twice-out-unit-leaks.md)
- rests: [1](rests-1-seats-added-again-after-a-lost-cut.md), [2](rests-2-salvage-drops-later-runs.md), [3](rests-3-refused-copies.md), [4](rests-4-accepted-sale-not-counted.md), [5](rests-5-salvaged-sale-in-quarantine.md)
- room: [1](room-1-sale-just-after-a-creation.md)
- seats: [1](seats-1-new-seats-frozen-unnoticed.md), [2](seats-2-stand-ins-for-made-up-rights.md)
- second: [1](second-1-forgery-under-load.md), [2](second-2-raw-json-and-dates.md), [3](second-3-held-seats-counted-ahead.md), [4](second-4-show-sees-lost-orders.md)
- security: [1](security-1-quarantine-freeze.md), [2](security-2-orders-exhaust-memory.md), [3](security-3-spent-on-nothing.md), [4](security-4-forgotten-forgery.md), [5](security-5-equal-digests.md), [6](security-6-pinned-watches.md), [7](security-7-outrun-audit.md), [8](security-8-empty-groups.md), [9](security-9-last-word-scan.md), [10](security-10-ways-round-limits.md), [11](security-11-removed-server.md)
- seeds: [1](seeds-1-endless-elections.md), [2](seeds-2-far-read.md), [3](seeds-3-slow-grants.md), [4](seeds-4-accept-again.md), [5](seeds-5-empty-backup.md), [6](seeds-6-many-runs.md), [7](seeds-7-voters-wait.md)
- server: [1](server-1-blocked-log.md), [2](server-2-unwritable-log.md), [3](server-3-slow-rebuild.md), [4](server-4-thin-link.md), [5](server-5-pruning-freeze.md), [6](server-6-pinned-floor.md), [7](server-7-thin-uplink.md), [8](server-8-deaf-below-the-floor.md)
- shown: [1](shown-1-lost-note.md), [2](shown-2-stand-ins-unbounded.md), [3](shown-3-scrub-and-cache.md), [4](shown-4-view-goes-back.md), [5](shown-5-torn-fetch.md), [6](shown-6-query-overtaken.md), [7](shown-7-scope-added-twice.md), [8](shown-8-torn-stock-report.md)
- slips: [1](slips-1-put-json-nan.md), [2](slips-2-null-count.md), [3](slips-3-key-twice.md), [4](slips-4-gateway-long-reports.md), [5](slips-5-failure-before-saved.md), [6](slips-6-generator-expression.md)
- starts: [1](starts-1-second-shut-out.md), [2](starts-2-unused-census.md), [3](starts-3-order-out-of-reach.md)
- stock: [1](stock-1-pending-in-its-own-way.md), [2](stock-2-too-many-claims.md), [3](stock-3-scattered-refunds.md), [4](stock-4-withdrawal-falsely-refused.md), [5](stock-5-stale-sold-out.md), [6](stock-6-report-hides-sales.md), [7](stock-7-refund-overwrites-refund.md), [8](stock-8-recall-ends-top-ups.md), [9](stock-9-restock-reaches-no-till.md), [10](stock-10-recall-outlives-leader.md), [11](stock-11-salvaged-shift.md), [12](stock-12-pending-keeps-seats.md), [13](stock-13-refused-hold-kept.md), [14](stock-14-hold-refused-for-ever.md), [15](stock-15-given-back-for-good.md), [16](stock-16-scattered-right.md), [17](stock-17-sold-out-with-units-left.md), [18](stock-18-refund-of-unknown-scope.md), [19](stock-19-declined-for-a-silent-site.md), [20](stock-20-replaced-leader-says-sold-out.md), [21](stock-21-pending-sale-against-top-ups.md), [22](stock-22-refused-for-its-own-claim.md), [23](stock-23-frozen-although-sold.md)
- stranded: [1](stranded-1-honest-till-spent-twice.md), [2](stranded-2-salvage-forgets-a-shown-cut.md)
- struck: [1](struck-1-copy-amid-other-bulk.md)
- taps: [1](taps-1-each-repeat-waits-again.md)
- thief: [1](thief-1-unbounded-notes.md), [2](thief-2-ticket-on-a-hand-back.md), [3](thief-3-use-before-its-grant.md)
- thin: [1](thin-1-backup-and-status.md), [2](thin-2-repeats-fill-the-link.md), [3](thin-3-page-between-servers.md)
- third: [1](third-1-told-before-its-sync.md), [2](third-2-stuck-at-a-slow-slice.md), [3](third-3-refund-lost-to-a-hand-back.md)
- tickets: [1](tickets-1-gate-after-a-restore.md), [2](tickets-2-numbers-changed.md), [3](tickets-3-async-closure.md), [4](tickets-4-events-dropped.md), [5](tickets-5-stale-takings.md), [6](tickets-6-partition-blames-a-till.md), [7](tickets-7-python-aborts-at-exit.md), [8](tickets-8-upgrade-charged-twice.md), [9](tickets-9-empty-list-refunds-all.md), [10](tickets-10-receipt-before-answer.md), [11](tickets-11-stream-reports-a-loss.md), [12](tickets-12-gateways-share-keys.md), [13](tickets-13-stock-routes-and-keys.md), [14](tickets-14-large-refund.md), [15](tickets-15-nan-sells-one.md), [16](tickets-16-note-taken-for-a-sale.md), [17](tickets-17-restored-till-says-declined.md), [18](tickets-18-booked-to-another-till.md), [19](tickets-19-leak-in-flight.md)
- till: [1](till-1-log-open-to-others.md)
- together: [1](together-1-planted-notes.md)
- trade: [1](trade-1-lines-in-each-others-way.md), [2](trade-2-held-neighbours.md), [3](trade-3-new-item-unavailable.md), [4](trade-4-prompt-hides-refunds.md)
- true: [1](true-1-release-that-left-units-frozen.md), [2](true-2-prompt-escapes-its-own-line.md)
- trust: [1](trust-1-short-prefix.md), [2](trust-2-made-up-date.md), [3](trust-3-badges-on-a-servers-word.md), [4](trust-4-borrowed-edition.md), [5](trust-5-second-enrolment.md), [6](trust-6-widened-role.md), [7](trust-7-force-loses-shut-out.md), [8](trust-8-roll-as-json.md)
- turns: [1](turns-1-thin-downlink.md), [2](turns-2-layers-during-a-filing.md), [3](turns-3-force-loses-a-drain.md), [4](turns-4-another-clusters-data.md), [5](turns-5-tasks-that-die-unseen.md), [6](turns-6-boxed-nan-from-to-json.md)
- twice: [1](twice-1-seat-added-again.md), [2](twice-2-copy-from-the-middle-of-a-sale.md), [3](twice-3-insisting-turn-too-short.md)
- uncovered: [1](uncovered-1-newer-file.md), [2](uncovered-2-uplink-returns.md), [3](uncovered-3-stand-in-hides-quarantine.md), [4](uncovered-4-quarantine-across-restore.md), [5](uncovered-5-salvage-in-partition.md), [6](uncovered-6-edition-after-restore.md), [7](uncovered-7-asking-the-way.md), [8](uncovered-8-barred-many-runs.md), [9](uncovered-9-slow-clock.md)
- unfounded: [1](unfounded-1-garbled-tails-add-up.md)
- unread: [1](unread-1-seam-log-pinned.md), [2](unread-2-lost-pull-amid-a-copy.md), [3](unread-3-garbled-tail-erases-the-starts.md), [4](unread-4-copy-from-a-deaf-source.md)
- uploads: [1](uploads-1-lost-edition.md), [2](uploads-2-mixed-editions.md), [3](uploads-3-dear-groups.md), [4](uploads-4-salvage-and-lost-cut.md), [5](uploads-5-quarantine-unseen.md), [6](uploads-6-late-stand-in.md), [7](uploads-7-only-in-the-log.md), [8](uploads-8-half-copied-log.md), [9](uploads-9-damaged-format.md), [10](uploads-10-scratch-fills-the-disk.md), [11](uploads-11-shift-of-seat-maps.md), [12](uploads-12-edition-lost-twice.md)
- versions: [1](versions-1-alarm-lost-in-a-restart.md), [2](versions-2-metadata-command.md)
- voters: [1](voters-1-slow-last-units.md), [2](voters-2-withdrawn-and-sold.md)
- waiting: [1](waiting-1-audit-of-a-whole-map.md), [2](waiting-2-sales-past-the-bound.md), [3](waiting-3-moved-seats-booked-slowly.md), [4](waiting-4-made-up-single-sales.md), [5](waiting-5-alarm-names-no-seat.md)
- writeoff: [1](writeoff-1-stale-digest.md), [2](writeoff-2-made-up-right-written-off.md), [3](writeoff-3-written-off-once.md), [4](writeoff-4-restore-sells-every-unit.md)
