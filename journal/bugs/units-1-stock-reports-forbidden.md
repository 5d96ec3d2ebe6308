# units-1: a gateway's stock reports failed once another site held a unit

**Found by** a model's test of stock.

**How it showed.** `/v1/stock`, `/v1/items` and `/v1/seats` answered 422 under the shipped role.

**Cause.** A report read each holder's name, and what was used on trust, from rows that the role may not read. A third such read ignored every error.

**Fix.** All three do without a scope that is forbidden, and without nothing else. Such a holder has no name, and an alarm that `$trusted/` might excuse is left out.

**Tests.** `units-1` in `test_gateway_stock_reports.py`, and under each shipped role in `test_gateway_door.py`.
