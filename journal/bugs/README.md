# Bugs

`scripts/journal-index` writes this list.

- [K1: a sale was gone with no alarm once its cluster and its till were both restored](K1-cluster-and-till-restored.md)
- [K2: a till confirmed sales after a backup had been copied over its files](K2-backup-over-a-running-till.md)
- [K3: a plain restore lost the sales of a till that had moved](K3-moved-till-loses-its-sales.md)
- [K4: a till of 0.1.0 threw its sales away at a restore, and the alarm could be lost](K4-old-till-drops-its-sales.md)
- [K5: a restore lost operators' changes, and said nothing](K5-restore-loses-operators-changes.md)
- [K7: an intact decision waited for a cause that no log had (partly fixed)](K7-decision-outlives-its-cut.md)
- [K8: restoring set-aside rows shows halves of groups](K8-old-rows-tear-groups.md)
- [K9: damage lost saved sales that no server had](K9-one-copy-of-unsent-sales.md)
- [K10: a 202 whose sale is on one silent server](K10-a-202-on-one-silent-server.md)
- [K12: units that both sides of a force added counted once (partly fixed)](K12-additions-on-both-sides.md)
- [K13: a watch, a `settled` event or a reservation was lost unnoticed](K13-watches-events-and-reservations.md)
- [K15: after a restore, a refund showed without its sale](K15-refund-without-its-sale.md)
- [K16: after a restore, a seat had two valid tickets](K16-resale-before-its-refund.md)
- [K17: a sale was uploaded before its last sync](K17-uploaded-before-its-last-sync.md)
- [An exit that two gates read let a second person in](K18-exit-read-at-two-gates.md)
- [Revoking a gate let its guests in again](K19-revocation-dropped-honest-hints.md)
- [K20: a second refund of an archived ticket raised no alarm](K20-second-refund-after-archive.md)
- [K21: `set-roles` missed an archive that ran meanwhile](K21-roles-set-during-an-archive.md)
- [K23: a restore in place after a power cut went unnoticed](K23-restore-after-a-power-cut.md)
- [K25: a gateway's files were put back unnoticed, and a key sold again (partly fixed)](K25-unlimited-sale-and-the-witness.md)
- [K26: a retry at another gateway sells again](K26-retry-at-another-gateway.md)
- [K27: a vouch took a file system that had been rolled back](K27-vouch-after-a-rollback.md)
- [K28: the units of a lost grant sell again until their till is back](K28-lost-grant-sells-again.md)
- [K29: a forced seam's old voters said "sold out"](K29-forced-out-voters.md)
- [K29-probe: a seat whose label looked like a probe was called unknown](K29-probe-a-seat-like-a-probe.md)
- [K30: an item that was created again as the other kind was oversold](K30-item-made-again-as-the-other-kind.md)
- [K31: a far crowd heard `none_now` of an item that was sold out](K31-far-crowd.md)
- [K32: a hold of a closed item said `none_now`](K32-hold-of-a-closed-item.md)
- [K32: a withdrawn seat is refused as `none_now` (open)](K32-withdrawn-seat.md)
- [K33: a code from on site undid a later `reinstate`](K33-reinstate-before-the-code-arrived.md)
- [An exit on a transferred code did not count](K34-exit-on-the-old-code.md)
- [Devices of 0.1.0 misjudge some transfers, exits and spellings](K35-devices-of-0.1.0.md)
- [K38: an honest till that is offline raises *ticket without sale*](K38-offline-till-raises-an-alarm.md)
- [K39: alarms past the first 50 were never listed](K39-acknowledged-alarms-keep-places.md)
- [K41: a server's old key outlived its renewal](K41-old-key-outlived-its-renewal.md)
- [K42: a shut-out server's key still poses to some devices (partly fixed)](K42-shut-out-key-poses-to-devices.md)
- [K43: a removed server stays a peer (partly fixed)](K43-removed-server-stays-a-peer.md)
- [K44: a till of format 33 makes up sales (open)](K44-unsealed-sales-are-booked.md)
- [K45: a `member` erased another device's sale](K45-member-erased-a-sale.md)
- [K46: a tampered till replaced its own sale (partly fixed)](K46-own-sale-replaced-in-flight.md)
- [K47, K49 and K50: what an offline store cannot prevent (open)](K47-K49-K50-honesty-within-a-role.md)
- [K48: `refund` frees a seat whose ticket stays valid (open)](K48-seat-freed-with-a-valid-ticket.md)
- [K51, K52, K53, K56 and K58 to K61: forgeries and floods (open)](K51-to-K61-forgeries-and-floods.md)
- [K54: a stolen sealing key makes up sales after a restore (partly fixed)](K54-sealing-key-on-the-roll.md)
- [K55: a used token enrolled again after a restore](K55-token-used-twice.md)
- [K56: two sites enrolled devices with one tag (partly fixed)](K56-twin-at-another-site.md)
- [K57: erased details stayed in a quiet cluster's files](K57-erased-details-in-quiet-logs.md)
- [K57-revoked and former-2: erasures missed a revoked device](K57-revoked-till-keeps-erased-buyer.md)
- [K63: a true vouch was refused](K63-true-vouch-refused.md)
- [K64: with one voter dead, a restart of another stops the seam (open)](K64-restart-beside-a-dead-voter.md)
- [K65: a log's torn tail passes for damage (open)](K65-torn-tail.md)
- [K66: no log is pruned while two hosts are away, and a full server cannot prune (open)](K66-no-pruning.md)
- [K67: a request waited for a hung disk with no bound](K67-no-answer-on-a-hung-disk.md)
- [K74: one silent server holds up a device that has lost something (open)](K74-one-silent-server.md)
- [K77: over a link that kept failing, a rebuild started again for ever (partly fixed)](K77-copy-through-silences.md)
- [K78: amid a copy, a lost pull was repeated only after 5 to 160 minutes](K78-lost-pull.md)
- [K79 and K83: sales that are refused although there is stock (open)](K79-K83-refused-with-stock.md)
- [K91: refunded units stay off sale once they are too scattered (open)](K91-scattered-refunds.md)
- [K93: baskets and pending sales that are refused although there is stock (partly fixed)](K93-parties-and-silent-tills.md)
- [A gate that first watched a day offline refused every code](K94-gate-with-no-list.md)
- [K95: an absent or returning till keeps stock off sale (open)](K95-stock-on-an-absent-till.md)
- [K98: an app cannot be rolled back (open)](K98-no-way-back-for-an-app.md)
- [No audit ran a restore with default flags](K99-no-audit-of-a-plain-restore.md)
- [K122: a till whose disk takes no change sells rights that it gave up (not fixed)](K122-disk-that-takes-no-change.md)
- [N6: a refund changed a day that was cashed up](N6-refund-changes-a-past-day.md)
- [N21: the warehouse's takings kept some of what a restore lost, and it deleted the rest](N21-what-a-restore-lost.md)
- [W10: an imported pass was paid for, and had no code](W10-pass-with-no-code.md)
- [W12: an item that `create_item` made was oversold as unlimited](W12-unlisted-item-oversold.md)
- [A server that was shut out went on countersigning](a-shut-out-countersigner.md)
- [again4-1: the gateway's record of changes was readable by other users](again4-1-feed-open-to-others.md)
- [again-1: a closure that returned its edits unmade committed half a group](again-1-lazy-edits.md)
- [again-2: a stock report could still count a unit as sold that never was](again-2-loan-later-than-head.md)
- [again-3: a forced root could still take a server that had been shut out for a peer](again-3-force-keeps-a-peer.md)
- [again-4: a second salvage said that nothing was missing where a group was](again-4-second-salvage-count.md)
- [again-5: a device's fifth long read failed while its rows were written](again-5-reads-over-their-share.md)
- [answers-1: a long read was thrown away after 30 s, however well it went](answers-1-long-reads.md)
- [answers-2: a customer with time to spare heard "none now" after 4.5 s](answers-2-patient-customer.md)
- [answers-3: a closure that had not run still sold its units, and NaN was stored as null](answers-3-closures-that-have-not-run.md)
- [answers-4: a sale that upgrades had put on many days could not be refunded (partly fixed)](answers-4-refund-on-many-days.md)
- [answers-5: the lab counted a flash sale's entries at a seam that did not sell it](answers-5-rush-at-a-stock-scope.md)
- [answers-6: a long basket above its role's rate of claims still stayed pending for good](answers-6-basket-in-several-turns.md)
- [apt-lock: `install-prerequisites` failed while another program held apt's lock](apt-lock-prerequisites.md)
- [archived-export: `export --orders` of an archived day left orders out, and said nothing](archived-export-orders-left-out.md)
- [archiving-1: an archived sale passed for one that had yet to arrive](archiving-1-absent-sales.md)
- [audit-1: the audit could fail by chance](audit-1-first-read.md)
- [audit-2: two more tests could fail by chance](audit-2-killed-in-a-sync.md)
- [audit-3: the audit took a copy to have a group that was not yet saved](audit-3-unsaved-in-a-copy.md)
- [A backup failed just after a server had died](backup-just-after-a-death.md)
- [badge-1: one token made two devices after a give-up](badge-1-token-used-in-a-lost-region.md)
- [badge-2: a desk that knew of its revocation confirmed a transfer](badge-2-revoked-desk-changes-sales.md)
- [badge-3: an expired till that had delivered "has not called"](badge-3-expired-till-in-a-roll-call.md)
- [badge-4: a till expired while it got receipts from its far host](badge-4-expiry-at-a-far-host.md)
- [basket-1: a prepared till got nothing, for good, beside one whose demand had passed](basket-1-lapsed-demand-keeps-its-share.md)
- [blind-1: a basket with more lines than its role's rate of claims was never sold](blind-1-basket-above-the-rate.md)
- [blind-2: pending sales at a role's limit could keep each other pending for ever](blind-2-pending-sales-at-the-limit.md)
- [blind-3: the end of a shift missed what an earlier run had claimed at another site](blind-3-shift-forgets-other-sites.md)
- [blind-4: a pending sale's own earlier claim could keep it from recalled seats for ever](blind-4-put-off-claim-blocks-its-retries.md)
- [booth-1: revoking a lost gateway turned away web customers](booth-1-revoked-gateways-codes.md)
- [booth-2: `warehouse --once` succeeded with 3 of 60 sales](booth-2-once-before-catching-up.md)
- [booth-3: `/readyz` was 200 while a gateway was shown nothing](booth-3-ready-in-a-recovery.md)
- [booth-4: a seat that was just cancelled was `none_now` to the same till](booth-4-seat-just-cancelled.md)
- [booth-5: `watch_audit` never told of a correction](booth-5-audit-misses-a-correction.md)
- [booth-6: `--days` with `--follow order/` streamed half sales](booth-6-half-sales.md)
- [booth-7: `"places":null` refunded the whole order](booth-7-null-places.md)
- [booth-8: an app's `forget_memos` wiped its till's](booth-8-apps-forget-the-tills-memos.md)
- [booth-9: the warehouse booked a refund of another site's order to a till that does not exist](booth-9-refund-booked-to-no-till.md)
- [booth-10: a gateway that was moved sold nothing](booth-10-moved-gateway-waits-for-itself.md)
- [booth-11: changing `--days` dropped the old day's last sales in silence](booth-11-days-changed-unsent.md)
- [bounds-1: fingerprints were never forgotten (partly fixed)](bounds-1-fingerprints.md)
- [bounds-2: every replaced version left a note for good](bounds-2-notes.md)
- [bounds-3: fingerprints grow while a member is away (open)](bounds-3-absent-member.md)
- [bounds-4: a repeated refund of a retired grant leaves a row for good (open)](bounds-4-repeated-refunds.md)
- [bounds-5: a version's name lost its group's number after 16 million groups](bounds-5-wide-salt.md)
- [bounds-6: a pending sale that was settled after a restart kept its pending version](bounds-6-pending-row.md)
- [boxoffice-1: an upgrade to a listed item takes days away](boxoffice-1-upgrade-takes-days.md)
- [boxoffice-2: a till voids a sale that it has shown as refunded](boxoffice-2-void-of-a-sale-shown-as-refunded.md)
- [boxoffice-3: a note with a mistyped stamp made its sale ambiguous](boxoffice-3-note-hides-its-sale.md)
- [A seat after a huge free line had no code](boxoffice-4-places-ran-out.md)
- [Ending a watch took the till's catalog (boxoffice-5)](boxoffice-5-unwatch-drops-catalog.md)
- [boxoffice-6: a gateway on a new disk denies a confirmed sale](boxoffice-6-new-gateway-denies-a-sale.md)
- [boxoffice-7: an expired reservation passes for confirmed](boxoffice-7-expired-passes-for-confirmed.md)
- [boxoffice-8, outside-12, stress-10: a search missed names in capitals](boxoffice-8-folding-names.md)
- [boxoffice-9: an empty `matching` erased everybody](boxoffice-9-empty-matching.md)
- [browser-1: a page confirmed sales after its site's data was cleared](browser-1-cleared-site-data.md)
- [browser-2: a full disk panicked a page's worker](browser-2-full-disk-panic.md)
- [browser-3: a page saved other values than it was given](browser-3-values-by-reference.md)
- [browser-4: a procedure ran again at every restart](browser-4-procedure-repeated.md)
- [browser-5: behind a frozen tab, a live query skipped a change](browser-5-live-query-skips.md)
- [browser-6: following a link stopped every other tab for ten minutes](browser-6-followed-link.md)
- [browser-8: on a full disk a page did not open](browser-8-full-disk-open.md)
- [browser-9: calls waited for ever behind a frozen heir](browser-9-frozen-heir.md)
- [browser-10: a takeover during an outage killed the tab](browser-10-takeover-offline.md)
- [browser-11: a second tab ignored its token](browser-11-token-in-a-second-tab.md)
- [busy-1: a busy till fell behind, and stayed there](busy-1-till-falls-behind.md)
- [census-1: after going back and a later restore, a restarted till never delivered again](census-1-till-stuck-at-a-stand-in.md)
- [census-2: a reinstated importer was refused for good](census-2-reinstated-importer-refused.md)
- [census-3: a till that was upgraded offline refused what it held](census-3-upgraded-till-refuses-holdings.md)
- [census-4: a moved till's `sync` waited, while its status said that it was synced](census-4-moved-till-waits-unexplained.md)
- [census-5: a new price for an unlimited item needed its seam](census-5-unlimited-price-needs-seam.md)
- [census-6: a restore after `--go-back` raised a false `LostHistory`](census-6-false-gap-after-going-back.md)
- [A census blamed a home's hosts for a far host that had died](census-blames-hosts-for-a-dead-far-host.md)
- [churn-1: a till that had restarted kept its share for good](churn-1-demand-outlives-restart.md)
- [churn-2: the prompt showed three beers as none](churn-2-unlimited-line-shown-as-none.md)
- [class-1: a pending sale was declined as sold out during a roll call](class-1-declined-during-a-roll-call.md)
- [class-2: `remove-server` lets go of the only copy outside a silent region](class-2-removal-of-the-only-far-copy.md)
- [class-3: a gate at its far host never heard of a revocation](class-3-no-revocations-at-a-far-host.md)
- [class-4: a backup passed for whole during a recovery](class-4-whole-backup-during-a-recovery.md)
- [clients-1: a retried change to the catalog undid a later one](clients-1-catalog-retry-acts-twice.md)
- [clients-3 and operator-13: an archived sale is `ended`](clients-3-archived-sale-is-ended.md)
- [clients-4: a cancelled `settle` lost its answer](clients-4-cancelled-settle.md)
- [Gates whose role reads one day heard nothing](clients-5-day-gates-got-no-hints.md)
- [An entry on a transferred code was not flagged](clients-6-entry-on-the-old-code.md)
- [clients-7: TypeScript's `setItem` changed another item](clients-7-options-replace-arguments.md)
- [clients-8, clients-2: cancelling ended the work halfway](clients-8-cancel-halves-work.md)
- [clients-9: an empty list of seats sold a seat](clients-9-empty-list-of-seats.md)
- [clients-10: `forget_day` forgets a pending sale](clients-10-forgotten-pending-sells-twice.md)
- [A watch with an earlier one's id ended its events](clients-11-watch-id-used-again.md)
- [clients-12 and ledger-4: creating a once-deleted item did nothing, and succeeded](clients-12-creation-judged-by-an-old-count.md)
- [clients-13: `hand_back` of an item missed a reserved seat](clients-13-hand-back-misses-reserved.md)
- [A rejected watch left a shape watched](clients-14-rejected-watch-stays.md)
- [clients-15: a counter wrapped with no error](clients-15-counter-wraps.md)
- [clock-1: a wrong clock raised an alarm](clock-1-alarm-for-an-allowed-fault.md)
- [coda-1: a doubt did not end if the last lost device ran 0.2.0](coda-1-last-lost-till-of-an-earlier-release.md)
- [coda-2: a pending sale was declined as closed after its item was reopened](coda-2-reopened-item-declined.md)
- [coda-3: a gateway's replacement takes 10 s to repeat an answer while its seam is silent](coda-3-replacement-waits-for-a-silent-seam.md)
- [coda-4: `status stock` failed during a recovery if an item had ever been deleted](coda-4-stock-unlisted-in-recovery.md)
- [coda-5: a recovery named an earlier release's command from before its backup](coda-5-old-command-before-the-backup.md)
- [coda-6: an exit said `left` of a refunded code whose desk had once transferred its place](coda-6-refund-taken-for-a-transfer.md)
- [coda-7: a till that was catching up answered a sale a second late](coda-7-sale-late-behind-the-catalog.md)
- [coda-8: `import` refused prices that were shown in full, and took some that were shown as another fraction](coda-8-prices-shown-in-full-refused.md)
- [copies-1: putting covered groups back took many times their size in memory](copies-1-requeued-in-memory.md)
- [copies-2: a till that held nothing was told that it held too many](copies-2-false-too-many.md)
- [copies-3: a hold that was still waiting handed its own grant back](copies-3-hold-gives-back-its-own-grant.md)
- [copies-4: one flipped bit destroyed both copies of a till's key, and stranded its whole outbox](copies-4-key-in-one-record.md)
- [core-1: a server that took no calls stopped the sound ones](core-1-deaf-server.md)
- [core-2: a read of another site failed if a page took over 3.5 s between servers](core-2-far-read-over-a-thin-link.md)
- [core-3: with a low `copy_bytes_per_s`, a server was never rebuilt](core-3-paced-copy.md)
- [core-4: after a blip, a site's hosts waited for their uplink's whole backlog](core-4-site-waits-for-its-uplink.md)
- [core-5: a `peer_timeout_ms` that no server can work with was accepted](core-5-tiny-peer-timeout.md)
- [counter-1: a clean exit confirms pending sales, and tells nobody](counter-1-clean-exit-loses-settlements.md)
- [Events never ended a void transfer](counter-2-events-missed-void-transfer.md)
- [A party's exit counted only for those whom its gate had seen](counter-3-party-exit-cut-short.md)
- [Admitting a buyer by name used the ticket that she had transferred](counter-4-name-took-a-transferred-place.md)
- [TypeScript's `gate.ticket` threw for an upgrade](counter-5-typescript-ticket-threw.md)
- [counter-6: an upgrade credits a ticket that its desk has shown as refunded](counter-6-upgrade-credits-a-refunded-ticket.md)
- [counter-7: a `confirm` that ends as `failed` is a sale](counter-7-failed-confirm-is-a-sale.md)
- [counter-8: an expired till cannot void](counter-8-expired-till-cannot-void.md)
- [An offline gate refused the codes of a new role](counter-9-gate-refused-a-new-role.md)
- [The longest code was unreadable](counter-10-longest-code-unreadable.md)
- [cuts-1: a long catch-up started again, for ever](cuts-1-endless-pass.md)
- [cuts-2: pieces chased the writers, and never reached a cut](cuts-2-chasing-pieces.md)
- [cuts-3: a group that touched many spilled rows threw away every watcher's progress](cuts-3-unread-rows.md)
- [cuts-4: past 1 MiB of concurrent values, half a group was shown](cuts-4-hidden-versions.md)
- [cuts-5: small batches capped a lane, and seams waited behind its backlog](cuts-5-capped-lane.md)
- [cuts-6: with a large `recent_bytes`, one piece could outgrow a frame](cuts-6-piece-over-a-frame.md)
- [cuts-7: one device could end every slow fetch of the others](cuts-7-held-cuts-evicted.md)
- [cuts-8: a scan paid for one page, however much it read](cuts-8-large-reads-unpaid.md)
- [cuts-9: a stolen till could keep a seam busy for hours, also once it was revoked (partly fixed)](cuts-9-made-up-loans.md)
- [cuts-10: held cuts piled up a layer each, and every read went through them all](cuts-10-layers-pile-up.md)
- [cuts-11: the removal of a whole crowd took one turn of about 100 ms](cuts-11-dearest-removal.md)
- [deadline-1: a restored till's sale had no deadline while the till caught up](deadline-1-restored-till-outlasts-its-wait.md)
- [debts-1: moving a late sale put its unit's number on sale again](debts-1-moved-sale-frees-its-number.md)
- [debts-2: a late sale of a counted unit that was out again left one too many on sale (partly fixed)](debts-2-shared-number-oversells.md)
- [Pending sales were hardly ever declined under a low `claims_per_s`](declines-starve-at-a-low-rate.md)
- [deletions-1: one edited file makes another site's hosts delete their scope](deletions-1-edited-file.md)
- [deletions-2: two backups to one name destroy the last good one](deletions-2-overlapping-backups.md)
- [deletions-3: a live cluster takes in a restored directory](deletions-3-restored-directory.md)
- [deletions-4: the last host deletes the last copy as it starts](deletions-4-last-host.md)
- [An unlimited item that was given stock was oversold](design-1-unlimited-then-stock.md)
- [design-2: the `release` request freed a seat whose sale waited in quarantine](design-2-release-request-skipped-quarantine.md)
- [design-3: commands destroyed an archive](design-3-outputs-destroy-an-archive.md)
- [design-4: a restored till pays twice, and sells a retry again](design-4-restored-till-repeats.md)
- [design-5: `restore --config` took an unreadable `cluster.toml` for none](design-5-unreadable-file-is-none.md)
- [design-6: a gate forgot a revocation that was made on site](design-6-gate-forgot-a-revocation.md)
- [An offline gate refused another site's transfer](design-7-code-from-another-sites-gateway.md)
- [A line with a price skipped another site's listing](design-8-price-skips-listing.md)
- [design-9: `erase SALE` succeeded, and the buyer stayed](design-9-erase-left-the-buyer.md)
- [design-10: a search failed after an archive](design-10-search-after-archive.md)
- [design-11: the stream reported archived sales as lost](design-11-archive-given-up.md)
- [design-12: a search for `shirt` hid `t-shirt`](design-12-search-hides-items.md)
- [design-13: an alarm wrote 4500 for 45.00](design-13-alarm-in-cents.md)
- [design-14: a second outage raised no alarm](design-14-second-outage.md)
- [design-15: the console's tables exceeded its headline](design-15-tables-and-headline.md)
- [design-16: two tills in contact both paid one refund](design-16-two-tills-pay-one-refund.md)
- [design-17: `restore --config` wrote a `cluster.toml` with no roles](design-17-restored-file-has-no-roles.md)
- [device-1: the 17th write of a create-only key blocked the outbox](device-1-seventeenth-creation.md)
- [device-2: a sale over many scattered seat maps blocked the outbox](device-2-scattered-seat-maps.md)
- [device-3: one lost page made a salvage lose everything](device-3-lost-page.md)
- [device-4: a saved edit was dropped in silence](device-4-silent-loss.md)
- [device-5: a device without the lock still wrote to the database](device-5-stale-store.md)
- [device-6: an empty database passed for a new device](device-6-empty-database.md)
- [device-7: a power cut during a sale stranded all the till's rights](device-7-torn-witness.md)
- [device-8: a copy that shared the witness sold the same seat](device-8-shared-witness.md)
- [device-9: a fetch counted the device's own addition twice](device-9-counted-twice.md)
- [device-10: a large `fetch_for_update` showed half a group](device-10-half-a-group.md)
- [device-11: naming a version that had not arrived made hosts differ](device-11-early-version.md)
- [device-12: a backlog of large groups never moved on a slow link](device-12-slow-link.md)
- [device-13: loose notes took sales × notes in every reader's memory](device-13-notes-times-namesakes.md)
- [device-14: a salvaged till could keep no right](device-14-salvaged-shift.md)
- [device-15: a salvaged, revoked device was called a forger](device-15-salvaged-forger.md)
- [device-16: a move on a nearly full disk said "done" and destroyed the device](device-16-move-on-a-full-disk.md)
- [device-17: a pending sale never settled after its role was narrowed](device-17-pending-after-narrowing.md)
- [dialer-1: a device never dialled the one host that it could reach](dialer-1-starved-host.md)
- [disk-1: a damaged till neither opened nor was salvaged](disk-1-neither-opens-nor-is-salvaged.md)
- [disk-2: a salvaged till could wait for ever for its first cut](disk-2-cut-waits-for-a-covered-group.md)
- [disk-3: a spare key that came from a backup stayed readable by other users](disk-3-spare-key-open-to-others.md)
- [disk-4: a till on a full disk gave up its rights, and sold them after a restart (partly fixed)](disk-4-given-up-only-in-memory.md)
- [disks-1: a salvage destroyed the sales that a read had failed to return](disks-1-salvage-after-failed-reads.md)
- [disks-2 and K24: a power cut was taken for a restore](disks-2-power-cut-taken-for-a-restore.md)
- [disks-3: a till that was upgraded on a full disk missed a restore](disks-3-upgrade-on-a-full-disk.md)
- [disks-4: after a failed sync, the next open trusted the cache](disks-4-open-trusts-the-cache.md)
- [disks-5: a failed `password` left an empty one](disks-5-empty-password.md)
- [disks-6: `salvage` locked an old app out of a sound folder](disks-6-salvage-locks-an-old-app-out.md)
- [disks-7: a power cut took `cluster.toml` back](disks-7-cluster-toml-goes-back.md)
- [disks-8: a flipped bit made the stream skip a sale](disks-8-damaged-feed.md)
- [disks-9: a repeated `add-server` kept an empty identity](disks-9-empty-identity.md)
- [disks-10: a salvaged till kept erased names](disks-10-salvaged-till-kept-names.md)
- [disks-11: a catalog of 0.1.0 could not be imported again](disks-11-old-catalog-refused.md)
- [disks-12: `backup` succeeded without the list of erasures](disks-12-backup-skipped-the-erasures.md)
- [doors-9-clock: a wrong clock made an erasure destroy later notes and holders](doors-9-clock-erasure-takes-later-rows.md)
- [doors-9: an erasure destroyed later notes and holders](doors-9-erasure-takes-later-rows.md)
- [doors-10: a restore brought back an erased buyer whose sale had been pending](doors-10-pending-in-the-backup.md)
- [doors-16: a hint voided a ticket whose refund `--go-back` had undone](doors-16-hints-of-undone-edits.md)
- [drawer-1: a restored till on a slow link sold a retry again](drawer-1-slow-link-sells-a-retry-again.md)
- [drawer-2: a restarted gateway did not serve while the root's seam was down](drawer-2-gateway-waits-for-a-seam-to-start.md)
- [drawer-3: a neighbour's hint blocked a refund, or gave a false reason](drawer-3-hint-blocks-a-refund.md)
- [drawer-4: a hold that was under way outlived `hand_back`](drawer-4-hold-outlives-the-shift.md)
- [drawer-5: a pending sale was confirmed with a closed unlimited line](drawer-5-closed-unlimited-line.md)
- [drawer-6: a pending pass that said `admits` got no days](drawer-6-pending-pass-without-days.md)
- [drawer-7: a restored till sold a retry again if its customer had changed](drawer-7-retry-with-a-changed-customer.md)
- [dumped-step: after a dump, a lost sale could outlast a reset](dumped-step-lost-sale-outlasts-a-reset.md)
- [empty-frames: callers with no certificate kept a server's cores busy](empty-frames-at-the-web-port.md)
- [encore-1: a gateway's key added stock twice after two restores](encore-1-key-adds-twice.md)
- [encore-2: a failed move let a revoked desk's reprints admit](encore-2-failed-move-keeps-reprints.md)
- [encore-3: with two servers dead nobody heard "sold out", and a till sold a stocked item as unlimited](encore-3-probe-gets-no-answer.md)
- [encore-4: a gateway answered 200 to a change that lost history took](encore-4-change-lost-with-history.md)
- [epilogue-1: repeated taps of one sale each wait a whole `wait_ms` (open)](epilogue-1-repeated-taps-wait-in-turn.md)
- [erasing-1: a revoked till's uploads keep a customer's name](erasing-1-quarantine.md)
- [erasing-2: the stored tail of the log kept erased names](erasing-2-stored-tail.md)
- [erasing-3: erasing an archived customer left copies behind](erasing-3-after-an-archive.md)
- [escrow-1: made-up late sales could scatter an item's frozen units without bound](escrow-1-scattered-frozen-units.md)
- [escrow-2: a till that delivered a sale on a lost grant was said to be tampered with](escrow-2-honest-till-accused.md)
- [escrow-3: a stolen till could still put frozen units on sale, or make units vanish](escrow-3-lost-grant-that-is-then-made.md)
- [escrow-4: a seam that decided at a lost cut waits for a force (partly fixed)](escrow-4-seam-waits-for-a-force.md)
- [Excuses that were wider than their cause](excuses-wider-than-their-cause.md)
- [F1: the example till charged twice after Back](f1-stale-step.md)
- [F4: a reload brought back a cleared basket](f4-stale-basket.md)
- [failed-calls: a call that failed for the disk took effect all the same](failed-calls.md)
- [famine-1: under heavy slowness, doomed pending sales queued for another line's last unit](famine-1-doomed-sales-queue.md)
- [famine-2: a pending sale repeats a claim whose refusal can never be final](famine-2-stale-claim-insists.md)
- [A till's pending sales waited for each other in a famine](famine-pending-sales-in-a-circle.md)
- [far-1: a seat that was created again during a roll call sold twice](far-1-stock-changes-in-a-roll-call.md)
- [far-2: an uplink that returns for a moment stops a site](far-2-uplink-returns-for-a-moment.md)
- [far-3: after a region's loss, one disk takes a site and its parked sales](far-3-one-disk-takes-a-site.md)
- [far-4: a seam whose last handover was lost could never be forced](far-4-lost-handover.md)
- [far-5: a site that had just left a region was left out of its roll call](far-5-site-that-had-just-left.md)
- [far-6: a reinstated till was left out of a roll call](far-6-reinstated-till.md)
- [far-7: a former far host drops its copy before the next has any](far-7-former-far-host-drops-its-copy.md)
- [far-8: a till never learnt that its far host had changed](far-8-former-far-host.md)
- [far-9: a backup and an export passed for whole during a roll call](far-9-whole-backup-during-a-roll-call.md)
- [far-10: each silence of a region doubled the wait for a far receipt](far-10-doubled-wait-for-a-far-receipt.md)
- [far-11: a running gateway was listed as absent](far-11-gateway-said-not-to-have-called.md)
- [far-12: a new server under a lost region's name blocked the flag](far-12-new-server-blocks-the-flag.md)
- [fetch-1: a slow `fetch` lacked rows that a later one had shown](fetch-1-overtaken-fetch.md)
- [field-5, field-6: `erase` succeeded and left somebody, and a search missed other keyboards](field-5-erase-left-whom-a-search-finds.md)
- [field-8: `import` read another number than its cell or line showed](field-8-import-read-another-number.md)
- [field-11: behind a pooler, the warehouse counted payments twice](field-11-payments-twice-behind-a-pooler.md)
- [field-12, field-17: euros were listed as pounds, and dollars as kronor](field-12-signs-of-other-currencies.md)
- [field-13: after a power cut of PostgreSQL, the warehouse hung for two hours](field-13-dark-database.md)
- [field-14: after a failover, a quiet site's last sales stayed out of the tables](field-14-short-after-a-failover.md)
- [field-15, field-16: a price and its currency changed apart](field-15-currency-without-its-price.md)
- [field-18: a failed backup was stored if the upload had a time limit](field-18-failed-backup-stored.md)
- [field-19: a backup hung if its command asked for a passphrase](field-19-backup-hangs-at-a-passphrase.md)
- [field-20: a renewed certificate was never read again after one failure](field-20-renewal-never-read-again.md)
- [field-22: the warehouse could not write to a database that publishes all its tables](field-22-database-that-publishes.md)
- [field-23: a role that owns only the schema `seamline` was refused](field-23-role-that-owns-its-schema.md)
- [files-1: after a salvage, a sale stayed pending](files-1-salvaged-sale-stays-pending.md)
- [files-2: an upgraded till refused every edit if its witness's disk was full](files-2-full-disk-at-an-upgrade.md)
- [files-3: after a salvage, `void` took back an old sale](files-3-second-copy-out-of-order.md)
- [fleet-1: at full size, the lab missed units that were in motion](fleet-1-units-in-motion-taken-for-leaked.md)
- [fleet-2: after a region's outage, servers rewrite their whole state, and fill their disks](fleet-2-an-outage-rewrites-the-state.md)
- [forcing-1: "the log cannot be pruned" was raised for logs that were pruned seconds later](forcing-1-hasty-pruning-alarm.md)
- [forcing-2: a force could give one dot to two decisions](forcing-2-replaced-proposal.md)
- [forcing-3: a partition raised the alarm of a lost decision](forcing-3-takeover-alarm.md)
- [forcing-4: a server took a vouch for its emptied disk](forcing-4-emptied-disk-vouched-for.md)
- [ford-2: `import` was refused as expired after a give-up](ford-2-commands-refused-after-a-give-up.md)
- [ford-3: `import` took `SFr.` and `VAT` for other currencies](ford-3-formats-taken-for-other-currencies.md)
- [ford-4: a finished give-up failed when it was repeated](ford-4-finished-give-up-taken-for-a-new-one.md)
- [foreign-1: a request that was made on waking could wait for as long as the device had slept](foreign-1-request-after-a-sleep.md)
- [foreign-2: the gateway gave up on a page that was arriving](foreign-2-gateway-gives-up-a-page.md)
- [foreign-3: an operator's command failed on a thin link](foreign-3-operator-on-a-thin-link.md)
- [foreign-4: a very long read never ended while its rows changed](foreign-4-read-outlasts-its-cut.md)
- [foreign-5: a move gave up on a large group that was on its way](foreign-5-move-on-a-thin-link.md)
- [fork-1: one edit by a forked child erased its parent's confirmed sale](fork-1-child-erases-a-sale.md)
- [fork-1: a seam gave one number to two decisions, and a seat sold twice](fork-1-two-decisions-with-one-number.md)
- [fork-4, fork-6: forks that went unnoticed](fork-4-forks-that-went-unnoticed.md)
- [former-1: an older backup lost a moved device's earlier edits](former-1-older-backup-and-a-moved-device.md)
- [former-4: a fifth move deletes what an older backup needs](former-4-fifth-move-deletes-edits.md)
- [fresh-1: under steady writes, a host that had restarted kept a forged row](fresh-1-restarted-host-keeps-a-forgery.md)
- [fresh-2: a sold seat of an item that was lost with a cut went on sale again, with no alarm](fresh-2-word-stops-at-the-root.md)
- [fresh-3: a late refusal stopped a claim from counting against its role's limit](fresh-3-late-refusal-ends-the-count.md)
- [fresh-4: a salvage dropped intact covered groups, if the damage had hit a cut's write](fresh-4-salvage-drops-later-covered-groups.md)
- [fresh-5: a sale that was taken on trust could fire no alert](fresh-5-sale-on-trust-fires-no-alert.md)
- [gaps-1: a restore gave out the numbers of lost counted units again](gaps-1-restore-reuses-numbers.md)
- [gate4-1: a gateway waited for a host that had left long before](gate4-1-waits-for-a-host-of-long-ago.md)
- [give-up-accept: an operator's orders overtook a lost region's roll call](give-up-accept.md)
- [give-up-parked: hosts that were well were called silent](give-up-parked.md)
- [give-up-release: `release-frozen` ran during a lost region's roll call](give-up-release.md)
- [give-up-resale: a region's flag showed effects before their causes, and a resale counted as a double spend](give-up-resale.md)
- [give-up-view-goes-back: a view went back at a give-up's flag](give-up-view-goes-back.md)
- [give-up-vouch: a true vouch was refused for ten minutes after a lost region's till had called](give-up-vouch.md)
- [go-back-34: a device of format 34 gave up sales from before the backup](go-back-34-old-app-gives-up-all.md)
- [guards-1: a site that was cut off refused a sale that its own slice covered](guards-1-last-units-of-a-slice.md)
- [guards-2: a scene was loosened when it met "none now" with every unit free](guards-2-a-loosened-scene.md)
- [guards-3: a fail point could survive any change of timing](guards-3-far-supplier.md)
- [guards-4: the tests passed a store that said "sold out" falsely](guards-4-false-sold-out.md)
- [guards-5: the seeds can turn sound work away](guards-5-seeds-that-turn-work-away.md)
- [guards-6: the test of the scrub could wait for damage that it had not done](guards-6-missed-flip.md)
- [Guessed identities](guessed-identities.md)
- [Ending a watch took the till's catalog (handheld-1)](handheld-1-unwatch-drops-catalog.md)
- [handheld-3 and handheld-2: requests take effect out of order](handheld-3-requests-out-of-order.md)
- [handheld-4: a device could not replace its own `greatest` write after a restart](handheld-4-greatest-outlives-own-removal.md)
- [handheld-5: a removal missed what the read before it had shown](handheld-5-write-misses-what-a-read-showed.md)
- [handheld-6: `unwatch` filled the disk for good](handheld-6-unwatch-fills-the-disk.md)
- [handheld-7: the groups that are kept for a backup filled the disk for good](handheld-7-kept-groups-fill-the-disk.md)
- [Narrowing a watch offline lost its rows](handheld-8-narrowed-watch.md)
- [A second watch slowed the first](handheld-9-second-watch-slows-first.md)
- [handheld-10: a set whose key was also a counter could not be edited](handheld-10-set-of-two-kinds.md)
- [Neighbours never heard of what came before `nearby` was on](handheld-11-no-hints-from-before-nearby.md)
- [handover-1, tape-1: a till that was revoked while its region was away was excused from the roll](handover-1-revoked-in-a-partial-backup.md)
- [handover-2: a till that 0.2.0 reinstated after the backup was excused from the roll](handover-2-reinstated-by-an-earlier-release.md)
- [handover-3: what an earlier release's commands did after the backup was not named](handover-3-commands-of-an-earlier-release.md)
- [handover-4: after a restore, `erase` knew nothing of an archive that 0.2.0 had made](handover-4-archive-of-an-earlier-release.md)
- [handover-5: `archive` overlooked a gate of 0.1.0 whose enrolment a restore had lost](handover-5-old-gate-that-a-restore-forgot.md)
- [handover-6: `revoke SITE/NAME` picked the till that had been replaced](handover-6-revoke-picked-a-namesake.md)
- [hostile-1: a hand-back that no lender was told of](hostile-1-lone-hand-back.md)
- [hostile-2: `remove-server` shut out the last copy of edits with receipts](hostile-2-shut-out-too-soon.md)
- [hostile-3: three more ways to take stock off sale with no alarm](hostile-3-off-sale-unnoticed.md)
- [hostile-4: one connection could make a server remember runs without end](hostile-4-greetings-without-end.md)
- [hostile-5: stock that is sold to nobody, with no alarm](hostile-5-sold-to-nobody.md)
- [K6: only a batch's own site had a second copy](k6-one-site-had-the-copies.md)
- [keeping-1: two sets of hosts could each drop a scope because the other has it](keeping-1-mutual-drop.md)
- [keeping-2: a seam that is restored from old rows is not heard by the other scopes](keeping-2-old-rows-seam.md)
- [keeping-3: `init` and `up` overwrite a cluster whose authority is kept elsewhere](keeping-3-init-over-identities.md)
- [keeping-4: a sale counts as frozen if its lender is restored from old rows](keeping-4-old-lender.md)
- [keeping-5: a seam stayed unfounded if its voters all stopped before they met](keeping-5-founders-never-met.md)
- [keeping-6: an emptied server keeps to a file that listed only itself](keeping-6-lone-file.md)
- [kept-1: the state did not free the room that its copies took during an outage](kept-1-copies-keep-their-room.md)
- [kept-2: during an upload, one bad bit in each seam log stopped seams that had decided nothing](kept-2-batches-put-the-lull-off.md)
- [keyed-1: one small group of a revoked device has its server read gigabytes of rights](keyed-1-unbounded-check.md)
- [keyed-2: accepting a few small groups from quarantine holds up every host](keyed-2-dear-acceptance.md)
- [keyed-3: one claim has a server read all the rights that its device has made up](keyed-3-claim-reads-made-up-rights.md)
- [keys-1: a gateway that was rolled back in place charged twice under one key](keys-1-gateway-rolled-back-in-place.md)
- [keys-2: a gateway misses a key that no server in reach has](keys-2-answer-on-no-server-in-reach.md)
- [keys-3: one removed server's key gives a device false receipts and rights](keys-3-one-stolen-key-poses-as-a-server.md)
- [keys-4: a lost revocation went unnoticed once the cluster had changed as often again](keys-4-lost-orders-outrun.md)
- [keys-5: a restore dropped the orders that were waiting to be repeated](keys-5-restore-ignores-lost-orders.md)
- [keys-6: a discard was repeated while its quarantine could not be seen](keys-6-discard-repeated-unseen.md)
- [kiosk-1: a till that had just opened sold a pass with no code](kiosk-1-stale-catalog.md)
- [kiosk-2: a till that had just opened paid a refund again](kiosk-2-refund-while-connecting.md)
- [kiosk-3: a pending seat of another site was confirmed with no days](kiosk-3-pending-ahead-of-its-listing.md)
- [kiosk-4: a seat that was sold as a partition healed had no days](kiosk-4-grant-without-a-listing.md)
- [kiosk-5: a replacement till said to reverse the charge of a received sale](kiosk-5-unstamped-name-on-one-server.md)
- [kiosk-6: a till took a later namesake for one that it had replaced](kiosk-6-later-namesake.md)
- [kiosk-7: admitting a buyer by name took a transferred ticket](kiosk-7-transfer-on-an-added-day.md)
- [kiosk-8: an upgrade that named days left its guest with no ticket](kiosk-8-days-of-an-item-that-admits-nobody.md)
- [kiosk-9: an archive's ledger did not add up to its day's takings](kiosk-9-archives-ledger.md)
- [kiosk-10: a restored till said that another customer's basket was sold](kiosk-10-watched-orders-after-a-restore.md)
- [kiosk-11: a till that had just opened sold a stocked item as unlimited](kiosk-11-unlimited-while-connecting.md)
- [kiosk-12: `settled_earlier` never reached a TypeScript app](kiosk-12-settled-earlier-in-typescript.md)
- [kiosk-13: TypeScript's `read` and `forgetMemos` passed an earlier transaction](kiosk-13-read-passes-a-transaction.md)
- [labels-1: the late sales of a block of seats took minutes to book, and meanwhile their seats could be sold again](labels-1-late-sales-held-up.md)
- [labels-2: an honest device's sales of lost seats could be dropped](labels-2-honest-sales-dropped.md)
- [labels-3: made-up refunds could swell an item's creation without bound, and crowd out honest ones](labels-3-refunds-of-an-item-to-come.md)
- [labels-4: after a force, the sale of a lost seat could be missed, or booked again](labels-4-lost-seats-and-a-force.md)
- [labels-5: a refund that waited for its sale could be lost in a force](labels-5-refunds-kept-by-the-other-epoch.md)
- [labels-6: after a restore, a made-up sale and its refund freeze units with no alarm](labels-6-made-up-sale-and-refund.md)
- [labels-7: an honest till was accused if its lost item was created again with seats](labels-7-counted-item-with-seats.md)
- [lanes-1: a key with two large answers raised no alarm](lanes-1-large-answers-unseen.md)
- [lanes-2: a slow follower and an erasure hold other streams up (open)](lanes-2-slow-follower-and-an-erasure.md)
- [lanes-3: a vouch was taken for a damaged disk, and a seat sold twice](lanes-3-vouch-for-blank-sectors.md)
- [lanes-4: one server's start spoilt another's vouch](lanes-4-notes-of-other-namespaces.md)
- [last-1: a forger can make hosts differ while their digests agree](last-1-digests-made-equal.md)
- [last-2: two copies of a device scatter a right until servers refuse an outbox](last-2-scattered-by-twins.md)
- [last-look-1: after two losses of history, a late device hides a lost till](last-look-1-two-losses-hide-a-till.md)
- [last-look-2: a second restore of one backup needs a needless flag](last-look-2-second-restore-forgets-a-tag.md)
- [last-look-3, last-look-4: `import` misjudges two looks of an ods price](last-look-3-two-looks-of-an-ods-price.md)
- [last-look-5: an upgraded device hides a lost till of the same second](last-look-5-upgraded-device-hides-a-till.md)
- [latch-1: a sale waited for queries, by way of other requests](latch-1-sale-behind-a-query.md)
- [latch-2: an importer that had never enrolled stopped every import](latch-2-importer-that-never-enrolled.md)
- [late-1: a postponed sale that could never be booked froze its seat, and nothing showed why](late-1-postponed-sale-freezes-a-seat.md)
- [late-2: each small made-up sale could have 64 MB of postponed ones read again](late-2-large-sales-read-again.md)
- [late-3: just after an election, a seat whose sale is postponed can be put on sale](late-3-postponed-sale-after-an-election.md)
- [A grant that had waited out a till's outage was kept for five more seconds](late-grant-kept-after-an-outage.md)
- [ledger-1: a pending sale was declined by a state older than its till had shown](ledger-1-declined-by-an-older-state.md)
- [ledger-2: two overlapping holds held twice](ledger-2-overlapping-holds.md)
- [ledger-3: a refused basket counted against its till](ledger-3-refused-basket-still-counts.md)
- [ledger-6: losing the leader's region stopped a seam that had two voters left](ledger-6-lost-region-stops-a-seam.md)
- [ledger-7: a force with one voter missing sold a seat twice](ledger-7-force-drops-a-decision.md)
- [leftover-1: gates with only link-local addresses did not meet](leftover-1-link-local-gates.md)
- [leftover-3: the console showed a silent seam as led](leftover-3-silent-seam-shown-as-led.md)
- [leftover-4: a `revoke` failed, and took effect later](leftover-4-failed-revoke-took-effect.md)
- [Known issues that got a test, and no fix](leftovers-shown-and-open.md)
- [limits-1: a refund or an upgrade showed without its lost sale (partly fixed)](limits-1-refund-without-its-sale.md)
- [limits-2: a restored copy declined a pending sale that was confirmed](limits-2-pending-declined-unread.md)
- [limits-3: a gateway with a new disk sold again under a key](limits-3-gateway-sells-again.md)
- [limits-4: damage in several logs went unsaid](limits-4-damaged-logs.md)
- [limits-5: a tampered till replaced its own received row with no alarm](limits-5-own-row-replaced.md)
- [limits-6: refunded units stayed sold once a loan was in 65,536 runs (partly fixed)](limits-6-scattered-refunds.md)
- [limits-7: while a site has no uplink, no server prunes, and nothing says so (partly fixed)](limits-7-overlong-log.md)
- [limits-8: after a restore, a fetch of another scope counted the device's own addition twice](limits-8-late-addition-twice.md)
- [limits-9: with `--found` and a file that listed only itself, a server founded a second cluster](limits-9-lone-founder.md)
- [limits-10: a restored copy declined a pending sale whose confirmation had a receipt](limits-10-declined-on-one-hosts-word.md)
- [limits-13: a cluster of one server gave receipts, and nobody had accepted that](limits-13-lone-server.md)
- [limits-14: a device did not open on a full disk (partly fixed)](limits-14-open-on-a-full-disk.md)
- [limits-14: large edits are refused, and crowded values are hidden (open)](limits-14-sizes.md)
- [limits-15: there is no upgrade from one format to the next](limits-15-no-upgrade.md)
- [limits-16: devices that flood a shape hold up its watchers' rights (open)](limits-16-one-device-delays-others.md)
- [limits-17: a server's state grows with every start of a server or a device (open)](limits-17-marks-and-lanes.md)
- [limits-18: after lost history, an alarm said that an honest till had used a right twice](limits-18-honest-till-used-twice.md)
- [limits-19: two devices can share the tag that makes a key their own](limits-19-shared-tag.md)
- [listings-1: an offline till refused another site's item that it held](listings-1-held-item-of-another-site.md)
- [listings-2: a till whose catalog had yet to arrive sold a pass with no code](listings-2-pass-with-no-code.md)
- [listings-3: an offline till forgot that an item has stock](listings-3-stock-forgotten-offline.md)
- [locks-1, locks-2: an honest member's sales went into quarantine](locks-1-member-held-back.md)
- [locks-3: an erasure missed a name with a surname in capitals](locks-3-mixed-case.md)
- [locks-4: an item of 0.1.0 whose seats have a line break cannot be given terms (open)](locks-4-line-break-and-terms.md)
- [locks-5: a renewal put an honest till in quarantine after a restore](locks-5-renewal-and-a-restore.md)
- [locks-6: a gate's old code revoked a reinstated till after a restore](locks-6-old-revocation-after-a-restore.md)
- [locks-8: `2,500,$12.50` still shifted its line](locks-8-shifted-price-with-a-sign.md)
- [locks-9: missed scrapes paged for an old failure](locks-9-missed-scrapes-page.md)
- [lostcut-1: an early removal in a scope that its server did not host made hosts differ](lostcut-1-unchecked-versions.md)
- [lostcut-2: a seat that an outbox had sold on a lost grant was sold again](lostcut-2-lost-grant.md)
- [lostcut-3: a device that enrolled under a lost topology started over at every open](lostcut-3-lost-topology.md)
- [lostcut-4: a unit that was sold in a lost cut was sold again, and nothing named it](lostcut-4-sold-in-a-lost-cut.md)
- [lostcut-5: after a lost cut, a removal that came before its version was ignored](lostcut-5-removal-before-its-version.md)
- [lostcut-6: a stolen till could put frozen units on sale](lostcut-6-frozen-units-freed.md)
- [lostcut-7: a refund that came before its sale on a lost grant was dropped](lostcut-7-early-refund-on-a-lost-grant.md)
- [mesa-1: the `shut-out` that a give-up advised showed a refund without its sale](mesa-1-shut-out-in-a-roll-call.md)
- [mesa-2: a sale that was accepted in a region's last moments left its refund alone](mesa-2-lost-acceptance.md)
- [mesa-3: a device that enrolled in a region's last moments was on no roll](mesa-3-strangers-on-no-roll.md)
- [mesa-4: 1,331 caps of 1,000 were sold after a give-up, with no flag](mesa-4-late-notice-of-a-surviving-seam.md)
- [mesa-5: a parked refund was merged before its parked sale](mesa-5-courier-skipped-a-gap.md)
- [mesa-7: a device that was named `importer` was left out of a roll call](mesa-7-a-commands-name.md)
- [mesa-8: an outage of ten minutes took a site off the roll call](mesa-8-host-replaced-in-the-outage.md)
- [mesa-9: a give-up after a `replace` in its region stopped every site](mesa-9-removed-server-of-a-lost-region.md)
- [minutes-1: a doubt ended without a till that enrolled in the lost history](minutes-1-till-of-the-lost-history.md)
- [minutes-2: a till refused an unlimited item for good after a doubt](minutes-2-doubt-passes-for-stock.md)
- [minutes-3: a change to stock from a full disk was lost unnamed](minutes-3-change-from-a-full-disk.md)
- [minutes-4: while a member was down, a lost cut stopped no grant](minutes-4-lost-cut-while-a-member-is-down.md)
- [minutes-5: a till that was refused during a doubt was not told to offer again](minutes-5-no-offer-after-a-doubt.md)
- [minutes-6: a new device hid a till that enrolled in the lost history](minutes-6-newcomer-hides-a-lost-till.md)
- [model-1: a restored till declined a sale that was confirmed and archived](model-1-archived-sale-declined.md)
- [model-2: other users could read a server's small files](model-2-small-files-of-a-server.md)
- [money-1: a revoked gateway paid a refund again, with a 200](money-1-revoked-gateway-pays-again.md)
- [money-2: a gateway and a copy of its folder both owned every key](money-2-copy-of-a-gateway.md)
- [money-3: upgrades added pounds to euros](money-3-upgrades-in-two-currencies.md)
- [money-4, field-21: `import` read a price before it knew its currency](money-4-decimals-of-another-currency.md)
- [money-5: the warehouse missed a followed day's refunds](money-5-refund-of-an-unfollowed-day.md)
- [money-6: the table `payments` called an upgrade a refund](money-6-upgrade-called-a-refund.md)
- [money-7, N3, W13 and W26: apps of format 35 added up money that they could not read](money-7-apps-of-format-35.md)
- [money-8: a gateway denied a sale that another had confirmed](money-8-short-name-at-another-gateway.md)
- [money-9: the warehouse sent every customer and note to PostgreSQL](money-9-customers-in-postgresqls-log.md)
- [money-10: a restored till's void kept a tip](money-10-void-keeps-a-tip.md)
- [money-11: an answered key got a 422 after a restart without `--write`](money-11-answered-key-rejected.md)
- [moved-1: a new seat that came back after a lost seat's sale had arrived was sold twice](moved-1-doubted-seat-back-on-sale.md)
- [moved-2: stand-ins brought any number of dear groups out of quarantine in one turn](moved-2-stand-ins-for-dear-groups.md)
- [The festival app kept names where no erasure reached](names-in-the-festival-apps-storage.md)
- [native-1: a restore that tracks renames sold a seat twice](native-1-restore-that-tracks-renames.md)
- [native-2: a restore that left folders alone sold a seat twice](native-2-restore-that-leaves-folders.md)
- [native-3: a till dropped received sales and kept its SQL tables](native-3-kept-sales-dropped-for-tables.md)
- [native-4: a flipped bit in the tables' log was a wrong answer for good](native-4-flipped-bit-in-the-tables-log.md)
- [native-5: tables from a backup of a working device gave wrong answers](native-5-tables-from-a-live-backup.md)
- [native-6: one SELECT aborted the till](native-6-select-overflows-the-stack.md)
- [native-7: an erased buyer stayed in the tables after the disk had been short of room](native-7-erased-buyer-after-a-full-disk.md)
- [native-8: ending a watch dropped the declared books](native-8-unwatch-drops-declared-books.md)
- [native-9: `orders` did not find a seat whose label is decomposed](native-9-decomposed-seat-label.md)
- [native-10: the limits on a query's time and memory did not hold](native-10-query-outlives-its-limits.md)
- [native-11: a query was refused for other queries' memory](native-11-refused-for-others-memory.md)
- [native-12: `sql`, `orders` and `status` did not keep their places](native-12-queries-lose-their-place.md)
- [nearby-1: a blackout took every device's addresses](nearby-1-a-blackout-took-every-address.md)
- [A returning region's tills got no receipts until its hosts had caught up](no-receipts-while-hosts-catch-up.md)
- [numbers-1: a lost seat stayed on sale if the seat in its old place had been withdrawn](numbers-1-withdrawn-place.md)
- [numbers-2: one sale on a lost grant froze a whole item, if that was newer than a restore](numbers-2-whole-item-frozen.md)
- [oncall-1: a revoked certificate still imported](oncall-1-kept-importer.md)
- [oncall-2 and oncall-6: a new root key undid erasures and revocations, and widened roles](oncall-2-new-root-dropped-the-records.md)
- [oncall-4: a certificate could not finish replacing a running server](oncall-4-removed-server-and-a-certificate.md)
- [oncall-5: `seamline up` founded a real cluster a second time](oncall-5-up-founded-again.md)
- [oncall-7: an erased buyer stayed in restored servers that do not host the site](oncall-7-rewrite-before-the-drop.md)
- [oncall-8: one server's wrong clock stopped a timer's backups](oncall-8-one-wrong-clock-stopped-backups.md)
- [opened-1: a cut that was shown while the witness failed could be taken back](opened-1-cut-shown-while-the-witness-fails.md)
- [opened-2: an open on a full disk called a sale saved before it was witnessed](opened-2-noted-before-witnessed.md)
- [operator-1: a server claimed batches that it had given up](operator-1-given-up-batches.md)
- [operator-2: `discard` gave up quarantined sales with no flag](operator-2-discard-missed-a-quarantine.md)
- [operator-3: `release` and `release-frozen` freed a seat whose sale had a receipt](operator-3-release-went-by-one-host.md)
- [operator-4: `erase --matching` succeeded and missed a received order](operator-4-erase-missed-a-received-order.md)
- [operator-5: an archive kept a buyer who had been erased](operator-5-archive-of-a-stale-host.md)
- [An import made a stocked item unlimited](operator-6-import-makes-stock-unlimited.md)
- [operator-7: `backup` replaced a backup that it did not cover](operator-7-backup-replaces-a-fuller-one.md)
- [operator-8: `finalize` cut off removed servers that had the only copy of a sale](operator-8-finalize-strands-removed.md)
- [An old price beat a later import](operator-9-old-price-beats-import.md)
- [operator-10: a sale stayed pending for good after going back](operator-10-pending-after-going-back.md)
- [operator-11: a restore made `erase` forget an archive](operator-11-restore-forgot-an-archive.md)
- [operator-12: a failed export left files of two cuts](operator-12-export-of-two-cuts.md)
- [ops-1: after every disk was rolled back, the cluster took no order again](ops-1-rollback-locks-operator-out.md)
- [ops-2: `/readyz` said 200 of servers that sent their devices away](ops-2-ready-without-its-sites.md)
- [ops-3: a backup passed for whole while removed servers held receipts](ops-3-backup-forgets-removed-servers.md)
- [ops-4: a second restore, of an earlier backup, let a stolen device back in](ops-4-second-restore-loses-rulings.md)
- [ops-5: a restore kept a discard, and lost the acceptance before it](ops-5-restore-keeps-discard-without-accept.md)
- [ops-6: commands succeeded by leaving out a device's home](ops-6-home-left-out.md)
- [ops-7: `replace` went on although its drain was called off](ops-7-cancelled-drain.md)
- [ops-8: a force of the root that was interrupted let a stolen device back in](ops-8-interrupted-force.md)
- [ops-9: one `release` raised a false `DoubleSpend` if its host was cut off meanwhile](ops-9-release-at-two-hosts.md)
- [ops-10: a server said `repaired` while its damaged seam log was still on the disk](ops-10-repaired-too-soon.md)
- [ops-11: nine alerts missed an event that came before the first scrape](ops-11-alerts-miss-the-first-event.md)
- [ops-12: `vouch` took a directory that its server had left](ops-12-vouch-for-a-directory-that-was-left.md)
- [ops-13: `discard` gave up an offline till's sales with no flag](ops-13-discard-strands-an-outbox.md)
- [ops-14: a true vouch was refused for a copy that had been repaired](ops-14-true-vouch-refused-after-a-copy.md)
- [ops-30: `release-frozen` put a seat on sale whose sale waited in quarantine](ops-30-release-beside-the-quarantine.md)
- [orders-1: a release of units that their till has handed back raises a false `DoubleSpend`](orders-1-release-and-hand-back.md)
- [orders-2: a lost revocation went unnoticed if its device had been reinstated before](orders-2-revoked-again.md)
- [orders-3: a reinstatement lifted a revocation that it had not seen](orders-3-crossed-revocations.md)
- [outside-1: a stock of 250.000 became 250,000](outside-1-stock-times-a-thousand.md)
- [outside-2: a pass for `fri-sun` admitted on no day](outside-2-days-misread.md)
- [outside-3: an unquoted `5,000` made a shirt free](outside-3-comma-shifts-cells.md)
- [outside-4: a merged cell held only for its first row](outside-4-merged-cells.md)
- [outside-5: a workbook's numbers were read as stored](outside-5-numbers-as-stored.md)
- [outside-6: the seats `20-Jan` were sold](outside-6-cell-made-a-date.md)
- [outside-7: `12€50` sold for 1,250.00](outside-7-sign-as-decimal-mark.md)
- [outside-8: gates that started before their switch did not meet](outside-8-gates-start-before-their-switch.md)
- [outside-9: gates that were apart stayed deaf for as long again](outside-9-gates-meet-late.md)
- [outside-10: a till did not open without its `nearby` address](outside-10-no-open-without-wifi.md)
- [outside-11: a reader of `changes.db` kept an erased name](outside-11-reader-kept-an-erased-name.md)
- [True codes were refused with some keyboard layouts](outside-13-keyboard-layouts.md)
- [outside-14: a second alarm of one kind never paged](outside-14-second-alarm-never-pages.md)
- [outside-15: a missed scrape paged for an old failure](outside-15-missed-scrape-pages.md)
- [outside-16: `backup` replaced a named pipe](outside-16-backup-replaces-a-pipe.md)
- [outside-17: the package made no user where its group existed](outside-17-no-user.md)
- [outside-18: gates did not meet on a network with only IPv6](outside-18-gates-on-ipv6.md)
- [N5: takings missed an earlier sale](overtaken-sale-takings.md)
- [pager-1: a reinstated till sold a released seat, if its host was behind](pager-1-reinstated-at-a-lagging-host.md)
- [pager-2: a recovery ended by itself, and `release-frozen` resold a revoked till's sale](pager-2-revoked-holder-excused.md)
- [pager-3: a force by a server that was behind gave an item two keepers](pager-3-force-ignores-batches-in-reach.md)
- [pager-7: a command beside `erase` dropped its erasure from the directory](pager-7-lists-read-before-their-lock.md)
- [pager-8: `archive` took tickets for days to come, if the operator's clock was ahead](pager-8-archive-by-one-clock.md)
- [pager-10: a restore dropped the erasures of a site that its file left out](pager-10-erasures-of-an-unlisted-site.md)
- [pages-1: a stock report sends all its keys again with every page](pages-1-keys-sent-with-every-page.md)
- [parked-sale-unlisted: a sale that was parked during a roll call's pause was lost with its till](parked-sale-unlisted.md)
- [party-1: every party's claim named all that its till held](party-1-claims-too-large.md)
- [party-2: one claim for parties could hold up a server for a third of a second](party-2-claim-holds-up-a-server.md)
- [patient-1: a move that could not end waited for ever while others traded](patient-1-move-amid-news.md)
- [pgsslmode: the warehouse ignored `PGSSLMODE`](pgsslmode-warehouse-in-the-clear.md)
- [phone-1: four things went wrong only on a phone](phone-1-what-differs-on-a-phone.md)
- [platter-1: one replacement and one disk lose a site whose region comes back whole](platter-1-replacement-and-one-disk.md)
- [platter-2: `release` freed a seat whose parked sale had a receipt](platter-2-emptied-far-host-closed-its-notice.md)
- [platter-3: replacing a host during an outage ends the site's far receipts](platter-3-replacement-ends-far-receipts.md)
- [platter-4: an emptied server took batches from servers that were shut out](platter-4-emptied-server-hears-a-lost-region.md)
- [pocket-1: `confirm` gave a reserved ticket the days that were listed since](pocket-1-confirm-changes-the-days.md)
- [pocket-2: a repeated `confirm` denied a sale that the first had said stands](pocket-2-repeated-confirm-of-a-retry.md)
- [pocket-3: a gateway's erasure destroyed a slow desk's later note](pocket-3-gateway-leaves-no-date.md)
- [pocket-4: a restored till refused the retry of a reservation whose customer was corrected](pocket-4-retry-of-a-corrected-reservation.md)
- [pocket-5: a gateway said that a confirmation had failed, and the sale then stood](pocket-5-gateway-on-a-hung-disk.md)
- [pocket-6: an erasure's blank note showed](pocket-6-marker-shows.md)
- [pocket-7: a till answers nothing while its disk hangs in writes (open)](pocket-7-hung-writes.md)
- [pocket-8: a gate with under 2 MiB free got no list, although that would fit](pocket-8-spare-room.md)
- [pocket-9: kiosk-6 returned once the earlier till's certificate was renewed](pocket-9-renewed-namesake.md)
- [probe-1: with tickets of five large maps from before a restore, the alarms took minutes](probe-1-loans-that-take-turns.md)
- [probe-2: `revoke` failed if its host had just stopped serving](probe-2-host-stops-serving.md)
- [probe-3: a lost counted item's sale can raise a false `DoubleSpend` for a seat](probe-3-counted-sale-takes-a-seat.md)
- [promises-1: a force with one voter missing sold units twice](promises-1-force-forgets-a-decision.md)
- [promises-2: a till's own top-up made its sale "none now"](promises-2-own-top-up.md)
- [promises-3: a retry was told that its sale was made, and it never was](promises-3-retry-told-of-no-sale.md)
- [promises-4: a receipt came before the answer that named its group](promises-4-receipt-before-answer.md)
- [promises-5: all servers said `repaired` while a forced seam had two voters](promises-5-repaired-without-a-vote.md)
- [promises-6: a catalog could not be imported again after a restock](promises-6-import-after-restock.md)
- [promises-7: a lone customer heard "none now" because the sites were slow](promises-7-gathering-ends-too-soon.md)
- [promises-8: a seam went on deciding in an epoch that a force then overruled](promises-8-force-beside-a-takeover.md)
- [promises-9: a till showed a sale before it was saved](promises-9-shown-before-saved.md)
- [questions-1: a refund of a visible sale timed out](questions-1-refund-times-out.md)
- [quoted-1: `"k"` and `k` were two idempotency keys](quoted-1-two-spellings-of-a-key.md)
- [reach-1: customers waited out `wait_ms` for a seam that had no leader in reach](reach-1-one-voter-heard.md)
- [reader-2: a give-up's pause leaves out what only a courier had brought to the region](reader-2-a-pause-forgets-what-couriers-brought.md)
- [reading-1: after a restore, a refund that came before its released sale was dropped](reading-1-refund-ahead-of-a-released-sale.md)
- [reading-2: a retry sold again at a gateway that had not heard of a new sibling](reading-2-retry-beside-a-new-gateway.md)
- [reading-3: a missing item or a null `matching` meant everything](reading-3-a-missing-value-meant-all.md)
- [reading-5: after a restart, a pending sale was declined ahead of a refund](reading-5-restart-forgets-a-held-up-refund.md)
- [reading-6: the order of a sale that was declined as closed said `not_allowed`](reading-6-closed-order-says-not-allowed.md)
- [recheck-1: four more lies of a stolen server key kept a till's sales from the members for good](recheck-1-a-stolen-server-key-strands-a-till.md)
- [recheck-2: refunds overtook their sales, and old devices lost groups in silence](recheck-2-offering-again.md)
- [record-1: adding lost stock again after a restore oversold it](record-1-restock-oversells.md)
- [A gate forgot voids and entries after a restore](record-2-gate-forgets-after-restore.md)
- [record-3: after a restore, a device showed half of another's group](record-3-half-a-group-after-a-restore.md)
- [record-4: after a restore, a desk that ran briefly delivered nothing](record-4-brief-desk-never-delivers.md)
- [record-5: after a restore, `sync` succeeded with sales on no server](record-5-sync-ends-on-a-lost-clusters-word.md)
- [A ticket was paid back again after a restore](record-6-refund-of-a-lost-upgrade.md)
- [recovery-1: one death during a move left a seam with no leader](recovery-1-death-in-a-handover.md)
- [recovery-2: a scope that is added after a restore did not know of it](recovery-2-scope-added-after-a-restore.md)
- [recovery-3: a forced keeper went on selling twice after it had healed](recovery-3-forced-keeper-sells-twice.md)
- [recovery-4: a forced keeper leaked units, and could lose its seat map](recovery-4-forced-keeper-leaks.md)
- [recovery-5: after a restore, a force and another restore, old grants passed for new ones](recovery-5-incarnation-guessed.md)
- [recovery-6: after a restore, a sale in the books was not counted as sold](recovery-6-late-sale-not-counted.md)
- [recovery-7: a force or a restore let a stolen device back in](recovery-7-lost-revocations.md)
- [recovery-8: a till that saw a lost cut was never let in again](recovery-8-lost-cut.md)
- [recovery-9: one lost disk parted a forced root for good](recovery-9-parted-root.md)
- [recovery-10: a full disk killed a server whose log was on that disk](recovery-10-full-log.md)
- [recovery-11: the root could not be forced if its last order died with it](recovery-11-force-locked-out.md)
- [recovery-12: three commands report success falsely](recovery-12-false-success.md)
- [recovery-13: restoring a keeper that was ever forced raised false double spends](recovery-13-false-alarm-in-a-restore.md)
- [recovery-14: a removed server forgets the cluster in a crash](recovery-14-removed-server.md)
- [`sold_out` of a unit whose refund the seam had not heard of](refunds-that-the-seam-had-not-heard-of.md)
- [Two pending sales of one till passed a unit between them for ever](replaced-claim-is-never-refused.md)
- [replaced-rivals: replacing a forced root's old voters let a new scope oversell](replaced-rivals.md)
- [reread-1: the steps that a seam log carries along multiplied with each crash](reread-1-waiting-steps-multiply.md)
- [resales-1: a best-seller said "none now" for a minute after it had sold out](resales-1-never-sold-out.md)
- [The simulator took a kept grant for a leak](rest-kept-grant-taken-for-a-leak.md)
- [restore-1: the stream skipped archived changes in silence](restore-1-stream-skips-archived-changes.md)
- [restore-2: a counted item that was imported again ignored its sales](restore-2-counted-item-sold-again.md)
- [restore-3: an archive parted a note from its sale](restore-3-archive-parted-note-from-sale.md)
- [restore-4: after a restore, the stream called an archived sale lost](restore-4-stream-deletes-archived-sale.md)
- [restore-5: after going back, a till no longer kept what the backup had](restore-5-going-back-hides-a-gap.md)
- [restore-6: going back gave up sales from before its backup](restore-6-going-back-drops-earlier-sales.md)
- [restore-7: the transfer of a lost sale was called a forgery](restore-7-transfer-of-lost-sale.md)
- [restore-8: a second `archive` emptied the finished file](restore-8-second-run-empties-the-archive.md)
- [restore-9: `release-frozen` freed units whose sales were in the books](restore-9-release-of-delivered-sales.md)
- [restore-9: the keeper missed sales whose word waited at a site with no leader](restore-9-word-waits-at-a-site.md)
- [restore-10: erasing by name missed an unfinished archive](restore-10-erase-missed-unfinished-archive.md)
- [restore-11: a `sync` could time out after `--go-back`](restore-11-sync-times-out-after-going-back.md)
- [restore-under-1: a database that was put back under a running device passed for the original](restore-under-1-database-replaced-while-open.md)
- [restored-day: the warehouse listed a day as archived after a restore had brought it back](restored-day.md)
- [restoring-1: a forced seam's recall hid that a right was retired](restoring-1-recall-hides-retirement.md)
- [restoring-2: late sales that two epochs had booked cancelled each other](restoring-2-late-sales-in-two-epochs.md)
- [restoring-3: a late sale could be booked where no audit looked](restoring-3-late-sale-on-a-hidden-loan.md)
- [restoring-4: after a restore, a refund that came before its sale was dropped](restoring-4-refund-before-its-late-sale.md)
- [restoring-5: after two forces, a sold seat could go on sale again](restoring-5-seats-moved-after-two-forces.md)
- [restoring-6: a unit that was out twice could stay off sale after a force](restoring-6-twice-out-unit-leaks.md)
- [rests-1: a sold seat stayed on sale if a cut had lost it and it was added again in another place](rests-1-seats-added-again-after-a-lost-cut.md)
- [rests-2: a salvage dropped the covered groups of a later run](rests-2-salvage-drops-later-runs.md)
- [rests-3: a refused copy of a claim was counted too little, or too much](rests-3-refused-copies.md)
- [rests-4: a sale on trust that was accepted from quarantine moved no counter](rests-4-accepted-sale-not-counted.md)
- [rests-5: a salvaged till's sold seat stayed on sale if its outbox went through quarantine](rests-5-salvaged-sale-in-quarantine.md)
- [retake-1: replacing the absent member let grants go on with no doubt](retake-1-missed-cut-and-a-shut-out.md)
- [retake-2: a recovery's flag repeated an `accept` that had been undone](retake-2-accept-undone-by-going-back.md)
- [retake-3: an `accept` was never repeated if its site was down at the flag](retake-3-accept-at-a-site-that-is-down.md)
- [retake-4-early: a seat sells twice if a missed cut turns up just after it was noted](retake-4-early-cut-turns-up-at-once.md)
- [retake-4: when a missed cut turned up, grants went on before the leader had it](retake-4-missed-cut-and-a-lagging-leader.md)
- [retake-5: a lost device of 0.2.0 hid another lost till](retake-5-old-device-hides-a-lost-till.md)
- [retake-6: a seam that was forced on the smaller side said "sold out" of what the old voters restocked](retake-6-forced-side-says-sold-out.md)
- [ridge-1: a site whose three hosts were dead could not be moved, even after a force](ridge-1-forced-site-stayed-on-dead-hosts.md)
- [ridge-2: one stuck host kept a returning site apart for good](ridge-2-stuck-host-kept-its-turn.md)
- [ridge-3: a refunded unit was sold out while its seam was behind a backlog](ridge-3-refund-behind-its-seams-backlog.md)
- [rings-1: a ring that was lost together with the note dropped saved edits in silence](rings-1-ring-lost-with-the-note.md)
- [roll-1: a wiped till answered the roll for its former self](roll-1-wiped-till-answers-the-roll.md)
- [roll-2: a resale that came back before its refund counted as a double spend](roll-2-resale-counted-as-a-double-spend.md)
- [roll-3: a seam logged a false alarm during a recovery](roll-3-false-alarm-in-a-seams-log.md)
- [roll-4: a copy that lacked only plain edits counted as back](roll-4-copy-that-lacks-plain-edits.md)
- [roll-7: the ledger omitted a payment after an upgrade was given up](roll-7-ledger-omits-a-payment.md)
- [rollcall-1: a gate that was updated during a recovery forgot its voids](rollcall-1-gate-updated-during-a-recovery.md)
- [rollcall-2, rollcall-10: the roll guessed what a till had given up](rollcall-2-going-back-and-a-later-backup.md)
- [rollcall-3: a token of release 0.1.0 was on no roll](rollcall-3-token-of-the-first-release.md)
- [rollcall-4: a move just before the backup needed the flag](rollcall-4-move-before-the-backup.md)
- [rollcall-5: keyed retries hid a lost change to stock](rollcall-5-retries-hid-a-lost-change.md)
- [rollcall-6, rollcall-8: a new library vouched for what the old one never recorded](rollcall-6-new-library-vouched-for-the-old.md)
- [rollcall-7: a doubt about stock waits for a till that was revoked long before](rollcall-7-doubt-waits-for-a-revoked-till.md)
- [rollcall-9: an import that changed nothing needed the flag](rollcall-9-import-that-changed-nothing.md)
- [rollcall-11: of two lost changes that began alike, one was named](rollcall-11-changes-that-begin-alike.md)
- [rollcall-12: a recovery waits for a token that enrolled nobody (open)](rollcall-12-token-that-enrolled-nobody.md)
- [rollcall-13: a till that went back under format 34 was whole for a later backup](rollcall-13-went-back-under-an-earlier-library.md)
- [rollcall-14: a recovery's flag showed edits without a cause that the backup had in quarantine](rollcall-14-accepted-after-the-backup.md)
- [rollout-1: a moved till lost its earlier sales once servers had moved too](rollout-1-former-device-addresses.md)
- [rollout-2: lost stock that was added again after `finalize` was oversold](rollout-2-lost-stock-added-after-finalize.md)
- [rollout-3: an older office app gave an unlimited item stock](rollout-3-older-app-stocks-an-unlimited-item.md)
- [rollout-4: `salvage` passed over a damaged former device](rollout-4-damaged-former-device.md)
- [rollout-5: `seamline move` locked an earlier app out](rollout-5-move-of-an-earlier-app.md)
- [rollout-6: during an upgrade, old servers called the new ones dead](rollout-6-old-servers-call-new-ones-dead.md)
- [rollout-7: with a server down, every sale at a gateway took 3.5 or 5 s](rollout-7-dead-server-slows-every-sale.md)
- [rollout-8: after two restores, `backup` replaced no older file](rollout-8-backup-after-two-restores.md)
- [rollout-9: an online supervisor oversold another site's item as unlimited](rollout-9-forbidden-read-is-no-stock.md)
- [room-1: a late sale that came just after its item was created again never reached a stock scope](room-1-sale-just-after-a-creation.md)
- [runbook-1: `revoke` told only one side of a split](runbook-1-revoke-told-one-side.md)
- [runbook-2: erasing in an archive took every sale of that name](runbook-2-erase-took-namesakes.md)
- [runbook-3: an archived order's notes stayed](runbook-3-archived-notes-stayed.md)
- [runbook-4: `archive` missed a stopped gateway of 0.1.0](runbook-4-stopped-old-gateway.md)
- [runbook-5: a restore discarded a reinstated till again](runbook-5-restore-discards-again.md)
- [runbook-6: an old erasure destroyed sales that were discarded later](runbook-6-old-erasure-shredded-later-discards.md)
- [runbook-7: `discard` gave up a gate's scans with no flag](runbook-7-discard-dropped-scans.md)
- [runbook-8: a moved gateway invented lost sales](runbook-8-moved-gateway.md)
- [`import` blamed the cluster for its own expired device](runbook-9-importer-expires.md)
- [runbook-10: `accept` stopped at a gap](runbook-10-accept-stops-at-a-gap.md)
- [runbook-11: after a restore, a scan showed before its sale](runbook-11-scan-before-its-sale.md)
- [rush-1: a rush sold almost nothing once commits outlasted its customers](rush-1-every-grant-is-late.md)
- [rush-2: refunded seats were kept from a crowd that was all slow](rush-2-refunds-kept-from-everybody.md)
- [sales-1: a restored till took a new sale for a retry](sales-1-new-sale-taken-for-a-retry.md)
- [sales-2: a restored till refused offline sales and refunds](sales-2-restored-till-refuses-offline.md)
- [sales-3: after `finalize`, a refunded seat counted as sold](sales-3-refunded-sale-booked-after-finalize.md)
- [sales-4: a second gateway made each sale take 0.2 s](sales-4-sibling-slows-every-sale.md)
- [sales-5: requests waited behind a void's or a restored till's questions](sales-5-requests-wait-behind-questions.md)
- [sales-6: a till voided a sale that a watch had shown as refunded](sales-6-void-after-a-watch-showed-the-refund.md)
- [sales-7: a restored till that had synced sold a retry again offline](sales-7-synced-till-repeats-offline.md)
- [sales-8: a restored till sold a retried reservation again](sales-8-retried-reservation.md)
- [sales-9: a replacement till said `ended` of an archived sale](sales-9-bare-id-denies-an-archived-sale.md)
- [sales-10: a once-restored till could not void offline after its upgrade](sales-10-upgraded-till-cannot-void.md)
- [Sales and put-backs that the books missed](sales-that-the-books-missed.md)
- [screen-1: a refund voided the pass that the customer kept](screen-1-which-pass.md)
- [screen-2: a till booked another sum than it showed](screen-2-price-changed-while-paying.md)
- [screen-3: after a declined card, a split payment was charged in full](screen-3-declined-split.md)
- [screen-4: a till asked for a charge although its reservation was over](screen-4-set-aside-after-reload.md)
- [screen-5: a wrong tender could only be voided](screen-5-wrong-tender.md)
- [screen-6 to 9, 14 and 16: what the screens did not tell their users](screen-6-what-staff-were-not-told.md)
- [screen-10: a till asked to refund £90.00, and paid £45.00](screen-10-refunding-blind.md)
- [screen-11: the console counted a corrected sale under its old tender](screen-11-sales-by-tender.md)
- [screen-12: a quarantine counted a correction as taken and paid out, and showed no tip](screen-12-quarantined-corrections.md)
- [screen-13: commands printed 45.00 as "4500 GBP"](screen-13-amounts-in-pence.md)
- [screen-15: the count of sales fell with no note](screen-15-archived-in-another-currency.md)
- [screens-1: the example till lost track of its sale](screens-1-the-example-till-lost-track.md)
- [screens-2: a hung console looked healthy](screens-2-a-hung-console-looked-healthy.md)
- [screens-2-elsewhere: two neighbours both refunded a ticket for another site](screens-2-elsewhere-a-refund-of-another-sites-ticket.md)
- [screens-3: the console's search box lost keystrokes](screens-3-a-search-box-lost-keystrokes.md)
- [F2, F3, F5 and F7 to F9: the example app misled its cashier](screens-F2-F9-example-dead-ends.md)
- [S3 and S6 to S12: the console's pages misled an operator](screens-S3-S12-console-pages.md)
- [Screens that outlived what they showed](screens-that-outlive-their-step.md)
- [sdk-1: in Kotlin, a cancelled call overwrote a later one](sdk-1-cancelled-call-overwrites.md)
- [sdk-2: in Python, a collected `Till` hung the device](sdk-2-collected-till-hangs.md)
- [sdk-3: in Kotlin, a cancelled sale sold the next basket](sdk-3-cancelled-sale-next-basket.md)
- [sdk-4: in Python, `sys.exit` in a settlement hung the process](sdk-4-exit-in-a-settlement.md)
- [sdk-5: in TypeScript, `reserve` dropped `also`](sdk-5-dropped-also.md)
- [sdk-6: in TypeScript, `also` could call the device](sdk-6-also-calls-the-device.md)
- [sdk-7: in Kotlin, an `also` that had yet to edit sold without its rows](sdk-7-lazy-also.md)
- [sdk-8: in Python, an interrupted call could hang every later one](sdk-8-interrupted-call-hangs.md)
- [sdk-9: a decimal or a date matched nothing in SQL](sdk-9-parameters-as-text.md)
- [sdk-10: in Python, `seats="12"` sold the seats 1 and 2](sdk-10-string-of-seats.md)
- [sdks-agree: the SDKs disagreed on three slips](sdks-agree-leads.md)
- [seals-1: a claim that had just been granted was refused when its till sent it again](seals-1-granted-claim-is-refused.md)
- [seals-2: after a restore, a true right could be spent on any seat](seals-2-late-sale-names-any-seat.md)
- [seals-3: after a server was replaced, restoring an earlier backup quarantined honest tills](seals-3-restore-after-a-shut-out.md)
- [seals-4: hosts could differ for an hour after the last forgery](seals-4-pause-outlasts-the-forger.md)
- [seals-5: a new cluster moved a site's lead, and its tills, after two seconds](seals-5-first-election.md)
- [seals-6: a device stayed offline for 20 s after its site came back to its only host](seals-6-twenty-seconds-between-asking.md)
- [seals-7: a device failed edits for up to a second after its disk had room again](seals-7-stale-full-disk.md)
- [seam-1: a reinstated till sold a seat that had been released](seam-1-reinstated-till-sells-released-seat.md)
- [seam-2: a pending sale kept a till's units from its customers](seam-2-pending-sale-keeps-held-units.md)
- [seam-3: a restart forgot the end of a shift](seam-3-shift-end-forgotten.md)
- [seam-4: a pending sale of a closed item was confirmed](seam-4-pending-sale-of-a-closed-item.md)
- [seam-5: a released seat stayed on sale after servers had its sale](seam-5-released-seat-stays-on-sale.md)
- [seam-6: a till was never told to offer its own units again](seam-6-own-units-not-offered-again.md)
- [seam-7: deleted seats counted against the limit](seam-7-deleted-seats-count.md)
- [seam-8: a refused deletion broke `create_items`](seam-8-refused-delete-breaks-create.md)
- [seam-9: a deleted item was `sold_out`](seam-9-deleted-item-sold-out.md)
- [seam-10: an `on_demand` item stayed on tills](seam-10-on-demand-stays-on-tills.md)
- [seam-11: a pending sale overtook its own till's refund](seam-11-pending-sale-ahead-of-its-refund.md)
- [seam-12: a pending sale was declined while its own till held the units](seam-12-declined-with-units-in-hand.md)
- [seam-13: a released till was never topped up again](seam-13-released-till-not-topped-up.md)
- [seam-14: an idle site kept its share](seam-14-idle-site-keeps-its-share.md)
- [A site whose lead changed as its last till handed back kept its share](seam-14-new-leader-keeps-the-share.md)
- [seam-15: a till's own forecast refused its hold](seam-15-own-forecast-refuses-a-hold.md)
- [seats-1: after a restore, one made-up sale took an item's new seats off sale, with no alarm](seats-1-new-seats-frozen-unnoticed.md)
- [seats-2: stand-ins brought uses of made-up rights out of quarantine at no charge](seats-2-stand-ins-for-made-up-rights.md)
- [second-1: under steady writes, a forged row stayed at hosts and gates until a lull](second-1-forgery-under-load.md)
- [second-1: a restored till failed a sale that has no stock limit](second-1-unlimited-sale-in-doubt.md)
- [second-2: Python refused raw JSON beside a null, and TypeScript stored null for a date that was not valid](second-2-raw-json-and-dates.md)
- [second-3: a customer was refused for the held seats of the party ahead](second-3-held-seats-counted-ahead.md)
- [second-3: a replaced gateway said 200 to a withdrawal that lost history took](second-3-replaced-gateway.md)
- [second-4: `import` refused an ods price that was shown in full](second-4-ods-price-refused.md)
- [second-4: `show` said that orders were lost while another command was giving one](second-4-show-sees-lost-orders.md)
- [second-5: three formats showed another number, and were imported](second-5-rare-formats.md)
- [security-1: a revoked device froze its site's hosts](security-1-quarantine-freeze.md)
- [security-2: a till's orders exhausted a server's memory](security-2-orders-exhaust-memory.md)
- [security-3: a stolen till spent all the stock on nothing](security-3-spent-on-nothing.md)
- [security-4: a gate kept a forged ticket that no server had](security-4-forgotten-forgery.md)
- [security-5: a till made hosts differ for good (partly fixed)](security-5-equal-digests.md)
- [security-6: a gate pinned 18 MiB for each shape that it watched](security-6-pinned-watches.md)
- [security-7: a till kept the audit from ever ending](security-7-outrun-audit.md)
- [security-8: frames of empty groups delayed honest sales](security-8-empty-groups.md)
- [security-9: one scan with the greatest clock had the last word for good](security-9-last-word-scan.md)
- [security-10: four limits could be got round](security-10-ways-round-limits.md)
- [security-11: a removed server's key opened the whole cluster](security-11-removed-server.md)
- [A site's whole first slice of an item is lost from sale](seed-9008300000-a-first-slice-is-lost.md)
- [seeds-1: with slow links in a region, seams replaced their leaders for ever](seeds-1-endless-elections.md)
- [seeds-2: detached reads failed although every host answered](seeds-2-far-read.md)
- [seeds-3: under heavy slowness a pending sale was granted and handed back over and over](seeds-3-slow-grants.md)
- [seeds-4: `accept` put the same groups into the lane again and again](seeds-4-accept-again.md)
- [seeds-5: a server that was just wiped gives an empty backup](seeds-5-empty-backup.md)
- [seeds-6: a device with over 1,024 runs showed an edit twice](seeds-6-many-runs.md)
- [seeds-7: a voter that had missed a handover counted as a lost disk](seeds-7-voters-wait.md)
- [server-1: a server whose disk blocked kept its gates, and said that it was ready](server-1-blocked-log.md)
- [server-2: one log line that could not be written killed a thread, a link or the process](server-2-unwritable-log.md)
- [server-3: a rebuild onto a slow disk never ends](server-3-slow-rebuild.md)
- [server-4: on a thin link a copy or a catch-up never ends](server-4-thin-link.md)
- [server-5: pruning a long log stops every server at once](server-5-pruning-freeze.md)
- [server-6: one server that makes no progress keeps all from pruning](server-6-pinned-floor.md)
- [server-7: a large group never got through a thin uplink (partly fixed)](server-7-thin-uplink.md)
- [server-8: a server that had been deaf stayed isolated for good](server-8-deaf-below-the-floor.md)
- [A pending sale failed to settle just after its till was reinstated](settlement-fails-after-a-reinstatement.md)
- [sheets-1: a merged cell of seats sold 14C twice](sheets-1-merged-stock.md)
- [sheets-2: the stream still skipped payments in silence](sheets-2-missed-miscounted.md)
- [sheets-3: a computed stock of 62.375 became 62,375](sheets-3-computed-stock.md)
- [sheets-4: an import that parted a row changed nothing](sheets-4-parted-row.md)
- [sheets-5: a failure at a restart never paged](sheets-5-second-failure-never-pages.md)
- [sheets-6: an old alarm paged again](sheets-6-old-alarm-pages.md)
- [sheets-7: erasing Kir also erased Kır](sheets-7-erase-folds-too-much.md)
- [sheets-8: an unquoted `2,500` still shifted its line](sheets-8-shifted-stock.md)
- [sheets-9: a NUL let a formula through](sheets-9-nul-before-a-formula.md)
- [sheets-10: a gateway that was upgraded and moved at once invented lost sales](sheets-10-upgraded-and-moved.md)
- [sheets-11: a flipped bit kept a gateway from starting](sheets-11-damaged-marker.md)
- [sheets-12: other ranges and dates were still taken as names](sheets-12-more-dates.md)
- [sheets-13: a workbook with two lines of remarks was refused](sheets-13-merged-beside-remarks.md)
- [sheets-14: a search for `vip` buried `vip`](sheets-14-search-buries-its-item.md)
- [sheets-15: a second outage stayed acknowledged after all servers had restarted](sheets-15-outage-after-all-restart.md)
- [shift-1: a released seat was sold again after its late sale](shift-1-released-seat-sold-again.md)
- [shift-2: a gateway answered 200 to a change to stock that was lost](shift-2-gateway-confirms-a-lost-change.md)
- [shift-3: a key that another scope had used hid a lost withdrawal](shift-3-one-key-in-two-scopes.md)
- [shift-4: gates refused a moved desk's reprints](shift-4-a-moved-desks-reprints.md)
- [shift-4-at-once: a revocation missed a move that had just ended](shift-4-at-once-a-revocation-misses-a-move.md)
- [shift-4-till: gates refused a moved till's reprints](shift-4-till-a-moved-tills-reprints.md)
- [shift-5: a restore undid `replace-after`](shift-5-restore-forgets-replace-after.md)
- [shift-6 and shift-8: an erased buyer was stored again](shift-6-erased-buyer-logged-again.md)
- [shift-7: after a restore, a booked late sale passed for made up](shift-7-late-sale-passes-for-made-up.md)
- [shop-1: "sold out" although a silent host and one other server had the refund](shop-1-sold-out-beside-a-silent-pair.md)
- [shop-2: a "whole" backup had a parked refund without its sale](shop-2-copies-during-a-roll-call.md)
- [shop-3: a site's takings left out received payments, and said nothing](shop-3-takings-left-payments-out.md)
- [shop-5: a gateway took over a minute to find its new hosts](shop-5-gateway-slow-to-follow.md)
- [shop-6: after a force, a late right reaches a till whose shift has ended](shop-6-late-right-after-a-force.md)
- [shown-1: with its note damaged too, a device dropped its last saved edit in silence](shown-1-lost-note.md)
- [shown-2: a salvage stored a stand-in for every group that the run had ever made](shown-2-stand-ins-unbounded.md)
- [shown-3: the scrub passed over rot under a cached block](shown-3-scrub-and-cache.md)
- [shown-4: a power cut took a view back by a few cuts](shown-4-view-goes-back.md)
- [shown-5: a fetch of several pages could show half a group](shown-5-torn-fetch.md)
- [shown-6: a later request overtook a query that waited for the disk](shown-6-query-overtaken.md)
- [shown-7: after a restore, `add-scope` was refused now and then](shown-7-scope-added-twice.md)
- [shown-8: a stock report could count units as sold that never were](shown-8-torn-stock-report.md)
- [shown-9: a kill took back a forecast, its end, or a revocation that an answer had told of](shown-9-answer-outruns-a-record.md)
- [shown-price: `import` took a price that its cell showed as another number](shown-price-read-as-stored.md)
- [slips-1: Rust's `put_json` stored NaN as null](slips-1-put-json-nan.md)
- [slips-2: `"count":null` sold one unit](slips-2-null-count.md)
- [slips-3: a request with a key twice was carried out as another](slips-3-key-twice.md)
- [slips-4: the gateway threw away a report after 10 s, however well it went](slips-4-gateway-long-reports.md)
- [slips-5: some of a closure's failures told of a group that was not saved](slips-5-failure-before-saved.md)
- [slips-6: in Python, a closure that returned its edits as a generator expression sold without them](slips-6-generator-expression.md)
- [slow-1: customers were told "offline" on a sound network](slow-1-offline-on-a-sound-network.md)
- [A slow server got a claim from every customer of a crowd](slow-lease-floods-the-server.md)
- [`sold_out` while a refund was still parked](sold-out-before-parked-refunds.md)
- [startover-1: a restore made sound tills throw away received sales](startover-1-restore-drops-received-sales.md)
- [starts-1: a second shut-out made gates believe a stolen key again](starts-1-second-shut-out.md)
- [starts-2: a leader's unused census grew with every grant](starts-2-unused-census.md)
- [starts-3: a false alarm of a double spend while a site was out of reach](starts-3-order-out-of-reach.md)
- [starved-1: top-ups stopped a returning site's longest backlogs for as long as it traded](starved-1-top-ups-stopped-a-backlog.md)
- [stock-1: a pending sale never ended, with its seats free](stock-1-pending-in-its-own-way.md)
- [stock-2: sales were refused as `holds_too_many` while a seam was down](stock-2-too-many-claims.md)
- [stock-3: refunded units were free in the report, and "none now" for ever](stock-3-scattered-refunds.md)
- [stock-4: a withdrawal was told that free units were sold, for good](stock-4-withdrawal-falsely-refused.md)
- [stock-5: a pending sale was declined as "sold out" after a restock](stock-5-stale-sold-out.md)
- [stock-6: a stock report hid sales if stock was added meanwhile](stock-6-report-hides-sales.md)
- [stock-7: one refund overwrote another](stock-7-refund-overwrites-refund.md)
- [stock-8: a till was never topped up after a recall](stock-8-recall-ends-top-ups.md)
- [stock-9: a restock of a tour item reached no till](stock-9-restock-reaches-no-till.md)
- [stock-10: a recall outlived its leader, and stopped all top-ups](stock-10-recall-outlives-leader.md)
- [stock-11: a salvaged till could keep no right](stock-11-salvaged-shift.md)
- [stock-12: pending sales kept seats of healthy seams from customers](stock-12-pending-keeps-seats.md)
- [stock-13: a hold that was refused was kept](stock-13-refused-hold-kept.md)
- [stock-14: a hold was "none now" for ever, with every unit free](stock-14-hold-refused-for-ever.md)
- [stock-15: what a site gave back, its tills could never hold again](stock-15-given-back-for-good.md)
- [stock-16: a very scattered right could not be handed back or refunded](stock-16-scattered-right.md)
- [stock-17: "sold out" was said with nothing sold](stock-17-sold-out-with-units-left.md)
- [stock-18: an offline refund was refused after a stock scope was added](stock-18-refund-of-unknown-scope.md)
- [stock-19: a pending sale was declined because a site was out of reach](stock-19-declined-for-a-silent-site.md)
- [stock-20: a replaced leader, or a router that was behind, said "sold out" after a restock](stock-20-replaced-leader-says-sold-out.md)
- [stock-21: a pending sale never ended, because tills stocked up between its turns](stock-21-pending-sale-against-top-ups.md)
- [stock-22: a sale was refused for the units that its own first claim was being granted](stock-22-refused-for-its-own-claim.md)
- [stock-23: after a force and then a restore, a sold unit could be frozen, and so be released](stock-23-frozen-although-sold.md)
- [strain-1: one restart of a till made a give-up stop every site for its whole backlog](strain-1-restart-lengthened-the-pause.md)
- [A gateway that fell behind once never caught up with its stream](strain-2-a-stream-starts-over.md)
- [SQL tables were built again for ever](strain-3-tables-start-over.md)
- [strain-4, strain-6, platter-5: a till sent its whole parked backlog again, or nothing more](strain-4-parked-backlog-sent-again.md)
- [strain-5: parked sales were merged at five runs a second](strain-5-five-runs-a-second.md)
- [A recovery took back a web shop's seats at 180 a second](strain-7-lost-rights-are-dear.md)
- [strain-8: a host was fully busy for as long as a roll call lasted](strain-8-host-spins-in-a-roll-call.md)
- [stranded-1: a till that sold a unit once was said to have used it twice](stranded-1-honest-till-spent-twice.md)
- [stranded-2: after a power cut and a salvage, a view went back in time](stranded-2-salvage-forgets-a-shown-cut.md)
- [stress-1: two rows made servers abort at each request for takings](stress-1-takings-abort-servers.md)
- [stress-2: long cashiers made a site's takings unreadable](stress-2-long-cashier-hides-takings.md)
- [stress-3: five long cashiers stopped an archive halfway](stress-3-long-cashier-wedges-archive.md)
- [stress-4: one client's reset stopped every other stream](stress-4-reset-stops-streams.md)
- [stress-5: streams that nobody read kept their places](stress-5-unread-streams.md)
- [stress-6: a semicolon could start a formula in an export](stress-6-formula-after-a-semicolon.md)
- [stress-7: a till's text cleared the operator's screen](stress-7-export-to-a-terminal.md)
- [stress-8: a very large order could not be erased](stress-8-order-too-large-to-erase.md)
- [stress-9: the gateway could not refund or confirm the largest order](stress-9-answer-too-large.md)
- [stress-11: a till's top-ups got its customers refused](stress-11-top-ups-use-up-claims.md)
- [An inspector printed codes that gates refuse](stress-12-inspector-printed-dead-codes.md)
- [stress-13: one long order stopped the stream, the export and the gateway](stress-13-long-order-stops-readers.md)
- [stress-14: one order blocked the archive of its day](stress-14-unknown-site-blocks-archive.md)
- [struck-1: a copy waited for ever while other bulk kept arriving](struck-1-copy-amid-other-bulk.md)
- [Swift's gate admitted to all if its `items` were empty](swift-gate-with-no-items.md)
- [An app that went back kept erased names in its tables](tables-after-going-back.md)
- [taken-port: a device did not open if another program had its `nearby` port](taken-port-device-does-not-open.md)
- [tally-1: an answered `watch` was forgotten after a kill](tally-1-answered-watch-forgotten.md)
- [tally-2: one slow answer let a till sell stock as unlimited](tally-2-slow-answer-is-no-stock.md)
- [tally-3: a restored till waited 5 to 10 s for every sale](tally-3-restored-till-waits-for-each-sale.md)
- [tally-4: a restored till that was catching up sold and refunded twice](tally-4-restored-till-catching-up.md)
- [tally-5: another site's weekend seat, sold offline, admitted on the wrong day](tally-5-seat-admits-on-the-wrong-day.md)
- [tally-6: a restore put on sale a unit that a late sale had taken](tally-6-release-frees-a-unit-that-is-owed.md)
- [tally-7: a pending sale of another site's unlimited item was declined as `unknown_item`](tally-7-pending-unlimited-item-declined.md)
- [tape-2: a recovery did not wait for a copy from before a move](tape-2-copy-from-before-a-move.md)
- [tape-3: an honest till was quarantined, since its server had served nobody before the backup](tape-3-sealing-key-noted-late.md)
- [tape-5: a refunded unit was "sold out" while another site's seam had no leader](tape-5-refund-at-a-seam-with-no-leader.md)
- [tape-6: an exit said `left` of a refunded code](tape-6-refunded-code-leaves.md)
- [taps-1: each repeated tap waited its whole time again](taps-1-each-repeat-waits-again.md)
- [Tests that called a server once](tests-that-call-once.md)
- [The console took "unknown" for "none", and "anything else" for "sold"](the-console-took-unknown-for-none.md)
- [thief-1: a till could grow a row without limit, which every host rewrote at each use](thief-1-unbounded-notes.md)
- [thief-2: a till could sell a seat twice with no alarm](thief-2-ticket-on-a-hand-back.md)
- [thief-3: a use that outran its right made hosts differ](thief-3-use-before-its-grant.md)
- [thin-1: a backup, the status and an enrolment gave up on answers that were arriving](thin-1-backup-and-status.md)
- [thin-2: repeated claims filled a thin uplink, and no pending sale ever settled](thin-2-repeats-fill-the-link.md)
- [thin-3: a server was never rebuilt over a link on which a page took 30 s (partly fixed)](thin-3-page-between-servers.md)
- [third-1: a recovery did not wait for a copy that was connected when its original moved](third-1-copy-that-called-before-the-move.md)
- [third-1: a starting voter copied a proposal that its leader could still forget](third-1-told-before-its-sync.md)
- [third-2: a till that 0.2.0 reinstated and revoked again was excused from the roll](third-2-reinstated-and-revoked-again.md)
- [third-2: a pending sale never got past a slow site's slice](third-2-stuck-at-a-slow-slice.md)
- [third-3: an earlier release's `import` into a finalized cluster was lost unnamed](third-3-earlier-import-after-finalize.md)
- [third-3: after a force, a refunded unit could stay off sale for good](third-3-refund-lost-to-a-hand-back.md)
- [third-4: after a second restore, unsold units stay frozen (open)](third-4-stale-doubles.md)
- [third-8: two partial backups that both lack one server make every revoked till due (open)](third-8-server-away-from-both-backups.md)
- [tickets-1: after a restore, a gate gave no verdict on good tickets, and admitted a refunded one](tickets-1-gate-after-a-restore.md)
- [tickets-2: typed JSON changed numbers](tickets-2-numbers-changed.md)
- [tickets-3: half of an async closure was committed](tickets-3-async-closure.md)
- [tickets-4: of more than 256 events at once, the oldest were dropped](tickets-4-events-dropped.md)
- [tickets-5: a device that was cut off gave old takings as a site's](tickets-5-stale-takings.md)
- [tickets-6: during a partition, the audit said to revoke an honest till](tickets-6-partition-blames-a-till.md)
- [tickets-7: Python sometimes aborted as it exited](tickets-7-python-aborts-at-exit.md)
- [tickets-8: a retried upgrade charged twice in Python and Kotlin](tickets-8-upgrade-charged-twice.md)
- [tickets-9: a refund of no lines refunded everything](tickets-9-empty-list-refunds-all.md)
- [tickets-10, again: a receipt came before its sale's answer](tickets-10-again-receipt-first.md)
- [tickets-10: a receipt came before the answer that named its group](tickets-10-receipt-before-answer.md)
- [tickets-11: the stream said that a sale was lost, with no restore](tickets-11-stream-reports-a-loss.md)
- [tickets-12: the gateways `web` and `web/eu` shared keys](tickets-12-gateways-share-keys.md)
- [tickets-13: the gateway's stock routes did not keep the rules of keys](tickets-13-stock-routes-and-keys.md)
- [tickets-14: a large sale could not be refunded](tickets-14-large-refund.md)
- [tickets-15: in TypeScript, `count: NaN` sold one unit](tickets-15-nan-sells-one.md)
- [tickets-16: a forged note told a till that its sale was made](tickets-16-note-taken-for-a-sale.md)
- [tickets-17: a restored till said that a confirmed sale was declined](tickets-17-restored-till-says-declined.md)
- [tickets-18: a till booked its sales to another till](tickets-18-booked-to-another-till.md)
- [tickets-19: the lab took units that were on their way back for leaked](tickets-19-leak-in-flight.md)
- [tickets-20: a withdrawn seat was "taken" for ever](tickets-20-withdrawn-seat.md)
- [till-1: the database's log stayed readable by other users after a restore](till-1-log-open-to-others.md)
- [Tills, gates and alarms that answered from what they had not heard](tills-that-went-by-old-news.md)
- [together-1: a thief cancelled other devices' future writes](together-1-planted-notes.md)
- [trade-1: a basket was refused because one of its lines took another's seat](trade-1-lines-in-each-others-way.md)
- [trade-2: a till would not sell together the neighbours that it held](trade-2-held-neighbours.md)
- [trade-3: a new item was "unavailable" at once, to a customer with time to spare (partly fixed)](trade-3-new-item-unavailable.md)
- [trade-4: the prompt showed a refunded ticket as valid](trade-4-prompt-hides-refunds.md)
- [trial-1: after a day with no uplink, a refunded pass admitted and was refunded again](trial-1-hints-expired-in-an-outage.md)
- [trial-2: tickets of a large order got in at two gates](trial-2-large-orders-hints.md)
- [trial-3: a revocation made a lagging gate forget entries](trial-3-revocation-came-before-the-list.md)
- [trial-4: a desk refunded a transferred ticket with its buyer's line](trial-4-hinted-transfer-refunded.md)
- [trial-5: a spare gate ignored neighbours whose role was new to it](trial-5-role-newer-than-a-gate.md)
- [true-1: `release-frozen` said that it had released units which stayed frozen](true-1-release-that-left-units-frozen.md)
- [true-2: the prompt showed a sale with `\n` in place of a new line](true-2-prompt-escapes-its-own-line.md)
- [trust-1: two devices could share the prefix of their rights](trust-1-short-prefix.md)
- [trust-2: a shut-out server's key made an expired device good again](trust-2-made-up-date.md)
- [trust-3: a gate could not always tell a removed server's true badges from its false ones](trust-3-badges-on-a-servers-word.md)
- [trust-4: a shut-out server's key lent a lost edition to a stolen device](trust-4-borrowed-edition.md)
- [trust-5: a device that had enrolled twice was taken for a forgery after a restore](trust-5-second-enrolment.md)
- [trust-6: one more key in a shipped role ended its alarm for stock with no order](trust-6-widened-role.md)
- [trust-7: a forced root took a server that had been shut out for a peer again](trust-7-force-loses-shut-out.md)
- [trust-8: `cluster show --json` failed once a shut-out had put a device on the roll](trust-8-roll-as-json.md)
- [trust-9: a dead server's key still opened the cluster after `replace`](trust-9-dead-servers-key.md)
- [trust-10: an expired device was listed as enrolled](trust-10-expired-and-listed-as-enrolled.md)
- [trust-11: two tills of one name had one cash-up](trust-11-one-cash-up-for-two-tills.md)
- [trust-12: `replace` shut out a server that had the last copy of a sale](trust-12-shut-out-with-the-last-copy.md)
- [turns-1: a full page never got through a thin downlink](turns-1-thin-downlink.md)
- [turns-2: layers had no bound while a filing was under way](turns-2-layers-during-a-filing.md)
- [turns-3: a force that had lost a drain too left a shut-out server a member](turns-3-force-loses-a-drain.md)
- [turns-4: a restore and a device took the data of another cluster](turns-4-another-clusters-data.md)
- [turns-5: a console's search or a Node request that panicked was waited for for ever](turns-5-tasks-that-die-unseen.md)
- [turns-6: a `toJSON` that returned a boxed NaN stored null](turns-6-boxed-nan-from-to-json.md)
- [turnstile-1: an unlimited pass was paid for, and had no code](turnstile-1-unlimited-pass-with-no-code.md)
- [turnstile-2: a sale that was declined as closed was pending for good after `--go-back`](turnstile-2-closed-sale-pending-for-good.md)
- [turnstile-3: a till that had just been opened said `unknown_item` of a listed item](turnstile-3-listed-item-unknown.md)
- [turnstile-4: a pending sale of a show that its till knew to be closed was confirmed](turnstile-4-pending-sale-of-a-closed-show.md)
- [turnstile-5: a gateway on a full disk said `failed` to the repeat of a confirmation that stands](turnstile-5-repeated-confirmation-fails.md)
- [turnstile-6: a Friday ticket became another day's, at Friday's price](turnstile-6-ticket-of-another-day.md)
- [turnstile-7: a till cannot hold what its own forecast has brought (open)](turnstile-7-own-forecast-refuses-a-hold.md)
- [twice-1: a sold seat that a restore had lost was sold again when it was added again](twice-1-seat-added-again.md)
- [twice-2: a copy from the middle of a sale brought back what a power cut had undone](twice-2-copy-from-the-middle-of-a-sale.md)
- [twice-3: a pending sale that insisted could still miss its recalled seats for ever](twice-3-insisting-turn-too-short.md)
- [Two fail points survived their scenes, and others needed lucky seeds](two-fail-points-survived.md)
- [TypeScript's `device.unwatch` threw a `TypeError`](typescript-unwatch-threw.md)
- [uncovered-1: hosts that start with a newer file all delete their scope](uncovered-1-newer-file.md)
- [uncovered-2: a host is replaced when its site's uplink returns](uncovered-2-uplink-returns.md)
- [uncovered-3: a salvage lost a sale from quarantine](uncovered-3-stand-in-hides-quarantine.md)
- [uncovered-4: a restore broke what the backup had in quarantine](uncovered-4-quarantine-across-restore.md)
- [uncovered-5: a salvage during a partition erased a received edit](uncovered-5-salvage-in-partition.md)
- [uncovered-6: after a restore, a till was refused what it had saved](uncovered-6-edition-after-restore.md)
- [uncovered-7: a till that asked another server the way is not let in by its site](uncovered-7-asking-the-way.md)
- [uncovered-8: an expired or revoked device delivered only 1,024 runs](uncovered-8-barred-many-runs.md)
- [uncovered-9: a host whose clock was behind expired the devices that it served](uncovered-9-slow-clock.md)
- [unfounded-1: two garbled tails in one seam log counted as a lost disk](unfounded-1-garbled-tails-add-up.md)
- [units-1: a gateway's stock reports failed once another site held a unit](units-1-stock-reports-forbidden.md)
- [units-2: "seat taken" while a refund had its receipt behind a cut](units-2-seat-taken-behind-a-cut.md)
- [units-3: "seat taken" for as long as a site's uplink was behind](units-3-seat-taken-behind-a-backlog.md)
- [units-4: a gateway never offered some refused seats again](units-4-seats-never-offered-again.md)
- [units-5: a restore froze units that it had just withdrawn](units-5-frozen-and-withdrawn.md)
- [units-6: with a stock scope, a catalog that had kept up with a delivery was refused](units-6-catalog-after-a-delivery.md)
- [unread-1: a seam log grew without bound while some of its batches waited for an absent member](unread-1-seam-log-pinned.md)
- [unread-2: a lost pull was not repeated until a scope's copy had ended (partly fixed)](unread-2-lost-pull-amid-a-copy.md)
- [unread-3: a garbled tail made a latecomer count as a lost disk](unread-3-garbled-tail-erases-the-starts.md)
- [unread-4: a copy waited for ever for a source that did not hear it, while other bulk kept arriving](unread-4-copy-from-a-deaf-source.md)
- [unseen-1: a blind write replaced a value that its device had never shown](unseen-1-blind-write-replaces-unshown-value.md)
- [unseen-2: three answers did not fit a disk that had yet to sync](unseen-2-answers-and-an-unsynced-disk.md)
- [unseen-10: a party that comes in partly by name and partly by code can be refused (open)](unseen-10-party-by-name-and-by-code.md)
- [unseen-11: a whole order's refund leaves an upgraded ticket valid](unseen-11-refund-leaves-an-upgrade-valid.md)
- [unseen-12: an entry that a revoked gate never uploaded stops counting (open)](unseen-12-revoked-gates-entries-forgotten.md)
- [unseen-26: the console found no item by its title, and listed no unlimited one](unseen-26-console-misses-items.md)
- [unseen-38: a flaw did not page within 15 minutes of another's settlement](unseen-38-second-flaw-pages-nobody.md)
- [unseen-39: the alert `DoubleSpend` was silent while an audit found nothing](unseen-39-double-spend-alert-silent.md)
- [upgrade-1: a till whose servers were all replaced could never deliver](upgrade-1-stranded-till.md)
- [upgrade-2: a change of members put dead addresses back](upgrade-2-dead-addresses-come-back.md)
- [upgrade-3: `revoke --on-site` named the honest till](upgrade-3-code-named-the-honest-till.md)
- [An upgraded device kept a row that nobody wrote](upgrade-4-restated-row-stayed.md)
- [uploads-1: a restore lost the edition that a device had saved under](uploads-1-lost-edition.md)
- [uploads-2: a group was refused if no one edition of its role allowed it all](uploads-2-mixed-editions.md)
- [uploads-3: one small upload held the store's thread for over a second](uploads-3-dear-groups.md)
- [uploads-4: a salvaged device's sale from a lost right blocked its outbox](uploads-4-salvage-and-lost-cut.md)
- [uploads-5: no alarm for a sale in quarantine behind 1,024 merged runs](uploads-5-quarantine-unseen.md)
- [uploads-6: a late stand-in lost the earlier groups in quarantine](uploads-6-late-stand-in.md)
- [uploads-7: damage to a device's write-ahead log could drop its sales in silence](uploads-7-only-in-the-log.md)
- [uploads-8: a full disk and a damaged log cost sales that the journal still had](uploads-8-half-copied-log.md)
- [uploads-9: one flipped bit made a device another release's for good](uploads-9-damaged-format.md)
- [uploads-10: a salvage or a move that ran out of room left the disk full](uploads-10-scratch-fills-the-disk.md)
- [uploads-11: a shift with many scattered seat maps could not end](uploads-11-shift-of-seat-maps.md)
- [uploads-12: an outbox waited if a restore had lost its edition or its scope altogether](uploads-12-edition-lost-twice.md)
- [user-5: one photo made an online till refuse stock](user-5-claim-behind-a-backlog.md)
- [usher-2: a gate that lacked a sale admitted the loser of two transfers](usher-2-rival-transfers.md)
- [usher: four wrong answers at gates and tills](usher-gates-and-tills.md)
- [versions-1: a restart dropped the alarm for lost history](versions-1-alarm-lost-in-a-restart.md)
- [versions-2: the simulator could no longer measure metadata](versions-2-metadata-command.md)
- [voters-1: where a commit took over five seconds, pending sales that had to be declined stayed pending](voters-1-slow-last-units.md)
- [voters-2: after a force and a restore, an item could have more units than its stock](voters-2-withdrawn-and-sold.md)
- [waiting-1: with 10,000 tickets of one item from before a restore, the alarms took over a minute](waiting-1-audit-of-a-whole-map.md)
- [waiting-2: past 20,000 waiting seats, a device's late sales were dropped](waiting-2-sales-past-the-bound.md)
- [waiting-3: late sales of thousands of seats that had moved were booked slowly](waiting-3-moved-seats-booked-slowly.md)
- [waiting-4: made-up sales of lost seats take megabytes, and one decision took them all](waiting-4-made-up-single-sales.md)
- [waiting-5: the alarm for a seat with two buyers did not lead to its tickets](waiting-5-alarm-names-no-seat.md)
- [An event of `watch_audit` had an edit without its cause](watch-1-an-audit-event-runs-ahead.md)
- [webshop-1: after a blip, a retry of a 200 sold again at a sibling gateway](webshop-1-retry-after-a-blip.md)
- [webshop-2: a busy online till sold a stocked item as unlimited](webshop-2-busy-till-oversells.md)
- [webshop-3: the stream kept quiet about a lost sale of an archived day](webshop-3-lost-late-sale.md)
- [webshop-4: two sites' gateways of one name shared their keys for stock](webshop-4-gateways-share-stock-keys.md)
- [webshop-5: `refund 1 #1` refunded the whole sale](webshop-5-prompt-drops-words.md)
- [webshop-6: the prompt's `upgrade` ignored `+gate`](webshop-6-prompt-upgrade.md)
- [webshop-7: the prompt booked a refund to its sale's day](webshop-7-prompt-day.md)
- [webshop-9: a follower kept a sale that was only a note](webshop-9-phantom-sale.md)
- [webshop-10: a pipelined `erase` took effect after later requests](webshop-10-erase-out-of-order.md)
- [webshop-11: a pipelined `confirm` answered for a later sale](webshop-11-confirm-answers-for-a-later-sale.md)
- [webshop-12: a slow reader got `received` before `settled`](webshop-12-receipt-before-settled.md)
- [Under a tight limit on units, a backlog of pending sales hardly moved](withheld-refusals-kept-their-room.md)
- [writeoff-1: a server that restarted after a large removal took its own rows for damaged](writeoff-1-stale-digest.md)
- [writeoff-2: a right that was surely made up was written off, and then took any number of uses](writeoff-2-made-up-right-written-off.md)
- [writeoff-3: after a restore, a right that had been written off could grow again, and block an outbox for good](writeoff-3-written-off-once.md)
- [writeoff-4: a restore from a lender's old rows took a written-off right for a sale of all the stock](writeoff-4-restore-sells-every-unit.md)
