# Seals that their server signs

**The problem.** [A seal](sealed-rights.md) was a MAC under a key that every server has for ever. So the key file of a server that had been shut out, with any enrolled device, made up a sale of any size. We knew that from attacking the design on paper, and had listed it as a known issue.

**Options.** Only the last was built, so the others' figures are estimates.

| option | why not |
| --- | --- |
| A new shared key at each shut-out | Every `replace` would void the seals of all 30 servers, also those of sales already made, which cannot be sealed again. The key must reach every member, and not the removed server, which is still told the placement. It must outlive a restore from an older backup, too. |
| A MAC key for each server | Whoever can check a MAC can make one, and any host must be able to check. |
| A signature for each right | Some 20 µs and 64 bytes for each, and a till stocks up on hundreds at once. |
| **A signature for each message, over a Merkle root** | Chosen. |

**The choice.** The server that sends rights signs them with its device issuer's key, which a shut-out already ends, across restores too. The device works out each right's path, and keeps it with the signature and the authority's word for that key.
So any server of any incarnation can check a seal, and nothing secret is shared. The feed signs, and a blocking thread checks, so the store's thread only hashes.

A seal of a server that is shut out counts as none. A device asks for fresh seals of its open rights as soon as it hears of the shut-out.

**Cost.** Signing took 1.3% of saturated servers' CPU, at 0.18 claims a sale. An upload is as it was. A cut with new rights is preceded by about 75 bytes, however many they are, where one right took 22 and each further one 16. A connection's first has 135 more. A device keeps about 200 bytes more for each right, and 24 for each level of its tree.

**What is left.** A sale can rest on the word of a shut-out server alone: its right is lost, by a restore or with two disks, and its till sold it without a fresh seal. No server can tell that from a forgery, since the stolen key can produce the same bytes.
It is then judged like any unsealed sale, and at worst waits in quarantine until `accept`. A backup after the shut-out has every such right. [Sealing keys](sealing-keys.md) later ended this for a restore.

**Test.** `forged_seals.rs` tries the stolen key under its own name, under a member's, with no signature, and another authority's key.
