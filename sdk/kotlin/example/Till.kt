// A till that makes one sale. Its arguments are DIRECTORY [TOKEN]. Only the first run needs the token.

import java.io.File
import kotlin.time.Duration.Companion.seconds
import kotlinx.coroutines.withTimeoutOrNull
import seamline.*

suspend fun main(arguments: Array<String>) {
    Device.open(File(arguments[0]), token = arguments.getOrNull(1)).use { device ->
        val till = Till(device)
        till.watchOrders("friday", "merch")
        val (held) = device.prepare(listOf(Forecast(device.root, "t-shirt", units = 10)))
        println("Holding $held T-shirts, which it can sell with no network.")

        val sale = "${device.home}/friday/merch/${randomName()}"
        val shirts = Offer(Need(device.root, "t-shirt", count = 2), price = 1500)
        when (val answer = till.sell(sale, listOf(shirts), customer = mapOf("name" to "Grace"))) {
            is Answer.Confirmed -> println("Sold ${answer.receipt.sale} for ${answer.receipt.total} pence.")
            is Answer.Refused -> error("No sale: ${answer.reason}")
            is Answer.Pending -> error("Only a sale with mayPend is left pending.")
        }

        till.ordersByCustomer("name", "friday", "merch").use { byName ->
            println("Grace's orders today: ${byName.find("Grace").size}.")
        }

        if (withTimeoutOrNull(10.seconds) { device.received() } != null) {
            println("The sale is safe on two servers.")
        } else {
            println("The sale is saved here, and waiting for ${device.status().waitingFor}.")
        }
    }
}
