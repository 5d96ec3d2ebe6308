# security-11: a removed server's key opened the whole cluster

**How it showed.** The key of a server that had been replaced was taken for a peer. It also minted a console's certificate, a device with the `operator` role that no list showed, and badges that gates believed.

**The cause.** Removed servers are heard on purpose: two that were removed while cut off may hold the only copies of sales with receipts. And every server had the key of the one device issuer.

**The fix: as a peer.** A removed server can be *shut out*. No server then takes its batches, votes, reads, copies or cluster map, or keeps its links up. It is only told who the members are, at its old address, so that it can still send devices on.
`remove-server` and `replace` shut it out by themselves if it answers, knows of its removal, and two members have [all that is in its log](hostile-2-shut-out-too-soon.md). Otherwise they say that it is still heard, and name `cluster shut-out`.
Refusing every removed server at once would lose those sales.

**The fix: as an issuer.** [The guide](../../docs/security.md#a-removed-server) has the rules.

- Each server has its own issuer, and the topology says which are shut out. Consoles of those are refused.
- A token has a *warrant*: the authority's signature of the device's identity. It goes into every certificate. So no server can make up a device or a role, and a stolen key cannot fill the quarantine under endless ids.
- A shut-out issuer's certificate counts if the device's enrolment has its key and its edition. An enrolment is asked for again if the topology changes while it is under way. If there is no enrolment, the device uploads into quarantine. No certificate is renewed without a matching enrolment, or a forgery could be laundered before the shut-out.
- A gate cannot look enrolments up. So the topology has a *roll* of the devices that enrolled at a shut-out server, and a badge stays the same for life. Refusing all its badges would have turned away honest customers after every replacement.
- A gate must check the badge of a server that is newer than all it knows, so a code carries the root's signature of the issuer. To keep it small, both public keys are worked out from the signatures. That takes the `p256` crate.

**The cost.** The formats of keys, tokens, certificates, codes, enrolments and the topology change. A code is about 10 characters longer, and 16 if its till enrolled after a restore. A token is 86 longer. A handshake checks one more signature, and a scan
recovers two keys in place of checking one signature. The topology grows by 10 bytes for each device on the roll. A shut-out asks every home for its enrolments.
A device that enrolled after the backup, has not called since the restore, and whose issuer is shut out after the restore needs an operator: no server has any record of its key.

[trust-2](trust-2-made-up-date.md), [trust-3](trust-3-badges-on-a-servers-word.md), [trust-4](trust-4-borrowed-edition.md) and [trust-5](trust-5-second-enrolment.md) have what this left.

**Tests.** `removed_servers::` for peers, and `stolen_servers::` for the rest.
