# trust-12: `replace` shut out a server that had the last copy of a sale

**How it showed.** Two servers received a sale while they were cut off. One lost its disk and rejoined. `replace` of the other, which was still cut off, shut it out. One lost disk had lost a receipt.

**Cause.** The members were asked only after the removal whether they were repaired. By then a wiped member no longer waits to hear from the removed server.

**Fix.** They are asked just before it. Each must be repaired, or be on the very directory that it was last repaired on, or have been added since the server fell silent. `add-server` notes that time in the file `newcomers`.
Otherwise, and on any later run of the command, a silent server stays heard, with its alarm, until it answers or an operator gives `shut-out`.

**Tests.** `removed_servers::a_silent_server_is_not_shut_out_after_a_member_has_lost_its_disk` and `a_dead_server_is_shut_out_when_a_newcomer_replaces_it`.
