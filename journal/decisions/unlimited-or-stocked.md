# A name is unlimited or stocked, for good

An item could be listed as unlimited and have stock, and tills then sold 5 of 2 ([design-1](../bugs/design-1-unlimited-then-stock.md)). The options below were weighed, and only the last was built.

| option | why, or why not |
| --- | --- |
| Each device checks for the other kind, after hearing all receipts | Two changes at once both pass. It is what a cluster does before format 35. |
| The seam only reads the listing | The listing may be in an outbox, or be deleted while an offline till still has it. It is kept for listings from before format 35. |
| "Unlimited" is a kind of `Item` | That changes a stored type, and every reader of items. |
| The seam records the name under `$unlimited/` | One decision orders the two changes. Nothing removes the record, since nothing bounds how long a till stays offline. |

The costs: listing an item as unlimited needs its seam, and an unlimited item can never be given stock under the same name.

A line can also call an item unlimited, and a device of format 34 can list it so with no seam. So a till asks its server whether the item has stock: once a second for an unlisted item, once a minute for a listed one, and for a second at most.

## What is left open

An offline till that holds none of a stocked item, and has no listing that limits it, sells a line that says `unlimited`. The audit raises an alarm. Refusing every unlisted line would break the promise that
edits with no stock limit are never refused. The other cure is to send every till the name of every item, of which there may be two million. That was not tried.
