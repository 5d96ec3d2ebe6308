# What cannot be prevented

**The problem.** Some known issues had been "fixed" again and again, and each fix made the opposite bug: an exit that lets a second person in, and then one that keeps a guest out; a restored till that sells a retry twice, and then one that refuses a new sale.
Twenty were claimed to be impossible to prevent, and five to be mere refusals. Each claim was attacked by a model that had not made it, with one question: can the system tell the bad run from a good one, or could it refuse or wait without breaking a promise?

A proof here has one form. Two runs leave the same bytes wherever the decision is made. The act that is safe in one breaks a promise in the other. So all that is left is to pick the less harmful act, and to hide nothing.
[Limits](../../docs/limits.md) has a sentence for each. The tests are in [test_limits.py](../../testing/cases/test_limits.py) unless another is named.

## Proofs that stood

| what | the two runs | the attack, and why it failed | the safest behaviour, which is tested |
| --- | --- | --- | --- |
| An erasure takes an offline device's later note | The note was written before the erasure by a right clock, or after it by a slow one. The device heard nothing in between. | Keep every note that the eraser had not seen: that keeps an erased person's details, against promise 109. | The note goes, and the sale stays whole. |
| Both disks of a receipt are on one site | The uplink is cut, and the site burns or does not. | Wait for a copy off site: promise 76 requires receipts with no uplink. | Two disks at once, and a third off site as soon as the link is back. |
| Rows that a server set aside restore as half a group | The other half is on no disk. | Take the surviving half out: a counter does not say who added to it. | The recovery waits for the group's device, and names it. Only its flag shows the half. In `last_copies.rs`. |
| An offline till sells a stocked item as unlimited | The name got stock while the till was cut off, or never did. | Refuse unlisted lines, or wait for a server: in the second run that refuses an edit with no limit, against promise 10. | The sale is kept, and raises an alarm. The till refuses that line once it has heard. |
| A restored till with no server sells a retry again | The first try came after the copy, or never. | It knows that it is restored, so it could wait. But offline a wait has no end, and is a refusal. That was [built and undone](../bugs/sales-2-restored-till-refuses-offline.md). | Both sales are in the books, and there is no third. |
| It pays a refund again | It has paid since the copy, or has not. | As above. | Both payments are in the ledger, with an alarm. |
| It sells a retry whose first try never left it | The first try is on no disk. | None: nothing differs from a run without it. | The till says that it was restored, and the retry is one whole sale. |
| A gateway's key sells again | A snapshot of the running gateway and an old copy of one server are put back while another is silent. Or all lost power, and one server stayed dead. | A server with an *emptied* disk can tell, so [the gateway now waits for it](../bugs/keys-2-answer-on-no-server-in-reach.md#an-emptied-disk). But an old copy defeats that cure. Waiting in both runs keeps a gateway down after any power cut with no uplink, against promise 76. | An alarm names the key. In `gateway_keys.rs`. |
| A till whose disk takes no change sells rights that it gave up | It heard of a restore and could record nothing, or it never heard. | Let rights expire, or drop them at each open: promises 20 and 42. | Those units stay frozen until an operator's flag. In `full_disks.rs`. |
| A folder of 0.2.0 passes for restored after a power cut and a `chmod` | That release recorded only a time, which a `chmod` and a restore in place both move. | Trust the folder: a real restore then sells twice. | It gives up its rights. `so_is_a_backup_of_format_34_after_a_power_cut_in_that_format`. |
| Raw rows show an upgrade whose sale was given up | The sale is on no disk. | Hide the upgrade: that loses a received edit. | Without the recovery's flag the cluster waits. With it, the books mark the sale, and raise an alarm. In `lost_sales.rs`. |
| An offline gate of another day shows that upgrade unmarked | The sale was lost, or is on its own day's list. | Ask a server: the gate may go offline first. Marks by servers were [built and undone](../bugs/limits-1-refund-without-its-sale.md). | It marks the ticket once it is online. In `lost_sales.rs`. |
| A revoked gate's entry that it never uploaded stops counting | The hint is an honest gate's, or a thief's. | Keep the hints: a thief then locks every guest out, against promise 70. | The ticket admits once more, and no further. |
| A gate that has not heard of a role's widening refuses the new codes of a till that enrolled before it | The till is honest and its role is wider, or it is stolen and its role is not. A badge is for life. | Put the sealed role in each code: that makes a code three times as long, and changes its format. | Refused until the gate syncs. The case `unseen-13-earlier`. |
| Two gates' exits within half an hour count as one | Two visits and a slow exit gate, or one exit read twice before an offline entry. | Count both: [a second person gets in](../bugs/K18-exit-read-at-two-gates.md). | `duplicate`, until the guest is scanned out. |
| An offline entry just before a transfer is flagged | It came before by a fast clock, or after by a right one. | Flag neither: promise 71 flags the second. | The guest is in, and the scan is kept and flagged. |
| A party that comes partly by name and partly by code is refused | Two guests, or one who lost her phone and its finder. | Admit the code on another place: the finder gets in. | `duplicate`, and the companion gets in by name. |
| A blind write loses to an earlier one from a fast clock | The other write was earlier by a fast clock, or later by a right one. | Give devices the servers' time. That narrows it for devices that are online, but a clock may jump offline, and promise 37 goes by the clocks. | Both values are kept, and any write that has seen the fast one replaces it. |
| An alarm names a till that is only offline | An honest till has yet to sync, or a thief never will. | Wait some hours: a thief's tickets admit meanwhile with no alarm, against promise 73. | The alarm states the fact, and ends when the till syncs. |
| A sale on a retired right, beyond the till's allowance, takes nothing off sale | An old copy of an honest till sold units that it had handed back, or a tampered till says so. Both have the true seal. | Book every such sale: a thief then claims, hands back and "sells" in turns, and takes all stock past his role's `units_max`, or after losing the right to sell, against promises 94 and 97. | As much as the allowance comes off sale. The rest waits in quarantine, or is kept with an alarm. In `sealed_rights.rs`. |
| A counted pass has no code if neither its line nor its listing says `admits` | The item is a pass, or a T-shirt. The request, the catalog and the stock are the same bytes. | Sign a code: a shirt's buyer gets in. Refuse such a line, or such a listing: the manual has always said that this is how goods are sold, so every app and catalog that does so would stop selling, offline too. Go by `"codes":true`: apps send that with every sale. | The receipt says `"admits":false`, and has no code. An upgrade at no charge gives one, and `set_item` mends later sales. |
| A till of an earlier release pays by list price in an order with a negative line | None is needed: the sum is worked out by a program that has been released, perhaps offline. | Refuse its group: the cash has changed hands, and promise 65 keeps every payment. Store each line at its share: that program also sells such orders itself, and the order would no longer show its prices. | The ledger has the payment, and an alarm names the sale. The cases `discount-2` and `discount-3`. |
| A till of an earlier release hears `unknown_seat` of a rival epoch's seat with a label of twelve letters and digits | Its customer wants that seat, or it is asking whether the item has stock. The claims are the same bytes. | Say `unavailable`: that program takes it for "no stock", and sells the item with no limit, against promise 4. | Nothing is sold, and the probe is answered. The case `encore-3-most`. |
| A fork goes unnoticed if 0.1.0 met it, or an earlier release met it too late to check | The skipped group was a second decision, or a repeat. Those releases kept nothing of it. | Compare the orders with the books at each start: sales may be archived, or have no order, and a start would read them all. It takes two lost disks. | A fork of which they kept a record stops the cluster. The case `fork-6`. |

## Proofs that fell

A moved device deleted its earlier edits after four more moves, or when they could not follow an erasure. The proof was that a finite disk must drop something at some time. But it said nothing of *when*: the disk had room.
Edits are now dropped only for lack of room.

## The five refusals

Each was checked against promises 30, 46 and 47, and says nothing false. They stay open, as stalls.

- A till whose disk takes no change may not open after a kill in a sale.
- A late upgrade of an archived sale cannot be refunded or reprinted.
- A withdrawn seat is refused as `none_now`.
- A till's own forecast can refuse its hold.
- With most members dead, sold-out items say `none_now`.
