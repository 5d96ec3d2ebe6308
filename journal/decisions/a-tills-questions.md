# A till's questions

**The problem.** A void, a refund and a restored till's sale need no network, and ask a server if there is one. They must also take effect in order, and hold up no sale past its deadline. With two servers down, eight sales took 40 s.

| option | outcome |
| --- | --- |
| Keep the turn until the answer | That was the bug. |
| Give the turn up at once | A void and then a read go out of order on a sound link. |
| A limit for each question | The limits add up over a queue. |
| Give every question up at the limit | A slow link then sells a retry again. |
| **One allowance for all the questions before a call** | Chosen. Past 1.25 s a question goes on, and later calls pass it. A void or a refund still follows a sale of its own name. Only the question about a watched order is dropped, since its answer is at most an interval late. |

## What no question can mend

Each of these has two histories that leave the device with the same disk and the same silence. In one it must act (promises 10 and 20), and in the other it must not. Their tests stay, and are expected to fail. The remedies in the last column were weighed on paper, and not built.

| case | the other history | remedies |
| --- | --- | --- |
| A restored till with no network since repeats a sale or a refund. | The sale is new, or was never refunded. | Refusing was built once, and [undone](../bugs/sales-2-restored-till-refuses-offline.md). A list of names in the witness goes back with the restore. The window now ends at the first connection. |
| A retry reaches another gateway after a 202. | The key is new, and the sibling is dead. | Giving each key one owner, or a lease, refuses sales whenever that owner or the servers are away. |
| An offline line says `unlimited` of a stocked item that the till has never heard of. | The item has no stock. | Sending every till the name of every item is 2 million rows, and misses those that are created while it is away. A listing with a title or a price already closes it, and [so does any sale of the item](../bugs/listings-3-stock-forgotten-offline.md). |

## Two reports that break no promise

- **K14,** a blind write that loses to a clock far ahead. Promise 36 covers what the writer could see, and it neither watched nor fetched the key. The two writes are concurrent, and promise 37 then *requires* that the later clock wins. Both values are kept (promise 16).
- **K37,** a plain read that lags what has arrived. Promise 14 covers saved edits and what was shown before, and such a read has both. Showing unsynced rows would break it at a power cut.

## The waits of a restored till

A restored or salvaged till recalls its forgotten sales as soon as it has a server. From then on it refuses their retries offline too. `Till::recall_sales`, and `sync` in JSON lines, wait up to 6 s for that. Until then, each sale asks about its own name:

| the sale | if its server has not answered |
| --- | --- |
| is known to have a stock limit | It is `InDoubt` at the end of its wait, or after 1.5 s if that is later. |
| has no known limit, or is from the till's own rights while the till is not catching up | It outlasts its wait. It waits for a connection until 6 s after the till was opened, up to 6 s for its server, and for as long as the till is catching up. The other servers get half its wait, but 1.5 to 6 s. |

With no answer, and on a day that it was told to forget, the till sells a retry again. If its counter went back, another basket or customer under an old id is a new sale.
If a pending sale was abandoned, or was settled by a disk that the till has since been restored over, the till goes by the order, and needs a server unless it watches that order.
