# promises-4: a receipt came before the answer that named its group

**How it showed.** See [tickets-10](tickets-10-receipt-before-answer.md), which is the same bug. The outside check met it on a slow disk.

**Cause.** Signing waited for later groups to be saved.

**Fix.** A confirmed sale is signed with no wait.

**Cost.** None.

**Test.** `true_answers::a_sale_with_codes_is_answered_as_soon_as_it_is_saved`.
