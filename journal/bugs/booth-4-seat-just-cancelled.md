# booth-4: a seat that was just cancelled was `none_now` to the same till

**Found by.** A model's test of the box office.

**How it showed.** A shop cancelled a basket and reserved its seat again, and was refused 20 times in 20. After a void it heard `seat_taken`.

**Cause.** A return goes through the outbox, and the next claim overtook it. Only pending sales allowed for that.

**Fix.** A customer whose refusal a return of this till's may explain claims again, with growing pauses, until half a second after a cut has covered that return, or until its wait is too short. Each return holds only as many customers as it has units, so a crowd is refused at once as before.

**Test.** `scripts/test-cases booth-4`.
