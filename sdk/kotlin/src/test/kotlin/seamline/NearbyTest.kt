package seamline

import kotlin.test.Test
import kotlin.test.assertEquals
import kotlinx.coroutines.delay

class NearbyTest : ClusterTest() {
    private suspend fun neighbour() = Device.open(folder.newFolder(), token(), nearby = "127.0.0.1:0")

    @Test
    fun `neighbours find each other and take a revocation`() = withDevices { alone, _ ->
        neighbour().use { one ->
            neighbour().use { while (one.status().neighbours == 0L) delay(50) }
            val unusedId = "00000000000000a3"
            val command = listOf(System.getenv("SEAMLINE"), "cluster", "revoke", unusedId, "--on-site")
            val signing = ProcessBuilder(command + listOf("--cluster", System.getenv("SEAMLINE_CLUSTER"))).start()
            assertEquals(unusedId, one.revokeOnSite(signing.inputStream.reader().readText()))
        }
        assertEquals(0, alone.status().neighbours)
    }
}
