# shown-5: a fetch of several pages could show half a group

**How it showed.** Transfers between two counters went on while a reader fetched them, with 3 MB of other rows in between. The counters did not add up. A site's takings, and a detached `audit` or `gate_list`, were read the same way.

**Cause.** Each page came from the latest cut. The device also laid over each page the edits that it had made since the read began, whose causes could be later than the first page.

**Fix.** The host of a first page [holds that cut](../../crates/sync/src/cuts/holds.rs), and answers the later pages from it, also through another server. The device checks that the pages are one state, and begins again if the cut is gone and they have changed.
After eight tries in five seconds that is the error `Changing`. It adds only its own edits from before the call.

`fetch`, `fetch_for_update` and the takings work this way, and so do JSON lines and the SDKs. `fold_pages` replaces `fetch_pages`, since a read that begins again must drop what it had summed.
`fetch_page` and the gateway's paged listing are one page, by name. An export reads one view. A stock report [checks its pages against each other](../../crates/stock-report/src/lib.rs).

**Cost.** A new request, `ReadHeld`, and one more field between servers. A host holds at most 16 cuts, four for one device, each for 30 idle seconds ([now 120](turns-1-thin-downlink.md)) and ten minutes in all. Each may pin what the store had in memory.
A few hostile devices can take them all. Large reads of rows that keep changing then fail, but are never wrong.

**Tests.** `a_large_busy_prefix_is_fetched_as_one_state` in `crates/testkit/tests/kit/detached.rs`, and `the_pages_of_a_held_cut_have_just_the_groups_from_before_the_read` in `crates/device/tests/scripted/detached.rs`.
The checker and the audit now judge reads of several pages as they do the others.
