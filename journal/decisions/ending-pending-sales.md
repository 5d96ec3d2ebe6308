# Every pending sale must be able to end

**Problem.** A pending sale whose edits could not be written was retried every second, for ever, with its seats reserved. Other tills were refused those
seats, and only the log said why. And a lost or restored device left its pending sales showing for ever: 283 of them in one set of fault runs.

**Unwritable sales.** Checking everything at the till cannot work, since another device can change a key's type meanwhile. Declining at the first failure would turn
an app's passing error into a lost customer. So the third failure frees the units, and the app is then told `Unwritable`. A full disk is not counted.

**Guessed wrong.** The first version also wrote the decline by itself if the app's closure kept failing for that too. The simulator objected within its usual seeds
(1000000013): a sale had been settled, and its app was never told. It was right, and that was taken out. A decline reserves nothing, so it can wait for the app.

**Lost devices.** A timeout would decline the sales of a till that is only offline. Instead any device that may write the row can *abandon* it. That replaces only
the pending version, so a confirmation is concurrent with it, and wins, just as it does against a restored copy's decline.

**A false `held_by_others`.** A till that restarted between a grant and its settling handed that right back at once, since no basket needed it yet. Its new claim then
met its own loan, and the sale was declined although nobody else held the seat. Hand-backs now wait until the pending sales have had their turn.

## What a pending sale waits for

- It does not wait for units on a till that is offline, since that till may have sold them and may never come back. It does wait until the refunds that its own till has made or seen have reached the seam.
- If its item has been closed, it is declined as `Closed`, even if its till holds the units. Its row says `NotAllowed`, which older devices can read.
- The closure's edits, the spending and the outcome are one group, so each settles once.
- A restored copy leaves the pending sales that it finds as they are, until it has heard from every host of its home and read their rows, watched or not. If its role may not read them, its server says only whether each is settled or gone. A copy from before a pending sale was made never settles it.
