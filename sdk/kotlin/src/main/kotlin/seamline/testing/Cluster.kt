// A throwaway cluster for an app's tests. docs/testing.md is the guide.
package seamline.testing

import java.io.File
import java.nio.file.Files
import kotlin.time.Duration.Companion.minutes
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import seamline.Device
import seamline.Scope

private val COMMAND = System.getenv("SEAMLINE") ?: "seamline"

/** Only a failing test waits this long. */
private val PATIENCE = 2.minutes

/**
 * Real servers, run by `seamline up`, with the root `tour` and the sites `north` and `south`.
 *
 * The command is taken from the variable `SEAMLINE`, or else from the path.
 */
class Cluster private constructor(private val directory: File, private val process: Process) {
    private val devices = mutableListOf<Device>()

    companion object {
        /** Starts a cluster, and waits until it serves. With one server a receipt means one disk, so that needs [acceptOneDisk]. */
        suspend fun start(servers: Int = 3, acceptOneDisk: Boolean = false): Cluster = withContext(Dispatchers.IO) {
            val directory = Files.createTempDirectory("seamline-").toFile()
            val consent = if (acceptOneDisk) arrayOf("--accept-one-disk") else emptyArray()
            val cluster = Cluster(directory, launch("up", "--supervised", "--dir", directory.path, "--servers", "$servers", *consent))
            if (cluster.process.inputStream.read() < 0) {
                cluster.close()
                error("`seamline up` could not start a cluster: its standard error says why")
            }
            cluster
        }
    }

    /** A token, for an app that opens its device by itself. */
    suspend fun token(name: String, home: Scope, role: String = "member"): String = withContext(Dispatchers.IO) {
        val making = launch("token", "--cluster", directory.path, "--name", name, "--home", home, "--role", role)
        making.inputStream.reader().readText().also { check(making.waitFor() == 0) { "cannot make a token for $name" } }
    }

    /** Enrols and opens a device, which is closed with the cluster. Each needs a name of its own. */
    suspend fun device(name: String, home: Scope, role: String = "member"): Device =
        Device.open(File(directory, "devices/$name"), token(name, home, role)).also {
            devices += it
            sync(it)
        }

    /** With up to three servers, each of these devices then has all that the others had committed. They must be online. */
    suspend fun sync(vararg devices: Device) = withContext(Dispatchers.IO) {
        withTimeout(PATIENCE) { repeat(2) { devices.forEach { it.calls.ask { it.raw.syncWithEveryHost() } } } }
    }

    /** Closes its devices, stops its servers, and deletes their data. */
    suspend fun close(): Unit = withContext(NonCancellable + Dispatchers.IO) {
        devices.forEach { it.close() }
        process.outputStream.close()
        process.waitFor()
        directory.deleteRecursively()
    }

    /** Runs a block and then closes the cluster. */
    suspend inline fun <T> use(block: (Cluster) -> T): T = try { block(this) } finally { close() }
}

private fun launch(vararg arguments: String): Process =
    ProcessBuilder(COMMAND, *arguments).redirectError(ProcessBuilder.Redirect.INHERIT).start()
