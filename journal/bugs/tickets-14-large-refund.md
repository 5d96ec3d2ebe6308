# tickets-14: a large sale could not be refunded

**How it showed.** A sale of 150 lines for four days was confirmed, and its refund was rejected as 1,051 edits.

**Cause.** A refund wrote a row for each line, in each book and each day's list.

**Fix.** A refund of more than eight lines writes one row in each, which names the other lines in a field at its end. Readers, events and the search for lines ended twice take every line in it.
Splitting the refund would have shown half of it, and refusing such a sale would have lowered a limit.

**Cost.** A new field in `end` rows, free until it is used. Each grant that a line used is still one edit.

**Test.** `true_answers::the_largest_sale_can_be_refunded_at_once`.
