# security-11: a removed server's key opened the whole cluster (partly open)

**How it showed.** The key of a server that had been replaced was taken for a peer. It also minted a console's certificate, and a device with the `operator` role that no list showed.

**The cause.** Removed servers are heard on purpose: two that were removed while cut off may hold the only copies of sales with receipts. And every server has the key of the one device issuer.

**Fixed: as a peer.** A removed server can be *shut out*. No server then takes its batches, votes, reads, copies or cluster map, or keeps its links up. It is only told who the members are, at its old address, so that it can still send devices on.
`remove-server` and `replace` shut it out by themselves if it answers, knows of its removal, and two members have [all that is in its log](hostile-2-shut-out-too-soon.md). Otherwise they say that it is still heard, and name `cluster shut-out`.
Refusing every removed server at once would lose those sales. All three commands say what the key can still do. The placement has a new field.

Tests: `removed_servers::a_running_server_is_shut_out_once_the_members_have_all_that_it_holds` and `a_silent_server_is_heard_until_an_operator_shuts_it_out`.

**Open: it mints devices and consoles.** `removed_servers::the_key_of_a_server_that_is_shut_out_mints_no_device` is expected to fail. Two fixes were thought through, and neither was built:

- *Take only devices whose enrolment is in their home.* A restore loses enrolments, and a host that is cut off lacks the latest. Honest devices would then be shut out with sales in their outboxes.
- *Give each server its own issuer.* The devices that it enrolled honestly must stay valid, some of them offline for months, and nothing in a certificate tells those from minted ones. So it needs the first as well, and gates need the same for badges.
