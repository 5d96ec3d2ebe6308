# An event of `watch_audit` had an edit without its cause

**Found by.** The lab's checker, in one run of three of `limits-return.toml`. Its record was not kept, so the cause was found by reading, and then shown on real processes.

**How it showed.** A device showed one scan of a gate without that gate's scan before it. The case shows the same of two notes, also on 0.4.0.

**Cause.** A delivery names the sales that have changed, and the event has those whole. They were read afterwards, from whatever state the view had by then. So one of them could have a later edit, while the sale with that edit's cause was not in the event. It takes a cut between the two steps: a thread that loses its core, or a till that first saves that its last sale was refunded.

**Fix.** `LiveQuery::next_with` reads the view in the same step that ends the delivery. No other consumer of a live query reads the view again for its events.

**Test.** `test_no_audit_event_has_a_note_without_one_that_was_made_before_it`.
