@file:Suppress("NAME_SHADOWING")

package seamline

import java.io.File
import java.util.concurrent.ConcurrentHashMap
import kotlin.time.Duration
import kotlin.time.toJavaDuration
import kotlinx.coroutines.CancellationException
import kotlinx.coroutines.Job
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.launch
import kotlinx.coroutines.withContext

/**
 * A replica of part of the store, which syncs by itself until it is closed. Any thread may call it.
 *
 * Lambdas run on a background thread with the device locked. Keep them short, and use their receiver, not the
 * device. If one throws, nothing is written and the caller gets its exception. Cancelling a call ends the wait,
 * and not the work: a transaction that has begun is committed, before any later call's.
 */
class Device private constructor(internal val raw: RawDevice) {
    /** What people call it. */
    val name: String = raw.name()

    /** The scope whose hosts it syncs through. */
    val home: Scope = raw.home()

    /** The scope that every server hosts. */
    val root: Scope = raw.root()

    internal val calls = CallOrder()

    companion object {
        /** For `nearby`: any free port, on every network that the device is on. */
        const val EVERY_NETWORK = "[::]:0"

        /** By directory, the closing of a device whose caller was cancelled as it opened. */
        private val unwanted = ConcurrentHashMap<File, Job>()

        /**
         * Opens the device in a directory. Only the first time needs the [token], and a network.
         *
         * The [witness] is the file that tells a restart from a restored backup. By default it is in the directory.
         *
         * With [nearby], it talks directly to its site's other devices, so that gates hear each other with no uplink. It takes
         * their calls at that `IP:PORT`, which is usually [EVERY_NETWORK].
         */
        @JvmOverloads
        suspend fun open(
            directory: File,
            token: String? = null,
            witness: File? = null,
            proxy: String? = null,
            nearby: String? = null,
        ): Device {
            unwanted[directory]?.join()
            val opening = begin { Device(rawOpen(directory.path, token, witness?.path, proxy, nearby)) }
            try {
                return opening.await()
            } catch (cancelled: CancellationException) {
                // A cancelled caller never gets the device, which would keep its directory locked.
                unwanted[directory] = background.launch { runCatching { opening.await().close() } }
                throw cancelled
            }
        }

        /**
         * Makes a closed device the one that the [token] is for, at another site. Open it afterwards.
         *
         * It needs a network, and first hands back its rights and syncs. It keeps none of its rows or its own takings.
         */
        suspend fun moveTo(directory: File, token: String, witness: File? = null, proxy: String? = null) =
            offload { rawMoveTo(directory.path, token, witness?.path, proxy) }

        /**
         * Makes a closed device with damaged files usable again, or returns null if nothing is damaged.
         *
         * It keeps the groups that can still be read, and gives up the device's rights. Open it afterwards, and let it sync.
         */
        suspend fun salvage(directory: File, witness: File? = null): Salvage? =
            offload { rawSalvage(directory.path, witness?.path) }
    }

    /** Finishes saving what has been committed, and frees the directory, even in a cancelled coroutine. */
    suspend fun close() = withContext(NonCancellable) { calls.ask { raw.shutDown() } }

    /** Runs a block and then closes the device. */
    suspend inline fun <T> use(block: (Device) -> T): T = try { block(this) } finally { close() }

    // Writing

    /** Commits a lambda's edits as one group, and returns once that is saved. It needs no network. */
    suspend fun <T> transact(edits: Transaction.() -> T): Commit<T> {
        val commit = try {
            commit(edits)
        } catch (failure: Throwable) {
            // The lambda sees groups that are not saved yet, and its failure may tell of them.
            offload { raw.allSaved() }
            throw failure
        }
        commit.saved()
        return commit
    }

    /** Like [transact] without the wait, for loading in bulk. Reads show it once it is saved: tell nobody until [Commit.saved]. */
    suspend fun <T> commit(edits: Transaction.() -> T): Commit<T> =
        Closure { edits() }.during(calls) { Commit(raw.commit(it), it.value) }

