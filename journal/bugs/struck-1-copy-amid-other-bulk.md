# struck-1: a copy waited for ever while other bulk kept arriving

**How it showed.** By attacking the fix of [thin-3](thin-3-page-between-servers.md), in the simulator. A server that is being rebuilt over 4 Mbit/s stops hearing its source, which goes on taking 100 kB a second.
It pulls those batches from the third server. After two minutes its copy had not moved, though the third server had all the rows.

**Cause.** Any peer's bulk counted as word from the source. It also put off the repeat of a lost ask, without limit.

**Fix.** Another's bulk excuses only a source that is present. An ask is put off for five minutes at most.
That still left a source that is heard and [does not answer](unread-4-copy-from-a-deaf-source.md).

**Cost.** Where a page takes over five minutes, its source sends it again.
A lost ask can still cost those five minutes, on a link that other bulk keeps busy, since a receiver cannot tell what a frame is until it has all of it.

**Tests.** The scenes `a_copy_leaves_a_silent_source_although_other_bulk_keeps_arriving` and `a_copy_repeats_a_lost_ask_although_other_bulk_keeps_arriving`.
