# Caveats under default settings

**The problem.** The manual had some thirty caveats that apply with no option set. A caveat can hide a bug, so each was judged by one question: does it give a wrong answer, a loss or a leak that a refusal or a wait would prevent? They were judged by reading, and by the tests named here.

*Proof* means that two runs leave the same bytes where the decision is made, as in [what cannot be prevented](what-cannot-be-prevented.md), which has the proofs that are not given here. *Contract* means that the product does what it was asked to, and says so. A test is named by its case's id, or by its file in [testing/cases](../../testing/cases/README.md).

## Double sales

| caveat | verdict | why |
| --- | --- | --- |
| The default witness misses a snapshot of the whole disk. | proof | A disk that was rolled back has the bytes of one that lost power at that moment, and promise 42 keeps that one's rights. A library has no second disk to default to. Both sales are kept, with an alarm. See [the guide](../../docs/app-guide.md) and [limits](../../docs/limits.md). |
| A restored till with no answer repeats a sale or a refund. | proof | `test_limits.py` |
| `forget_day` frees used names. | contract | The app asks for those names to be freed, and may then count from 1 again. A retry and a new sale of the same basket are the same request, also to a server, and refusing both breaks promise 10. The call runs after every earlier request, and keeps pending and reserved names (`clients-10`), so only an app that retries a day after closing it sells twice. See [tickets](../../docs/tickets.md). |
| A retry at a sibling gateway can sell again. | fixed | [A key has one gateway](one-gateway-for-each-key.md): `owners-1`, `webshop-1`. |
| An offline `unlimited` line bypasses stock. | fixed, and a proof | Stocked items are listed, so a till refuses that line: `testing/system/listings.rs`. One that was cut off before the item existed cannot know: `test_limits.py`. |
| Lost history resells units until a till calls. | proof | Until a witness calls, servers whose disks went back have the bytes of servers that never went further. From then on [they wait for an operator](ending-lost-history.md): `minutes-1`. It takes two lost disks. |
| `vouch` accepts a snapshot with memory, unflagged. | fixed | `a_vouch_for_a_machine_that_went_back_with_its_memory_needs_its_flag` |
| A role that cannot read `$device/` says `ended` of a namesake's reservation. | fixed | The app would reverse the charge for a confirmed sale. It is now `in_doubt`, as it is for a role that reads only some stalls: `namesake-role`. The cost is that such a role also doubts a name with no stamp that nobody reserved. Letting every till read the site's devices would have needed `set-roles` everywhere. |

## Wrong entries