    /** Throws if a transaction could not be committed now, and commits nothing. */
    suspend fun <T> rehearse(edits: Transaction.() -> T): T = Closure { edits() }.asking(calls) { raw.rehearse(it); it.value }

    /** Drops every memo whose name has a prefix. */
    suspend fun forgetMemos(prefix: String) = calls.change { raw.forgetMemos(prefix) }

    // Reading

    /**
     * Keeps the rows under a prefix on this device, also after a restart.
     *
     * With [every], their changes may be held back for that long and sent together, which costs less.
     */
    suspend fun watch(scope: Scope, prefix: String, every: Duration? = null) =
        calls.change { raw.watch(scope, prefix, every?.toJavaDuration()) }

    /** Waits until a watched prefix can be read. Only the first time needs a server. */
    suspend fun held(scope: Scope, prefix: String) = calls.await { raw.held(scope, prefix) }

    /** Drops a shape's rows from this device. Nothing is removed anywhere else. */
    suspend fun unwatch(scope: Scope, prefix: String) = calls.change { raw.unwatch(scope, prefix) }

    /** The shapes that it watches. */
    suspend fun shapes(): List<Shape> = calls.ask { raw.shapes() }

    /** Reads from one state of the view, however many keys that takes. */
    suspend fun <T> read(reads: View.() -> T): T = Closure(mayEdit = false) { reads() }.asking(calls) { raw.read(it); it.value }

    /**
     * All the rows under some watched prefixes, and then those that change. Never half a group.
     *
     * Each collector has its own query. A slow one gets fewer, larger deliveries, so don't conflate them.
     */
    fun live(vararg shapes: Shape): Flow<Changes> = flow {
        offload { raw.live(shapes.toList()) }.use { query ->
            while (true) emit(waitFor { query.next() })
        }
    }

    /** Declares an index over watched rows. If [keysOf] ever throws, so does every lookup from then on. */
    suspend fun index(scope: Scope, prefix: String, keysOf: (Entry) -> List<String>): Index =
        offload { Index(raw, Shape(scope, prefix), keysOf) }

    /** A detached read: asks a server for rows of any scope. The answer stays out of the view. */
    suspend fun fetch(scope: Scope, keys: List<String> = emptyList(), prefixes: List<String> = emptyList()): Fetched =
        calls.ask { raw.fetch(scope, keys, prefixes) }

    // Syncing

    /** How its syncing stands, and what it is waiting for. */
    suspend fun status(): Status = offload { raw.status() }

    /** For tests: cuts the device off from every server and neighbour, or lets it connect again. */
    suspend fun setOffline(offline: Boolean) = calls.change { raw.setOffline(offline) }

    /** Takes a code from `seamline cluster revoke --on-site`, tells the neighbours, and returns the revoked device's id. */
    suspend fun revokeOnSite(code: String): String = calls.change { raw.revokeOnSite(code) }

    /** Waits until all that has been committed so far is on two servers. */
    suspend fun received() = calls.await { raw.received() }

    /** Waits until it has nothing to send, and has all that its server had when this was called. */
    suspend fun sync() = calls.await { raw.sync() }

    // Limits

    /**
     * Commits a lambda's edits in one group with the sale of all the needs, or does nothing. It is never pending.
     *
     * With the rights in hand it needs no network. Without, it waits for a seam, by default for four seconds.
     */
    suspend fun <T> spend(needs: List<Need>, wait: Duration? = null, edits: Transaction.(List<Spent>) -> T): Outcome<T> =
        copying(needs) { needs ->
            Closure { edits(it.spent.orEmpty()) }.during(calls, needs) { raw.spend(needs, wait?.toJavaDuration(), it).outcome(it) }
        }

    /** Like [spend], but if no seam can be asked the lambda gets null, and [key] gets a pending row. */
    suspend fun <T> spendOrDefer(
        needs: List<Need>,
        key: String,
        intent: ByteArray = byteArrayOf(),
        wait: Duration? = null,
        edits: Transaction.(List<Spent>?) -> T,
    ): Outcome<T> = copying(needs, intent) { needs, intent ->
        Closure { edits(it.spent) }.during(calls, key) { raw.spendOrDefer(needs, wait?.toJavaDuration(), key, intent, it).outcome(it) }
    }

