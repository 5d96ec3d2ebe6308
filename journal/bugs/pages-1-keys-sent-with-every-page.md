# pages-1: a stock report sends all its keys again with every page

**How it showed.** An outside run, seed 3185858 at `a9af0a1`, did not end in its 560 s. It had drawn `page_bytes = 2000` and `device_bytes_per_s = 300000`. At rest each report on 74 items took 21 s, and its device uploaded 81 MB in all.
Unsold rights went on moving between tills until 431 s, so the two like reports that the check waits for came only at 486 s, and it never made its final reads. Seed 3185859 failed in the same way.
Exports from their disks had every edit that was saved, shown or received.

**Cause.** `RowSource::read_each` sends its whole `Read`, with up to 1,024 keys, for each page, and the device's budget is charged for them. That is not new: `5dd6ef9` takes 23 s a report on the first seed, though its one run of it ended in time. The default pages are 131 times as large.
That the rights moved for so long is new, and is what [basket-1](basket-1-lapsed-demand-keeps-its-share.md#how-long-units-move) intends. Reports that were 28 s apart were seldom alike meanwhile.

**Fix.** A read's first page still asks for all its keys, so a read that fits one page is as it was. Each later page asks only for keys that have not been passed, and for twice as many as the last page got through.
The console's and the audit's reads by keys go the same way.

**What stays.** A read from one held cut, such as `fetch`, drops the keys that it has passed but sends all the others. Its host lets the cut go at the first page that is not full, so it cannot ask for fewer.
Prefixes are sent with every page, and so are the keys ahead in a read that has both. The gateway's listing is one page a request.

**Cost.** A few more round trips where a stretch of keys has no rows.

**Tests.** `a_read_of_many_keys_in_small_pages_sends_each_only_a_few_times`, and `a_read_of_many_keys_finds_each_row_once_and_in_order`.

**Run again.** Both seeds were run once more, with 48 devices, 60 s and 200 actions a second, on a build with this fix and [churn-1](churn-1-demand-outlives-restart.md)'s. Both passed.
3185858 ended at 208 s, and its reports on the tour took about 1 s. 3185859 ended at 312 s, and its took 5 s, where they had taken 25.
