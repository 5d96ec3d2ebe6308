# stock-7: one refund overwrote another

**How it showed.** One device refunded two units of one grant before the seam had acted. Both refunds got receipts, and one unit stayed sold for good.

**Cause.** A return's key had 32 bits of a fingerprint of its units, and a writer's second write to a key replaces its first. The fingerprint also left the grant out, so a forged refund that a site passed on could replace an honest one with the same number and units.

**Fix.** The key has all 80 bits of a fingerprint of the whole return. With a million returns of one grant waiting at once, two match with odds below one in 10^12, and aiming at another's key takes 2^80 tries. Writers' names rest on the same 80 bits.
A key that is unique outright would need the group's dot and the edit's place in it. But seams pass returns on under keys of their own, and a repeated return should fall on the same key.

**Cost.** The format changes: 12 more bytes in a return's key.

**Test.** `rights::right::tests::no_refund_has_the_key_of_another`, in `core`.
