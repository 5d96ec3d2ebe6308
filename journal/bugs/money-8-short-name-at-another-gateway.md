# money-8: a gateway denied a sale that another had confirmed

**Found by** a model's test of payments and gateways.

**How it showed.** Asked by a name with no stamp, a second gateway said `ended` of a reservation that the first had confirmed while cut off.

**Cause.** A till doubted only if another device had its own name, and gateways have different names.

**Fix.** A gateway with no record of such a name says `in_doubt` if any other gateway has ever started at its site.

**Tests.** `test_reservation_short_names.py`.
