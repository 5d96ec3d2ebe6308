# last-2: two copies of a device scatter a right until servers refuse an outbox

This was left of [device-2](device-2-scattered-seat-maps.md).

**How it showed.** On processes, with both copies played by hand. One sells 16,384 separate units of a right, and the other sells a few more. Each sale passes the library's own check, on all that its copy knows.
The server refuses the second copy's third sale: "too many runs". A library would send that again for ever, with all that follows it waiting.

The library sells lowest first, and leaves a gap only for a basket that is still open. No test has made it scatter a right so finely by itself.

**Cause.** A device counts the runs of its own uses, and a server those of all copies. A copy that was rolled back with its witness does not know that there is another.

**The first fix.** A server counted three things where it had counted one.

| the runs of units | past the limit |
| --- | --- |
| that the group itself names | it is refused. Every library has counted those. A right that is gone is allowed any number, since another copy may have had it retired |
| in the rights' rows, by the library's limit | it is taken, and raises `ScatteredRights` |
| in the rights' rows, by what a merge may rewrite: 147,456 in a right, and 524,288 in a group | it is refused, but for quarantine, which merges nothing. It takes any number in one right, and 524,288 in a group's others: [keyed-1](keyed-1-unbounded-check.md) |

The last limit is the one that a server in doubt always had, and that any tampered device could get by calling its run late, also with an alarm. So the dearest group is no dearer.

Past that limit the outbox waited for an operator, and a sale that quarantine refused too waited for good. Three ways out were worked through:

- *Record a coarser set of units past the limit.* Hosts would differ. Say that one copy sells the even units and another the odd ones. A host that merges them by turns never passes the limit, and is exact.
  One that has all the even ones first must forget which they were, and then cannot tell whether the odd ones are sold twice. A coarser `spent` would also let a refund free a unit that a till can still sell.
- *Have the server keep such a use out of the row.* Two servers may judge one group differently, and a dot must have one meaning.
- *Take everything, and only charge for it.* A tampered device could fill 1,024 rights, and then have every host rewrite 150 million runs in one turn, and again at each restart.

A row of uses in pages would be exact, but one use can cover every page, and every reader of a right would have to change. It was not built.

**The second fix.** The first of those ways fails only because each host decides for itself. So the decision is now an edit. A server that finds a group too dear refuses it, and puts a group of its own into its lane that
*writes off* the most scattered right: it spends every unit that there can be, and hands every one back. That leaves one run in each set, and no other use changes it, so it commutes with them all and needs no new kind of edit. The device calls again, as it always has.
Each try leaves one large right fewer, so its group is taken in the end. Acceptance and stand-ins go by the same count (`sync/src/access/write_offs.rs`), which ends [keyed-2](keyed-2-dear-acceptance.md) and [thief-1](thief-1-unbounded-notes.md).

A right that the server has is no longer held to 147,456 runs, only to the group's 524,288, so ten copies lose nothing. Quarantine refuses none: it reads 524,288 runs in a turn, and goes on in the next.

**Cost.** A server's status has one more counter, so the format changes. A tampered device reaches the larger limit without calling its run late.
A right that is written off says nothing more of which units were sold. It has none left, raises `DoubleSpend`, and any unit of it can be refunded. Its unsold units count as sold until `release --unordered`. That takes over thirty copies that each scatter it as far as they may.
A right that is surely made up is [refused as before](writeoff-2-made-up-right-written-off.md), and not written off.
A copy that has seen the others' uses fails at commit for that right, as any library does at its limit.

**Tests.** In `delivery`: `a_right_that_two_copies_have_scattered_between_them_blocks_no_outbox`, `a_right_that_another_copy_has_had_retired_may_have_been_in_any_number_of_runs` and `quarantine_takes_an_outbox_however_many_copies_have_scattered_its_right`.
Then `no_outbox_waits_for_an_operator_however_many_copies_have_scattered_its_right` and `a_right_that_no_merge_could_rewrite_is_written_off_and_its_sales_are_taken_and_can_be_refunded`.
In `tampering`: `quarantine_takes_a_sale_from_however_many_scattered_rights` and `a_small_group_that_uses_many_large_rights_is_taken_once_enough_are_written_off`. In the store, `a_write_off_leaves_the_same_few_runs_wherever_it_comes_among_a_rights_uses`.

`no_small_group_of_a_revoked_device_has_its_server_read_any_number_of_large_rights` expected quarantine's refusal. `quarantine_reads_a_groups_large_rights_over_several_turns_and_then_gives_one_receipt` replaces it, and counts what each turn reads of twice as many rights.

`tampering::no_use_of_a_right_makes_its_row_large…` expected the very refusal that is this bug, on a right that is gone. It now goes on to the larger limit, and expects the alarm too.
Its case of five rights in one group is now `no_group_scatters_many_rights_at_once`, on real rights, and `no_small_group_rewrites_many_large_rights_that_are_made_up`, at the larger limit.
