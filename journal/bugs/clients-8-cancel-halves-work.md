# clients-8, clients-2: cancelling ended the work halfway

**Found by** the test pass on clients.

**How it showed.** A cancelled `forgetDay` left 6,976 of 8,000 in the takings. A cancelled `open` kept the directory locked for good.

**Cause.** Each call ran in its caller's coroutine, and was dropped with it, along with any result.

**Fix.** In Kotlin and Python a call now runs to its end, unless it is only a wait. A device whose opening was cancelled is closed, and the next opening waits for that.

**Tests.** The cases `clients-8` and `clients-2`.
