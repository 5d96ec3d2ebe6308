# stock-18: an offline refund was refused after a stock scope was added

**How it showed.** A customer brought a token to a till that had been offline since before its lender existed: "the cluster has no scope named tour-stock".

**Cause.** A refund is written in its lender's scope, and a device writes only in scopes that it knows.

**Fix.** Such a refund is written in the root, under `$return/refund/relayed/`, and the root's seam passes it on unchanged. The lender checks it like any other. Its key is a fingerprint of the whole refund, so a made-up one cannot take its place. One that names no real scope is dropped.
At first that key did not name the grant. A seam then took all relayed refunds for one grant's, so one large or hostile loan slowed all of them. `a_heavy_grant_holds_up_no_relayed_refund_of_another`, in `seam/src/return_queue.rs`, shows that.

**Cost.** A new kind of row, and one more decision for such a refund.

**Test.** `a_refund_to_a_lender_that_the_device_has_not_heard_of_goes_by_way_of_the_root`, in the device's `scripted/stock.rs`. `the_root_passes_a_refund_on_to_a_lender_that_its_device_had_not_heard_of`, in `escrow/src/slice_tests/at_rest.rs`.
