// Registers that hold JSON, which every other SDK can read.
package seamline

import kotlinx.serialization.SerializationException
import kotlinx.serialization.json.Json

/** It skips fields that a newer app has added, and writes defaults out, since a reader may have other ones. */
@PublishedApi
internal val ROW_JSON = Json {
    ignoreUnknownKeys = true
    encodeDefaults = true
}

/** Like [Transaction.put], for a `@Serializable` class, a list or the like, which is stored as JSON. */
inline fun <reified T> Transaction.putJson(scope: Scope, key: String, value: T) =
    put(scope, key, ROW_JSON.encodeToString(value))

/** A register's value, read as JSON. It throws [SerializationException] if that is not a [T]. */
inline fun <reified T> View.getJson(scope: Scope, key: String): T? =
    get(scope, key)?.let { ROW_JSON.decodeFromString<T>(it.decodeToString()) }

/** As a register, its value, read as JSON. It throws [SerializationException] if that is not a [T]. */
inline fun <reified T> Entry.json(): T? = value?.let { ROW_JSON.decodeFromString<T>(it.decodeToString()) }
