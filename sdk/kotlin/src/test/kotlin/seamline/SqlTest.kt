package seamline

import kotlin.test.*
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.withTimeoutOrNull
import kotlinx.serialization.Serializable

class SqlTest : ClusterTest() {
    @Serializable
    data class Job(val due: Long, val city: String?)

    @Test
    fun `a table answers SQL, once and live`() = withDevices { device, _ ->
        val columns = mapOf("due" to Column(ColumnType.INTEGER), "city" to Column(ColumnType.TEXT, from = "at.city"))
        device.declareTable(Table("jobs", "north", name, columns, indexes = listOf(listOf("due"))))
        assertFailsWith<SeamlineException.NotHeld> { device.sql("SELECT * FROM jobs") }
        device.watch("north", name)
        val late = device.liveSql("SELECT due, city FROM jobs WHERE due > ?", 1).first { rows ->
            if (rows.isEmpty()) device.transact { put("north", "$name/2", """{"due": ${Long.MAX_VALUE}, "at": {"city": "York"}}""") }
            rows.isNotEmpty()
        }
        assertEquals(listOf(Job(Long.MAX_VALUE, "York")), late.decoded<Job>())
        assertEquals(late, device.sql("SELECT due, city FROM jobs WHERE city = ?", "York"))
        assertFailsWith<SeamlineException.InvalidArgument> { device.sql("DELETE FROM jobs") }
        assertFailsWith<SeamlineException.InvalidArgument> { device.sql("SELECT ?", Double.NaN) }
    }

    @Test
    fun `cancelling ends a query`() = withDevices { device, _ ->
        val endless = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n"
        // More than can run at once.
        repeat(8) { assertNull(withTimeoutOrNull(50) { device.sql(endless) }) }
        assertEquals(1, device.sql("SELECT 1").size)
    }

    @Test
    fun `orders come in pages`() = withDevices { device, _ ->
        val till = Till(device)
        till.declareBooks(listOf(name))
        val cola = listOf(Offer(Need("north", "cola"), 300, unlimited = true))
        for (buyer in listOf("a", "b", "c")) till.sell("north/$name/bar/$buyer", cola, mapOf("name" to buyer))
        val page = till.orders(Orders(limit = 2))
        val rest = till.orders(Orders(after = page.next))
        assertEquals(listOf("c", "b", "a"), (page.orders + rest.orders).map { it.customer["name"] })
        assertNull(rest.next)
    }
}
