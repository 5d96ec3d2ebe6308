# bounds-5: a version's name lost its group's number after 16 million groups

**How it showed.** Found by reading. It was never released.

**Cause.** A [salt](lostcut-1-unchecked-versions.md) had five bytes, where the documents say four, and so left 24 bits for the number. A busy gateway's run can pass that, and a late run can begin past it.
Bylines then named the wrong group. With [bounds-2](bounds-2-notes.md), a thief could have made hosts differ.

**Fix.** It has four bytes.

**Cost.** A guess hits once in 2^32, as the documents say.

**Test.** `a_removal_commutes_with_a_version_of_the_last_group_that_can_be_late`, in the store. On real processes, `takings::a_high_group_number_gets_no_false_byline_past_a_server` booked a payment to another till.
