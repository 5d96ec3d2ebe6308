# unread-4: a copy waited for ever for a source that did not hear it, while other bulk kept arriving

**How it showed.** By attacking [struck-1](struck-1-copy-amid-other-bulk.md), in the simulator. The link to a copy's source failed one way, and the scene said in every tick that a third server's bulk was arriving.
After half an hour the copy had not turned to the third server, which had all the rows.

**Cause.** Others' bulk excused any source that was present. To be present, a source need only be heard.

**Fix.** Others' bulk excuses a source for ten minutes after its own last page or bulk. A lost ask is repeated once in that time. This also covers a source that hears, and whose store does not answer.

**Cost.** Such a copy still stands for those ten minutes. One whose source gets no byte through for so long, behind others' bulk, now starts again. No encoding changes.

**Test.** `a_copy_leaves_a_deaf_source_although_other_bulk_keeps_arriving`, which guards the fail point `deaf-source-is-excused-for-ever`.
