# security-2: a till's orders exhausted a server's memory

**How it showed.** Sixteen orders of 131,000 empty lines cost the server that served the console 1,630 MiB. The gateway's stream and the export swelled too.

**Cause.** Only writers kept to 256 lines, and the audit decoded 512 orders at once. The export held a copy of the order for each line.

**Fix.** Every reader refuses more lines as it decodes, and an order with an empty line is broken. The audit decodes 128 KiB at a time, a larger sale in one scope at a time, and a gate list's orders one by one. It reads at most 2 MiB of one sale. The export and the gateway's stream turn one order at a time into text.

A first form stopped at 256 KiB, which 1,300 honest refunds of one sale can pass. It then judged the rest without them, and called the writer of the largest row tampered with. Now an oversized sale raises only its own alarm, which names the device that wrote most of it, and accuses nobody.

**Cost.** A sale with over 2 MiB of refunds and upgrades in one book is not checked, and says so. A forged row still takes up to some tens of times its size in a reader that lists it.

**Test.** `a_row_with_more_lines_than_a_till_writes_is_not_decoded` in `books/pages.rs`, and `false_alarms::a_sale_with_many_refunds_is_honest_and_one_that_is_flooded_names_the_flooder`.