    /**
     * Waits for a pending transaction's answer, and commits the lambda's edits with it. Call it in one loop.
     * If a call is cancelled as it commits, the next call returns that commit, and runs no lambda.
     */
    @Suppress("UNCHECKED_CAST")
    suspend fun <T> settle(edits: Transaction.(Settlement) -> T): Commit<T> =
        settler.next { Closure { edits(it.settlement()) }.passTo { Commit(raw.settle(it), it.value) } } as Commit<T>

    private val settler = Settler<Commit<*>>(this)

    /** Declines a transaction that a lost device has left pending. If that device confirms it after all, that wins. */
    suspend fun abandon(scope: Scope, key: String): Commit<Unit> = calls.change(scope to key) { Commit(raw.abandon(scope, key), Unit) }

    /** Its transactions that are still pending, oldest first. */
    suspend fun pendings(): List<PendingTransaction> = calls.ask { raw.pendings() }

    /** Gets ready to sell offline, and returns how many units of each item it then holds. */
    suspend fun prepare(forecasts: List<Forecast>): List<Long> =
        copying(forecasts) { forecasts -> calls.change(forecasts) { raw.prepare(forecasts) } }

    /** Gets units to sell later, or says why not. They are never recalled, so the role must allow holds. */
    suspend fun hold(need: Need, wait: Duration? = null): Refused? =
        copying(need) { need -> calls.change(need) { raw.hold(need, wait?.toJavaDuration()) } }

    /** What it can sell right now with no network. */
    suspend fun holdings(): List<Holding> = calls.ask { raw.holdings() }

    /** What not to offer now: the items and seats that customers were refused, until some may be had again. */
    suspend fun shortages(): List<Shortage> = calls.ask { raw.shortages() }

    /** Waits until an item, or one seat of it, is not among the [shortages]. */
    suspend fun untilWorthOffering(shortage: Shortage): Unit = waitFor { raw.untilWorthOffering(shortage) }

    /** Puts its unsold units of an item back on sale. */
    suspend fun handBack(scope: Scope, item: String): Commit<Unit> = calls.change { Commit(raw.handBack(scope, item), Unit) }

    /** Hands back everything. Wait for [Commit.received]: no timeout ever frees a right. */
    suspend fun endShift(): Commit<Unit> = calls.change { Commit(raw.endShift(), Unit) }

    // Stock. Only an operator may change it.

    /** Creates an item with a stock, or with rows of seats. Creating the same again does nothing. */
    suspend fun createItem(scope: Scope, item: String, stock: Long = 0, seats: List<List<String>> = emptyList()) =
        copying(seats) { seats -> calls.change(scope to item) { raw.createItem(scope, item, stock, seats) } }

    /** Adds units to an item. With an idempotency [key], it adds them once however often it is repeated. */
    suspend fun addStock(
        scope: Scope,
        item: String,
        stock: Long = 0,
        seats: List<List<String>> = emptyList(),
        key: String? = null,
    ) = copying(seats) { seats -> calls.change(scope to item) { raw.addStock(scope, item, stock, seats, key) } }

    /** Takes free units off sale, and with an idempotency [key] only once. Adding a withdrawn seat puts it back. */
    suspend fun withdrawStock(units: Need, key: String? = null) =
        copying(units) { units -> calls.change(units.scope to units.item) { raw.withdrawStock(units, key) } }

    /** Where an item's units are. Null if there is no such item. A [partial] one names silent scopes instead of failing. */
    suspend fun itemReport(scope: Scope, item: String, partial: Boolean = false): ItemReport? =
        calls.ask { raw.itemReport(scope, item, partial) }

    /** The same for all of a scope's items, or for those that are not wholly free. */
    suspend fun stockReport(scope: Scope, touchedOnly: Boolean = false, partial: Boolean = false): List<ItemReport> =
        calls.ask { raw.stockReport(scope, touchedOnly, partial) }
}
