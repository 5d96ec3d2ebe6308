package seamline

import kotlin.test.*
import kotlin.test.assertFails
import kotlin.test.assertNotEquals
import kotlin.time.Duration.Companion.milliseconds
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.flowOf
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.flow.produceIn
import kotlinx.serialization.SerializationException
import kotlinx.serialization.json.JsonPrimitive

class StoreTest : ClusterTest() {
    @Test
    fun `a group reaches another device whole`() = withDevices { device, operator ->
        operator.watch("north", name, every = 50.milliseconds)
        val deliveries = operator.live(Shape("north", name)).produceIn(this)
        assertTrue(deliveries.receive().reset)
        val commit = device.transact {
            put("north", "$name/locker", "Ada")
            add("north", "$name/taken", 2)
            insertMember("north", "$name/vips", "Ada")
            dot
        }
        commit.received()
        assertEquals(commit.dot, commit.value)
        assertEquals(3, deliveries.receive().entries.size)
        deliveries.cancel()
        operator.read {
            assertEquals("Ada", get("north", "$name/locker")?.decodeToString())
            assertEquals(2, count("north", "$name/taken"))
            assertEquals(listOf("Ada"), members("north", "$name/vips"))
        }
    }

    @Test
    fun `an open that is cancelled as it ends frees the directory`() = runBlocking {
        val directory = enrolled()
        val opening = launch(start = CoroutineStart.UNDISPATCHED) { Device.open(directory) }
        // The caller's thread is busy, so the open device waits to be handed over.
        Thread.sleep(3000)
        opening.cancelAndJoin()
        Device.open(directory).close()
    }

    @Test
    fun `a detached read can be replaced`() = withDevices { device, operator ->
        operator.transact { put("north", name, "theirs") }
        passOn(operator, device)
        assertFailsWith<SeamlineException.NotHeld> { device.read { get("north", name) } }
        val seen = device.fetch("north", keys = listOf(name)).entries.single()
        device.transact { putOver(seen, "ours".encodeToByteArray()) }
        device.sync()
        val entry = device.fetch("north", keys = listOf(name)).entries.single()
        assertEquals("ours" to emptyList(), entry.value?.decodeToString() to entry.conflicts)
    }

    @Test
    fun `a lambda that only starts a coroutine commits nothing`() = withDevices { device, _ ->
        assertFailsWith<SeamlineException.Misuse> {
            device.transact {
                put("north", "$name/first", "half")
                CoroutineScope(Job()).async { delay(50); put("north", "$name/second", "half") }
            }
        }
    }

    @Test
    fun `a lambda that returns its edits unmade commits nothing`() = withDevices { device, _ ->
        device.watch("north", name)
        device.held("north", name)
        val lazily = listOf<Transaction.() -> Any>(
            { sequenceOf("a").map { put("north", "$name/second", it) } },
            { flowOf("a").map { put("north", "$name/second", it) } },
            { lazy { put("north", "$name/second", "a") } },
            { { put("north", "$name/second", "a") } },
        )
        for (rest in lazily) {
            assertFailsWith<SeamlineException.Misuse> { device.transact { put("north", "$name/first", "half"); rest() } }
        }
        assertEquals(emptyList(), device.read { scan("north", name).asSequence() }.toList())
    }

    @Test
    fun `a lambda that throws or is misused writes nothing`() = withDevices { device, _ ->
        device.watch("north", name)
        device.held("north", name)
        assertFailsWith<ArithmeticException> {
            device.transact {
                put("north", name, "half")
                throw ArithmeticException()
            }
        }
        assertFailsWith<SeamlineException.Misuse> { device.transact { runBlocking { device.status() } } }
        val kept = device.transact { this }.value
        assertFailsWith<SeamlineException.Misuse> { kept.put("north", name, "late") }
        device.rehearse { put("north", name, "rehearsed") }
        assertEquals(emptyList(), device.read { scan("north", name) })
    }

    /** A read would wait for the disk by itself. The status does not. */
    @Test
    fun `a lambda throws only once all that it saw is saved`() = withDevices { device, _ ->
        device.watch("north", name)
        device.held("north", name)
        for (failure in listOf<(String) -> Throwable>(::IllegalStateException, { AssertionError(it) })) repeat(50) {
            device.received() // or the status would name the wait for a receipt
            device.commit { add("north", name, 1) }
            assertFails { device.transact<Unit> { throw failure("${count("north", name)}") } }
            assertNotEquals("this device's disk", device.status().waitingFor)
        }
    }

    @Test
    fun `a number that is not finite is not stored`() = withDevices { device, _ ->
        assertFailsWith<SerializationException> { device.transact { putJson("north", name, listOf(Double.NaN)) } }
        assertFailsWith<SerializationException> { device.transact { putJson("north", name, JsonPrimitive(Double.NaN)) } }
    }

    @Test
    fun `coroutines share a device, even unconfined ones`() = withDevices { device, _ ->
        device.watch("north", name)
        device.held("north", name)
        List(200) { launch(Dispatchers.Unconfined) { device.transact { add("north", name, 1) }.received() } }.joinAll()
        assertEquals(200, device.read { count("north", name) })
    }

    @Test
    fun `an index follows the view`() = withDevices { device, operator ->
        device.watch("north", name)
        device.index("north", name) { it.value!!.decodeToString(throwOnInvalidSequence = true).split(" ") }.use { byOwner ->
            device.commit { put("north", "$name/1", "ada bob") }
            operator.transact { put("north", "$name/2", "adam") }
            passOn(operator, device)
            assertEquals(listOf("$name/1"), byOwner.find("ada").map { it.key })
            assertEquals(2, byOwner.findPrefix("ada").size)

            device.commit { put("north", "$name/3", byteArrayOf(-1)) }
            repeat(2) { assertFailsWith<CharacterCodingException> { byOwner.find("ada") } }
        }
    }
}
