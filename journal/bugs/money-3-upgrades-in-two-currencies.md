# money-3: upgrades added pounds to euros

**Found by.** A model's test of payments.

**How it showed.** An order from before the currencies was upgraded by 60.00 EUR and by 70.00 GBP. Its refund paid 13000.

**Cause.** The payments took the order's currency, which was none, so the second upgrade knew nothing of the first's.

**Fix.** Such an upgrade is refused unless the till knows that the cluster has at most one currency, or it names none itself and the order is of its own site. The site's present currency would have been another guess.

**Test.** `scripts/test-cases money-3`, which also makes every payment beside no, one and two currencies, on fresh and restored tills.
