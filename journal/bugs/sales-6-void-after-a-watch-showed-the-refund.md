# sales-6: a till voided a sale that a watch had shown as refunded

**Found by** the test pass on sales.

**How it showed.** After `unwatch`, an offline void paid a second time.

**Cause.** Only the till's own reads left a memo of a change. Live queries did not, nor did `fetch` in the SDKs.

**Fix.** The till posts a `Lookout` on its device, which sees each fetch and each delivery, and looks at the books before any `unwatch`.

**Test.** The case `sales-6`, and `a_till_voids_no_sale_that_its_device_was_shown_as_refunded`.
