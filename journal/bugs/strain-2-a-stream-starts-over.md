# A gateway that fell behind once never caught up with its stream

**Found by.** A model's test at size.

**How it showed.** A gateway with 230,000 sales restarted while its site sold 2,100 a second. Each stream's first event then took 40 to 70 s, until trade stopped.

**Cause.** A live query starts over at 50,000 stale keys. Recording a large reset took longer than so many keys took to change, so each reset was followed by another.

**Fix.** Each row that a reset reads lets the query be one more key behind, until a delivery is small again. So the memory for stale keys is bounded by the shape's size, and only while the consumer catches up. A consumer that is slower than the changes still starts over.

**Test.** `a_large_query_does_not_start_over_for_what_changes_while_its_reset_is_taken_in`. It counts keys. The case `strain-2` shows it on real processes.
