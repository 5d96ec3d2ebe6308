# K42: a shut-out server's key still poses to some devices (partly fixed)

**Found by** the review of known bugs and limits.

**How it showed.** With the key of a server that was shut out, a thief enrols a device whose token names that server. With two keys, it gives an offline till a receipt.

**Cause.** A device can only go by what it has heard, and by [a countersignature](../decisions/countersigned-connections.md).

**Fix.** A thief could always answer in format 33, which has no countersignature, since a new device could not know its cluster's format. The root's certificate now says at which format the cluster was founded. Every token already has that certificate, and older libraries ignore the new name in it. If it says 35, a newcomer shows its token only on a countersigned connection, and a device takes no link of format 33.

**Cost.** One round trip to a peer for each enrolment, and about 50 more characters in a token. Strangers can now make a peer sign, so their challenges go out a millisecond apart. A directory that this release's `init` has made must be founded by servers of this release.

**What is left.** Clusters that an earlier release founded, since a root cannot be replaced, and libraries of earlier releases.

A device also checks the answering server's own key against what it has heard, and not only the countersigner's. That came with [K41](K41-old-key-outlived-its-renewal.md), and helps no device that has not heard. The rest was worked through, and none of it was built:

| way | option | why it fails |
| --- | --- | --- |
| enrolling, in an older cluster | Put the cluster's format into the token. | That would work, but takes a new kind of token, which no library of format 33 or 34 can read. They could no longer join. |
| two keys | Ask for a majority's signatures. | A site with no uplink has no majority, and would serve no device that reconnects. |
| an open connection | Countersign it again at intervals. | That would work, and takes two new messages. The key was a member's when it took the call, and could then write any row. |
| a missed restore | Ask for a countersignature. | A backup may be restored onto one server. The authority would have to sign the number of members into each certificate. |

**Tests.** In `stolen_servers`, `the_keys_of_two_servers_give_no_receipt_to_a_device_that_has_not_heard` is expected to fail. Both tests in `stolen_servers::newcomers` failed without the fix. None shows an older cluster.
