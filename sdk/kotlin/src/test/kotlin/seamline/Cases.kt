// The apps that testing/cases/test_sdks.py runs and judges. In a control, no timeout is ever reached.
package seamline

import java.io.File
import kotlin.time.Duration.Companion.seconds
import kotlin.time.TimeSource
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeoutOrNull

private val folder = File("app")

/** How many confirmations `settle` returned, and how many there were. */
private suspend fun settleImpatiently(device: Device, slackMs: Long): List<Long> {
    val till = Till(device)
    device.createItem("north", "pass", stock = 10_000)
    device.sync()
    device.setOffline(true)
    repeat(1000) { check(till.sell("north/fri/main/$it", listOf(Offer(Need("north", "pass"), 1)), mayPend = true) is Answer.Pending) }
    device.setOffline(false)
    var told = 0L
    // It counts inside the block, so that the timeout itself drops no result.
    suspend fun settles(timeoutMs: Long) = withTimeoutOrNull(timeoutMs) { if (till.settle() is Settled.Confirmed) told++ } != null
    while (device.pendings().isNotEmpty()) settles(slackMs + (1..4).random())
    while (settles(3000)) continue
    return listOf(told, till.takings("fri").total)
}

/** What is left of takings of 8,000, once a `forgetDay` has had any effect. */
private suspend fun cancelForgetDay(device: Device, slackMs: Long): Long {
    val till = Till(device)
    val beer = listOf(Offer(Need("north", "beer"), 1, unlimited = true))
    coroutineScope { repeat(8) { lane -> launch { repeat(1000) { till.sell("north/fri/main/$lane-$it", beer) } } } }
    var timeoutMs = slackMs
    while (till.takings("fri").total == 8000L) {
        withTimeoutOrNull(++timeoutMs) { till.forgetDay("fri") }
        delay(300)
    }
    delay(5000)
    return till.takings("fri").total
}

/** Whether the SDK took the request. */
private suspend fun sellNoSeats(device: Device): Boolean {
    device.sync()
    fun offer() = Offer(Need("north", "arena", seats = emptyList()), 4500)
    val till = Till(device)
    // On a busy machine, one try may time out.
    val outcome = runCatching { repeat(5) { till.sell("north/fri/main/1", listOf(offer())) } }
    device.sync()
    return outcome.isSuccess
}

private suspend fun reopens(): Boolean {
    repeat(40) { tries ->
        try {
            Device.open(folder).close()
            return true
        } catch (_: SeamlineException.Storage) {
            if (tries >= 20) System.gc()
            delay(if (tries >= 20) 1000 else 5)
        }
    }
    return false
}

private suspend fun reopensAfterCancels(slackMs: Long): Boolean {
    val end = TimeSource.Monotonic.markNow() + 60.seconds
    var timeoutMs = 3L
    while (end.hasNotPassedNow()) {
        // It is kept inside the block, so that the timeout itself drops no device.
        var opened: Device? = null
        withTimeoutOrNull(slackMs + timeoutMs) { opened = Device.open(folder) }
        // This homes in on the time that an opening takes.
        timeoutMs = maxOf(1, timeoutMs + if (opened == null) 1 else -1)
        opened?.close()
        if (!reopens()) return false
    }
    return true
}

fun main(arguments: Array<String>): Unit = runBlocking {
    val (app, token, isControl) = arguments
    val slackMs = if (isControl.toBoolean()) 60_000L else 0L
    val device = Device.open(folder, token)
    val outcome: Any = when (app) {
        "settleImpatiently" -> device.use { settleImpatiently(it, slackMs) }
        "cancelForgetDay" -> device.use { cancelForgetDay(it, slackMs) }
        "sellNoSeats" -> device.use { sellNoSeats(it) }
        "reopensAfterCancels" -> device.close().let { reopensAfterCancels(slackMs) }
        else -> error("there is no app called $app")
    }
    println(outcome)
}
