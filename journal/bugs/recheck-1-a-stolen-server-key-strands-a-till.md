# recheck-1: four more lies of a stolen server key kept a till's sales from the members for good

Found by listing each message that a device believes, after [keys-3](keys-3-one-stolen-key-poses-as-a-server.md) was partly fixed. In each case the till could reach members, and its outbox never arrived.

| the lie | why the till was stranded | the fix |
| --- | --- | --- |
| A topology without the other servers | The till knew nobody else to call. | It keeps [the addresses that it had from any other server](../../crates/device/src/replica/whereabouts.rs), and asks the way there. |
| A cut far ahead in the lane of a server that is no host | Hosts waited for any cut in a living lane. | A lane is exempt only while its server's gossip is stale. Fresh gossip says how far the lane has come. |
| A renewed certificate with a broken signature | The till checked only the name and the key, stored it, and was refused by every server. | A renewal must verify, and may differ only in its date and issuer. |
| A right that was never granted | Members rejected its sale, and so all that followed in the outbox. | Once any server has been removed, such a group goes into quarantine. |

**Guessed wrong.** False addresses for the true servers were thought to strand a till too. They do not while its token's addresses hold, since a dial races those. The earlier addresses cover servers that have moved since.

**Options for the first.** To keep every address ever heard would have a till go on calling a removed server, whose key may be the stolen one. To keep only the enrolment's goes stale.
The till now keeps one list, replaced only when a different server sends a topology, and calls removed servers only if half or more of that list went on one server's word.

**Tests.** `starting_over::false_servers::`. What is left is in keys-3.
