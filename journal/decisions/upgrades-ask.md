# An upgrade asks, and does not guess

## The problem
An upgrade ended a whole line, and sold the new one with a sale's defaults. A three-day pass upgraded to a counted `vip` was charged 20,000, voided, and given no code. With `admits` it admitted on Friday only. One of four voided all four, and the till was told to pay out.

## Options
These were reasoned about. Only the last was built.

| option | what goes wrong in silence |
| --- | --- |
| The new line inherits `admits` and `days`. | A ticket exchanged for a T-shirt goes on admitting. A weekend pass exchanged for a day pass admits all weekend. Both calls were right before. |
| It inherits only if it is dearer. | The same, for a hoodie that costs more than the ticket. |
| Fewer units take the lowest places. | The third of a party asks, and the first one's code is voided. |
| Refuse whatever would take a ticket or a day that was not named, and say what to give. | Nothing. The app must name the days, which it has in the order. |

## The choice
The last. `places` upgrades part of a line. It writes the rows of a partial refund and of an upgrade, so there is no new format.
Gates of 49797d0 admitted the new code, offline too, voided just the old one, and a supervisor of 49797d0 refunded the order for the right sum.

`replaces` now names a line that may have ended only in part. An error that is met by a program written for the old defaults is `bad_request`, and changes nothing.
