# tickets-4: of more than 256 events at once, the oldest were dropped

**How it showed.** Of 400 refused seats, 144 never had an `offer_again`, and a `connection` event was lost with them.

**Cause.** JSON lines and Node listened on a channel of 256, and ignored its word that they had lagged.

**Fix.** They listen on `Device::all_events`, which drops none.

**Cost.** That queue has no bound of its own. Receipts and offers follow from requests, which stop being read while the output is not. Only `connection` events go on, at a few bytes for each reconnection.

**Test.** `true_answers::each_of_many_refused_seats_is_offered_again`.
