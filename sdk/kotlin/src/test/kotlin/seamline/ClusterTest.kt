package seamline

import java.io.File
import kotlin.time.Duration.Companion.minutes
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withTimeout
import org.junit.Rule
import org.junit.rules.TemporaryFolder

/** Only a failing test waits this long. */
val DEADLINE = 2.minutes

/** A device whose proxy is not there is as offline as one in a field. */
const val NO_NETWORK = "socks5://nobody:nothing@127.0.0.1:1"

/** A test with devices of the real cluster that scripts/test-sdks starts. */
abstract class ClusterTest {
    @get:Rule val folder = TemporaryFolder()

    /** For the test's own keys, item and day, since all share one cluster. */
    val name = randomName()

    fun token(role: String = "member"): String {
        val seamline = checkNotNull(System.getenv("SEAMLINE")) { "run scripts/test-sdks, or build with -DskipTests" }
        val command = listOf(seamline, "token", "--cluster", System.getenv("SEAMLINE_CLUSTER"))
        val process = ProcessBuilder(command + listOf("--home", "north", "--name", "kotlin", "--role", role)).start()
        return process.inputStream.reader().readText()
    }

    /** The directory of a device that has enrolled, been set up, and been closed. */
    suspend fun enrolled(setUp: suspend (Device) -> Unit = {}): File =
        folder.newFolder().also { directory -> Device.open(directory, token()).use { setUp(it) } }

    /** Waits until `reader` has all that `writer` committed. `sync` alone would not, if they are at different servers. */
    suspend fun passOn(writer: Device, reader: Device) {
        val marker = randomName()
        writer.transact { put("north", marker, "last") }
        writer.sync()
        while (reader.fetch("north", keys = listOf(marker)).entries.isEmpty()) continue
        reader.sync()
    }

    fun withDevices(test: suspend CoroutineScope.(device: Device, operator: Device) -> Unit) = runBlocking {
        withTimeout(DEADLINE) {
            Device.open(folder.newFolder(), token()).use { device ->
                Device.open(folder.newFolder(), token("operator")).use { operator -> test(device, operator) }
            }
        }
    }
}
