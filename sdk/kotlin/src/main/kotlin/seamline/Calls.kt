// Every call into Rust goes through here. Calls take the device's lock and touch its disk, which is no work for a main thread.
// And Rust wakes a call while it holds that lock, so it must resume on a dispatcher, never in place.
package seamline

import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Deferred
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.SupervisorJob
import kotlinx.coroutines.async
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.withContext

/** Where work goes on that its caller may have stopped waiting for. */
internal val background: CoroutineScope = CoroutineScope(SupervisorJob() + Dispatchers.IO)

/** Begins a call that nothing cancels, unless the caller is cancelled already. */
internal suspend fun <T> begin(call: suspend () -> T): Deferred<T> {
    rawCheckUnlocked()
    currentCoroutineContext().ensureActive()
    return background.async { call() }
}

/** Makes a call. Cancelling ends the wait, and not the work. */
internal suspend fun <T> offload(call: suspend () -> T): T = begin(call).await()

/** Makes a call that may wait for ever, and so ends with its caller. It must have no work to leave half done. */
internal suspend fun <T> waitFor(call: suspend () -> T): T {
    rawCheckUnlocked()
    return withContext(Dispatchers.IO) { call() }
}
