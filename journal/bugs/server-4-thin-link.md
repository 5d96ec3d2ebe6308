# server-4: on a thin link a copy or a catch-up never ends

**How it showed.** A copy of 10 MB at 4 Mbit/s began again every 20 s. A pull at 2 Mbit/s sent five times the bytes, and fell further behind under load.

**Cause.** Both asked again at a fixed interval, and each ask was answered in full, so the link filled with repeats. Below 1.6 Mbit/s a far reply of 4 MiB also outlasted its connection, which was closed as idle while it was still writing.

**Fix.** A copy doubles its wait at each page that comes twice, and a pull at each answer that comes late. A pull says how often it has doubled, and its replies are halved as often, down to a page.
A copy that gives up its source begins again twice as patient. A link for bulk is idle only once it has nothing left to write.

**Cost.** After a spell on a thin link, a lost pull is repeated later, until one is answered promptly. A pull has one more field, so the format changes.
One page still had to cross a link within 30 s, until [thin-3](thin-3-page-between-servers.md).
A copy that has slowed down takes up to 32 s to give up a dead source.

**Test.** The simulator can now throttle a server's bulk. The scenes are `a_copy_gets_through_a_thin_link` (`copy-ignores-thin-link`), `a_copy_gets_through_a_link_on_which_a_page_outlasts_its_patience` (`copy-starts-over-as-hastily`) and `a_catch_up_gets_through_a_thin_link`
(`pulls-ignore-thin-link`, `sequels-ignore-thin-link`). No test covers the change to the idle link.
