# labels-7: an honest till was accused if its lost item was created again with seats

**How it showed.** On processes. A restore lost a counted item, of which an offline till had sold one. The operator created it again with seats. The alarm for that ticket said that the till had been tampered with, and to revoke it.

**Cause.** The audit took any old ticket without seats, of an item that has them, for made up.

**Fix.** Such a ticket has an alarm of its own, which says when it is expected, and to exchange it for a seat.

**Cost.** A ticket that really is made up so gets that alarm too.

**Test.** `restored_books::nor_one_whose_lost_item_is_created_again_with_seats_in_place_of_a_count`.
