# kiosk-9: an archive's ledger did not add up to its day's takings

**Found by** the test pass over clients and connectors.

**How it showed.** It had the next day's refund of one of its sales.

**Cause.** No trading day was chosen unless `--day` was given.

**Fix.** It is the archive's day by default. `--day` still gives another day's payments.

**Test.** The case `kiosk-9`.
