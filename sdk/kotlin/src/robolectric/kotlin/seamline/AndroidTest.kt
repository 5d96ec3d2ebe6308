package seamline

import java.io.File
import kotlin.test.Test
import kotlin.test.assertEquals
import kotlin.test.assertFalse
import kotlin.test.assertIs
import kotlin.test.assertTrue
import kotlinx.coroutines.runBlocking
import org.junit.runner.RunWith
import org.robolectric.RobolectricTestRunner
import org.robolectric.RuntimeEnvironment
import org.robolectric.annotation.Config

/** The recipe of docs/sdks.md, on Android 14's own classes. The library is still this machine's. */
@RunWith(RobolectricTestRunner::class)
@Config(sdk = [34], manifest = Config.NONE)
class AndroidTest : ClusterTest() {
    @Test
    fun `a phone sells offline, and its backup does not`() = runBlocking {
        val context = RuntimeEnvironment.getApplication()
        val directory = File(context.filesDir, "seamline")
        val witness = File(context.noBackupFilesDir, "seamline-witness")
        val shirt = listOf(Offer(Need("tour", "t-shirt"), price = 1500))
        Device.open(directory, token(), witness = witness).use { device ->
            device.sync()
            assertTrue(device.prepare(listOf(Forecast("tour", "t-shirt", units = 5))).single() >= 5)
        }

        Device.open(directory, witness = witness, proxy = NO_NETWORK).use { device ->
            assertFalse(device.status().restored)
            assertIs<Answer.Confirmed>(Till(device).sell("north/$name/merch/1", shirt))
        }

        // Android restores filesDir onto a new phone, and leaves noBackupFilesDir behind.
        context.noBackupFilesDir.listFiles()!!.forEach { it.deleteRecursively() }
        Device.open(directory, witness = witness, proxy = NO_NETWORK).use { device ->
            assertTrue(device.status().restored)
            assertEquals(Refusal.OFFLINE, assertIs<Answer.Refused>(Till(device).sell("north/$name/merch/2", shirt)).reason)
        }
    }
}
