package seamline

/** A committed transaction, on its way to being safe. [value] is what its lambda returned. */
class Commit<out T> internal constructor(private val raw: RawCommit, val value: T) {
    /** The group's name. Null if the transaction made no edits. */
    val dot: String? = raw.dot()

    /** Waits until the group is on this device's disk. */
    suspend fun saved() = waitFor { raw.saved() }

    /** Waits until the group is on two servers, and would survive the loss of this device and either of them. */
    suspend fun received() = waitFor { raw.received() }
}

/** The answer to a limited transaction. */
sealed interface Outcome<out T> {
    /** Sold and saved. This is never revoked. */
    data class Confirmed<out T>(val commit: Commit<T>) : Outcome<T>

    /** Nothing was written, and the lambda did not run. [need] is the index of the one that failed. */
    data class Refused(val need: Int, val reason: Refusal) : Outcome<Nothing>

    /** Saved, for [Device.settle] to finish. It is not a sale yet. */
    data class Pending<out T>(val commit: Commit<T>) : Outcome<T>
}

internal fun <T> RawOutcome.outcome(closure: Closure<T>): Outcome<T> =
    when (this) {
        is RawOutcome.Confirmed -> Outcome.Confirmed(Commit(commit, closure.value))
        is RawOutcome.Refused -> Outcome.Refused(refused.need, refused.reason)
        is RawOutcome.Pending -> Outcome.Pending(Commit(commit, closure.value))
    }
