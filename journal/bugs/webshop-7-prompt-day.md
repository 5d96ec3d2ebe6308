# webshop-7: the prompt booked a refund to its sale's day

**Found by** the test pass on connectors.

**How it showed.** At `--day sat`, a refund of Friday's sale changed Friday's takings.

**Cause.** It sent no day with a refund or an upgrade.

**Fix.** It sends its own.

**Tests.** The case `webshop-7`.
