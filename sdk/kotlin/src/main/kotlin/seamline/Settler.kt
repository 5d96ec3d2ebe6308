package seamline

import kotlinx.coroutines.Deferred
import kotlinx.coroutines.sync.Mutex
import kotlinx.coroutines.sync.withLock

/** Only the wait for an answer can be cancelled. The work goes on, and the next call gets its result. */
internal class Settler<T>(private val device: Device) {
    private val turn = Mutex()

    /** A settlement that has begun, and that no caller has had yet. */
    private var untold: Deferred<T>? = null

    suspend fun next(settle: suspend () -> T): T = turn.withLock {
        if (untold == null) waitFor { device.raw.untilAnswered() }
        val settlement = untold ?: device.calls.beginChange(this, null, settle)
        untold = settlement
        settlement.join()
        untold = null
        settlement.await()
    }
}
