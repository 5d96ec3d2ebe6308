# The console took "unknown" for "none", and "anything else" for "sold"

**How it showed.** Withdrawn seats were drawn as sold. Archiving a day took its money out of the last 24 hours with no word. During a recovery no payment had arrived, no item matched, and no host served. A title in Arabic, or with U+202E, moved or reversed the price beside it.

**Cause.** Each figure was what was left once the known cases had been taken out, and an empty list had one sentence whatever had emptied it. Users' text was joined with the console's before it was set apart.

**Fix.** The seat map reads the item's withdrawn units. They could not go into a stock report, whose summaries servers send. Archiving leaves one total for each till and tender, with the time of its last payment, so no span can be split: the page names each day that reaches into the span, and gives its sum. What a recovery hides is refused with that reason. `make` replaces direction controls, since U+2069 ends a `bdi`, and sets right-to-left words apart.

**What is left.** Commands' devices are told by their names and roles, so a real device with the same is not counted as away. A seat that is put back between two reads is drawn as sold until the next refresh.

**Tests.** `test_console_pages.py`, and `withdrawn_seats_and_archived_money_are_told_apart_and_no_users_text_moves_a_figure`. The wording of two alarms has none.
