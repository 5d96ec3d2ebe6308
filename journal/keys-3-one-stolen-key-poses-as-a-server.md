# keys-3: one removed server's key gives a device false receipts and rights (open)

The README had this under what no system could do, after [trust-3](trust-3-badges-on-a-servers-word.md).

**How it shows.** A server is replaced and shut out while a till is offline. A thief with its `server-N.pem` answers at its address. The till connects, uploads a sale, and is told that it has a receipt, though no server has it.
The thief can likewise send rights and rows. With a whole token too, it can sign tickets for a gate that has not heard.
A member ends the posing, but mends nothing: if the thief has said that a sale is in a cut, the till has dropped it from its outbox, and it never arrives.

**Cause.** A device takes one server's word for everything.

**Why the old argument fails.** It said that the thief looks like a member that is cut off with the device. But such a member, alone, gives no receipt and no new right, since both need a second server.
If two servers signed each receipt, cut and badge, one stolen key would forge nothing.

**Why it is open.** That is another model of trust, with a signature from a second server on every batch and a check on every device. It changes every message to a device, and was not tried. Destroy a removed server's key.

**Tests.** `stolen_servers::the_key_of_one_removed_server_gives_no_receipt_to_a_device_that_has_not_heard` and `a_sale_that_a_thief_has_taken_is_delivered_once_its_till_reaches_a_member` are expected to fail. False rights and badges have no test.
