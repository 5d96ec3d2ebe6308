# design-2: the `release` request freed a seat whose sale waited in quarantine

**Found by.** The review of the design.

**How it showed.** `release-frozen` refused for that reason, and the request for the same seat went through. Two orders then had it.

**Cause.** The check was in one command. The request, `Device::release_stock` and `change_stock` went straight to the seam.

**Fix.** The server that takes any such request holds it back, takes [a census](../decisions/every-receipt.md), and has every quarantine searched. The command searches for itself only before format 35.

**Test.** `every_receipt::no_frozen_unit_is_released_while_its_sale_may_be_in_quarantine`.