| caveat | verdict | why |
| --- | --- | --- |
| `nearby` is off, so offline gates on one Wi-Fi admit twice. | contract | Gates that do not talk are out of contact, and promise 68 admits at each. Both scans are kept, with an alarm. It opens a port and sends mDNS, which an app must choose. See [gates](../../docs/gates.md#gates-that-hear-each-other). |
| The event checklist omits it. | fixed | [It is there](../../docs/event.md). No test reads it. |
| An unlisted counted pass gets no code without `admits`. | fixed, and a contract | A till that lacks its catalog refuses such a line: `unseen-15`. If the catalog is there and says nothing, the line is that of a T-shirt, byte for byte, and a code for it would let a shirt's buyer in. The receipt says `"admits":false`. See [JSON lines](../../docs/json-lines.md). |

## Wrong money or data

| caveat | verdict | why |
| --- | --- | --- |
| Python and Kotlin raise `Offline` for a sale that may stand. | fixed | They raise `InDoubt`: `a_sale_that_may_stand_is_in_doubt`. |
| A refund is booked to the sale's day. | contract | Trading days are the app's names, and a till does not know which is today. The payment is in one day's takings, once, and the till's and the site's agree: `test_defaults.py`. A refund on a later day names that `day`. See [takings](../../docs/payments.md#takings). |
| Importing again overwrites `set_item`. | contract | It is a later write by an operator, and promise 75. It writes only the cells that are filled, and reopens nothing: `test_defaults.py`. Refusing would end changing prices by spreadsheet. |
| Counters wrap. | fixed | One addition is at most 2⁴⁰: `unseen-21`. It now takes four million of those that have not seen each other. |
| Blind writes lose to a fast clock. | proof | `test_limits.py` |
| Older apps drop JSON fields. | contract | A value is bytes, and a write replaces what its device saw (promise 36). A field that was dropped and one that was removed on purpose are the same write. The library's own rows are safe: a sale's are written once, and a listing has a key for each field. See [the guide](../../docs/app-guide.md#writing). |
| Pages of rows come from different cuts. | contract | Each answer is one cut, and claims no more. Pages go by key, so a row that stays is on exactly one. Takings and exports, which add rows up, use one cut (promise 90). See [the gateway](../../docs/gateway.md). |

## Losses

| caveat | verdict | why |
| --- | --- | --- |
| HTTP 202 means one disk. | contract | It is promise 1, and 200 is promise 2. The sale is made, so an error would be false, and a wait would last as long as the outage. A repeat gives 200 once it has a receipt. See [the gateway](../../docs/gateway.md). |
| `backup` only warns after one silence and one restart. | fixed | `house-backup` |
| `export` writes although it may lack sales. | fixed | `house-backup` |
| Devices drop the edits kept for restores when short of room, or after four more moves. | fixed, and a proof | Moves drop nothing: `former-4`. [A finite disk must drop something](keeping-edits-by-room.md), and the recovery then names the device: `user-2`. |
| An erasure deletes salvaged originals. | proof | All that could be read is already in the new files. A part that cannot be read may hold the erased buyer or not, and promise 109 requires the first to go. No promise covers reading it by other means. See [incidents](../../docs/incidents.md#a-devices-disk-is-full-failing-or-damaged), and `test_erasing.py`. |
| A cancelled `settle` loses its result. | fixed | The next call returns it: `overlapping_calls`. |
| On-site receipts share one building. | proof | `test_limits.py` |

## Leaks and access

| caveat | verdict | why |
| --- | --- | --- |
| Nothing is encrypted at rest. | contract | It is a missing feature. Files are readable by their owner alone. See [security](../../docs/security.md#what-is-not-protected). |
| The console and the gateway speak plain HTTP. | contract | It is a missing feature. Each needs a private network or a TLS proxy. See [the console](../../docs/console.md#logging-in). |
| `supervisor` and `gateway` can erase any site's buyers. | fixed | `leftover-5` |
| Erasure misses unsynced sales, backups and absent devices. | proof | No server can change bytes that it cannot reach, and waiting for every device breaks promise 23. `erase` says where details stay: `doors-11`. See [past days](../../docs/past-days.md#erasing). |
| A tampered device keeps withdrawn write permissions. | proof | Its group is byte for byte that of an honest device which was offline when the role was narrowed, and promise 38 keeps that. Servers count and log such groups, and `revoke` stops them. See [security](../../docs/security.md#changing-a-role). |
| It sets its own prices. | proof | An honest till that was offline sells at an older price, or with no listing, and promise 9 keeps its sale. No server sees the cash. The ledger names the till. See [the box office](../../docs/box-office.md#the-catalog). |

## The attack

A model that had not written these verdicts attacked them, by reading alone. `nearby` stands: no refusal or wait helps a gate that hears nobody, though the same default also lets two tills pay one refund.
A refund's day stands, since no sum is wrong. But a refund that names no `day` changes a day that may have been cashed up, and is missing from today's takings, so today's drawer is short with no warning.
The verdict on the counted pass stands only in part. A line that says `unlimited` is never refused, so an offline till with no listing confirms such a pass with no code, although its listing admits. That one has a proof, in promise 10.
A counted pass whose kind nobody has stated is also paid for and has no code, and there a refusal *would* help: `import` or the sale could require `admits`. It is a contract only because that would break every app and catalog that sells goods by count.
"Counters wrap" is bounded rather than fixed. Nothing was found against the other verdicts.
