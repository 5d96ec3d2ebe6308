// The Kotlin SDK behind the same JSON lines as sdk_device.py. Its arguments are DATA WITNESS TOKEN PROXY.

import java.io.File
import java.util.concurrent.atomic.AtomicLong
import kotlin.system.exitProcess
import kotlin.time.Duration.Companion.milliseconds
import kotlinx.coroutines.*
import org.json.JSONObject
import seamline.*

typealias Fields = Map<String, Any?>

val writer = randomName()
val savedCount = AtomicLong()

fun say(line: Fields) = println(JSONObject(line))

/** Tills don't name their groups, so number them as they are saved. */
fun saved() = mapOf("group" to "$writer:${savedCount.incrementAndGet()}")

fun shown(line: Line) =
    mapOf("line" to line.id, "item" to line.item, "count" to line.count, "seats" to line.seats, "price" to line.price)

fun shown(entry: Entry): Fields {
    val bytes = entry.value ?: return mapOf("key" to entry.key, "gone" to true)
    val value = runCatching { bytes.decodeToString(throwOnInvalidSequence = true) }.getOrElse { mapOf("hex" to bytes.toHexString()) }
    return mapOf("key" to entry.key, "value" to value)
}

fun sold(receipt: Receipt) = saved() + mapOf("outcome" to "confirmed", "sale" to receipt.sale, "total" to receipt.total, "lines" to receipt.sold.map(::shown))

fun shown(answer: Answer): Fields = when (answer) {
    is Answer.Confirmed -> sold(answer.receipt)
    is Answer.Refused -> mapOf("outcome" to "refused", "reason" to answer.reason.name.lowercase(), "index" to answer.need)
    is Answer.Pending -> saved() + ("outcome" to "pending")
}

fun JSONObject.strings(name: String) = optJSONArray(name)?.map { it as String }.orEmpty()

fun JSONObject.objects(name: String) = getJSONArray(name).map { it as JSONObject }

fun JSONObject.offer() =
    Offer(Need(getString("scope"), getString("item"), optLongObject("count", null), strings("seats").ifEmpty { null }), getLong("price"), admits = true)

class Driver(val device: Device, val tasks: CoroutineScope) {
    val till = Till(device)
    lateinit var gate: Gate

    suspend fun hold(scope: String, prefix: String) = Shape(scope, prefix).also {
        device.watch(scope, prefix)
        device.held(scope, prefix)
    }

    suspend fun watchBooks() {
        val shapes = listOf("order/", "stock/", "ledger/", "gate/").map { hold(device.home, it) }
        val first = CompletableDeferred<Unit>()
        tasks.launch {
            device.live(*shapes.toTypedArray()).collect { changes ->
                say(mapOf("event" to "rows", "initial" to changes.reset, "rows" to changes.entries.map(::shown)))
                first.complete(Unit)
            }
        }
        first.await()
    }

    suspend fun settle() = when (val settled = till.settle()) {
        is Settled.Confirmed -> sold(settled.receipt)
        is Settled.Declined -> mapOf("sale" to settled.sale, "outcome" to "declined", "reason" to settled.reason.name.lowercase())
    }

    suspend fun perform(request: JSONObject): Fields = with(request) {
        val (sale, wait) = optString("sale") to optLong("wait_ms").milliseconds
        when (getString("op")) {
            "sell" -> return shown(till.sell(sale, objects("lines").map { it.offer() }, mayPend = optBoolean("pending"), wait = wait))
            "upgrade" -> return shown(till.upgrade(sale, getJSONObject("to").offer(), getString("line"), wait))
            "refund" -> return till.refund(sale, strings("lines")).let { saved() + ("total" to -it.total) }
            "note" -> return till.note(sale, getString("text"), getString("note")).let { saved() }
            "scan" -> return gate.scanSale(sale, id = getString("scan"))?.let { saved() + ("verdict" to it.verdict.name.lowercase()) } ?: mapOf("verdict" to "unknown")
            "read" -> {
                val rows = device.read { objects("prefixes").flatMap { scan(it.getString("scope"), it.getString("prefix")) } }
                return mapOf("rows" to rows.map(::shown))
            }
            "status" -> return mapOf("pending" to device.status().pending)
            "watch" -> hold(getString("scope"), getString("prefix"))
            "watch_books" -> watchBooks()
            "watch_gate" -> gate = Gate.open(device, getString("day"))
            "hold" -> device.hold(Need(getString("scope"), getString("item"), getLong("count")), wait)
            "hand_back" -> device.endShift()
            "sync" -> withTimeout(getLong("timeout_ms")) { device.sync() }
        }
        emptyMap()
    }
}

fun CoroutineScope.forever(step: suspend () -> Fields) = launch {
    while (true) {
        runCatching { say(step()) }.onFailure { System.err.println(it) }
        delay(100)
    }
}

fun main(arguments: Array<String>): Unit = runBlocking(Dispatchers.IO) {
    val (data, witness, token, proxy) = arguments
    val driver = Driver(Device.open(File(data), token, File(witness), proxy), this)
    say(mapOf("event" to "ready", "restored" to driver.device.status().restored))
    forever { driver.settle() + ("event" to "settled") }
    forever { mapOf("event" to "received", "group" to "$writer:${savedCount.get()}").also { driver.device.received() } }
    for (request in generateSequence(::readLine).map(::JSONObject)) launch {
        val answer = runCatching { "ok" to driver.perform(request) }
            .getOrElse { "error" to mapOf("code" to it::class.simpleName, "message" to it.message) }
        say(mapOf("id" to request.get("id"), answer))
    }
    exitProcess(0)
}
