# K44: a till of format 33 makes up sales (open)

**Found by** the review of known bugs and limits.

**How it showed.** A till that speaks only format 33 uploads a sale on a right that it never had, and 2,000 cups come off sale.

**Cause.** Format 33 has no seals, and [an honest till sends the same bytes](../decisions/one-allowance.md) if its grant was in a lost cut.

**Options,** none of them built. Quarantining every such sale leaves the honest till's units on sale, so they sell twice. Giving no allowance to a device that enrolled on a later link stops nobody: a tampered one enrols in format 33, and a stolen one has lost its allowance at its first sealed sale already. It ends when devices of format 33 are no longer served.

**Tests.** `sealed_rights::a_till_of_format_33_makes_up_no_sale` is expected to fail.
