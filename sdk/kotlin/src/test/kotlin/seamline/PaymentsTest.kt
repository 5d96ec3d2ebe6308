package seamline

import kotlin.test.*

class PaymentsTest : ClusterTest() {
    private val beers = listOf(Offer(Need("north", "beer", count = 3), 510, unlimited = true, discount = 10, taxRate = 20.0))

    @Test
    fun `a split payment is corrected and partly refunded`() = withDevices { _, operator ->
        val (till, sale) = Till(operator) to "north/$name/bar/1"
        for (code in listOf("GBP", "EUR")) till.setItem("north", "$name-$code", ListingChange(price = 1, unlimited = true, currency = code))
        val sold = till.sell(sale, beers, tenders = listOf(Tender("cash", 400), Tender("card")), tip = 50, discount = 100, currency = "GBP")
        val receipt = assertIs<Answer.Confirmed>(sold).receipt
        assertEquals(listOf(1400L, 50L, 234L), listOf(receipt.total, receipt.tip, receipt.tax))
        assertEquals(listOf(Tendered("voucher", 1450, 50)), till.correct(sale, "voucher").tenders)
        assertEquals(-466, till.refund(sale, places = listOf(3), tenders = listOf(Tender("cash"))).total)
        assertEquals(listOf("cash" to -466L, "voucher" to 1450L), till.takings(name).sums.map { it.tender to it.drawer })

        till.sell("${sale}b", beers, currency = "EUR")
        assertFailsWith<SeamlineException.InvalidArgument> { till.takings(name) }
        assertEquals(listOf("EUR" to 1500L, "GBP" to 934L), till.takingsByCurrency(name).map { it.currency to it.total })
    }

    @Test
    fun `an app's rows are saved with the sale or not at all`() = withDevices { _, operator ->
        val (till, sale) = Till(operator) to "north/$name/bar/1"
        operator.watch("north", name)
        operator.held("north", name)
        val addPoints: Also = { add("north", name, it.total) }
        assertFailsWith<IllegalStateException> { till.sell(sale, beers) { addPoints(it); error("no") } }
        till.sell(sale, beers, also = addPoints)
        till.refund(sale, places = listOf(1), also = addPoints)
        till.reserve("${sale}b", beers)
        repeat(2) { assertEquals(7, till.confirm("${sale}b", tip = 7, also = addPoints).tip) }
        assertEquals(listOf(2500L, 2500L), listOf(operator.read { count("north", name) }, till.takings(name).total))
    }
}
