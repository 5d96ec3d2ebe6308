# unread-2: a lost pull was not repeated until a scope's copy had ended (partly fixed)

**How it showed.** By reading, and then in the simulator. A server took a copy that needed 1,000 s at 48 kbit/s. Its links failed for under a second, so it missed a batch, and its pulls were lost. Its log still lacked that batch 400 s later.

**Cause.** Since [thin-3](thin-3-page-between-servers.md), any bulk that is arriving puts off the repeat of a pull, since it may be the reply. That had no limit, and a copy's pages count too.

**Fix.** A pull is put off for five minutes at most, as a copy's ask [is](struck-1-copy-amid-other-bulk.md). That time doubles with each late reply, as the pull's own wait does, so it can reach 160 minutes.

**What we tried first.** Five minutes with no doubling. Where a reply takes longer than that, the repeats fill the link. These are the seconds for a catch-up of 6 MB, in the simulator:

| link | before | five minutes | with doubling |
| --- | ---: | ---: | ---: |
| 64 kbit/s | 830 | not tried | 830 |
| 32 kbit/s | 1,658 | 2,486 | 1,884 |
| 16 kbit/s | 3,314 | not in 15,000 | 3,766 |

**What is left.** The wait is bounded, but it is long. A receiver cannot tell what a frame is until it has all of it. To repeat a pull soon, the frame or the gossip would have to say that a reply is on its way, which changes the protocol. That was not built.

**Cost.** The table's last column. No encoding changes.

**Tests.** `a_lost_pull_is_repeated_although_a_copy_keeps_arriving` guards the fail point `lost-pull-waits-for-all-bulk`. `a_catch_up_gets_through_although_a_pull_is_repeated_while_its_reply_arrives` has the table's last two rows.
`a_lost_pull_is_soon_repeated_although_a_copy_keeps_arriving` is expected to fail.
