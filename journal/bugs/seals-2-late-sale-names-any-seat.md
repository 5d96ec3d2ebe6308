# seals-2: after a restore, a true right could be spent on any seat

**How it showed.** By attacking [sealed rights](../decisions/sealed-rights.md) on paper. A lender books a sale from before a restore by the prints of its seats, and no server compared those with the right.
So a till that held one seat in the backup could take any other off sale.

**Fix.** A server refuses such a sale unless its prints are those of its right, or of its right's seal.

**Test.** `sealed_rights::a_true_seal_proves_no_other_seat_no_more_units_and_no_other_devices_sale`, for the seal. The same check of a right that is there has no test of its own.
