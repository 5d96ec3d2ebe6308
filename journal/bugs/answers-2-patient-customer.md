# answers-2: a customer with time to spare heard "none now" after 4.5 s

**How it showed.** All of an item was free, one site was silent for 5 s, and the customer would have waited 12 s. This was left of [promises-7](promises-7-gathering-ends-too-soon.md).

**Cause.** Servers pursued any claim for at most 5 s. That suits a pending sale, which tries again. A customer's wait ends with the refusal.

**Fix.** Any other claim is pursued for as long as its customer waits, up to 20 s, which is also the gateway's longest wait. A role's limits count it for that long.

**Cost.** If a site is down, a customer who needs its slice in the first 3 s, and has asked for a long wait, hears `none_now` after up to 19.5 s. The keeper lends and deals nothing of that item ahead of need meanwhile.
A server remembers a departed device for 30 s, and not 10.

**Test.** The scene `a_patient_customer_gets_all_that_is_free_although_a_site_is_very_slow`, with the fail point `claim-ends-before-its-customer`.
