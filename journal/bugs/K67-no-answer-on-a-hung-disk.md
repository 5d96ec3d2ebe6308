# K67: a request waited for a hung disk with no bound

**Found by** a check of the known limits against promise 30.

**How it showed.** While a sync neither succeeded nor failed, a sale and a read in JSON lines got no answer, and nor did the requests behind that read.

**Cause.** An error would have hidden a sale that may yet be saved, so such requests had no timeout.

**Fix.** `failed` already means that a write may have happened. So JSON lines, the TypeScript SDK and the gateway answer that to any request that has spent 20 s beside one silent sync. In JSON lines a `confirm` is `unavailable` and `in_doubt`, since apps reverse the charge after any other error. Answering a read from the saved view would have left out the commits before it.

In Rust, Python, Kotlin and Swift a written sale still waits, and the caller may cancel it. A commit that was written just before a disk filled still waits for room: if it failed it would have to save nothing.

**Cost.** A disk that takes over 20 s for one sync now fails requests that it would have saved. Each request that waits has a timer.

**Tests.** The two cases `K67`.
