# shift-1: a released seat was sold again after its late sale

**Found by** the test pass on the operator's tools.

**How it showed.** A missing till's seat was released, and then withdrawn or created again. After a restore the till delivered its sale, and another till sold the seat.

**Cause.** The release left a closed loan that named the seat as granted and given back. After a restore the sale is booked on that loan, which passed over such a seat unless it was still in its old place.

**Fix.** Such a seat is placed like any other. If its sale must wait, the loan forgets that the seat came back, as it already did for a debt.

**Tests.** The case `shift-1`.
