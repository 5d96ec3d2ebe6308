# stock-3: refunded units were free in the report, and "none now" for ever

**How it showed.** After some 16,000 scattered refunds at one site of a sold-out item, every later one stayed there. No customer could buy it, and no operator withdraw it.

**Cause.** A site keeps short runs once its `given_back` set is in 16,384 runs. But its slice was gathered, so no claim went there, and the owner counted those units as out.

**Fix.** The site reports them as idle, and as `scattered`. It gives back 256 runs for each call that a customer or a withdrawal needs, and only when it has no long ones.

**Cost.** A round trip to the site for each 256 runs. The set then grows past its bound, but only as units are sold or withdrawn. A site's report has one more number, which changes the format.

**Test.** `refunds_that_are_too_scattered_to_give_back_unasked_can_still_be_bought` and `…_withdrawn`, in `escrow/src/slice_tests/at_rest.rs`.
