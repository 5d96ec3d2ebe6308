# late-3: just after an election, a seat whose sale is postponed can be put on sale

**How it shows.** By attacking the fix of [waiting-4](waiting-4-made-up-single-sales.md), with a leader in memory. Tampered tills fill the 4 MiB that may wait for a lost item, so an honest late sale is postponed. A new leader is asked to create the item before it has got
through their sales to the honest one. That seat is on sale until it has, and a second sale would raise `DoubleSpend`. The more they have made up, the longer that takes. The sale is then booked, and is not lost.

**Cause.** Only a leader's memory says which postponed sales are an item's, and a new one learns that as each has its turn. While each device had room of its own, no other could have its sale postponed.

**Not fixed.** We weighed two ways, and built neither, since they were too risky for the time left. Each addition of seats could read all the scope's late sales, or it could wait until a new leader has. Either lets a tampered till hold up every item's additions.
The shared bound stays, since without it such tills could make the item's creation larger than a frame.

**Test.** `nor_is_it_just_after_an_election_although_other_tills_have_taken_all_the_room`, in `seam`, is expected to fail.

**The ending.** A leader now reads its scope's late sales once, when it first adds stock, and freezes the seats that they name. That was the first of the two ways. It became cheap when [sealed rights](../decisions/sealed-rights.md) bounded how many can be made up. The test is an ordinary one now.
