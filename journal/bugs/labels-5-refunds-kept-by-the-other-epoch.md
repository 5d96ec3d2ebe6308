# labels-5: a refund that waited for its sale could be lost in a force

**How it showed.** In the test that found [labels-4](labels-4-lost-seats-and-a-force.md). A refunded seat stayed sold if each epoch had kept another early refund of one grant, or if one kept the refund while the other booked its late sale.

**Cause.** Only one epoch's version of the row of early refunds was read. And kept refunds were looked at only when a sale was booked.

**Fix.** All versions are read. The audit after a force posts the kept refunds of each loan whose right may be lost. Keeping an unmatched refund writes its item too, so that there is such an audit.

**Cost.** That audit reads two more rows for each such loan.

**Tests.** `refunds_that_wait_for_their_sale_stand_whichever_epoch_took_them` and `so_does_one_whose_sale_the_other_epoch_has_booked`, in `escrow`.
