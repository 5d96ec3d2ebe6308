# tickets-10: a receipt came before the answer that named its group

**How it showed.** With `"codes":true`, 82 of 12,000 sales had their `received` event first.

**Cause.** Signing waited until all that the view showed was saved, later groups included.

**Fix.** A confirmed sale is already saved, so it is signed with no wait.

**Cost.** None.

**Test.** `true_answers::a_sale_with_codes_is_answered_as_soon_as_it_is_saved`.
