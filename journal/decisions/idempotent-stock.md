# Idempotent changes of stock

**The problem.** A seam already remembered each stock request by its device and a random id, so the library could send one again. But the id died with the call.
After a timeout, which may or may not have taken effect, an app could only call again, and "add 100" added 200. A first user did just that.

| option | why not |
| --- | --- |
| Derive the request's id from the app's key | No format changes. But the memory is per device, and the retry may come from a replacement. Two calls under way with one key would also share an answer's slot. |
| Compare and set: "add 100 if the stock is 500" | Two honest deliveries conflict, and the caller must read first. |
| Keep keys in a row of the app's, as the gateway does for sales | A change to stock is the seam's decision and not the device's group, so the two cannot be one write. |
| **Send the key, and let the seam remember it in place of the id** | Chosen. |

The row is written in the decision that makes the change, so it follows the stock through a change of leader, a move or a backup, with no rule of its own.
For an item that a stock scope keeps, the root remembers "kept elsewhere" and the keeper remembers the outcome. Every request passes the root first, so a key that is reused for another keeper's item is caught there.

**Refusals are kept.** Otherwise a first attempt that was only delayed could succeed after its retry had been told "no". The cost is that trying again after a refusal takes a new key.

**JSON requests always have a key.** If the caller gave none, the error for a timeout names the one that was drawn, so somebody at the prompt can retry safely without having planned to.

Keys are never forgotten, as the ids were not. That is one small row for each change that an operator makes.
