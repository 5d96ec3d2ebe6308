# tally-5: another site's weekend seat, sold offline, admitted on the wrong day

**Found by** the check of clients' records.

**How it showed.** Its code was good on Friday, and not on its listed days.

**Cause.** A line of seats stood without its listing.

**Fix.** A held seat has [its saved listing](listings-1-held-item-of-another-site.md). For a pending one the till fetches the listing as soon as it has a server, and settles by it.

**What is left.** Settling does not wait for that fetch, so a grant that comes first still goes by the line.

**Test.** The case `tally-5`.
