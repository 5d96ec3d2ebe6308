# Tills, gates and alarms that answered from what they had not heard

Each of these gave an answer although news that would change it was in reach, or could be waited for.

| case | what it did | what it does now |
| --- | --- | --- |
| `screens-2` | Two tills paid one refund with no uplink. Only a device that watched a gate list was sent hints. | Every till listens, and the shipped `cashier` may read the gate lists. |
| `unseen-11` | A whole order's refund missed a neighbour's upgrade. | It fails as `unavailable`. A refund that names its lines works. |
| `leftover-2`, `third-6` | A device with any other address told of no link-local one. | It tells of one for each interface that has no other. |
| `unseen-9` | Clocks alone ordered an entry and a transfer. | The ending names each gate's last entry that its till had seen. That costs a transfer or an upgrade one read. |
| `coda-6-upgraded` | A gate inferred whether an ending was a refund. | The row says so. |
| `unseen-7`, `drawer-5-away` | A pending sale went by a listing of any age, or by none. | Each turn waits for listings that were fetched after it fell due. |
| `unseen-15` | Rights with no listing sold by a line that did not say whether it admits. | The line must say. |
| `listings.rs` | An offline till could not know that an item with no price has stock. | `create_items` and `import` list it. |
| `second-1-unheard` | A restored till took an unknown item for a limited one, and failed its sale at the deadline. | It waits, unless it knows of a limit. |
| `model-1-stall` | A till that may not read the archive's marker took a missing row for a pending one. | Its server says that the row is gone. |
| `unseen-13` | A gate judged a newer edition of a role by the one that it had. | A badge of a later edition is trusted, as one of a new role is. |
| `K20-lost`, `K20-old` | A late refund on an archived day was taken to be in order. | It raises *unchecked sale* until a repeat of `archive` has found its sale in a file. |
| `console.rs` | Stand-ins with no edits raised *quarantined upload*. | They raise nothing until an edit follows. |

## Options that lost

- **Hints on a channel of the order book** would also cover tickets for another site. But a device has one interest for all its channels, so tills that listened only there would thin out the gates' graph. Hinting another site's list at home would show rows to roles that may not read them. For such a ticket, two tills with no uplink are out of contact.
- **Listing an item before its stock is created** is false if the seam then refuses, and races with listing it as unlimited. Afterwards it is true for good. Every till keeps a row for each item, which in `peak.toml` would be some 67,000, so the lab passes `"listed":false`.
- **Trusting a fetched listing for 5 s** was built first, and is a guess by the clock.
- **A fingerprint of every archived sale** would need no operator's step, but keeps rows for sales that nobody ever refunds.

## Wrong guesses

The first fetcher of listings read the pending sales before the new one was saved, found none and stopped, so that sale never settled. It also waited for all sites together, so one site's answer grew old while another was down. The case `coda-2` showed both.

A transfer's ending first had the new fields too. But a server of format 35 restates that row for a gate of 0.1.0 with only the fields that it knows, and once updated that gate differed from the others. So a transfer keeps them in its heir's row.

## What stays

A till that enrolled *before* its role was widened is still refused by a gate that has not heard of the widening. Its badge is for life, since its token endorsed that and is gone. So its code is just what a stolen till of the narrow role would sign. To tell them apart, each code would have to carry the sealed role, and would be about three times as long. The case `unseen-13-earlier` asserts that the gate refuses, and admits once it has synced.
