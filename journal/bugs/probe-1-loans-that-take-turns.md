# probe-1: with tickets of five large maps from before a restore, the alarms took minutes

**How it showed.** By attacking [waiting-1](waiting-1-audit-of-a-whole-map.md), on processes. A till sold five of the largest maps, a seat of each in every sale. A restore lost the items, and they were created again in another order.
`seamline status alarms` was stopped after 150 s, with no answer.

**Cause.** The audit kept the loans of only 128 KiB of rows decoded, and forgot them all when it had more. Each of these takes 40 KB, and their lines took turns, so they were decoded again and again.

**Fix.** It keeps 1 MiB. The same command takes 7 s.

**Cost.** An audit holds up to eight times as many decoded loans. It would still be slow with the lines of over 25 such loans taking turns, which is 250,000 lost seats that have all moved.

**Test.** `the_loans_of_twenty_maps_whose_seats_have_all_moved_are_decoded_once_although_their_lines_take_turns`, in the console.
