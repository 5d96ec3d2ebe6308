package seamline

import kotlin.test.*
import kotlinx.coroutines.delay
import kotlinx.coroutines.runBlocking
import kotlinx.serialization.Serializable
import kotlinx.serialization.SerializationException
import seamline.testing.Cluster

/** Tests as an app would write them, each with a cluster of its own. */
class KitTest {
    @Serializable
    data class Job(val state: String, val parts: Int = 0)

    @Test
    fun `the later write wins though it was made offline`() = runBlocking<Unit> {
        Cluster.start().use { cluster ->
            val office = cluster.device("office", "north")
            val van = cluster.device("van", "north")
            office.watch("north", "job/")

            van.setOffline(true)
            office.transact {
                putJson("north", "job/7", Job("open"))
                putGreatest("north", "job/priority", "9".encodeToByteArray())
            }
            delay(3)
            van.transact {
                putJson("north", "job/7", mapOf("state" to "done", "newerField" to "yes"))
                putGreatest("north", "job/priority", "1".encodeToByteArray())
            }
            cluster.sync(office)
            assertEquals(Job("open"), office.read { getJson<Job>("north", "job/7") })

            van.setOffline(false)
            cluster.sync(van, office)
            assertEquals(Job("done"), office.read { getJson<Job>("north", "job/7") })
            assertEquals(9, office.read { getJson<Int>("north", "job/priority") })
            assertFailsWith<SerializationException> { office.read { getJson<Job>("north", "job/priority") } }
        }
    }

    @Test
    fun `a cluster has one server only if its test accepts that`() = runBlocking<Unit> {
        assertFailsWith<IllegalStateException> { Cluster.start(servers = 1) }
        Cluster.start(servers = 1, acceptOneDisk = true).use { it.device("till", "north") }
    }

    @Test
    fun `a delivery that is booked twice is added once`() = runBlocking {
        Cluster.start().use { cluster ->
            val office = cluster.device("office", "north", role = "operator")
            office.createItem("north", "valve", stock = 1)
            repeat(2) { office.addStock("north", "valve", stock = 100, key = "note-17") }
            assertEquals(101, office.itemReport("north", "valve")?.stock)
        }
    }
}
