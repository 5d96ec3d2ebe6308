# stock-2: sales were refused as `holds_too_many` while a seam was down

**How it showed.** With a stock scope out of reach for 20 s, a till that held nothing had its pending sale of 2,000 seats declined for good. Its live customers could hear the same.

**Cause.** Each turn claims under a new number, and a server counts every unanswered claim against `units_max` for 10 s more.

**Fix.** Only what the till holds, and the sale's own claims, can make it `holds_too_many`. If other sales' claims are in the way, the answer is `unavailable`, which declines nothing.
And pending sales' claims may take only half of the room, so that customers of healthy seams are still served. The limit itself is as tight as before, and holds are judged as before.
A server's count is also behind a till that has sold offline. So the till takes `holds_too_many` as final for a pending sale only while its outbox is empty, and no other basket has units.

**Cost.** A till that is near its limit settles fewer pending sales at once.

**Test.** `only_a_sales_own_claims_can_make_it_too_many` and `pending_sales_that_get_no_answer_leave_room_for_customers`, in `sync/src/access/allowances.rs`.
`a_pending_sale_is_too_many_only_once_its_server_has_seen_what_the_till_has_sold`, in the device's `scripted/stock.rs`.
