# encore-1: a gateway's key added stock twice after two restores

**Found by** the test pass over the fixes of restores and stock.

**How it showed.** A repeat was refused while a wrong backup was in use. Once the right one was restored, the next repeat was made again, and 20 of 15 shirts sold.

**Cause.** The fix of shift-2 dropped a refused answer, and moved on to a new key at the seam. But a key that one history refuses may have taken effect in another.

**Fix.** Once a cluster has lost anything, a request that was tried before keeps its answer and its key. Each refusal adds a reserve key, and a repeat asks under them in order until one is not refused. So in any history only the last that was asked under can have taken effect.

| option that lost | why |
| --- | --- |
| Never move on. | The seam keeps its refusal, so the change could not be made once the item is back. |
| Ask under all the earlier keys. | An earlier release may have skipped one in this history, and that would then be made too. |
| Remember how far each history has got. | A request can be answered by a later history than it began in. |

**Cost.** Such a key is `key_reused` for any other request. A repeat takes a round trip for each refusal before it.

**Tests.** The two cases of `encore-1`.
