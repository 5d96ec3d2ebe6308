# third-3: after a force, a refunded unit could stay off sale for good

**How it showed.** A seed of the theme Usurping: a unit was out on a loan whose right had been retired.

**Cause.** The forced epoch took a refund that emptied a loan, and lent the unit again. The old voters wrote that loan too, so their version stood once the sides met. The audit asks a holder's home about such a loan
if one of its units is also somewhere else. But the new loan had just been handed back, and the same audit emptied it on its right's word. So the unit was neither free in any epoch nor out twice, and nobody asked.

**Fix.** Units that the audit itself takes off a loan count as being somewhere else.

**Cost.** None.

**Test.** `so_does_one_whose_units_were_lent_again_and_are_handed_back_just_as_the_epochs_meet`, in `escrow`.
