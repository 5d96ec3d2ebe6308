// A cancelled call goes on in the background, while its app goes on to the next. So a device's calls first wait for those.
//
// A call waits to the end for the cancelled ones about its own subject. A cancelled one about something else may be waiting for a
// server, and is passed after a while. Its lambda then never runs, since its edits could replace later ones.
package seamline

import java.util.concurrent.ConcurrentHashMap
import kotlin.time.Duration.Companion.milliseconds
import kotlin.time.TimeSource
import kotlinx.coroutines.Deferred
import kotlinx.coroutines.Job
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.withTimeoutOrNull

/** From a call's beginning. It is as long as Node's calls wait for an earlier one's questions. */
private val PASSED_AFTER = 1250.milliseconds

/** The subject of calls that ask no server, and of those that name nothing. */
internal const val OWN_ROWS = ""

/** A sale's subject, with or without its stamp. */
internal fun about(sale: SaleName): String = sale.substringBefore('~')

internal class CallOrder {
    private class Change(val subject: Any, val caller: Job?, val closure: Closure<*>?) {
        val ended = Job()
        val passedAt = TimeSource.Monotonic.markNow() + PASSED_AFTER
    }

    private val underWay = ConcurrentHashMap.newKeySet<Change>()

    /** Makes a call that changes something. Its arguments must be [copies][copied], since it may outlast its caller. */
    suspend fun <T> change(subject: Any = OWN_ROWS, closure: Closure<*>? = null, call: suspend () -> T): T =
        beginChange(subject, closure, call).await()

    suspend fun <T> beginChange(subject: Any, closure: Closure<*>?, call: suspend () -> T): Deferred<T> {
        for (passed in awaitCancelled(subject)) passed.closure?.forbid()
        val change = Change(subject, currentCoroutineContext()[Job], closure)
        val end = { underWay.remove(change).also { change.ended.complete() } }
        // It is listed before `begin` looks at its caller, so a call that follows the cancellation cannot miss it.
        underWay.add(change)
        return runCatching { begin(call) }.onFailure { end() }.getOrThrow().apply { invokeOnCompletion { end() } }
    }

    /** Makes a call that only reads. */
    suspend fun <T> ask(subject: Any = OWN_ROWS, call: suspend () -> T): T = awaitCancelled(subject).let { offload(call) }

    /** The same, for one that ends with its caller, as in [waitFor]. */
    suspend fun <T> await(call: suspend () -> T): T = awaitCancelled(OWN_ROWS).let { waitFor(call) }

    /** Returns those that it has passed. */
    private suspend fun awaitCancelled(subject: Any): List<Change> {
        rawCheckUnlocked()
        val cancelled = underWay.filter { it.caller?.isCancelled == true }
        for (earlier in cancelled) {
            // A test's dispatcher would skip the time.
            if (earlier.subject != subject) waitFor { withTimeoutOrNull(-earlier.passedAt.elapsedNow()) { earlier.ended.join() } }
            else earlier.ended.join()
        }
        return cancelled.filter { it.ended.isActive }
    }
}
