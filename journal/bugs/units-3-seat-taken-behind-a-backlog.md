# units-3: "seat taken" for as long as a site's uplink was behind

**Found by** a model's check of every unit.

**How it showed.** With 3 MB waiting on a link of 1 Mbit/s, other sites heard `seat_taken` for over 40 s after a refund's receipt, and declined a pending sale.

**Cause.** Routers waited for a site's batches only after it had been silent. Its gossip passes a backlog, so it never was.

**Fix.** A census passes only once the cut has what the members held, and lapses after 3 s. A decline needs one that began after its claim. See [one rule](../decisions/one-rule-says-all.md).

**Test.** The case `units-3`, and the fail points `census-never-lapses` and `decline-trusts-an-earlier-census`.
