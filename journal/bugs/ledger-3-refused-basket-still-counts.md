# ledger-3: a refused basket counted against its till

**Found by** the test pass that checked a record of requests against the promises.

**How it showed.** After a basket was refused as `holds_too_many`, a till that held nothing heard `unavailable` for 10 s.

**Cause.** The server dropped the basket's other lines, but went on counting them. It also went on counting a claim that a seam had refused as closed.

**Fix.** The lines that no seam will see stop counting at once. So does one that is refused as closed, unless its device has lately asked for something forbidden, whose refusal looks the same.

**Tests.** Its case in `testing/cases/test_stock.py`. `its_own_refusal_as_closed_makes_room`, in `sync`.
