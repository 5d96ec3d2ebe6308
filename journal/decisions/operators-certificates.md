# An operator's certificate signs only what a server checks

**Problem.** A trial as a new operator found that `status`, `backup`, `token` and `revoke` all needed `authority.pem`, so the root key sat on the cron host. Replacing it made gates refuse every ticket that had been sold.

**The first guess was wrong.** It was an intermediate authority that signs whatever the root does. But the root's key is not only checked in handshakes. A gate checks two of its signatures on every ticket, offline: the token's mandate and the server's commission. Gates of format 35 stay after `finalize`, and cannot know of a delegate.

| option for tokens | old gates | a ticket's code | costs |
| --- | --- | --- | --- |
| The certificate signs the mandate. | refuse true tickets | 80 bytes or more over its 350 of proof | Not built. |
| The root signs whole tokens in advance. | admit | the same | A device's name cannot be chosen. Not built. |
| **The root signs mandates in advance, and the certificate signs the name and the date.** | admit | the same | A bounded number of tokens, and 64 bytes in `operator.pem` for each token, site and role. Neighbours of format 35 do not believe the name, and so do not link. |

**Servers' keys.** A certificate that could mint one would mint something greater: that key reads every row, forges tickets together with a blank, and outlasts expiry. Putting spare keys inside the certificate has the same flaw. So the root makes spares in advance, as separate secrets. Roles, sites and codes made on site stay with the root too, since they are believed where no revocation is known.

**Revocation adds no state.** A certificate has a device's id, so it is revoked with no quorum, and a force or a roll-back repeats that as it does any revocation. Any ruling ends it. A restore can lose a ruling, so it ends every certificate. Servers accept a certificate's warrant only for ids that begin as its own does. That lets `operator revoke` list a thief's devices, with no record of who made each token.

**A new root.** The backup does not have the old root's public key, and a leaked root must not be believed anyway. Gates believe the enrolled devices' own keys instead.

| where that list is | why not |
| --- | --- |
| on the roll of shut-out servers' devices, which gates already get | Any server, and any `run` certificate, can add to the roll. Either could then forge tickets for good. This was the design until it was written down. |
| in servers' certificates | Every later identity needs it, from a file that follows the cluster. |
| **as the seal of the root scope, signed by the new root** | Chosen. It travels in the topology, whose encoding is frozen, and outlasts later restores. It costs 10 bytes a device. |

**Cost.** With 41 homes, 8 roles and 250 blanks for each home, `operator issue --power run` took 4.2 CPU-seconds, and `operator.pem` has 8.7 MB. Reading that adds about 0.07 CPU-seconds to a command: `cluster show` took 0.11 against 0.04 with the root key. The lesser certificates have no blanks. These are single runs on a busy machine.
