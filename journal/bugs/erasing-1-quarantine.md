# erasing-1: a revoked till's uploads keep a customer's name

A server keeps each quarantined group as a row, `$quarantined/<writer>/<sequence>`, and nothing removes that row after an accept or a discard.
An erasure blanks the order that an accept has merged, and not this copy.

`erase --matching` also failed for ever once any device had discarded groups, since those stay listed.

**Fixed.** After each erasure, hosts [remove](../../crates/sync/src/access/shredding.rs) the contents of the groups that are merged or discarded, and look again every 5 s while any is undecided.
`seamline erase` asks for the same, since a person who is only in a discarded sale causes no erasure. It still fails while a group is undecided.

| option | why not |
| --- | --- |
| Blank the copy in the erasure's merge. | That would not commute with the write of the copy. |
| Remove the rows as an accept or a discard ends. This was the plan. | It misses a reinstated device's groups, those that 0.1.0 accepted, and a copy that a cut-off server writes later. It would also destroy the evidence of a theft in a cluster that erases nobody. |
| Remove a group's index row too. | If a discard were undone half way, `accept` would merge a later group without the earlier ones. |

The tests are `erasing::a_devices_erasure_reaches_the_copy_of_an_accepted_sale` and `erasing::discarded_sales_are_erased_and_only_their_till_can_bring_them_back`.
