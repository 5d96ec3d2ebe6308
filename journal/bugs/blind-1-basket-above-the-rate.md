# blind-1: a basket with more lines than its role's rate of claims was never sold

**How it showed.** In seed 15000000344 of the simulator, whose role may claim once a second, four pending sales stayed pending for good on a healthy cluster. A customer who waited was told that the seam had not answered.
With the shipped roles it takes a basket of over 500 lines, and with `claims_per_s = 5` one of six.

**Cause.** A server lets a device use up one second of its rate at once, and charged a basket line by line. It passes a basket on only whole. So the lines beyond the rate were refused at every try,
and those before them used up what the till's other sales needed.

**Fix.** If a basket's first line can be paid for, the rest may overdraw. The device then waits that out, also if it disconnects.

**Cost.** A device can send one basket's lines at once. Its rate over time is as before.

**Test.** The scene `a_basket_is_sold_although_it_has_more_lines_than_its_role_may_claim_in_a_second`, with the fail point `basket-paid-line-by-line`.
