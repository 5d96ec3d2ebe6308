# Settling a backlog of pending sales

**The problem.** A till came back with 6,000 pending baskets of up to twelve lines, settled 52 a second, and declined five in six as `none_now`. `workloads/pending.toml` does the same on own disks: 30 a second, and half were still pending after two minutes.

**The floor.** The till must first upload its outbox, 2 s, and a recall of what lost tills hold takes 1.5 s to time out. After that a decline needs one claim and one commit, and any number can share them.

## Were the declines true?

In that run, yes: no declined sale had all its lines free or on a living till at the end. The best-sellers were sold, or on the lost tills. But reading the code gave two ways to a false one, and scripted tests showed both.

- A seam allows for what it has lent to a till's *earlier* baskets. A later basket could take the last unit, and let it go.
- A hand-back waits in the outbox behind the backlog, and a claim does not.

The till knows both, so it now takes such a "none now" as "try again" (`wallet/hand_backs.rs`), which also works with servers of format 33. Of two sales that each have what the other lacks, the later gives way.
A sale is still declined for units that *another* till is selling or is silent about. That is what "none now" means.

## Speed

Single runs of about 6,700 sales, on eight cores of their own. The first row is of an older build, and the last had other changes to the device too.

| each with those above | all settled after | |
| --- | ---: | --- |
| before | about 230 s, extrapolated | `settle` waits for its own save, and JSON lines called it in a loop |
| `settle_ready` shares a save; a failed turn rests its own place, and not the queue; an item that has declined a sale goes first and alone | 13.9 s | 5 s at 20 a second, and then 780 a second. These three were not measured apart. |
| 256 at a time, in place of 64 | **17.4 s** | 14 s at 20 a second, and then 2,600 a second |
| an item that has put a sale off goes first and alone too | **6.5 s** | 3 s slow, and then about 2,000 a second. With plenty of stock, 3,013 were settled in 4.9 s, nearly all confirmed. |

More at a time was worse, which was not expected. The likely cause: while several items run out together, their last units go round baskets that fail on another line, and no refusal is final while they do.
Resting 4 or 16 places for each failed turn was tried too, on a loaded machine. The slow part lasted 6 s with either, and 3 s with one place.

One refusal could decline every sale that needs that item, with no claim. That was not built: each decline is the seam's own answer.

**Limits.** A role's `claims_per_s` still binds: the shipped till has 500, and every line is a claim. A backlog can now use all of that, so servers keep half of the burst for the till's customers.
The Python, Kotlin and Swift SDKs have only `settle`. Calls that are made side by side share a save.
