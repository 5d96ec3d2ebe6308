// A call reads its arguments on another thread, perhaps after its caller was cancelled and has refilled them.
package seamline

/** A copy that shares no list, map or array with this. */
@Suppress("UNCHECKED_CAST")
internal fun <T> T.copied(): T = when (this) {
    is List<*> -> map { it.copied() }
    is Map<*, *> -> toMap()
    is ByteArray -> copyOf()
    is Need -> copy(seats = seats.copied())
    is Offer -> copy(need = need.copied(), days = days.copied())
    is ListingChange -> copy(days = days.copied())
    else -> this
} as T

/** Gives a call copies of its arguments. */
internal inline fun <A, R> copying(a: A, call: (A) -> R): R = call(a.copied())

internal inline fun <A, B, R> copying(a: A, b: B, call: (A, B) -> R): R = call(a.copied(), b.copied())

internal inline fun <A, B, C, R> copying(a: A, b: B, c: C, call: (A, B, C) -> R): R = call(a.copied(), b.copied(), c.copied())
