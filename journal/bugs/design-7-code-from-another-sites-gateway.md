# An offline gate refused another site's transfer

**Found by** the review of the design.

**How it showed.** The old code was void, and the new one `forbidden`.

**Cause.** Gates judged a signer by a rule that no signer applied to itself.

**Fix.** A device judges itself by the gate's own function before it signs or transfers. For another site's sale, a gate takes the word of a role that may sell an item of that name at home. That gives a thief nothing, since gates go by names and it could already sign its own site's item for this list. Signing costs one more signature and one check of a badge.

**Test.** `scripts/test-cases design-7`.
