# K79 and K83: sales that are refused although there is stock (open)

**K79, a new item over a slow link.** We had the router send a claim on to the item's keeper as soon as the listing reached its cut, without waiting for the till's next copy. With round trips of 900 ms the sale still heard `unavailable`, so that was taken out.
Where the rest of the four seconds goes was not traced. The scene no longer allows the refusal, and is expected to fail.

**K83, a rush.** `flash.toml` was cut to 60 devices and 600 requests a second, with many refunds. One run each, on a shared machine.

| seats | backbone | servers starved | `false_refusals` | `idle_sold_out` | a refund passed over, p99 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 1,500 | 80 ms | 0.04 | 0 | 0 | 109 ms |
| 600 | 80 ms | 0.27 | 0 | 0 | 1,334 ms |
| 1,500 | 500 ms | 0.56 | 52% | 0 | 7,394 ms |

In the last run nobody heard `sold_out`, and 6,043 of 6,781 refusals were `none_now`. So here it is slowness: refunded seats are resold so late that some seat is always on its way. That the run at full size had this cause is inferred.
