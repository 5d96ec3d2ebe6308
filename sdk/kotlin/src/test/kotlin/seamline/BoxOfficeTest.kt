package seamline

import kotlin.test.*

class BoxOfficeTest : ClusterTest() {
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
