# keys-3: one removed server's key gives a device false receipts and rights

The README had this under what no system could do, after [trust-3](trust-3-badges-on-a-servers-word.md).

**How it shows.** A server is replaced and shut out while a till is offline. A thief with its `server-N.pem` answers at its address. The till connects, uploads a sale, and is told that it has a receipt, though no server has it.
The thief can likewise send rights and rows. With a whole token too, it can sign tickets for a gate that has not heard.
A member ends the posing, but mends nothing: if the thief has said that a sale is in a cut, the till has dropped it from its outbox, and it never arrives.

**Cause.** A device takes one server's word for everything.

**Why the old argument fails.** It said that the thief looks like a member that is cut off with the device. But such a member, alone, gives no receipt and no new right, since both need a second server.
If two servers signed each receipt, cut and badge, one stolen key would forge nothing.

**Tried, and undone: a second server's word, over a second connection** (`2076e1ab`). Before a device said anything to a server, it asked all the others for their topology, and went on only if the first to answer still listed that server.
It needed no new message. The thief then got nothing, whether the till could also reach a member or not, and the sale arrived later.

But a device that reaches only one server then never syncs, although that server is well and in touch with the rest. Two of the four other tests that were run gave up waiting for that:
`a_key_has_one_answer_whatever_happens_to_the_gateway` and `a_restored_gateway_answers_nobody_until_every_host_has_told_it_of_its_keys`. Saved sales that are stuck after an ordinary fault are worse than what a stolen key can do.
To go on when no second server answers would protect nobody, since whoever can answer at a server's address can usually silence the others too.

**What a fix must be.** Take a till that reaches only server 3. In one history that is a member, in touch with the rest, and the till must get its receipt. In the other, a thief has its key and its disk.
The thief can send whatever server 3 can work out alone. So only something that another server has signed since the till called, and that server 3 passes on, can tell them apart. No message has that.

**Why it is open.** One such signature for each session, of a number that the device draws, would do for a server that is removed before the session begins. It takes new messages between servers and to devices, and a rule for a member that is cut off,
which may serve a device today. That was too risky for the time left, and was not built. Destroy a removed server's key.

**Tests.** `stolen_servers::the_key_of_one_removed_server_gives_no_receipt_to_a_device_that_has_not_heard` and `a_sale_that_a_thief_has_taken_is_delivered_once_its_till_reaches_a_member` are expected to fail. False rights and badges have no test.

**Since then: the sale arrives.** A device now [names the last group that a cut covered](../decisions/one-way-to-start-over.md) to each server. A member that lacks it raises `LostHistory`, and the device gives up its rights, false ones too, and offers its groups again.
The second of those tests is an ordinary one. That needs format 34 at both ends.

Attacking that fix found two lies that kept a till from ever being welcomed again, and both now fail (`starting_over::false_servers::`). A device believes a later incarnation only from a server whose certificate has it.
And a server has a device start over whose cut is ahead of that server's own lane.

[Four more such lies](recheck-1-a-stolen-server-key-strands-a-till.md) fail too.

**What then stayed open.** All of this needs a removed server's key, its address, and a device that has not heard of the removal.

- A receipt is false when it is given. The sale is lost if the till is destroyed before it reaches a member.
- A till stays with the thief for as long as the thief keeps answering, since a device that is being served calls nobody else. Its sales arrive once that session ends and it reaches a member.
- The thief can say that a backup has its false cuts. The till then drops all but the last 4 MiB of what it gave the thief. A member raises `LostHistory` for that gap.
- Until a member sends a later topology, a false one under the true version stays in force on the till: its roles, and its revocations, the till's own too. False rows in a cut that has a true name stay until they are next written. An edit that only a false role or scope allowed is rejected, and holds up the outbox.
- A topology that keeps most of the earlier servers strands the till if none of those others ever answers again.

None of that is impossible to prevent. It takes the second signature above, on each session and on each word of a backup. There is no cheaper way: a check that the thief can fail by silence alone stops honest tills too.

**Ending.** [A second server countersigns each connection](../decisions/countersigned-connections.md). The expected failure is an ordinary test. The tests of the lies now give their thief a second key, so that the till still hears them.
