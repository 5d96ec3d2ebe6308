# Sales and put-backs that the books missed

Each of these left the books wrong by a unit after a disaster. Each fix is decided once, by a host at admission or by a leader, and is written as ordinary rows, so earlier releases merge them alike.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After lost history, a counted unit that a site had lent again took no spare off sale. | The site booked the late sale, and a slice has no spares. | The site passes it on to the item's keeper, as it does a sale of a lost deal. | `so_it_is_if_a_site_has_lent_the_unit_again_from_its_slice` |
| An old copy of a till sold a unit that the till had handed back, and it stayed on sale. | The right was retired, so no row showed that the unit had come back. | The host tells the lender, under the grant's stand-in and within the till's allowance. A thief gains that allowance. | `selling_a_right_that_has_been_retired_raises_an_alarm` |
| A released unit whose sale arrived below format 35 stayed on sale. | Its refund would have left no trace, so no seam dared to book it. | The unit is [frozen](../../crates/escrow/src/unbooked_sales.rs), and an operator releases it if it was refunded. | `one_that_was_sold_at_format_34_is_frozen_once_whoever_lent_it` |
| A seat that one side of a force put back was withdrawn again. | The audit took the union of both epochs' withdrawn seats. | It keeps each overruled epoch's withdrawn seats as last seen, and takes in the difference. | `an_unsold_seat_that_one_side_put_back_stays_on_sale` |

Freezing each seat on which the two epochs differ would need no new row. But that also catches every true withdrawal, and `release-frozen` would put those on sale.

A stand-in keeps a sale from being booked twice when one host still has the right and another has not.
