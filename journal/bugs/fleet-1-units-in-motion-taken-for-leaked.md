# fleet-1: at full size, the lab missed units that were in motion

**Who found it.** The checker, in [the first full-size run of 0.5.0](../runs/full-size-at-0.5.0.md). That run stays recorded as failed.

**How it showed.** `no_leak` was broken by 8 units of one item of the tour, among two million items. The second stock report had one live till holding them, and neither of that till's `holdings` did.

**Cause.** The root's report takes 63 s at that size, and tills are asked for their `holdings` only after each. The lead of that till's site moved during both rounds, since a server was starved. The till handed units back three times within 1.3 s, in each round.

The second report has the till with just what its first `holdings` had, and 16 units more. Eight of those are in its second `holdings`, and the other eight are the violation. Two of them had been another till's in the first report, so they were not stuck. We infer that all eight were granted after one `holdings` and handed back before the next. The record does not say which units a hand-back has, so that is not proved.

[tickets-19](tickets-19-leak-in-flight.md) closed the same gap for reports that are quick.

**A first fix that failed.** Each item whose `holdings` differed between the rounds was read a third time, alone, and then the tills were asked once more. We took that to be quick. In [the next run](../runs/full-size-after-the-limits-work.md) those 87 reads took 72 s, and `no_leak` was broken by 15 units of the same item.

This time the record shows that they were not stuck: each of the 15 has another holder in each of the three reports. Tills went on handing units back, some 70 times a second in all, for the five minutes that the final reads took. That item is scarce but not sold out, and has a thousand holders. [Units may move for half an hour](basket-1-lapsed-demand-keeps-its-share.md#how-long-units-move).

**Fix.** The items that moved are read six at a time, and the tills are asked after each six. The rule, the workload and the limits are unchanged: a unit that nobody can sell is in none of the reads. A unit that moves within every round can still be missed, which fails a run and never passes one. The one full-size run since then passed, which says little.

**Not done.** The checker could count a unit as accounted for if it changed holders between two reports, since it was free in between. That would have cleared the second run, and not the first. It changes the rule, so it needs a second reader.

**Test.** `a_unit_that_two_rounds_miss_is_leaked_only_if_the_third_misses_it_too`, in the lab's `final_reads.rs`. The earlier lab fails its first half.
