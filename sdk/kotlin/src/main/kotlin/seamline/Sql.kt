// SQL over watched rows. See `docs/sql.md`.
package seamline

import java.math.BigInteger
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.serialization.SerialName
import kotlinx.serialization.Serializable
import kotlinx.serialization.json.JsonArray
import kotlinx.serialization.json.JsonElement
import kotlinx.serialization.json.JsonNull
import kotlinx.serialization.json.JsonObject
import kotlinx.serialization.json.JsonPrimitive
import kotlinx.serialization.json.decodeFromJsonElement

/** A column's affinity in SQLite. */
@Serializable
enum class ColumnType {
    @SerialName("text") TEXT,
    @SerialName("integer") INTEGER,
    @SerialName("real") REAL,
}

/** The JSON field of the column's name, unless it is [from] a path such as `address.city`, or `$value`, `$count`, `$set` or `$member`. */
@Serializable
data class Column(val type: ColumnType, val from: String? = null)

/** One row for each row under a prefix, which a watched shape must cover. Besides its [columns] it has `key`. */
@Serializable
data class Table(
    val name: String,
    val scope: String,
    val prefix: String,
    val columns: Map<String, Column>,
    val indexes: List<List<String>> = emptyList(),
)

/** A book that has tables. */
@Serializable
enum class Book {
    @SerialName("orders") ORDERS,
    @SerialName("ledger") LEDGER,
    @SerialName("gates") GATES,
}

/** What a list shows of a line. */
@Serializable
data class LineSummary(
    val line: String,
    val item: String,
    val count: Long,
    @SerialName("valid_count") val validCount: Long,
    val seats: List<String>,
)

/** What a list shows of an order. [total] is what its basket took, and [worth] what refunding the rest would pay back. */
@Serializable
data class OrderSummary(
    val sale: String,
    val state: String,
    @SerialName("time_ms") val timeMs: Long?,
    val total: Long,
    val worth: Long,
    val currency: String?,
    val customer: Map<String, String>,
    val lines: List<LineSummary>,
)

/** Some orders, newest first. [next] is the next page's `after`, if there are more. */
@Serializable
data class OrderPage(val orders: List<OrderSummary>, val next: String?)

/** Which orders to list. All that is given must hold. The times are by the till's clock. */
@Serializable
data class Orders(
    val day: String? = null,
    val stall: String? = null,
    val seat: String? = null,
    @SerialName("id_prefix") val idPrefix: String? = null,
    @SerialName("from_ms") val fromMs: Long? = null,
    @SerialName("to_ms") val toMs: Long? = null,
    val after: String? = null,
    val limit: Int? = null,
)

/** Declares a table for [sql], in place of any of that name. It stays until it is dropped. */
suspend fun Device.declareTable(table: Table) = ROW_JSON.encodeToString(table).let { calls.change { raw.declareTable(it) } }

/** Drops a table, if there is one. */
suspend fun Device.dropTable(name: String) = calls.change { raw.dropTable(name) }

/** Answers one `SELECT` from one state of the tables, with no network. Cancelling it ends the query. */
suspend fun Device.sql(sql: String, vararg params: Any?): List<JsonObject> = rowsOf(calls.await { raw.sql(sql, jsonOf(params)) })

/** A query's whole answer, and then each later one that differs. Each collector has its own query. */
fun Device.liveSql(sql: String, vararg params: Any?): Flow<List<JsonObject>> = flow {
    offload { raw.liveSql(sql, jsonOf(params)) }.use { query ->
        while (true) emit(rowsOf(waitFor { query.next() }))
    }
}

/** An answer's rows as a `@Serializable` class, whose properties are named as the columns are. */
inline fun <reified T> List<JsonObject>.decoded(): List<T> = map { ROW_JSON.decodeFromJsonElement<T>(it) }

/**
 * Watches some of its home's books, and declares their tables. By default those are of every day, and of all the books that
 * the role may read. It returns the shapes that it watches once they are held.
 */
suspend fun Till.declareBooks(days: List<Name> = emptyList(), stall: Name? = null, books: List<Book> = emptyList()): List<Shape> =
    waitFor { raw.declareBooks(ROW_JSON.encodeToString(BookTables(days, stall, books))) }

/** A page of the orders in the tables, newest first. It needs no network. */
suspend fun Till.orders(wanted: Orders = Orders()): OrderPage =
    ROW_JSON.decodeFromString(calls.await { raw.orders(ROW_JSON.encodeToString(wanted)) })

@Serializable
private class BookTables(val days: List<String>, val stall: String?, val books: List<Book>)

@Serializable
private class SqlAnswer(val columns: List<String>, val rows: List<List<JsonElement>>)

private fun rowsOf(json: String): List<JsonObject> {
    val answer = ROW_JSON.decodeFromString<SqlAnswer>(json)
    return answer.rows.map { JsonObject(answer.columns.zip(it).toMap()) }
}

private fun jsonOf(params: Array<out Any?>): String = JsonArray(params.map(::elementOf)).toString()

private fun elementOf(param: Any?): JsonElement = when (param) {
    null -> JsonNull
    is JsonElement -> param
    is String -> JsonPrimitive(param)
    is Boolean -> JsonPrimitive(param)
    is BigInteger ->
        if (param.bitLength() < Long.SIZE_BITS) JsonPrimitive(param)
        else throw SeamlineException.InvalidArgument("an integer parameter must fit in 64 bits: pass it as text")
    is Number -> JsonPrimitive(param)
    is List<*> -> JsonArray(param.map(::elementOf))
    else -> throw SeamlineException.InvalidArgument("a parameter is text, a number, a boolean, a list or null, not ${param::class}")
}
