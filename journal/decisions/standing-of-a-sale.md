# One standing for a sale, which may be in doubt

`sell`, `reserve`, `confirm` and `cancel` each worked out for themselves whether a sale had been made. Each took a source that lacked the sale for proof that there was none:
memos after a [restore](../bugs/design-4-restored-till-repeats.md), the books after an [archive](../bugs/clients-3-archived-sale-is-ended.md), and the till's own tag after a [new enrolment](../bugs/boxoffice-6-new-gateway-denies-a-sale.md).
`Till::standing` now answers all four. It says unsold only if a source that is complete lacks the sale. Voids, refunds, upgrades and transfers decide by the order's lines, and share its `recover_past`. The options below were only reasoned about.

## What an app hears

- **A new error code.** A program that follows the manual reverses the charge after any code that it does not know.
- **`unavailable`, with the state `in_doubt`.** Chosen. Such a program already keeps the charge. It may ask again for ever about an archived day, and the state tells it to stop.

A `confirm` in doubt waits for every host, beyond hearing every receipt. A sale on one host has no receipt, and stands all the same once that host is back.

## A restored till's sales

- **Refuse every sale until it has synced.** That ends all repeats, and breaks the promise that an edit with no stock limit is never refused.
- **Ask a server before every sale.** A till stays marked as restored for good, so it would pay a round trip for good, and know nothing offline.
- **Recall each stall's names once.** Chosen. Only a name that is known to be used is ever in doubt.

The name alone cannot tell a retry from a counter that went back, and `confirmed` would charge the new customer for the old one's sale. So the basket and the customer are compared too. Two anonymous customers who buy the same under one id still look like a retry.

## What is refused that was not

| request | is `unavailable` |
| --- | --- |
| `void` of a sale from before a restore or a salvage | until the till has heard every receipt once, and can read the order |
| `refund`, `upgrade` or `transfer` of such a sale | until the till has synced once |
| `sell` or `reserve` under a name that the till has recalled | while it has no server |
| `confirm` or `cancel` of a name that the till never reserved | while it has no server |

## Cost

Each reservation leaves one more memo until `forget_day`, and so does each sale of a restored till. That till's first sale in a stall reads the stall's orders. While the servers do not answer, each of its questions waits up to 6 s.

## When a sale is in doubt

A till asks the servers about a name that it never reserved, and about its own from before a restore, a salvage or `forget_day`. If no host has the sale and not all have answered, `confirm` and `cancel` are `unavailable`. They are also `in_doubt` in these cases:

| the case | what to do |
| --- | --- |
| The day is archived. | Look in the archive. |
| Another device made the reservation, or may have, even one that this device replaces. | Ask that device. |
| Another sale has that id. | Give the whole name. |
| The name has no stamp, the till remembers no reservation under it, and its role may not read `$device/`, as `till` and `cashier` may not. Another till of its name may have confirmed it. | Give the whole name. |
| A sale that a restore took has lost its customer to an erasure. | Use a new name for a new sale. |
| The disk failed as the sale was saved. | Open the device again. |

A name with no stamp means the till's last reservation under that id. `cancel` fails just as `confirm` does, except that it answers `"cancelled":false` where `confirm` says `ended` or `lost`.

A restored till can also answer `in_doubt` to a `sell` or a `reserve`. If it has yet to hear what it had sold, repeat the request. If it had sold those lines under that name to a customer with other details, read the order that the message names.
