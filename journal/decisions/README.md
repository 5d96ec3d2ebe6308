# Decisions

`scripts/journal-index` writes this list.

- [A birthmark where files have no creation times](a-birthmark.md)
- [A busy server, and how it stayed busy](a-busy-server.md)
- [A busy till](a-busy-till.md)
- [A copy of a gateway does not start unasked](a-copy-of-a-gateway.md)
- [A device in a browser](a-device-in-a-browser.md)
- [What a device's wake-ups cost](a-devices-wake-ups.md)
- [The witness's marker is synced with each sale](a-durable-marker.md)
- [A full server, and why it stayed full](a-full-server.md)
- [A head start for a first sync](a-head-start-for-a-first-sync.md)
- [A hot site: the cost of each sale](a-hot-site.md)
- [A region's return: the tills deliver, and couriers tidy up](a-regions-return.md)
- [A rush through a gateway](a-rush-through-a-gateway.md)
- [A tampered till, and the rights that it can lie about](a-tampered-till.md)
- [A till's questions](a-tills-questions.md)
- [Acknowledging alarms](acknowledging-alarms.md)
- [Addresses are hints](addresses-are-hints.md)
- [Archiving a day, and erasing a customer](archiving-and-erasing.md)
- [A returning backlog, and the gates behind it](backlog-at-the-gates.md)
- [Backup at one cut, and a restore that sells nothing twice](backup-and-restore.md)
- [Backing up, restoring and rebuilding 20 GB](backup-speed.md)
- [Short backups, pipes, and a mark that founds once](backups-and-founding-for-on-call.md)
- [What shares the store's thread with the merge](beside-the-merge.md)
- [Blanks in a device's report](blanks-in-a-report.md)
- [Bodies to hosts only](bodies-to-hosts.md)
- [Bulk work only by credit](bulk-by-credit.md)
- [Bytes follow the sale](bytes-follow-the-sale.md)
- [The catalog](catalog.md)
- [Reading catalogs as spreadsheets save them](catalogs-from-spreadsheets.md)
- [Catching a device up](catching-up-a-device.md)
- [A server must catch up faster than the fleet writes](catching-up-with-the-flood.md)
- [Causal metadata that does not grow with writers](causal-metadata.md)
- [Caveats under default settings](caveats-under-defaults.md)
- [Changes that made a check easier to pass](changes-taken-back.md)
- [Changing the cluster while it sells](changing-the-cluster.md)
- [Checks side by side](checks-side-by-side.md)
- [Uploads keep the beat, and claims go ahead of it](claims-ahead-of-the-beat.md)
- [Claims pass a backlog](claims-pass-a-backlog.md)
- [Claims that outlive their customers](claims-that-outlive.md)
- [What a device hands back as it is closed](closing-a-device.md)
- [Takings and tap to gate, with no trusted clock](console-charts.md)
- [The console asks, and keeps no books](console.md)
- [Auditing while nobody looks](continuous-audit.md)
- [The cost of a sale, a third time](cost-of-a-sale.md)
- [A second server countersigns each device's connection](countersigned-connections.md)
- [Roles that create and cannot erase](create-only-roles.md)
- [Crossed transfers at old gates](crossed-transfers-at-old-gates.md)
- [A bad bit in every log](damaged-logs.md)
- [No customer waits for a region that is down](dark-scopes.md)
- [Dealing the root's stock out to sites](dealing-stock.md)
- [A decision follows its causes to each voter](decisions-follow-their-causes.md)
- [Checking dependencies](dependencies.md)
- [A new item passes over silent scopes by a detour](detours.md)
- [A budget for each device](device-budgets.md)
- [Damage on a device must not read as absence](device-damage.md)
- [When a device leaves its server](device-failover.md)
- [The device's database, and who waits for it](device-storage.md)
- [The device's view: folded edits over layered shapes](device-view.md)
- [Telling a restart from a restore](device-witness.md)
- [After a disk error, start afresh in the same process](disk-errors.md)
- [Faults in pairs: three planted bugs that the lab missed](double-faults.md)
- [After a region's loss, whatever is in doubt is on the roll](doubt-is-on-the-roll.md)
- [Lost history ends only by an operator's step](ending-lost-history.md)
- [Every pending sale must be able to end](ending-pending-sales.md)
- [Erasures that bind later rows](erasures-that-bind.md)
- [Knowing that one has every receipt](every-receipt.md)
- [Every server copies every batch](every-server-copies.md)
- [Exact money at tills of format 35](exact-money-at-old-tills.md)
- [An exit follows its entry, whatever the clocks say](exits-and-clocks.md)
- [Fail points and scenes, in place of mutants and kept seeds](fail-points.md)
- [A thousand devices fail over at once](failing-over-together.md)
- [A far host parks a dark region's sales](far-hosts.md)
- [Filing a turn in steps](filing-in-steps.md)
- [Slowness costs time, and no sales](flat-goodput.md)
- [Forgetting, and coming back from below the floor](floor-and-rebuild.md)
- [An audit of what has changed](following-the-books.md)
- [Forcing a site whose old voters are still at work](forcing-a-site.md)
- [Transactions from Python and Kotlin](foreign-closures.md)
- [One name for two groups](forged-dots.md)
- [One new format for 0.5.0](format-37.md)
- [One format number, and golden files that guard it](formats.md)
- [Gates that hear each other](gates-that-hear-each-other.md)
- [A gateway that adds no promises of its own](gateway.md)
- [Generations of a server's keys](generations-of-keys.md)
- [Giving a region up: freeze its stock, and hold only the tills that saw its end](giving-a-region-up.md)
- [The grant policy](grant-policy.md)
- [Merging on several threads](hands.md)
- [How much of a topology a device believes](how-much-of-a-topology-to-believe.md)
- [Idempotent changes of stock](idempotent-stock.md)
- [Identity: who may connect, and as whom](identity.md)
- [Idle sockets, and who leaves a full lobby](idle-sockets.md)
- [Judging a record](judging-a-record.md)
- [Who keeps a scope](keepers.md)
- [Keeping edits by room](keeping-edits-by-room.md)
- [Keeping out apps of format 35](keeping-out-apps-of-format-35.md)
- [The lab's network, and many hosts](lab-network.md)
- [Rows that devices make large](large-rows.md)
- [The last units, traced one by one](last-units.md)
- [A late leader, and a host of last resort](late-leaders.md)
- [One rule for late sales, and debts](late-sales.md)
- [A register in which the later write wins](later-write-wins.md)
- [One lead host for a site, and one rule for health](lead-host.md)
- [An exported ledger is cut as the takings are](ledger-by-payment.md)
- [Levels: one rule shares stock among tills and sites](levels.md)
- [Loading a season in bulk](loading-a-season.md)
- [Secondary indexes](local-indexes.md)
- [Every force and order needs a majority, and every vouch its flag](majorities-and-flags.md)
- [What a `member` may do to the books](members-and-the-books.md)
- [New keys for servers, devices and the root](new-keys.md)
- [A crowd does not wait to hear "sold out"](no-check-for-a-crowd.md)
- [No going back](no-going-back.md)
- [No live programs of formats 33 and 34](no-live-old-programs.md)
- [Gates of 0.1.0, and an archived day](old-gates-and-archives.md)
- [One allowance for each device](one-allowance.md)
- [One audit, and few ways to start a cluster](one-audit.md)
- [One beat, and no waiting for far batches](one-beat.md)
- [One floor, by a majority of all members](one-floor.md)
- [One gateway for each key](one-gateway-for-each-key.md)
- [One rule says "all"](one-rule-says-all.md)
- [What a silent region may hold up](one-silent-region.md)
- [One sync for a sale](one-sync-for-a-sale.md)
- [One way to start over](one-way-to-start-over.md)
- [One way to write a file](one-way-to-write-a-file.md)
- [An operator's certificate signs only what a server checks](operators-certificates.md)
- [Own disks in the lab](own-disks.md)
- [A detached read that has the device's own edits](own-edits-in-detached-reads.md)
- [Packages, and one RocksDB for a clone](packages.md)
- [A backup of one side of a partition](partial-backups.md)
- [The server's parts, and their threads](parts-and-threads.md)
- [Payments that an earlier till can still refund](payments-in-trailing-fields.md)
- [Pending sales amid a stream of refunds](pending-amid-refunds.md)
- [Settling a backlog of pending sales](pending-backlogs.md)
- [Permissions, for devices that were offline when the rules changed](permissions.md)
- [One refusal declines a backlog, and doomed sales keep nothing](precedents.md)
- [Rationing the root's stock to the end, and how much offline fill can be had](rations.md)
- [Servers that waited for a core while they had one](real-time.md)
- [A new leader counts loans within a budget](recounting-loans.md)
- [Recovering from a restore: take everything, show nothing, call the roll](recovering-from-a-restore.md)
- [A final refusal follows all that its till had seen](refusals-follow-their-causes.md)
- [Releasing stranded and frozen units](releasing-units.md)
- [Reservations](reservations.md)
- [The restart rule](restart-rule.md)
- [Retiring dead lanes, and why we took it out again](retiring-lanes.md)
- [Retiring rights](retiring-rights.md)
- [Rights that last for one run](rights-for-one-run.md)
- [A device's journal as rings of self-checking sectors](rings.md)
- [Rights that prove themselves](sealed-rights.md)
- [Seals that outlive their server's shut-out](sealing-keys.md)
- [A recall too large to commit, and two answers that came too soon](seam-limits.md)
- [The seam has no state of its own](seam-without-state.md)
- [Finding an order](search.md)
- [A second attack: work that no budget saw, and ways round the audit](second-attack.md)
- [Saying "sold out" of a best-seller, truthfully](selling-out.md)
- [A best-seller's end: selling through, and gathering later](selling-through.md)
- [A crate for each of the server's parts](server-crates.md)
- [The server's storage engine](server-storage.md)
- [Far sites get their share of resold seats](shares-of-resold-seats.md)
- [Sharing a discount](sharing-a-discount.md)
- [Shelves, and figures that refusing cannot improve](shelves-and-due-customers.md)
- [A short turn before each merge (not kept)](short-turns.md)
- [Shortest first, by the pressure on live work](shortest-first.md)
- [A revocation needs no seam](signed-revocations.md)
- [Seals that their server signs](signed-seals.md)
- [Signed tickets, places and takings](signed-tickets.md)
- [The simulator: how it knows what a view shows, and what it found](simulator.md)
- [A decision's size follows what it changes](size-of-a-decision.md)
- [Sites sell their slices to the end](slices-to-the-end.md)
- [When every machine is slow](slow-everywhere.md)
- ["Sold out" by a lease that can be ended](sold-out-by-a-lease.md)
- [A crowd fails over on spare connections](spare-connections.md)
- [Sparing far servers](sparing-far-servers.md)
- [SQL on the device](sql-on-the-device.md)
- [One standing for a sale, which may be in doubt](standing-of-a-sale.md)
- [A starved leader hands over](starved-leaders.md)
- [Stock scopes](stock-scopes.md)
- [Telling the store from the machine](store-or-machine.md)
- [Reports that do not pay for history](summaries.md)
- [A device syncs only for a reason](syncing-for-a-reason.md)
- [The path of a claim](the-path-of-a-claim.md)
- [The stream in pages, and a follower for PostgreSQL](the-stream-in-pages.md)
- [The warehouse keeps nothing in a session](the-warehouse-keeps-no-session.md)
- [Three answers, given at once](three-answers.md)
- [An audit of the tickets against the rights](ticket-audit.md)
- [Races between refunds, upgrades and scans](ticket-races.md)
- [The rows of a sale](ticket-rows.md)
- [Names with stamps, and a ledger that is the cash](ticket-stamps.md)
- [Scripts that print their messages, and assertions that nobody outside can trip](traces-and-invariants.md)
- [Transfers and voids](transfers.md)
- [Which limits are bugs, and which promises go back](true-documents.md)
- [Two levels of lanes, for ten times the size](two-levels-of-lanes.md)
- [A group takes two syncs](two-syncs-for-a-group.md)
- [The TypeScript SDK stands on the JSON requests](typescript-sdk.md)
- [Two Unicode spellings are one name](unicode-spellings.md)
- [A name is unlimited or stocked, for good](unlimited-or-stocked.md)
- [Which commands need a flag](unsafe-commands.md)
- [A seam row that makes no sense](unsound-rows.md)
- [An upgrade asks, and does not guess](upgrades-ask.md)
- [Upgrades: a cluster has a format, and its handshakes spread it](upgrades.md)
- [A sale is uploaded between its two syncs](upload-after-the-witness.md)
- [Vouching for a disk](vouching.md)
- [Waiting for another server's answer](waiting-for-an-answer.md)
- [Waking only for what a customer waits for](waking.md)
- [WebSockets for browsers](websockets-for-browsers.md)
- [What a gate costs](what-a-gate-costs.md)
- [What a gate remembers after a restore](what-a-gate-remembers.md)
- [A till's second sync, and its lookups](what-a-till-does-twice.md)
- [What a vouch can check](what-a-vouch-can-check.md)
- [What cannot be prevented](what-cannot-be-prevented.md)
- [What servers refuse, and why no honest device meets it](what-servers-refuse.md)
- [Whom a returning server waits for](whom-to-wait-for.md)
- [Noticing a backup that is put back in place](witness-marker.md)
