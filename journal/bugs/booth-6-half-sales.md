# booth-6: `--days` with `--follow order/` streamed half sales

**Found by.** A model's test of the box office, gateways and the warehouse.

**How it showed.** Other days' sales came with no ledger, and the warehouse deleted their payments.

**Cause.** A sale counted as followed if its order was.

**Fix.** `Followed::has_day` asks for all four books, and every part of the stream goes by it.

**Test.** `booth-6`.
