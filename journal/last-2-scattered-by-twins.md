# last-2: two copies of a device scatter a right until servers refuse an outbox (partly fixed)

This was left of [device-2](device-2-scattered-seat-maps.md).

**How it showed.** On processes, with both copies played by hand. One sells 16,384 separate units of a right, and the other sells a few more. Each sale passes the library's own check, on all that its copy knows.
The server refuses the second copy's third sale: "too many runs". A library would send that again for ever, with all that follows it waiting.

The library sells lowest first, and leaves a gap only for a basket that is still open. No test has made it scatter a right so finely by itself.

**Cause.** A device counts the runs of its own uses, and a server those of all copies. A copy that was rolled back with its witness does not know that there is another.

**Fix.** A server now counts three things where it counted one.

| the runs of units | past the limit |
| --- | --- |
| that the group itself names | it is refused. Every library has counted those. A right that is gone is allowed any number, since another copy may have had it retired |
| in the rights' rows, by the library's limit | it is taken, and raises `ScatteredRights` |
| in the rights' rows, by what a merge may rewrite: 147,456 in a right, and 524,288 in a group | it is refused, but for quarantine, which merges nothing. It takes any number in one right, and 524,288 in a group's others: [keyed-1](keyed-1-unbounded-check.md) |

The last limit is the one that a server in doubt always had, and that any tampered device could get by calling its run late, also with an alarm. So the dearest group is no dearer.

**What is left.** Past that limit the outbox waits until an operator revokes the device, and accepts what it uploads. The alarm and the refusal both say so. Before, that worked only up to the limit.
A sale that quarantine refuses too waits for good: `tampering::quarantine_takes_a_sale_from_however_many_scattered_rights` is expected to fail.
It takes ten copies that each scatter one right of one run as far as they may, or two and a sale from over 30 such rights. Three ways to do without the operator were worked through, and none was built:

- *Record a coarser set of units past the limit.* Hosts would differ. Say that one copy sells the even units and another the odd ones. A host that merges them by turns never passes the limit, and is exact.
  One that has all the even ones first must forget which they were, and then cannot tell whether the odd ones are sold twice. A coarser `spent` would also let a refund free a unit that a till can still sell.
- *Have the server keep such a use out of the row.* Two servers may judge one group differently, and a dot must have one meaning.
- *Take everything, and only charge for it.* A tampered device could fill 1,024 rights, and then have every host rewrite 150 million runs in one turn, and again at each restart.

What would do is a row of uses in pages, so that a merge rewrites only those that it touches. Every reader of a right would have to change.

**Cost.** A server's status has one more counter, so the format changes. A tampered device reaches the larger limit without calling its run late.
A copy that has seen the others' uses fails at commit for that right, as any library does at its limit.

**Tests.** In `delivery`: `a_right_that_two_copies_have_scattered_between_them_blocks_no_outbox`, `a_right_that_another_copy_has_had_retired_may_have_been_in_any_number_of_runs` and `quarantine_takes_an_outbox_however_many_copies_have_scattered_its_right`.
`no_outbox_waits_for_an_operator_however_many_copies_have_scattered_its_right` is expected to fail.

`tampering::no_use_of_a_right_makes_its_row_large…` expected the very refusal that is this bug, on a right that is gone. It now goes on to the larger limit, and expects the alarm too.
Its case of five rights in one group is now `no_group_scatters_many_rights_at_once`, on real rights, and `no_small_group_rewrites_many_large_rights_that_are_made_up`, at the larger limit.
