// What a closure is given, and how its result or its exception gets back to the caller.
package seamline

import kotlinx.coroutines.Job
import kotlinx.coroutines.flow.Flow

/**
 * One state of all that the device holds. It works only inside the closure that is given it.
 *
 * Reading outside the held shapes throws [SeamlineException.NotHeld], so null always means that there is no such row.
 */
open class View internal constructor(internal val loan: RawLoan) {
    /** Whether a key, or every key with that prefix, can be read. */
    fun holds(scope: Scope, key: String): Boolean = loan.holds(scope, key)

    /** A register's value. [entry] has its concurrent writes too. */
    operator fun get(scope: Scope, key: String): ByteArray? = loan.get(scope, key)

    /** A counter's sum, which starts at 0. */
    fun count(scope: Scope, key: String): Long = loan.count(scope, key)

    /** Whether a set has a member. */
    fun contains(scope: Scope, key: String, member: String): Boolean = loan.contains(scope, key, member)

    /** A set's members, in order. */
    fun members(scope: Scope, key: String): List<String> = loan.members(scope, key)

    /** All that there is under a key. */
    fun entry(scope: Scope, key: String): Entry? = loan.entry(scope, key)

    /** The rows whose keys have a prefix, in key order. */
    fun scan(scope: Scope, prefix: String, after: String? = null, limit: Int? = null): List<Entry> =
        loan.scan(scope, prefix, after, limit?.toLong())

    /** Whether an earlier transaction left this [Transaction.memo]. */
    fun hasMemo(name: String): Boolean = loan.hasMemo(name)
}

/** Edits that every replica will show all at once. Its reads include them. */
class Transaction internal constructor(loan: RawLoan) : View(loan) {
    /** The name that the group will have, which makes a good id for what it creates. */
    val dot: String get() = loan.dot()

    /** Writes a register. Of writes that did not see each other, the later by their devices' clocks wins. */
    fun put(scope: Scope, key: String, value: ByteArray) = loan.put(scope, key, value)

    /** Writes a register, as UTF-8. */
    fun put(scope: Scope, key: String, value: String) = put(scope, key, utf8Of(value))

    /** Writes a register in which, of writes that did not see each other, the greatest as bytes wins. */
    fun putGreatest(scope: Scope, key: String, value: ByteArray) = loan.putGreatest(scope, key, value)

    /** Removes a register. A concurrent write survives. */
    fun remove(scope: Scope, key: String) = loan.remove(scope, key)

    /** Adds to a counter. */
    fun add(scope: Scope, key: String, amount: Long) = loan.add(scope, key, amount)

    /** Puts a member in a set. */
    fun insertMember(scope: Scope, key: String, member: String) = loan.insertMember(scope, key, member)

    /** Takes a member out of a set. If another device inserts it concurrently, it stays. */
    fun removeMember(scope: Scope, key: String, member: String) = loan.removeMember(scope, key, member)

    /** Writes a register in place of just what was seen, perhaps by a detached read. */
    fun putOver(seen: Entry, value: ByteArray) = loan.putOver(seen, value)

    /** Removes just what was seen, perhaps by a detached read. */
    fun removeSeen(seen: Entry) = loan.removeSeen(seen)

    /** Puts the units of a [Spent] back on sale: once, however often and wherever this is called. */
    fun refund(voucher: ByteArray) = loan.refund(voucher)

    /** Leaves a memo on this device alone, saved with the group or not at all. */
    fun memo(name: String) = loan.memo(name)
}

private fun utf8Of(text: String): ByteArray =
    try {
        text.encodeToByteArray(throwOnInvalidSequence = true)
    } catch (_: CharacterCodingException) {
        throw SeamlineException.InvalidArgument("the text has half of a surrogate pair: cut text only between characters")
    }

/** The answer to a pending transaction. */
sealed interface Settlement {
    val pending: PendingTransaction

    /** It has its units, need by need. */
    data class Confirmed(override val pending: PendingTransaction, val spent: List<Spent>) : Settlement

    /** It never will. */
    data class Declined(override val pending: PendingTransaction, val refused: Refused) : Settlement
}

internal fun RawGiven.settlement(): Settlement {
    val pending = checkNotNull(pending)
    return if (refused == null) Settlement.Confirmed(pending, spent.orEmpty()) else Settlement.Declined(pending, refused)
}

/** An app's lambda, as Rust calls it. */
internal class Closure<T>(private val mayEdit: Boolean = true, private val body: Transaction.(RawGiven) -> T) : RawClosure {
    private var result: Result<T>? = null

    @Volatile private var isForbidden = false

    /** What the lambda returned, once it has. */
    val value: T get() = checkNotNull(result).getOrThrow()

    override fun run(loan: RawLoan, given: RawGiven): Boolean =
        !isForbidden && runCatching { Transaction(loan).body(given).also(::checkHasRun) }.also { result = it }.isSuccess

    /** Unless it has begun, it will not run, and its call will write nothing. */
    fun forbid() {
        isForbidden = true
    }

    /** The edits of a coroutine that the lambda has only started would be missing, and so would those of a lazy result. */
    private fun checkHasRun(value: T) {
        if (value is Job) throw SeamlineException.Misuse("a lambda cannot end with launch or async: do that after the call")
        if (mayEdit && (value is Sequence<*> || value is Flow<*> || value is Lazy<*> || value is Function<*>)) {
            throw SeamlineException.Misuse("a transaction cannot end with a sequence, a flow or a lambda: its edits would be missing")
        }
    }

    /** Makes the call that runs this, and throws whatever the lambda did. */
    suspend fun <R> during(calls: CallOrder, subject: Any = OWN_ROWS, call: suspend (Closure<T>) -> R): R =
        calls.change(subject, this) { passTo(call) }

    /** The same, for a call that commits nothing. */
    suspend fun <R> asking(calls: CallOrder, call: suspend (Closure<T>) -> R): R = calls.ask { passTo(call) }

    /** The same, for a caller that is off its app's thread already. */
    suspend fun <R> passTo(call: suspend (Closure<T>) -> R): R =
        try {
            call(this)
        } catch (abandoned: SeamlineException.Abandoned) {
            throw result?.exceptionOrNull() ?: abandoned
        }
}
