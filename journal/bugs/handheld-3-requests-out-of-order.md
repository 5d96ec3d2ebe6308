# handheld-3 and handheld-2: requests take effect out of order

**Found by** the test pass on handhelds.

**How it showed.** Sales that were sent just behind `forget_day` were forgotten with the day. `sell`, `void`, `sell` failed the void. A commit just behind a `watch` had no event.

**Cause.** A request kept its place only up to its first wait. Several waited for the disk, a name's turn or a server's optional word before they acted.

**Fix.** `CallOrder` starts every request of JSON lines and of the TypeScript SDK that can wait. A request keeps its turn through the waits that it marks with `before_acting`. `forget_day` and the reservations no longer wait before they act, and a name's turn ends as its sale is written. Keeping every turn until the answer would have cost each sale a sync of its own.

**Test.** `pipelining::`.

**Cost.** Later requests wait while a `void` asks a server, while a search builds its first index, and while a watch of held rows makes its first delivery. `forget_day` keeps its thread until the day's memos are gone.
