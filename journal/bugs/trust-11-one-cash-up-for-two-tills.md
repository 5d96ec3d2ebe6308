# trust-11: two tills of one name had one cash-up

**How it showed.** `token --name bar --count 2`, run twice, made two `bar-1`. A site's takings had one line for both.

**Cause.** Takings were added up by tag, and then merged by name.

**Fix.** Namesakes are each `NAME~TAG` in takings and exports. That needs no unique names, which two copies of a directory could not give. A second batch of tokens also skips the numbers that the directory has given at that site.

**Tests.** `namesakes::tills_of_one_name_have_a_cash_up_each_whoever_asks` and `a_second_batch_of_tokens_goes_on_numbering`.

**The gateway's stream** still said `NAME`, so its consumers merged the two. Its feed now keeps a roster: each till with a payment in the feed, and the site's enrolments, which it reads at its start and every 30 s. A till that gains a namesake has its sales sent again under its new name, in the event that has the namesake's first payment or earlier. The test is `tills_of_one_name_are_told_apart_as_in_takings_also_in_sales_that_were_sent_before`.
