package seamline

/** Finds rows by the keys that an app's function gives them, until it is closed. A lookup agrees with the view. */
class Index internal constructor(device: RawDevice, shape: Shape, keysOf: (Entry) -> List<String>) : AutoCloseable {
    private val keys = IndexKeys(keysOf)
    private val raw = device.index(shape, keys)

    /** The rows that have an index key, in order of their own keys. */
    suspend fun find(key: String): List<Entry> = keys.vouchFor(offload { raw.find(key) })

    /** The rows that have an index key with a prefix, in order of those. */
    suspend fun findPrefix(prefix: String): List<Entry> = keys.vouchFor(offload { raw.findPrefix(prefix) })

    override fun close() = raw.close()
}

private class IndexKeys(private val keysOf: (Entry) -> List<String>) : RawIndexKeys {
    @Volatile private var failure: Throwable? = null

    override fun keys(entry: Entry): List<String> =
        runCatching { keysOf(entry) }.onFailure { failure = failure ?: it }.getOrDefault(emptyList())

    /** Once the function has failed a row is missing, so no answer can be trusted. */
    fun vouchFor(found: List<Entry>): List<Entry> = failure?.let { throw it } ?: found
}
