package seamline

import kotlin.test.*
import kotlinx.coroutines.withTimeoutOrNull
import main as exampleTill

class SellingTest : ClusterTest() {
    @Test
    fun `what was refused is offered again once there is more`() = withDevices { device, operator ->
        operator.createItem("north", name, stock = 1)
        assertIs<Outcome.Refused>(device.spend(listOf(Need("north", name, count = 2))) {})
        operator.addStock("north", name, stock = 5)
        device.untilWorthOffering(Shortage("north", name))
        assertEquals(emptyList(), device.shortages())
    }

    @Test
    fun `offline it sells what it holds and defers the rest`() = withDevices { _, operator ->
        operator.createItem("north", name, stock = 1000)
        val directory = enrolled { device ->
            device.sync()
            assertTrue(device.prepare(listOf(Forecast("north", name, units = 5))).single() >= 5)
        }
        val held = Device.open(directory, proxy = NO_NETWORK).use { device ->
            val everything = listOf(Need("north", name, count = device.holdings().single().count))
            val sale = assertIs<Outcome.Confirmed<Spent>>(device.spend(everything) { it.single() })
            assertNull(withTimeoutOrNull(50) { sale.commit.received() })
            assertEquals(1, device.status().unreceivedGroups)
            assertEquals(Outcome.Refused(0, Refusal.OFFLINE), device.spend(everything) {})
            assertIs<Outcome.Pending<*>>(device.spendOrDefer(everything, key = name) { assertNull(it) })
            sale.commit.value.count
        }
        Device.open(directory).use { device ->
            val settled = assertIs<Settlement.Confirmed>(device.settle { it }.value)
            assertEquals(name to held, settled.pending.key to settled.spent.single().count)
            device.endShift().received()
        }
    }

    @Test
    fun `an upgrade of one of a party names its place`() = withDevices { device, _ ->
        val (till, sale) = Till(device) to "north/$name/bar/1"
        till.watchOrders(name)
        till.sell(sale, listOf(Offer(Need("north", "day", count = 4), 5, admits = true, unlimited = true)))
        val vip = Offer(Need("north", "vip"), 9, admits = true, unlimited = true)
        assertFailsWith<SeamlineException.InvalidArgument> { till.upgrade(sale, vip) }
        assertEquals(4, assertIs<Answer.Confirmed>(till.upgrade(sale, vip, places = listOf(3))).receipt.total)
    }

    @Test
    fun `a retried upgrade charges once, and a refund of no lines pays nothing`() = withDevices { device, _ ->
        fun drink(item: String, price: Long) = Offer(Need("north", item), price, unlimited = true)
        val (till, sale) = Till(device) to "north/$name/bar/1"
        till.watchOrders(name)
        till.sell(sale, listOf(drink("beer", 5), drink("beer", 5)))
        assertIs<Answer.Confirmed>(till.upgrade(sale, drink("wine", 9), newLine = "u"))
        assertFailsWith<SeamlineException.NameInUse> { till.upgrade(sale, drink("wine", 9), newLine = "u") }
        assertFailsWith<SeamlineException.InvalidArgument> { till.refund(sale, lines = emptyList()) }
        assertEquals(14, till.takings(name).total)
    }

    @Test
    fun `a ticket from till to gate`() = withDevices { device, operator ->
        fun seat(label: String, price: Long) = Offer(Need("north", name, seats = listOf(label)), price)
        operator.createItem("north", name, seats = listOf(listOf("1A", "1B")))
        val (till, gate, sale) = Triple(Till(device), Gate.open(operator, name), "north/$name/box/1")
        assertIs<Answer.Confirmed>(till.sell(sale, listOf(seat("1A", 4500)), wait = DEADLINE))
        assertFailsWith<SeamlineException.NameInUse> { till.sell(sale, listOf(seat("1B", 4500))) }
        assertIs<Answer.Refused>(till.sell("${sale}0", listOf(seat("1A", 4500)), wait = DEADLINE))
        assertEquals(1500, assertIs<Answer.Confirmed>(till.upgrade(sale, seat("1B", 6000), wait = DEADLINE)).receipt.total)

        passOn(device, operator)
        assertEquals(listOf(Verdict.ADMITTED, Verdict.DUPLICATE, null), listOf(sale, sale, "${sale}0").map { gate.scanSale(it)?.verdict })
        assertEquals(-6000, till.refund(sale).total)
    }

    @Test
    fun `passes sold offline admit by their codes and are in the takings`() = withDevices { device, _ ->
        val (gate, sale, drawer) = Triple(Gate.open(device, name), "north/$name/box/1", Drawer("Ada", "cash"))
        val passes = Offer(Need("north", "pass", count = 4), 50, days = listOf(name, "later"), unlimited = true)
        val receipt = Device.open(enrolled { Till(it).watchOrders(name) }, proxy = NO_NETWORK).use { dark ->
            val till = Till(dark)
            val receipt = assertIs<Answer.Confirmed>(till.sell(sale, listOf(passes), drawer = drawer)).receipt
            assertEquals(-50, till.refund(sale, places = listOf(4), drawer = drawer).total)
            assertEquals(listOf(1L, 2L, 3L), till.reprint(sale).map { it.place })
            assertEquals(listOf(Triple("Ada", 200L, 50L)), till.takings(name).sums.map { Triple(it.cashier, it.taken, it.paidOut) })
            receipt
        }
        val scans = listOf(false, false, true, false).map { gate.scan(receipt.codes[0].text, exit = it) }
        val verdicts = listOf(Verdict.ADMITTED, Verdict.DUPLICATE, Verdict.LEFT, Verdict.ADMITTED)
        assertEquals(verdicts, scans.map { assertIs<Reading.Genuine>(it).scanned.verdict })
        assertEquals(BadCode.UNREADABLE, assertIs<Reading.Bad>(gate.scan(receipt.sale)).reason)
    }

    @Test
    fun `a device becomes the one that a new token is for`() = withDevices { _, _ ->
        val directory = enrolled()
        Device.moveTo(directory, token("operator"))
        Device.open(directory).use { it.createItem("north", name, stock = 1) }
    }

    @Test
    fun `a customer finds a pending sale before and after it settles`() = withDevices { _, _ ->
        val directory = enrolled { Till(it).watchOrders(name) }
        suspend fun Till.states() = ordersByCustomer("name", name).use { it.find("Ada") }.map { it.state }
        Device.open(directory, proxy = NO_NETWORK).use { device ->
            val (till, shirt) = Till(device) to Offer(Need("tour", "t-shirt"), 1500)
            assertIs<Answer.Pending>(till.sell("north/$name/box/1", listOf(shirt), mapOf("name" to "Ada"), mayPend = true))
            assertEquals(listOf(OrderState.PENDING), till.states())
        }
        Device.open(directory).use { device ->
            val till = Till(device)
            assertIs<Settled.Confirmed>(till.settle())
            assertEquals(listOf(OrderState.CONFIRMED), till.states())
        }
    }

    @Test
    fun `the example till`() = withDevices { _, _ -> exampleTill(arrayOf(folder.newFolder().path, token())) }
}
