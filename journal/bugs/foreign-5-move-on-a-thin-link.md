# foreign-5: a move gave up on a large group that was on its way

**How it showed.** A till with a group of 512 kB in its outbox, and an uplink of 64 kbit/s, was told to move. That failed with `Offline` after 60 s.

**Cause.** A move had 60 s to empty the outbox. Small groups that got through stayed through, but one group that took longer started afresh each time.

**Fix.** The 60 s count from when syncing last got anywhere: a receipt, the server's word that an upload is arriving, or a piece of a catch-up. While no receipt is due, the time that a message takes [does not count](patient-1-move-amid-news.md).
The first connections that a device leaves as silent count too, since on a thin link it takes those to find its timeout.

**Cost.** None with no network. Among servers that take calls and then go silent, a move can take about two minutes to fail. One whose catch-up [never ends](limits-16-one-device-delays-others.md) waits until it is cancelled, where it used to say `Offline`.

**Test.** `long_reads::a_move_waits_for_a_group_that_is_on_its_way`.
