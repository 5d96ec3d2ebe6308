# strain-4, strain-6, platter-5: a till sent its whole parked backlog again, or nothing more

**Found by.** Models' tests at size, and of disks.

**How it showed.** A till with 3,000 parked sales restarted on a thin link, and its next sale had no receipt after 20 s. A till with over 1,024 runs got no more receipts at all once it had reconnected.

**Cause.** The device counted in memory how far it had parked. A restart lost that count. A reconnection kept it, and skipped past the last run that the greeting had named, so nothing was uploaded and no receipt brought the next greeting.

**Fix.** The count is deleted. The far host answers each greeting with marks, from its rows, in a message that every release reads. They stop one group short, and that group brings the receipt. A timely group stands for those before it only if it was parked under the same last cut, which fixes where the outbox begins. Late groups are looked up one by one, up to 16,384. At a server of 0.4.0, this library sends its backlog again at each connection.

**Test.** The cases `strain-4`, `strain-6` and `platter-5`.
