package seamline

import kotlin.test.*

class BoxOfficeTest : ClusterTest() {
    @Test
    fun `a reservation is confirmed offline after a restart`() = withDevices { _, operator ->
        operator.createItem("north", name, seats = listOf(listOf("A1", "A2")))
        val (paid, declined) = "north/$name/box/1" to "north/$name/box/2"
        val directory = enrolled { device ->
            val seat = listOf(Offer(Need("north", name), 900))
            for (sale in listOf(paid, declined)) assertIs<Reserving.Reserved>(Till(device).reserve(sale, seat, wait = DEADLINE))
        }
        Device.open(directory, proxy = NO_NETWORK).use { device ->
            val till = Till(device)
            assertTrue(till.cancel(declined))
            assertFailsWith<SeamlineException.NoReservation> { till.confirm(declined) }
            val reserved = till.reservations().single()
            repeat(2) { assertEquals(reserved.lines, till.confirm(paid, tender = "card").sold) }
            assertEquals(900, till.takings(name).total)
        }
    }

    @Test
    fun `an order is found, transferred and voided`() = withDevices { device, operator ->
        val (till, ticket) = Till(device) to listOf(Offer(Need("north", name), 900, admits = true))
        operator.createItem("north", name, stock = 5)
        val gate = Gate.open(device, name)
        val sold = till.sell("north/$name/box/1", ticket, mapOf("name" to "Zoë Müller"), wait = DEADLINE)
        val order = till.findOrders("MULL zoe", days = listOf(name)).orders.single()
        val moved = till.transfer(order.sale, mapOf("name" to "Grace"))
        val codes = assertIs<Answer.Confirmed>(sold).receipt.codes + till.reprint(order.sale, moved.sold.single().id)
        assertEquals(listOf(Verdict.VOID, Verdict.ADMITTED), codes.map { assertIs<Reading.Genuine>(gate.scan(it.text)).scanned.verdict })

        till.sell("north/$name/box/2", ticket, wait = DEADLINE)
        assertEquals(-900, till.void("north/$name/box/2").total)
        assertFailsWith<SeamlineException.OrderState> { till.void("north/$name/box/2") }
        assertEquals(0, till.erase("north/$name/box/1", mapOf("name" to "Nobody")))
        assertEquals(2, till.erase("north/$name/box/1"))
    }

    @Test
    fun `a till sells by the catalog`() = withDevices { device, operator ->
        val (office, till) = Till(operator) to Till(device)
        val seat = listOf(Offer(Need("north", name)))
        operator.createItem("north", name, seats = listOf(listOf("A1-A2")))
        office.deleteItem("north", name)
        operator.createItem("north", name, seats = listOf(listOf("A1", "A2")))
        office.setItem("north", name, ListingChange(title = "Stalls", price = 4500))
        passOn(operator, device)
        assertEquals("Stalls", till.catalog().single { it.item == name }.title)
        assertEquals(4500, assertIs<Answer.Confirmed>(till.sell("north/$name/box/1", seat, wait = DEADLINE)).receipt.total)
        assertEquals(Seat("A2", SeatState.FREE), till.seatMap("north", name).single().last())
        office.setItem("north", name, ListingChange(closed = true))
        passOn(operator, device)
        assertEquals(Refusal.CLOSED, assertIs<Answer.Refused>(till.sell("north/$name/box/2", seat)).reason)
    }
}
